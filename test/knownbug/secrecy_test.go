package knownbug_test

import (
	"fmt"
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

func TestASellerCannotFindATolerancesEdgeByTrial(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "tolerance-leaks", `takes the whole tolerance`, func(t *testing.T) {
		const agreed, tolerance = 1_000_000, 2_345
		w := story.New(t)
		trade := w.NewTrade("ada", "bob", "GILT", 1, agreed)
		trade.TradeID = ""
		w.Submit(w.Side(trade, protocol.BuyerParty, "ours", tolerance))
		for trade.Cash = agreed + protocol.MaxTolerance; trade.Cash >= agreed+tolerance; trade.Cash-- {
			if w.Submit(w.Side(trade, protocol.SellerParty, fmt.Sprint(trade.Cash), 0))[0].Reason == protocol.OK {
				t.Errorf("the seller takes the whole tolerance of %d", trade.Cash-agreed)
			}
		}
	})
}

// The seller asks a little more in each trade, and only one of its sides ever fails to match. So no limit on trials would stop it.
func TestASellerCannotFindATolerancesEdgeByTrading(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "tolerance-leaks", `has found the tolerance`, func(t *testing.T) {
		const agreed, tolerance = 1_000_000, 23
		w := story.New(t)
		for more := range uint64(tolerance + 2) {
			trade := w.NewTrade("ada", "bob", "GILT", 1, agreed)
			w.Submit(w.Side(trade, protocol.BuyerParty, trade.TradeID, tolerance))
			trade.Cash += more
			if w.Submit(w.Side(trade, protocol.SellerParty, trade.TradeID, 0))[0].Reason != protocol.OK && more == tolerance+1 {
				t.Errorf("the seller has found the tolerance of %d", more-1)
			}
		}
	})
}

// Bob is not told what Ada lacks, but he is party to all the cycle's trades.
func TestACyclesSharesDoNotTellWhatAMemberHolds(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "small-cycles-leak-amounts", `the published bound`, func(t *testing.T) {
		published := func(held uint64) (bound uint32) {
			w := story.New(t)
			w.Deposit("ada", protocol.CashName, held)
			w.Deposit("bob", "GILT", 70)
			for i := range uint64(70) {
				w.Trade("ada", "bob", "GILT", 1, 5000-i)
			}
			w.Settle()
			_, bound = w.Council.Cycle(1).Netting.Value.BasisPoints()
			return bound
		}
		story.Want(t, "the published bound", published(6789), published(5678))
	})
}
