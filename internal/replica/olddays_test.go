package replica

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/protocol"
)

// mount gives the archive folder its mark, as its watcher finds it.
func (p past) mount(dir string) {
	must(0, errors.Join(os.WriteFile(filepath.Join(dir, archiveMark), nil, 0o600), p.fetcher.coldStorage.look()))
	p.followFolder()
	select {
	case <-p.scrubSoon:
	default:
	}
}

func TestANodeSaysThatItLacksDaysUntilItHasStoredThem(t *testing.T) {
	p, dir := withEmptyArchive(t, func([]byte) bool { return true })
	if err := p.scrubArchivedRound(t.Context()); err == nil || p.MissingDays() != 2 {
		t.Errorf("with a bare mount point, it lacks %d days (error: %v)", p.MissingDays(), err)
	}
	p.mount(dir)
	if err := p.scrubArchivedRound(t.Context()); err != nil || p.MissingDays() != 0 {
		t.Errorf("with its storage, it lacks %d days (error: %v)", p.MissingDays(), err)
	}
}

// The node is put where a rebuild leaves it: its contents name an archived day, of which it has no blob.
func TestARebuiltNodeIsReadyWhileItFetchesClosedDays(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		r := runTitleNet(t, cast.New(), newMemoryLinks())[3]
		time.Sleep(time.Minute)
		c := r.counter.checkpoints
		c.mu.Lock()
		c.contents.Past = []archive.Shelf{{Date: 1}}
		c.contents.From = 2
		c.mu.Unlock()
		c.scrubArchivedSoon()
		for _, wait := range []time.Duration{0, leastPatience / 2, time.Minute} {
			time.Sleep(wait)
			if err := r.Health.Readiness(); err != nil || r.Followers.MissingDays() != 1 {
				t.Errorf("it lacks %d archived days, and is not ready: %v", r.Followers.MissingDays(), err)
			}
		}
	})
}

func TestOnlyDaysBeyondTheRetentionAreDeleted(t *testing.T) {
	for days, wantDeleted := range map[int]bool{0: false, 30: false, 5: true} {
		p := newUnmovedPast(t, "")
		p.contents.From = 3
		must(0, p.followers.move(t.Context(), p.fetcher, time.Now().Add(time.Hour)))
		cold := p.fetcher.coldStorage
		for i := range byte(3) { // The last files may still be written to.
			cold.folder.Load().store.Divide()
			must(0, cold.put([]byte{9, i}))
		}
		written := time.Now().AddDate(0, 0, -10)
		for _, path := range must(filepath.Glob(filepath.Join(cold.dir, "segments", "*"))) {
			must(0, os.Chtimes(path, written, written))
		}
		must(0, cold.put([]byte{9, 0})) // A later day keeps the same blob.
		p.self.Config.ArchiveDays = days
		p.contents.Today.Date = uint32(protocol.DateOf(time.Now()))
		var files census
		must(0, errors.Join(p.followers.takeCensus(cold, &files), p.followers.expire(t.Context(), cold), p.followers.takeCensus(cold, &files)))
		if p.inventory.losses > 0 {
			t.Error("the deletion is taken for a loss")
		}
		store := cold.folder.Load().store
		if first, second := store.Has(sha256.Sum256(batchOfDay(1))), store.Has(sha256.Sum256([]byte{9, 0})); first == wantDeleted || !second {
			t.Errorf("with %d days, the archive has the first day: %v, and the blob that is kept again: %v", days, first, second)
		}
		if _, ok := p.history.Get([]byte("lasting 1")); !ok {
			t.Error("a lasting record is deleted")
		}
		must(0, store.Close())
	}
}
