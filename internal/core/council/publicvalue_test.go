package council_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// Bob is not told what Ada lacks, but he is party to all the cycle's trades.
func TestACyclesSharesDoNotTellWhatAMemberHolds(t *testing.T) {
	t.Parallel()
	published := func(held, moreLegs uint64) (bound uint32) {
		w := story.New(t)
		w.Deposit("ada", protocol.CashName, held)
		w.Deposit("bob", "GILT", 70)
		for i := range uint64(70) {
			w.Trade("ada", "bob", "GILT", 1, 5000-i)
		}
		w.Settle()
		cycle := w.Council.Cycle(1)
		cycle.Attempts[len(cycle.Attempts)-1].Proposal.Legs += moreLegs
		_, bound = cycle.PublicValue().BasisPoints()
		return bound
	}
	story.Want(t, "the published bound", published(6789, 0), published(5678, 0))
	if bound := published(6789, 1000); bound > 200 {
		t.Errorf("a cycle of many legs publishes the bound %d", bound)
	}
	t.Run("in a cycle that he has padded", func(t *testing.T) {
		knownbug.Expect(t, "padded-cycle-leaks-balance", `the published bound`, func(t *testing.T) {
			story.Want(t, "the published bound", published(6789, 1000), published(5678, 1000))
		})
	})
}
