package council_test

import (
	"testing"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// wantNoWait settles some cycles, none of which may wait or abort for an outage.
func wantNoWait(t *testing.T, w *story.World, cycles int) {
	t.Helper()
	for range cycles {
		w.Settle()
		story.Want(t, "the last cycle that is settled", w.Council.Settled(), w.Council.Closed())
		for _, a := range w.Council.Cycle(w.Council.Settled()).Attempts {
			if a.Cause == council.CauseOutage {
				t.Errorf("cycle %d aborts for an outage", w.Council.Settled())
			}
		}
	}
}

func TestAnOutageGivesOneMoreTryAndDelaysNoCycle(t *testing.T) {
	for away := range 3 {
		w := story.New(t, carry(2))
		w.Deposit("bob", "GILT", 2)
		funded, unfunded := w.Trade("ada", "bob", "GILT", 1, 10), w.Trade("cyd", "bob", "GILT", 1, 10)
		wantNoWait(t, w, away)
		w.Away(w.Council.Closed() + 1)
		wantNoWait(t, w, 3-away)
		wantStates(t, w, outcome.Carried, funded, unfunded)
		w.Deposit("ada", cash, 10)
		wantNoWait(t, w, 1)
		story.Want(t, "the funded one", w.Status(funded), outcome.Status{State: outcome.Settled, Cycle: 4})
		wantStates(t, w, outcome.Rejected, unfunded)
	}
}

func TestWordOfAnOutageAbortsOnlyAnAttemptThatWouldReject(t *testing.T) {
	for carries, attempts := range [][]string{{"shortfall", "outage", "shortfall", "commit"}, {"shortfall", "commit"}} {
		w := story.New(t, carry(carries))
		w.Deposit("ada", cash, 10)
		w.Deposit("bob", "GILT", 2)
		funded, short := w.Trade("ada", "bob", "GILT", 1, 10), w.Trade("cyd", "bob", "GILT", 1, 10)
		w.Cut()
		w.Exchange()
		w.Away(1)
		w.Run()
		wantAttempts(t, w, 1, attempts...)
		wantStates(t, w, outcome.Settled, funded)
		wantNoWait(t, w, carries)
		wantStates(t, w, outcome.Carried, short)
		wantNoWait(t, w, 1)
		wantStates(t, w, outcome.Rejected, short)
	}
}

func TestWhatAnOutagePushesPastTheLastCutCountsInTheExtraTry(t *testing.T) {
	w := exchange(t, carry(1))
	held, sale := w.DatedTrade(mayHold, "ada", "bob", "GILT", 1, 10), w.Trade("ada", "cyd", "GILT", 5, 50)
	w.Modify(held, buyer, hold)
	w.Settle()
	w.Away(3)
	wantNoWait(t, w, 1)
	w.Modify(held, buyer, protocol.Conditions{})
	cover := w.Trade("cyd", "bob", "GILT", 5, 50)
	wantNoWait(t, w, 1)
	wantStates(t, w, outcome.Settled, held, sale, cover)
}

// Each trade has extra tries of its own, however many the older ones have used.
func TestAnOutageInEveryCyclePutsOffNoRejectionForLong(t *testing.T) {
	w := story.New(t, carry(1))
	var trades []protocol.Obligation
	for cycle := uint64(1); cycle <= 14; cycle++ {
		trades = append(trades, w.Trade("ada", "bob", "GILT", 1, 10))
		w.Away(cycle)
		wantNoWait(t, w, 1)
	}
	for i, o := range trades[:9] {
		status := w.Status(o)
		story.Want(t, "the end", []any{status.State, status.Cycle}, []any{outcome.Rejected, uint64(i + 2 + protocol.MaxReprieves)})
	}
}

// The total of 16 has no place for some of one member's trades in the fourth cycle. The first of those has its last try two cycles later.
func TestATradeThatFoundNoPlaceInAReprieveIsWaitedFor(t *testing.T) {
	w := story.New(t, carry(3), func(g *protocol.Genesis) { g.ObligationTotal, g.Shards = 16, 1 })
	w.Deposit("bob", "GILT", 1000)
	var trades []protocol.Obligation
	for cycle := uint64(1); cycle <= 4; cycle++ {
		for range 3 {
			trades = append(trades, w.Trade("eve", "bob", "GILT", 1, 10))
		}
		if cycle == 4 {
			w.Away(cycle)
		}
		wantNoWait(t, w, 1)
	}
	w.Settle()
	makeUpAll(w)
	w.Settle()
	wantOwed(t, w, council.Span{First: 4, Last: 6})
	w.Deposit("eve", cash, 120)
	w.MakeUp()
	w.Run()
	wantStates(t, w, outcome.Settled, trades[6:]...)
}

func TestATradeThatMetAnOutageBeforeTheSwitchIsStillWaitedFor(t *testing.T) {
	w := story.New(t, versionThree, carry(3))
	w.Trade("ada", "bob", "GILT", 1, 10)
	w.Away(1)
	w.Enact(protocol.SetVersion{Version: 4})
	w.Run()
	for w.Council.Closed() < 4 {
		w.Settle()
	}
	wantOwed(t, w, council.Span{First: 1, Last: 4})
}

// The first cut is held into the third cycle's time, in which the trade is sent.
func TestATradeThatIsSavedBeforeAnOverdueCutHasAllItsTriesAfterTheOutage(t *testing.T) {
	for _, carries := range []int{0, 3} {
		w := story.New(t, carry(carries))
		w.Away(3)
		o := w.Trade("ada", "bob", "GILT", 1, 10)
		wantNoWait(t, w, 3+carries)
		wantStates(t, w, outcome.Carried, o)
		wantNoWait(t, w, 1)
		wantStates(t, w, outcome.Rejected, o)
	}
}

// The network is so slow that its late cycles count, and each has a trade on its last try.
func TestABacklogWhoseLateCyclesCountWaitsForNothing(t *testing.T) {
	w := story.New(t, carry(0))
	for range 30 {
		w.Trade("ada", "bob", "GILT", 1, 10)
		w.Cut()
	}
	w.Away(31)
	for w.Council.Settled() < 40 && !w.Quiet() {
		w.Cut()
		w.Exchange()
	}
	wantOwed(t, w)
	wantAttempts(t, w, 23, "shortfall", "commit")
	story.Want(t, "what that cycle rejects", w.Council.Cycle(23).Rejected, uint64(1))
	rejected := uint64(0)
	for cycle := uint64(1); cycle <= 40; cycle++ {
		rejected += w.Council.Cycle(cycle).Rejected
	}
	story.Want(t, "how many are rejected", rejected, 30)
}
