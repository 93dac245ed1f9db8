package council_test

import (
	"fmt"
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func carry(cycles int) func(*protocol.Genesis) {
	return func(g *protocol.Genesis) { g.CarryCycles = cycles }
}

// cutMore closes so many cycles with one entry, as a council does that has been away.
func cutMore(w *story.World, cycles uint64) {
	w.Block(protocol.Council, w.ClockVote(protocol.Cut, w.Council.Closed()+cycles))
}

// triesLeft settles timely cycles until an obligation is rejected, and counts them.
func triesLeft(t *testing.T, w *story.World, o protocol.Obligation) (tries int) {
	t.Helper()
	for ; !w.Status(o).Final() && tries < 20; tries++ {
		w.Settle()
	}
	wantStates(t, w, outcome.Rejected, o)
	return tries
}

// outages each let five cut-offs pass before anything more settles.
var outages = map[string]func(*story.World){
	"the council": func(w *story.World) { cutMore(w, 5) },
	"the council, which orders the first cut alone": func(w *story.World) {
		w.CheckBalances()
		w.Run()
		w.Cut()
		cutMore(w, 4)
	},
	"a ledger, within the deadline": func(w *story.World) {
		for range 5 {
			w.CheckBalances()
			w.Cut()
			w.Instruct(titleNet)
			w.Report(titleNet)
		}
	},
	"a ledger, past the deadline": func(w *story.World) {
		w.CheckBalances()
		w.Cut()
		w.Expire()
		cutMore(w, 4)
	},
	"a halt": func(w *story.World) {
		w.Enact(protocol.Halt{})
		cutMore(w, 3)
		w.Enact(protocol.Resume{})
	},
}

func TestAnOutageUsesUpNoTry(t *testing.T) {
	for name, outage := range outages {
		for had := range 4 {
			t.Run(fmt.Sprint(name, " after ", had), func(t *testing.T) {
				w := story.New(t)
				w.Deposit("bob", "GILT", 10)
				funded, unfunded := w.Trade("ada", "bob", "GILT", 1, 10), w.Trade("cyd", "bob", "GILT", 1, 10)
				held := w.NewTrade("dee", "bob", "GILT", 1, 10)
				held.MayHold = true
				held = w.Obligation(held)
				w.Submit(held)
				w.Modify(held, protocol.SellerParty, protocol.Conditions{Hold: true})
				for range had {
					w.Settle()
				}
				outage(w)
				w.Run()
				story.Want(t, "settled", w.Council.Settled(), uint64(had+5))
				wantStates(t, w, outcome.Carried, funded, unfunded, held)
				w.Deposit("ada", cash, 10)
				story.Want(t, "the tries left", triesLeft(t, w, unfunded), 4-had)
				story.Want(t, "the funded one", w.Status(funded), outcome.Status{State: outcome.Settled, Cycle: uint64(had + 6)})
				story.Want(t, "the held one ends in", w.Status(held).Cycle, w.Status(unfunded).Cycle)
				for cycle := uint64(1); cycle <= w.Council.Settled(); cycle++ {
					story.Want(t, fmt.Sprint("the lateness of cycle ", cycle), w.Council.Cycle(cycle).Late, cycle > uint64(had) && cycle <= uint64(had+5))
				}
			})
		}
	}
}

// The proposal's tree must say so too, or the commit would stop every authority.
func TestALateCycleRejectsWhatAnAmendmentHasLeftNoTries(t *testing.T) {
	w := story.New(t, carry(5))
	w.Deposit("bob", "GILT", 10)
	unfunded := w.Trade("cyd", "bob", "GILT", 1, 10)
	for range 3 {
		w.Settle()
	}
	w.Enact(protocol.SetCarry{Cycles: 0})
	cutMore(w, 3)
	w.Run()
	status := w.Status(unfunded)
	story.Want(t, "the state", status.State, outcome.Rejected)
	story.Want(t, "that its cycle was late", w.Council.Cycle(status.Cycle).Late, true)
	if got, err := w.Net.VerifyOutcome(proofIn(t, w, unfunded, status.Cycle)); err != nil || got.Reason != protocol.Shortfall {
		t.Errorf("its proof gives %+v, %v", got, err)
	}
}

func TestVersionOneCountsLateCycles(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Version = protocol.FirstVersion })
	o := w.Trade("ada", "bob", "GILT", 1, 10)
	cutMore(w, 5)
	w.Run()
	status := w.Status(o)
	story.Want(t, "its end", []any{status.State, status.Cycle, w.Council.Cycle(2).Late}, []any{outcome.Rejected, uint64(4), false})
}

// Neither a deadline nor receipts that come after the next cut show that a ledger applied the commit late.
func TestACycleThatMayHaveBeenTimelyCounts(t *testing.T) {
	w := story.New(t, carry(1))
	o := w.Trade("ada", "bob", "GILT", 1, 10)
	w.Cut()
	w.Expire()
	for w.Council.Settled() == 0 {
		w.Exchange()
	}
	w.Settle()
	wantStates(t, w, outcome.Rejected, o)
}

func TestLatenessCostsAnAttemptOnlyToTakeBackARejection(t *testing.T) {
	for cycles, want := range [][]string{{"late", "commit"}, {"commit"}} {
		w := story.New(t, carry(cycles))
		o := w.Trade("ada", "bob", "GILT", 1, 10)
		outages["a ledger, within the deadline"](w)
		w.Run()
		wantAttempts(t, w, 1, want...)
		story.Want(t, "the tries left", triesLeft(t, w, o), cycles+1)
	}
}

// The total of 40 has a common half of 20, and a portion of 4 for each of five members.
func TestOnlyAMemberPastItsPortionLosesTriesInAnOutage(t *testing.T) {
	w := story.New(t, carry(1), func(g *protocol.Genesis) { g.ObligationTotal = 40 })
	w.Deposit("bob", "GILT", 1000)
	w.Deposit("eve", "GILT", 1000)
	var eves, bobs []protocol.Obligation
	w.Cut()
	for cycle := range 30 {
		// Intake stays open, and bob is party to all of eve's failures without being at fault.
		for range 10 {
			eves = append(eves, w.Trade("eve", "bob", "GILT", 1, 1000))
		}
		if cycle >= 20 && len(bobs) < 5 {
			bobs = append(bobs, w.Trade("bob", "eve", "GILT", 1, 1<<40))
		}
		w.Cut()
	}
	cutMore(w, 2)
	w.Run()
	for cycle := range w.Council.Settled() {
		if carried := w.Council.Cycle(cycle + 1).Carried; carried > 20+4+11 {
			t.Errorf("cycle %d carries %d", cycle+1, carried)
		}
	}
	wantStates(t, w, outcome.Carried, append(eves[:20:20], bobs[:4]...)...)
	wantStates(t, w, outcome.Rejected, append(eves[20:], bobs[4])...)

	// The places come back when their obligations end.
	story.Want(t, "the tries left", triesLeft(t, w, eves[0]), 2)
	later := w.Trade("eve", "bob", "GILT", 1, 1000)
	cutMore(w, 5)
	w.Run()
	wantStates(t, w, outcome.Carried, later)
}

func TestANetworkThatNeverCatchesUpStillRejects(t *testing.T) {
	for _, cuts := range [][]uint64{{1}, {2}, {2, 0}, {31}} {
		w := story.New(t)
		o := w.Trade("ada", "bob", "GILT", 1, 10)
		cutMore(w, 2)
		for i := 0; !w.Status(o).Final(); i++ {
			if i == 60 {
				t.Fatalf("with %v cuts between commits, the obligation is never rejected", cuts)
			}
			cutMore(w, cuts[i%len(cuts)])
			for settled := w.Council.Settled(); w.Council.Settled() == settled; {
				w.Exchange()
			}
		}
		if cycle := w.Status(o).Cycle; cycle < 8+4 {
			t.Errorf("with %v cuts between commits, the obligation is rejected in cycle %d", cuts, cycle)
		}
	}
}

// A council that has been away for days orders its cuts 32 at a time, while the first cycles settle.
func TestALongOutageIsNotTakenForSlowness(t *testing.T) {
	w := story.New(t, carry(0))
	o := w.Trade("ada", "bob", "GILT", 1, 10)
	for range 30 {
		cutMore(w, 32)
		for settled := w.Council.Settled(); w.Council.Settled() == settled; {
			w.Exchange()
		}
	}
	wantStates(t, w, outcome.Carried, o)
}

func TestTheSwitchSparesOnlyTheCyclesAfterIt(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Version = protocol.FirstVersion })
	o := w.Trade("ada", "bob", "GILT", 1, 10)
	w.Settle()
	w.Cut()
	w.Enact(protocol.SetVersion{Version: 2}) // Cycles 2 and 3 are late, and keep the rules under which they were open.
	w.Cut()
	w.Run()
	story.Want(t, "lateness", []bool{w.Council.Cycle(2).Late, w.Council.Cycle(3).Late, w.Council.Cycle(4).Late}, []bool{false, false, true})
	story.Want(t, "the tries left", triesLeft(t, w, o), 1)
}

// drain settles a backlog in which each cycle takes so many hundredths of its length, until it has caught up or has settled so many.
func drain(w *story.World, percent uint64, most int) {
	for clock := uint64(0); w.Council.Closed() > w.Council.Settled()+1 && most > 0; most-- {
		for clock += percent; clock >= 100; clock -= 100 {
			w.Cut()
		}
		for settled := w.Council.Settled(); w.Council.Settled() == settled; {
			w.Exchange()
		}
	}
}

func TestABacklogThatShrinksUsesUpNoTries(t *testing.T) {
	for _, percent := range []uint64{40, 55, 60, 75, 95} {
		w := story.New(t, carry(0))
		o := w.Trade("ada", "bob", "GILT", 1, 10)
		cutMore(w, 120)
		drain(w, percent, 300)
		story.Want(t, fmt.Sprint("the trade, if cycles take ", percent, "%"), w.Status(o).State, outcome.Carried)
	}
}

func TestASecondOutageInABacklogIsNotTakenForSlowness(t *testing.T) {
	w := story.New(t, carry(0))
	o := w.Trade("ada", "bob", "GILT", 1, 10)
	cutMore(w, 40)
	drain(w, 90, 15)
	w.Away(w.Council.Closed() + 21)
	cutMore(w, 20)
	drain(w, 90, 100)
	story.Want(t, "the trade", w.Status(o).State, outcome.Carried)
}

func TestASlowNetworkSparesAgainSoonAfterItBeginsToCatchUp(t *testing.T) {
	w := story.New(t)
	cutMore(w, 2)
	drain(w, 200, 100)
	story.Want(t, "that the slow network calls a cycle late", w.Council.Cycle(100).Late, false)
	drain(w, 60, 25)
	story.Want(t, "that it does while it catches up", w.Council.Cycle(125).Late, true)
}

func TestVersionThreeCountsTheCyclesOfASlowlyShrinkingBacklog(t *testing.T) {
	w := story.New(t, carry(0), func(g *protocol.Genesis) { g.Version = 3 })
	o := w.Trade("ada", "bob", "GILT", 1, 10)
	cutMore(w, 120)
	drain(w, 75, 300)
	wantStates(t, w, outcome.Rejected, o)
}
