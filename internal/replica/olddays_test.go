package replica

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/storage/archive"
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
