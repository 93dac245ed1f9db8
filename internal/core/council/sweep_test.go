package council_test

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// Cyd has sold on the bond of a purchase that has no turn. The trial fit spends her cash on Bob's bonds, and the real one gives those to Eve.
func TestASweepUsesFundsThatOnlyTheTrialFitSpends(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "sweep-leaves-funds-idle", `the purchase: got 4`, func(t *testing.T) {
		w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.BookTotal = (6 * time.Hour).Milliseconds(), 1 })
		ending := protocol.Timing{LastDay: cast.Today.AddDays(1)}
		var purchase protocol.Obligation
		for i := range 30 {
			w.DatedTrade(protocol.Timing{LastDay: cast.Today.AddDays(3)}, "cyd", "dee", "BUND", 1, 1000)
			if i == 7 {
				purchase = w.DatedTrade(ending, "cyd", "dee", "GILT", 1, 100)
			}
		}
		for w.Net.Day(w.Council.Closed()+2) <= ending.LastDay {
			w.Settle()
		}
		w.Deposit("ada", cash, 1)
		w.Deposit("cyd", cash, 100)
		w.Deposit("eve", cash, 1000)
		w.Deposit("dee", "GILT", 1)
		w.Deposit("bob", "OAT", 2)
		w.Trade("ada", "cyd", "GILT", 1, 1)
		w.Trade("cyd", "bob", "OAT", 1, 100)
		rival := w.Trade("eve", "bob", "OAT", 2, 1000)
		w.Settle()
		story.Want(t, "Eve's trade", w.Status(rival).State, outcome.Settled)
		story.Want(t, "the purchase", w.Status(purchase).State, outcome.Settled)
	})
}
