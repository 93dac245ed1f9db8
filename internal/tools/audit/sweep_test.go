package audit_test

import (
	"fmt"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// Fifty trades of a cent share a book of 20. Each case acts in their last cycle.
func TestAllThatIsFundedBeforeItsLastCycleSettles(t *testing.T) {
	fund := func(w *story.World, cash uint64) {
		w.Deposit("cyd", protocol.CashName, cash)
		w.Deposit("dee", "GILT", 50)
	}
	withdraw := func(w *story.World) { w.Place(w.NewTransaction(protocol.Burn, "", "cyd", protocol.CashName, 5)) }
	for name, c := range map[string]struct {
		act     func(*story.World, []protocol.Obligation)
		settled int
	}{
		"all are funded":  {func(w *story.World, _ []protocol.Obligation) { fund(w, 50) }, 50},
		"some are funded": {func(w *story.World, _ []protocol.Obligation) { fund(w, 33) }, 33},
		"the rest comes after the balance check": {func(w *story.World, _ []protocol.Obligation) {
			fund(w, 33)
			w.CheckBalances()
			w.Run()
			fund(w, 17)
		}, 50},
		"a withdrawal races each of two attempts": {func(w *story.World, _ []protocol.Obligation) {
			fund(w, 50)
			w.CheckBalances()
			w.Run()
			withdraw(w)
			w.Cut()
			w.Exchange()
			withdraw(w)
		}, 40},
		"they are funded after an outage": {func(w *story.World, _ []protocol.Obligation) {
			fund(w, 20)
			w.Away(w.Council.Closed() + 1)
			w.Settle()
			fund(w, 30)
			w.MakeUp()
		}, 50},
		"some are held, released or cancelled": {func(w *story.World, trades []protocol.Obligation) {
			fund(w, 50)
			for i := 0; i < len(trades); i += 5 {
				w.Modify(trades[i], protocol.SellerParty, protocol.Conditions{Hold: true})
				w.Modify(trades[i+1], protocol.BuyerParty, protocol.Conditions{Hold: true})
				w.Modify(trades[i+1], protocol.BuyerParty, protocol.Conditions{})
				w.Submit(w.Obligation(trades[i+2].Cancellation()))
			}
		}, 30},
	} {
		t.Run(name, func(t *testing.T) {
			w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.BookTotal = (6 * time.Hour).Milliseconds(), 20 })
			timing := protocol.Timing{LastDay: cast.Today.AddDays(1), MayHold: true}
			var trades []protocol.Obligation
			for range 50 {
				trades = append(trades, w.DatedTrade(timing, "cyd", "dee", "GILT", 1, 1))
			}
			for w.Net.Day(w.Council.Closed()+2) <= timing.LastDay {
				w.Settle()
			}
			last := w.Council.Closed() + 1
			c.act(w, trades)
			if w.Council.Closed() < last {
				w.Cut()
			}
			w.Run()
			ends := map[outcome.State]int{outcome.Rejected: 0}
			for _, o := range trades {
				ends[w.Status(o).State]++
			}
			story.Want(t, "how they end", ends, map[outcome.State]int{outcome.Settled: c.settled, outcome.Rejected: 50 - c.settled})
			story.Want(t, "the value", w.Council.Cycle(last).Netting.Value.Settled, uint64(c.settled))
			w.Holds("dee", protocol.CashName, int64(c.settled), 0)
			if report := exportOf(t, w).audit(); !report.Passed {
				t.Fatalf("FAILED: %v", report.Finding)
			}
		})
	}
}

// Whichever of them have turns, each sale is older than the purchase that funds it. A new trade that fails would take all of Cyd's cash.
func TestASweepIsHeldUpNeitherByOrderNorByWhatFails(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.BookTotal = (6 * time.Hour).Milliseconds(), 20 })
	timing := protocol.Timing{LastDay: cast.Today.AddDays(1)}
	var trades []protocol.Obligation
	for _, parties := range [][2]string{{"ada", "cyd"}, {"cyd", "dee"}} {
		for range 25 {
			trades = append(trades, w.DatedTrade(timing, parties[0], parties[1], "GILT", 1, 1))
		}
	}
	for w.Net.Day(w.Council.Closed()+2) <= timing.LastDay {
		w.Settle()
	}
	w.Deposit("ada", protocol.CashName, 25)
	w.Deposit("cyd", protocol.CashName, 25)
	w.Deposit("cyd", "GILT", 20)
	w.Deposit("dee", "GILT", 25)
	w.Trade("cyd", "eve", "BUND", 1, 1000)
	w.Settle()
	for i, o := range trades {
		story.Want(t, fmt.Sprint("trade ", i), w.Status(o).State, outcome.Settled)
	}
	if report := exportOf(t, w).audit(); !report.Passed {
		t.Fatalf("FAILED: %v", report.Finding)
	}
}

// Cyd has sold on the bond that she is buying. Her other purchases fail for their seller, and would take all her cash.
func TestASweepSettlesAPurchaseThatCoversAShortfall(t *testing.T) {
	for place := 0; place < 30; place += 7 {
		w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.BookTotal = (6 * time.Hour).Milliseconds(), 1 })
		ending, later := protocol.Timing{LastDay: cast.Today.AddDays(1)}, protocol.Timing{LastDay: cast.Today.AddDays(3)}
		var cover protocol.Obligation
		for i := range 30 {
			w.DatedTrade(later, "cyd", "dee", "BUND", 1, 100)
			if i == place {
				cover = w.DatedTrade(ending, "cyd", "dee", "GILT", 1, 100)
			}
		}
		for w.Net.Day(w.Council.Closed()+2) <= ending.LastDay {
			w.Settle()
		}
		w.Deposit("ada", protocol.CashName, 1)
		w.Deposit("cyd", protocol.CashName, 100)
		w.Deposit("dee", "GILT", 1)
		onward := w.Trade("ada", "cyd", "GILT", 1, 1)
		if place%2 == 1 {
			w.DraftEveryBook()
			w.CheckBalances()
			w.Run()
			w.Draft()
		}
		w.Settle()
		story.Want(t, "the purchase", w.Status(cover).State, outcome.Settled)
		story.Want(t, "the sale", w.Status(onward).State, outcome.Settled)
		if report := exportOf(t, w).audit(); !report.Passed {
			t.Fatalf("FAILED: %v", report.Finding)
		}
	}
}

// Cyd's two purchases give her the bond, and Ada the cash, for a third trade between them. Her other purchases fail for their seller.
func TestASweepCuresBothLacksOfOneTrade(t *testing.T) {
	for place := 1; place < 30; place += 7 {
		w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.BookTotal = (6 * time.Hour).Milliseconds(), 1 })
		ending, later := protocol.Timing{LastDay: cast.Today.AddDays(1)}, protocol.Timing{LastDay: cast.Today.AddDays(3)}
		var trades []protocol.Obligation
		for i := range 30 {
			w.DatedTrade(later, "cyd", "dee", "BUND", 1, 100)
			w.DatedTrade(later, "cyd", "ada", "GILT", 5, 100)
			if i == place {
				trades = append(trades, w.DatedTrade(ending, "cyd", "dee", "GILT", 1, 100), w.DatedTrade(ending, "cyd", "ada", "BUND", 1, 100))
			}
		}
		for w.Net.Day(w.Council.Closed()+2) <= ending.LastDay {
			w.Settle()
		}
		w.Deposit("cyd", protocol.CashName, 200)
		w.Deposit("dee", "GILT", 1)
		w.Deposit("ada", "BUND", 1)
		trades = append(trades, w.Trade("ada", "cyd", "GILT", 1, 1))
		w.Settle()
		for _, trade := range trades {
			story.Want(t, "the sale by "+trade.Seller, w.Status(trade).State, outcome.Settled)
		}
		if report := exportOf(t, w).audit(); !report.Passed {
			t.Fatalf("FAILED: %v", report.Finding)
		}
	}
}

// Cyd's cash pays for one purchase. The one that has a turn keeps it, though the other would cover a sale.
func TestASweepTakesNoFundsThatTheBookCanUse(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.BookTotal = (6 * time.Hour).Milliseconds(), 1 })
	ending := protocol.Timing{LastDay: cast.Today.AddDays(1)}
	for i := range 30 {
		w.DatedTrade(protocol.Timing{LastDay: cast.Today.AddDays(3)}, "cyd", "dee", "BUND", 1, 1000)
		if i == 7 {
			w.DatedTrade(ending, "cyd", "dee", "GILT", 1, 100)
		}
	}
	for w.Net.Day(w.Council.Closed()+2) <= ending.LastDay {
		w.Settle()
	}
	w.Deposit("cyd", protocol.CashName, 100)
	w.Deposit("dee", "GILT", 1)
	w.Deposit("bob", "BUND", 1)
	w.Trade("ada", "cyd", "GILT", 1, 1)
	tried := w.Trade("cyd", "bob", "BUND", 1, 100)
	w.Settle()
	story.Want(t, "the purchase that is tried", w.Status(tried).State, outcome.Settled)
}
