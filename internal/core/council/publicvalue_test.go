package council_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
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
		if exact := cycle.Netting.Value.Bound; exact > held {
			t.Errorf("operators see the bound %d", exact)
		}
		_, bound = cycle.PublicShares(w.Net)
		return bound
	}
	story.Want(t, "the published bound", published(6789, 0), published(5678, 0))
	story.Want(t, "that of a cycle which he has padded", published(6789, 1000), published(5678, 1000))
}

// Ada knows her own trade, and the cycle's counts say that it had only one other.
func TestTheSettledShareDoesNotTellWhatAnotherTradeIsWorth(t *testing.T) {
	t.Parallel()
	published := func(worth uint64, edits ...func(*protocol.Genesis)) (settled uint32) {
		w := story.New(t, edits...)
		w.Deposit("ada", protocol.CashName, 100)
		w.Deposit("bob", "GILT", 1)
		w.Trade("ada", "bob", "GILT", 1, 100)
		w.Trade("cyd", "dee", "GILT", 1, worth)
		w.Settle()
		settled, _ = new(w.Council.Cycle(1)).PublicShares(w.Net)
		return settled
	}
	story.Want(t, "the published share", published(300), published(400))
	story.Want(t, "that of version 3, whose nodes must agree with older ones", published(300, func(g *protocol.Genesis) { g.Version = 3 }), 2500)
}

// Ada can pay for one of two equal trades.
func TestOnlyOperatorsSeeADryMarketInTheBound(t *testing.T) {
	t.Parallel()
	w := story.New(t)
	w.Deposit("ada", protocol.CashName, 100)
	w.Deposit("bob", "GILT", 2)
	w.Trade("ada", "bob", "GILT", 1, 100)
	w.Trade("ada", "bob", "GILT", 1, 100)
	w.Settle()
	cycle := w.Council.Cycle(1)
	story.Want(t, "the operators' bound", cycle.Netting.Value.Bound, 100)
	_, bound := cycle.PublicShares(w.Net)
	story.Want(t, "the members' bound", bound, 10_000)
}
