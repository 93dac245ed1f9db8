package replica

import (
	"context"
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/wire"
)

func TestRotInAnArchivedFileIsSeenBeforeADiskIsGivenUp(t *testing.T) {
	p := newUnmovedPast(t, "")
	cold := p.fetcher.coldStorage
	must(0, p.followers.move(t.Context(), p.fetcher, time.Now().Add(time.Hour)))
	defer func() { must(0, cold.folder.Load().store.Close()) }()
	// This does what the scrubs are asked for, as their goroutines would.
	saysWhole := func() bool {
		p.archivedRounds.began = p.archivedRounds.began.Add(-time.Hour)
		p.archivedRounds.ended = p.archivedRounds.ended.Add(-time.Hour)
		asked := time.Now()
		if p.followers.ReadWholeSince(asked) {
			t.Fatal("the node vouches for what it has not read since it was asked")
		}
		<-p.scrubSoon
		p.followers.logRounds.run(func() bool { return true })
		must(0, p.scrubRecentRound(t.Context()))
		must(0, p.scrubArchivedRound(t.Context()))
		return p.followers.ReadWholeSince(asked)
	}
	if !saysWhole() {
		t.Fatal("a whole day is missing")
	}
	for _, path := range must(filepath.Glob(filepath.Join(cold.dir, "segments", "*.seg"))) {
		must(0, os.WriteFile(path, make([]byte, must(os.Stat(path)).Size()), 0o600))
	}
	if saysWhole() || p.MissingDays() == 0 {
		t.Error("the node says that it has a day that is lost")
	}
}

func TestABlobThatNoCheckpointNamesYetIsReadToo(t *testing.T) {
	p := newUnmovedPast(t, "")
	lost := []byte("a batch of the open volume")
	p.archive.Keep(sha256.Sum256(lost))
	p.peers.serve = func(context.Context, []byte) ([]byte, error) { return wire.AppendChunks(nil, [][]byte{lost}), nil }
	must(0, p.scrubRecentRound(t.Context()))
	if !p.fetcher.hasAtHand(sha256.Sum256(lost)) {
		t.Error("the scrub has passed over it")
	}
}

// A file may rot just after a round has read it.
func TestAnEarlierRoundVouchesForNothingThoughItPutsOffTheNext(t *testing.T) {
	now, soon := time.Now(), make(chan struct{}, 1)
	r := rounds{began: now.Add(-2 * time.Hour), ended: now.Add(-time.Hour), whole: true}
	if r.wholeSince(now, soon) || len(soon) > 0 {
		t.Errorf("an hour after an hour's round, the node vouches for it or is asked for %d more", len(soon))
	}
	r.began = now.Add(-61 * time.Minute)
	if r.wholeSince(now, soon) || len(soon) == 0 {
		t.Errorf("an hour after a minute's round, the node vouches for it or is asked for %d more", len(soon))
	}
}
