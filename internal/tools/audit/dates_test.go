package audit_test

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestAHistoryWithDatesPasses(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) {
		g.Shards = 2
		g.CycleMS = (6 * time.Hour).Milliseconds()
		g.DatedLimit = 4
		g.Version = protocol.FirstVersion
	})
	w.Deposit("ada", "CASH", 1000)
	w.Deposit("bob", "GILT", 100)
	later := protocol.Timing{SettlementDate: cast.Today + 2}
	w.DatedTrade(later, "ada", "bob", "GILT", 1, 10)
	w.DatedTrade(later, "ada", "bob", "OAT", 1, 10)                                     // is still failing at the end
	w.DatedTrade(protocol.Timing{LastDay: cast.Today + 1}, "ada", "bob", "BUND", 1, 10) // is rejected
	cancelled := w.DatedTrade(later, "ada", "bob", "GILT", 2, 20)
	w.DatedTrade(later, "ada", "bob", "GILT", 3, 30) // is over the limit
	w.Settle()
	w.Submit(w.Obligation(cancelled.Cancellation()))
	w.SettleUntil(cast.Today + 3)
	report := exportOf(t, w).audit()
	if !report.Passed {
		t.Fatalf("FAILED: %v", report.Finding)
	}
	story.Want(t, "settled, rejected and open", []uint64{report.Figures.Settled, report.Figures.Rejected, report.Figures.Open}, []uint64{1, 3, 1})
}

// The history goes past the common half by the members' portions, and is then above a total that has been lowered.
func TestAHistoryAtItsDatedTotalPasses(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Version, g.DatedTotal = protocol.FirstVersion, 20 })
	trade := func(buyer, seller string, count int) {
		for range count {
			w.DatedTrade(protocol.Timing{SettlementDate: cast.Today + 2}, buyer, seller, "GILT", 1, 10)
		}
		w.Settle()
	}
	trade("cyd", "dee", 25)
	trade("ada", "dee", 3)
	w.Enact(protocol.SetTotal{Total: protocol.DatedTotal, Count: 1})
	trade("eve", "dee", 3)
	report := exportOf(t, w).audit()
	if !report.Passed {
		t.Fatalf("FAILED: %v", report.Finding)
	}
	story.Want(t, "rejected and open", []uint64{report.Figures.Rejected, report.Figures.Open}, []uint64{18, 13})
}
