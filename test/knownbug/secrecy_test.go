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
