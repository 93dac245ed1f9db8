package replica

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/test/knownbug"
)

func TestANodeThatCannotFetchItsArchivedHistoryIsNotReady(t *testing.T) {
	knownbug.Expect(t, "ready-without-history", `the node is ready`, func(t *testing.T) { lackADay(t, time.Minute) })
}

func TestANodeIsNotReadyWithoutItsArchivedHistory(t *testing.T) { lackADay(t, leastPatience/2) }

// lackADay wants a node not to be ready after some time. It is put where a rebuild leaves it: its contents name an archived day, of which it has no blob.
func lackADay(t *testing.T, after time.Duration) {
	onFakeClock(t, func(t *testing.T) {
		r := runTitleNet(t, cast.New(), newMemoryLinks())[3]
		time.Sleep(time.Minute)
		must(0, r.Health.Readiness())

		c := r.counter.checkpoints
		c.mu.Lock()
		c.contents.Past = []archive.Shelf{{Date: 1}}
		c.contents.From = 2
		c.mu.Unlock()
		c.scrubArchivedSoon()
		time.Sleep(after)
		if r.Health.Readiness() == nil {
			t.Errorf("the node is ready, and lacks %d of its archived days", r.Followers.MissingDays())
		}
		// No peer has that day either, and a loss that nobody can mend must not take the whole group out of service.
		time.Sleep(time.Minute)
		must(0, r.Health.Readiness())
	})
}
