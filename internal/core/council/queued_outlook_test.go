package council_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
)

// A small trade fits beside the one that has room. But in version 2 the next cycle first gives the room to a larger one from the queue.
func TestAnOutlookForetellsThatAQueueTakesTheRoomOfALaterCyclesTrade(t *testing.T) {
	for settledFirst := range 2 {
		w := exchange(t, versionTwo)
		w.Give(w.NextMandate("ada", xams, 15, 0))
		missCycles(w, 3)
		for _, cash := range []uint64{12, 6, 12}[1-settledFirst:] {
			w.VenueTrade(xams, "ada", "bob", "GILT", 1, cash)
		}
		for range settledFirst {
			w.Settle()
		}
		w.Cut()
		small := w.VenueTrade(xams, "ada", "bob", "GILT", 1, 5)
		first := w.Council.Closed() + 1
		venue, _ := w.Council.Network().Venue(xams)
		ada, _ := w.Net.Member("ada")
		for tallied := range len(w.Shards) + 1 {
			if got := finishedOutlook(w, tallied).Overrun(venue, ada).Mandate; got != first {
				t.Errorf("after %d commits and %d tallied shards, trades are in doubt up to cycle %d, and not %d", settledFirst, tallied, got, first)
			}
		}
		w.Settle()
		story.Want(t, "that the small trade is queued", w.Status(small).Queued(), true)
	}
}
