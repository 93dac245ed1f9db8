package intake_test

import (
	"fmt"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func futureTrade(id string, days int) protocol.Obligation {
	o := bargain(id, 100)
	o.TradeDate = cast.Today.AddDays(days)
	return o
}

func TestATradeThatIsRefusedForAFutureDateCanBeCancelledForGood(t *testing.T) {
	for _, timing := range []protocol.Timing{{}, {SettlementDate: cast.Today.AddDays(50), LastDay: cast.Today.AddDays(80)}} {
		w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = (12 * time.Hour).Milliseconds() })
		w.Deposit("ada", protocol.CashName, 1000)
		w.Deposit("bob", "GILT", 40)
		mistake, other := futureTrade("MISTAKE", 20), futureTrade("OTHER", 20)
		mistake.Timing, mistake.Shape = timing, 2
		trade, cancellation := w.Obligation(mistake), w.Obligation(mistake.Cancellation())
		sides := []protocol.Obligation{w.Side(mistake, buyer, "A", 0), w.Side(mistake, seller, "B", 0)}
		saved, future := protocol.Answer{Cycle: 1}, protocol.Answer{Reason: protocol.FutureTradeDate}
		story.Want(t, "in one batch", w.Submit(trade, cancellation, trade, cancellation), []protocol.Answer{future, saved, saved, saved})
		story.Want(t, "another trade of that date", w.Submit(w.Obligation(other))[0], future)

		w.SettleUntil(mistake.TradeDate)
		story.Want(t, "on its date", w.Submit(trade, cancellation), []protocol.Answer{saved, saved})
		for _, answer := range w.Submit(sides...) {
			story.Want(t, "the cycle of its side", answer.Cycle, uint64(1))
		}
		story.Want(t, "its end", w.PartStatuses(trade)[1].Reason, protocol.Cancelled)
		story.Want(t, "the other trade", w.Submit(w.Obligation(other))[0].Reason, protocol.OK)
		w.SettleUntil(mistake.TradeDate.AddDays(w.Net.TradeDays + 4))
		story.Want(t, "once its date is forgotten", w.Submit(trade)[0].Reason, protocol.Forgotten)
		w.Holds("bob", protocol.CashName, 100, 0)
	}
}

func TestHowEarlyATradeCanBeCancelled(t *testing.T) {
	for _, c := range []struct {
		version, days int
		want          protocol.Reason
	}{{2, 2, protocol.FutureTradeDate}, {3, protocol.EarlyCancellationDays + 1, protocol.OK}, {3, protocol.EarlyCancellationDays + 2, protocol.FutureTradeDate}} {
		w := story.New(t, func(g *protocol.Genesis) { g.Version = c.version })
		o := futureTrade("T", c.days)
		o.SettlementDate = o.TradeDate.AddDays(30)
		o.LastDay = o.SettlementDate.AddDays(30)
		story.Want(t, "the answer", w.Submit(w.Obligation(o.Cancellation()))[0].Reason, c.want)
		w.Settle()
	}
}

func TestASideThatIsRefusedForAFutureDateCanBeWithdrawn(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = (12 * time.Hour).Milliseconds() })
	var rows []protocol.Obligation
	for _, trade := range []protocol.Obligation{futureTrade("", 20), futureTrade("T", 20)} {
		side := w.Side(trade, buyer, "A", 0)
		wantReasons(t, "in one batch", w.Submit(side, w.Withdrawal(side), w.Withdrawal(side), side), protocol.FutureTradeDate, protocol.OK, protocol.OK, protocol.SideWithdrawn)
		story.Want(t, "its status", w.Shards[w.Net.Shard(&side.Identity)].FindSide(new(side.SideID())).Reason, protocol.SideWithdrawn)
		rows = append(rows, w.Side(trade, seller, "B", 0), side, w.Withdrawal(side), w.Side(trade, buyer, "C", 0))
	}
	w.SettleUntil(rows[0].TradeDate)
	for _, some := range [][]protocol.Obligation{rows[:4], rows[4:]} {
		wantReasons(t, "on its date", w.Submit(some...), protocol.Unmatched, protocol.SideWithdrawn, protocol.OK, protocol.OK)
	}

	old := story.New(t, func(g *protocol.Genesis) { g.Version = 2 })
	wantReasons(t, "in version 2", old.Submit(old.Withdrawal(rows[1])), protocol.FutureTradeDate)
}

func TestASideOfATradeThatWasCancelledEarlyIsARetryOrAConflict(t *testing.T) {
	for _, timing := range []protocol.Timing{{}, {SettlementDate: cast.Today.AddDays(50), LastDay: cast.Today.AddDays(80)}} {
		w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = (12 * time.Hour).Milliseconds() })
		mistake := futureTrade("MISTAKE", 20)
		mistake.Timing = timing
		dearer := mistake
		dearer.Cash++
		side, withdrawn := w.Side(mistake, buyer, "A", 0), w.Side(mistake, seller, "W", 0)
		rows := []protocol.Obligation{
			w.Obligation(mistake.Cancellation()), side, side, w.Side(dearer, seller, "B", 0), w.Side(dearer, buyer, "A", 0), w.Withdrawal(side), w.Withdrawal(withdrawn), withdrawn,
		}
		match := protocol.Match{Cash: mistake.Cash}
		want := []protocol.Answer{
			{Cycle: 1}, {Cycle: 1, Match: match}, {Cycle: 1, Match: match}, {Reason: protocol.Conflict, Differs: protocol.TermCash}, {Reason: protocol.SideChanged},
			{Reason: protocol.AlreadyMatched, Cycle: 1, Match: match}, {}, {Reason: protocol.SideWithdrawn},
		}
		story.Want(t, "in one batch", w.Submit(rows...), want)
		for _, day := range []int{-10, 0, 1} { // The records of the first day are archived meanwhile.
			w.SettleUntil(mistake.TradeDate.AddDays(day))
			story.Want(t, fmt.Sprint("on day ", day), w.Submit(rows...), want)
			status := w.Shards[w.Net.Shard(&side.Identity)].FindSide(new(side.SideID()))
			story.Want(t, "the side's answer in its status", status.Answer, want[1])
			story.Want(t, "its terms", status.Terms, mistake.Terms)
		}
		w.SettleUntil(mistake.TradeDate.AddDays(w.Net.TradeDays + 4))
		wantReasons(t, "once its date is forgotten", w.Submit(side), protocol.Forgotten)
	}

	old, mistake := story.New(t, func(g *protocol.Genesis) { g.Version = 3 }), futureTrade("MISTAKE", 20)
	wantReasons(t, "in version 3", old.Submit(old.Obligation(mistake.Cancellation()), old.Side(mistake, buyer, "A", 0)), protocol.OK, protocol.FutureTradeDate)
}

// Their records are never archived, so they share the limit of provisos and early withdrawals.
func TestSidesOfATradeThatWasCancelledEarlyAreLimited(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.ObligationTotal, g.Shards = 64, 1 })
	mistake := futureTrade("MISTAKE", 20)
	w.Submit(w.Obligation(mistake.Cancellation()))
	var sides []protocol.Obligation
	for i := range w.Net.ChangeTotal() {
		sides = append(sides, w.Side(mistake, buyer, fmt.Sprint("A", i), 0))
	}
	answers := w.Submit(sides...)
	wantReasons(t, "the first and the last", []protocol.Answer{answers[0], answers[len(sides)-1]}, protocol.OK, protocol.ObligationLimit)
	w.Settle()
	wantReasons(t, "in the next cycle", w.Submit(sides[len(sides)-1]), protocol.OK)
}
