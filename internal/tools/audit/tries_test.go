package audit_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// Under the small total, the places of spared obligations run out.
func TestAHistoryWithAnOutagePasses(t *testing.T) {
	for _, total := range []int64{1000, 16} {
		w := story.New(t, func(g *protocol.Genesis) { g.CarryCycles, g.ObligationTotal = 1, total })
		for range 4 {
			for range 4 {
				w.Trade("ada", "bob", "GILT", 1, 10)
			}
			w.Cut()
		}
		w.Run()
		for range 3 {
			w.Settle()
		}
		if report := exportOf(t, w).audit(); !report.Passed || report.Figures.Rejected != 16 {
			t.Errorf("with a total of %d:\n%s", total, report)
		}
	}
}

// Each cycle of the backlog takes three quarters of its length.
func TestAHistoryWithABacklogThatShrinksSlowlyPasses(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CarryCycles = 0 })
	w.Trade("ada", "bob", "GILT", 1, 10)
	w.Block(protocol.Council, w.ClockVote(protocol.Cut, 40))
	for cycle := uint64(1); cycle <= 80; cycle++ {
		if cycle%4 != 0 {
			w.Cut()
		}
		for w.Council.Settled() < cycle {
			w.Exchange()
		}
	}
	w.Run()
	_, rejected := passedAudit(t, w)
	story.Want(t, "rejected", rejected, 0)
}
