package council_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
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

// From version 3 the small trade is open, and the queue only borrows.
func TestAnOutlookDoubtsNoLaterCyclesTradeThatFitsBesideAQueue(t *testing.T) {
	w := exchange(t, versionThree)
	w.Give(w.NextMandate("ada", xams, 15, 0))
	missCycles(w, 3)
	for _, cash := range []uint64{6, 12} {
		w.VenueTrade(xams, "ada", "bob", "GILT", 1, cash)
	}
	w.Cut()
	venue, _ := w.Council.Network().Venue(xams)
	ada, _ := w.Net.Member("ada")
	var later []protocol.Obligation
	for _, inDoubt := range []uint64{w.Council.Closed(), w.Council.Closed() + 1} {
		later = append(later, w.VenueTrade(xams, "ada", "bob", "GILT", 1, 5))
		for tallied := range len(w.Shards) + 1 {
			story.Want(t, "the last cycle in doubt", finishedOutlook(w, tallied).Overrun(venue, ada).Mandate, inDoubt)
		}
	}
	settleAndWant(t, w, later, "ss")
}
