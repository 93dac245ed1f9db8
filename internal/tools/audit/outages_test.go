package audit_test

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func passedAudit(t *testing.T, w *story.World) (settled, rejected uint64) {
	t.Helper()
	report := exportOf(t, w).audit()
	if !report.Passed {
		t.Fatalf("FAILED: %v", report.Finding)
	}
	return report.Figures.Settled, report.Figures.Rejected
}

// Late cycles spare the trade until its outage is long past. Word of another comes in the block that rejects it.
func TestAHistoryWithANewOutageInTheBlockOfACommitPasses(t *testing.T) {
	for _, version := range []int{3, 4} {
		hearOfAnOutageInACommit(t, version)
	}
}

func hearOfAnOutageInACommit(t *testing.T, version int) {
	w := story.New(t, func(g *protocol.Genesis) { g.CarryCycles, g.Version = 0, version })
	w.Trade("ada", "bob", "GILT", 1, 10)
	w.Away(1)
	w.Cut()
	w.Cut()
	w.Settle()
	w.Cut()
	w.Exchange()
	w.Instruct(protocol.Ledgers[:]...)
	w.Report(protocol.TitleNet)
	receipts := w.Receipts[protocol.ReserveLedger]
	w.Block(protocol.Council, w.ClockVote(protocol.Away, 5), w.Entry(receipts[len(receipts)-1]))
	w.Run()
	_, rejected := passedAudit(t, w)
	if version >= 4 { // That word takes back the rejection, and the two cycles that it covers are no tries.
		story.Want(t, "rejected so far", rejected, 0)
		settleCycles(w, 2)
		_, rejected = passedAudit(t, w)
	}
	story.Want(t, "rejected", rejected, 1)
}

// A trade with a last day has no extra try, so the day's last cycle still waits for it.
func TestAHistoryWithADatedTradeAndAnOutageToTheEndOfADayPasses(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = time.Hour.Milliseconds() })
	w.Deposit("ada", protocol.CashName, 10)
	w.DatedTrade(protocol.Timing{LastDay: w.Today()}, "ada", "bob", "BUND", 1, 10)
	w.Away(11)
	for range 11 {
		w.Settle()
	}
	passedAudit(t, w)
	w.Deposit("bob", "BUND", 1)
	w.MakeUp()
	w.Run()
	settled, _ := passedAudit(t, w)
	story.Want(t, "settled", settled, 1)
}

// The service is away in every cycle. A total of 16 has places for only some of the trades, and the others wait for funding.
func TestAHistoryWithReprievesPasses(t *testing.T) {
	for _, total := range []int64{1000, 16} {
		w := story.New(t, func(g *protocol.Genesis) { g.CarryCycles, g.ObligationTotal, g.Shards = 1, total, 1 })
		for cycle := uint64(1); cycle <= 14; cycle++ {
			for i := 0; i < 3 && cycle <= 6; i++ {
				w.Trade("ada", "bob", "GILT", 1, 10)
			}
			w.Away(cycle)
			w.Settle()
			passedAudit(t, w)
			if owed, _ := w.Council.Owed(); len(owed) > 0 {
				w.MakeUp()
				w.Run()
			}
		}
		_, rejected := passedAudit(t, w)
		story.Want(t, "rejected", rejected, 18)
	}
}

// Today has eleven cycles.
func TestAHistoryWithAnOutageToTheEndOfADayPasses(t *testing.T) {
	w := withVenue(t, func(g *protocol.Genesis) { g.CycleMS = time.Hour.Milliseconds() }, versionThree)
	w.VenueTrade("XAMS", "ada", "bob", "BUND", 1, 10)
	w.Away(11)
	w.Settle()
	passedAudit(t, w)
	w.Deposit("bob", "BUND", 1)
	w.MakeUp()
	w.Run()
	settled, _ := passedAudit(t, w)
	story.Want(t, "settled", settled, 1)
}

// The first cycle's cut is held until the time of the seventh, and changes the length of the cycles.
func TestAHistoryWhoseHeldCutChangesTheSchedulePasses(t *testing.T) {
	for tenths, open := range map[int64]uint64{100: 2, 1: 55} {
		w := story.New(t)
		w.Deposit("ada", protocol.CashName, 10)
		w.Deposit("bob", "GILT", 1)
		w.Approve(w.Motion(protocol.SetCycle{MS: w.Net.CycleMS * tenths / 10}), 0, 1, 2, 3, 4)
		w.Away(7)
		w.Settle()
		for w.Council.Closed()+1 < open {
			w.Settle()
		}
		o := w.NewTrade("ada", "bob", "GILT", 1, 10)
		o.AcceptByMS = uint64(w.Council.Network().Cutoff(open).UnixMilli())
		w.Submit(w.Obligation(o))
		w.Settle()
		w.Settle()
		settled, _ := passedAudit(t, w)
		story.Want(t, "settled", settled, 1)
		story.Want(t, "the next cycle is disturbed", w.Council.Cycle(open+1).Disturbed, false)
	}
}
