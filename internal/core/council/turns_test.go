package council_test

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// smallBook has room for 20 older obligations. Each of the five members has a portion of two.
func smallBook(g *protocol.Genesis) { g.BookTotal = 20 }

func tradesWith(w *story.World, timing protocol.Timing, buyer, seller string, count int) (trades []protocol.Obligation) {
	for range count {
		trades = append(trades, w.NewDatedTrade(timing, buyer, seller, "GILT", 1, 1))
	}
	w.Submit(trades...)
	return trades
}

func countIn(w *story.World, trades []protocol.Obligation, state council.State) (count int) {
	for _, o := range trades {
		if w.Status(o).State == state {
			count++
		}
	}
	return count
}

func TestAllThatFitsTheBookIsTriedWhoeverItsPartiesAre(t *testing.T) {
	w := exchange(t, fourADay, smallBook)
	trades := tradesWith(w, on(tomorrow), "ada", "bob", 20)
	w.Settle()
	w.Settle()
	story.Want(t, "settled", countIn(w, trades, council.Settled), 20)
}

// Neither of the ring's trades can settle without the other, and a league has come before and between them.
func TestWhatIsWithinPortionsIsNettedTogetherAndTheExcessTakesTurns(t *testing.T) {
	w := exchange(t, fourADay, smallBook)
	league := tradesWith(w, on(tomorrow), "cyd", "dee", 25)
	ring := []protocol.Obligation{w.DatedTrade(on(tomorrow), "eve", "ada", "OAT", 5, 5)}
	league = append(league, tradesWith(w, on(tomorrow), "cyd", "dee", 25)...)
	ring = append(ring, w.DatedTrade(on(tomorrow), "ada", "eve", "OAT", 5, 5))
	w.Settle()
	w.Settle()
	story.Want(t, "of the ring, settled", countIn(w, ring, council.Settled), 2)
	story.Want(t, "of the league's oldest, tried", countIn(w, league[:18], council.Carried), 18)
	story.Want(t, "without a turn", []int{countIn(w, league, council.Waiting), w.Council.Overview().Deferred}, []int{32, 32})
	w.Settle()
	w.Settle()
	story.Want(t, "tried after three turns", countIn(w, league, council.Carried), 50)
}

func TestTheExcessLosesNoTry(t *testing.T) {
	w := exchange(t, fourADay, smallBook)
	trades := tradesWith(w, until(tomorrow), "cyd", "dee", 50)
	w.SettleUntil(tomorrow + 1)
	story.Want(t, "rejected on the last day", countIn(w, trades, council.Rejected), 20)
	w.Deposit("cyd", protocol.CashName, 25)
	w.Deposit("dee", "GILT", 25)
	w.Settle()
	w.Settle()
	story.Want(t, "settled and rejected", []int{countIn(w, trades, council.Settled), countIn(w, trades, council.Rejected)}, []int{25, 25})
}

func TestWhatHasNoTurnCanBeHeldCancelledAndBarred(t *testing.T) {
	w := exchange(t, hourly, smallBook)
	timing := protocol.Timing{LastDay: cast.Today, MayHold: true}
	trades, barred := tradesWith(w, timing, "cyd", "bob", 40), tradesWith(w, timing, "dee", "bob", 30)
	w.Settle()
	w.Settle()
	held, cancelled := trades[:15], trades[15:]
	for _, o := range held {
		w.Modify(o, buyer, hold)
	}
	for _, o := range cancelled {
		cancel(w, o)
	}
	w.Deposit("cyd", protocol.CashName, 100)
	w.Enact(protocol.Suspend{Member: "dee"})
	w.Run()
	ends(t, w, cancelled, slices.Repeat([]protocol.Reason{protocol.Cancelled}, len(cancelled))...)
	ends(t, w, barred, slices.Repeat([]protocol.Reason{protocol.MemberSuspended}, len(barred))...)
	for _, o := range []protocol.Obligation{cancelled[10], barred[0], barred[29]} {
		proven, err := w.Net.VerifyOutcome(proofIn(t, w, o, 3))
		story.Want(t, "the proof", []any{proven.Reason, err}, []any{w.Status(o).Reason, nil})
	}
	w.Settle()
	for _, o := range held {
		story.Want(t, "who holds it", w.Status(o).HeldBy, buyer)
	}
}
