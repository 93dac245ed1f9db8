package replica

import (
	"os"
	"path/filepath"
	"testing"
	"time"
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
