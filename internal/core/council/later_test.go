package council_test

import (
	"math/rand/v2"
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// behindALedger has Ada buy for these amounts in one cycle after another, under a limit of 100, and leaves the last cycle open. Zero is no trade.
func behindALedger(t *testing.T, amounts ...uint64) (w *story.World, trades []protocol.Obligation) {
	w = exchange(t, versionThree)
	w.Give(w.NextMandate("ada", xams, 100, 0))
	for i, amount := range amounts {
		if i > 0 {
			w.Cut()
		}
		if amount > 0 {
			trades = append(trades, w.VenueTrade(xams, "ada", "bob", "GILT", 1, amount))
		}
	}
	return w, trades
}

func commitUpTo(w *story.World, cycle uint64) {
	for w.Council.Settled() < cycle {
		w.Exchange()
	}
}

func cyclesOf(w *story.World, trades []protocol.Obligation) (cycles []uint64) {
	for range len(trades) {
		w.Run()
		w.Settle()
	}
	for _, o := range trades {
		if s := w.Status(o); s.Final() && s.Reason == protocol.OK {
			cycles = append(cycles, s.Cycle)
		}
	}
	return cycles
}

// The trade of 100 is over when it is saved, and the one of 90 is not.
func TestNoRoomIsLentThatALaterCyclesTradeHas(t *testing.T) {
	for name, c := range map[string]struct{ amounts, settledIn []uint64 }{
		"its cycle is open":         {[]uint64{10, 100, 90}, []uint64{1, 4, 3}},
		"it is several cycles on":   {[]uint64{10, 100, 0, 0, 90, 0, 0}, []uint64{1, 6, 5}},
		"there is room for both":    {[]uint64{60, 50, 40, 0}, []uint64{1, 2, 3}},
		"the later one is not open": {[]uint64{10, 100, 91, 0}, []uint64{1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			w, trades := behindALedger(t, c.amounts...)
			story.Want(t, "the cycles that settle them", cyclesOf(w, trades), c.settledIn)
		})
	}
}

func TestLentRoomIsNotGivenToANewTrade(t *testing.T) {
	w, trades := behindALedger(t, 10, 100, 0, 0)
	commitUpTo(w, 1)
	trades = append(trades, w.VenueTrade(xams, "ada", "bob", "GILT", 1, 90))
	commitUpTo(w, 2)
	revokeAda(w)
	settleAndWant(t, w, trades, "sso")
}

// adasOpenCash reads it as an authority would.
func adasOpenCash(w *story.World) uint64 {
	venue, _ := w.Net.Venue(xams)
	ada, _ := w.Net.Member("ada")
	open, _ := outlookOn(w, 0).Finish(w.Net, w.Council.MandateLog(), w.Height(protocol.Council))
	cash, _ := open.Open(venue, ada)
	return cash
}

// Every trade is funded. One that a read counts as it is saved must settle in its own cycle, and until then no other may have its room.
func TestNoCommitOfARandomBacklogPassesAMandate(t *testing.T) {
	for seed := range uint64(8) {
		r := rand.New(rand.NewPCG(seed, 96))
		w, _ := behindALedger(t)
		counted := map[protocol.Obligation]bool{}
		for range 200 {
			before, settled := adasOpenCash(w), w.Council.Settled()
			switch n := r.IntN(10); {
			case n < 4:
				o := w.VenueTrade(xams, "ada", "bob", "GILT", 1, 1+r.Uint64N(60))
				counted[o] = adasOpenCash(w) > before
			case n < 6:
				w.Cut()
			default:
				w.Exchange()
			}
			if w.Council.Settled() > settled {
				checkCommit(t, w, counted, before)
			}
		}
	}
}

// checkCommit takes what a read gave as open just before it, and forgets the trades that it has ended.
func checkCommit(t *testing.T, w *story.World, counted map[protocol.Obligation]bool, read uint64) {
	var inFlight uint64
	for o, wasOpen := range counted {
		s := w.Status(o)
		if wasOpen && s.Reason != protocol.OK {
			t.Fatalf("a trade that was open is %+v", s)
		}
		if wasOpen || s.State == outcome.Settled {
			inFlight += o.Cash
		}
		if s.Final() {
			delete(counted, o)
		}
	}
	if inFlight > 100 || inFlight != read {
		t.Fatalf("%d were in flight at the commit of cycle %d, and a read gave %d", inFlight, w.Council.Settled(), read)
	}
}

// A cycle is cut before each commit, until the score of slowness is full and the credit is gone.
func TestAWaiterIsNotRejectedForALaterTradeOnANetworkThatIsAlwaysBehind(t *testing.T) {
	for _, early := range []bool{false, true} {
		w, _ := behindALedger(t)
		lagUpTo := func(cycle uint64) {
			for w.Council.Settled() < cycle {
				w.Cut()
				commitUpTo(w, w.Council.Settled()+1)
			}
		}
		w.Cut()
		lagUpTo(100)
		w.VenueTrade(xams, "ada", "bob", "GILT", 1, 10)
		w.Cut()
		waiter := w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 100)
		if early {
			waiter.SettlementDate = tomorrow
		}
		cycle := w.SubmitBundle(waiter)[0].Cycle
		w.Cut()
		if !early {
			w.VenueTrade(xams, "ada", "bob", "GILT", 1, 90)
		}
		lagUpTo(cycle)
		story.Want(t, "that its cycle is disturbed", w.Council.Cycle(cycle).Disturbed, false)
		story.Want(t, "that it is queued", w.Status(waiter).Queued(), true)
	}
}
