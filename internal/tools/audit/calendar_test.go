package audit_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// The days of a calendarWorld. It begins on a Monday.
var (
	monday   = cast.Today.AddDays(3)
	friday   = monday.AddDays(4)
	saturday = monday.AddDays(5)
)

// A calendarWorld has three cycles in a day, and is closed on Saturdays and Sundays.
type calendarWorld struct {
	*story.World
	t *testing.T
}

func newCalendarWorld(t *testing.T) calendarWorld {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = (8 * time.Hour).Milliseconds() })
	w.Enact(protocol.SetWeekend{Days: 1<<time.Saturday | 1<<time.Sunday})
	w.SettleUntil(monday)
	story.Want(t, "the first day", w.Today().Midnight().Weekday(), time.Monday)
	return calendarWorld{World: w, t: t}
}

func (w calendarWorld) enact(changes ...protocol.Change) {
	w.Enact(changes...)
	w.Run()
}

func (w calendarWorld) wantAnswers(what, want string, rows ...protocol.Obligation) {
	w.t.Helper()
	var reasons []protocol.Reason
	for _, row := range rows {
		reasons = append(reasons, w.Submit(row)[0].Reason)
	}
	story.Want(w.t, what, fmt.Sprint(reasons), want)
}

func (w calendarWorld) shardOf(o protocol.Obligation) *intake.Shard {
	return w.Shards[w.Net.Shard(&o.Identity)]
}

// forward returns an unsigned trade of the first day that settles on the Monday three weeks later.
func forward(tradeID string) protocol.Obligation {
	return protocol.Obligation{
		Identity: protocol.Identity{TradeDate: monday, Buyer: "ada", Seller: "bob", TradeID: tradeID},
		Terms:    protocol.Terms{ISIN: "GILT", Quantity: 4, Cash: 100, Timing: protocol.Timing{SettlementDate: monday.AddDays(21)}},
	}
}

func TestAClosedDayIsRefusedUntilItIsOpenedUnlessThePartiesHaveCancelled(t *testing.T) {
	w := newCalendarWorld(t)
	on := func(timing protocol.Timing) protocol.Obligation {
		return w.NewDatedTrade(timing, "ada", "bob", "GILT", 1, 1)
	}
	kept, dropped, saved := on(protocol.Timing{SettlementDate: saturday}), on(protocol.Timing{SettlementDate: friday, LastDay: saturday}), on(protocol.Timing{SettlementDate: friday})
	w.wantAnswers("Saturday", "[NOT_A_SETTLEMENT_DAY NOT_A_SETTLEMENT_DAY NOT_A_SETTLEMENT_DAY]", kept, dropped, w.Side(kept, protocol.BuyerParty, "A1", 0))
	w.wantAnswers("a cancellation, and a trade for Friday", "[ ]", w.Obligation(dropped.Cancellation()), saved)
	w.enact(protocol.SetWeekend{}, protocol.SetHoliday{Day: friday, Closed: true})
	w.wantAnswers("once Saturday is open, and Friday closed", "[   NOT_A_SETTLEMENT_DAY]", kept, dropped, saved, on(saved.Timing))
	w.Settle()
	story.Want(t, "what was cancelled", w.Status(dropped).Reason, protocol.Cancelled)
	mustPassAudit(t, w.World)
}

func TestFridaysFailLastsUntilWednesday(t *testing.T) {
	w := newCalendarWorld(t)
	fail := w.DatedTrade(protocol.Timing{SettlementDate: friday}, "ada", "bob", "GILT", 1, 1)
	w.SettleUntil(friday.AddDays(5))
	w.Settle()
	story.Want(t, "on Wednesday", []any{w.Status(fail).State, w.Status(fail).LastDay}, []any{outcome.Carried, friday.AddDays(5)})
	w.SettleUntil(friday.AddDays(6))
	story.Want(t, "on Thursday", w.Status(fail).Reason, protocol.Shortfall)
	mustPassAudit(t, w.World)
}

// If a holiday paused the purchase, the sale that relies on it would be tried alone on its last day, and be rejected.
func TestANewHolidayBreaksNoFundedChain(t *testing.T) {
	w := newCalendarWorld(t)
	w.Deposit("ada", "GILT", 10)
	w.Deposit("cyd", "CASH", 100)
	purchase := w.DatedTrade(protocol.Timing{SettlementDate: friday}, "bob", "ada", "GILT", 10, 100)
	sale := w.DatedTrade(protocol.Timing{SettlementDate: friday, LastDay: friday}, "cyd", "bob", "GILT", 10, 100)
	fail := w.DatedTrade(protocol.Timing{SettlementDate: friday}, "ada", "bob", "OAT", 1, 1)
	w.enact(protocol.SetHoliday{Day: friday, Closed: true}, protocol.SetHoliday{Day: friday.AddDays(3), Closed: true})
	w.SettleUntil(friday)
	w.Settle()
	story.Want(t, "the chain", []outcome.State{w.Status(purchase).State, w.Status(sale).State}, []outcome.State{outcome.Settled, outcome.Settled})
	story.Want(t, "the last day of a fail that was saved before", w.Status(fail).LastDay, friday.AddDays(5))
	mustPassAudit(t, w.World)
}

func TestATradeDateLastsFiveOpenDaysAndIsRememberedForLonger(t *testing.T) {
	w := newCalendarWorld(t)
	trade := func() protocol.Obligation { return w.NewDatedTrade(protocol.Timing{}, "ada", "bob", "GILT", 1, 1) }
	first, inTime, late := trade(), trade(), trade()
	side := w.Side(trade(), protocol.BuyerParty, "A1", 0)
	w.wantAnswers("on Monday", "[ UNMATCHED]", first, side)
	w.SettleUntil(monday.AddDays(7))
	w.wantAnswers("a week later", "[ UNMATCHED]", inTime, side)
	w.SettleUntil(monday.AddDays(8))
	w.wantAnswers("the day after", "[STALE_TRADE_DATE SIDE_EXPIRED ]", late, side, first)
	w.SettleUntil(monday.AddDays(11))
	w.wantAnswers("three days later", "[FORGOTTEN]", first)
	mustPassAudit(t, w.World)
}

func TestASideThatHasExpiredMatchesNothingThoughAHolidayLetsItsCounterpartIn(t *testing.T) {
	w := newCalendarWorld(t)
	trade := forward("")
	trade.SettlementDate = 0
	var old []protocol.Obligation
	for i := range 200 { // More than a batch drops.
		old = append(old, w.Side(trade, protocol.BuyerParty, fmt.Sprint("A", i), 0))
	}
	w.Submit(old...)
	w.enact(protocol.SetHoliday{Day: friday, Closed: true})
	young := w.Side(trade, protocol.BuyerParty, "YOUNG", 0)
	w.Submit(young)
	w.SettleUntil(monday.AddDays(8))
	story.Want(t, "whom the counterpart takes", w.Submit(w.Side(trade, protocol.SellerParty, "B1", 0))[0].Match.Reference, "YOUNG")
	w.wantAnswers("another", "[UNMATCHED SIDE_EXPIRED]", w.Side(trade, protocol.SellerParty, "B2", 0), old[199])
	mustPassAudit(t, w.World)
}

// archive takes away, as a node would, every record of the shards that may be archived and is in a list.
func (w calendarWorld) archive(keys []string) (undo func()) {
	taken := map[*intake.Shard]machine.Memory{}
	for _, shard := range w.Shards {
		records := w.Records[shard].(machine.Memory)
		taken[shard] = machine.Memory{}
		for _, key := range keys {
			if value, has := records[key]; has && slices.Contains(shard.Serials(), key[0]) {
				taken[shard][key] = value
				delete(records, key)
			}
		}
	}
	return func() {
		for shard, records := range taken {
			maps.Copy(w.Records[shard].(machine.Memory), records)
		}
	}
}

func TestAForwardSideWaitsUntilItsTradesLastDayAndNoEndedSideComesBack(t *testing.T) {
	for _, tradeID := range []string{"FORWARD", ""} {
		t.Run(fmt.Sprintf("trade id %q", tradeID), func(t *testing.T) {
			w := newCalendarWorld(t)
			w.Deposit("ada", "CASH", 1000)
			w.Deposit("bob", "GILT", 40)
			trade, spot, dearer := forward(tradeID), forward(tradeID), forward(tradeID)
			spot.SettlementDate = 0
			dearer.Cash++
			adas := func(reference string) protocol.Obligation { return w.Side(trade, protocol.BuyerParty, reference, 0) }
			bobs := func(reference string) protocol.Obligation { return w.Side(trade, protocol.SellerParty, reference, 0) }
			w.wantAnswers("sides that end", "[UNMATCHED  ]", bobs("WITHDRAWN"), w.Withdrawal(bobs("WITHDRAWN")), w.Withdrawal(bobs("UNSEEN")))
			w.wantAnswers("a changed side, and the one that waits", "[UNMATCHED SIDE_CHANGED UNMATCHED]", w.Side(spot, protocol.SellerParty, "CHANGED", 0), bobs("CHANGED"), adas("WAITS"))
			w.wantAnswers("the withdrawal of the side that was not changed", "[]", w.Withdrawal(bobs("CHANGED")))
			lonely, taken := w.Side(forward("LONELY"), protocol.BuyerParty, "L", 0), w.Side(forward("TAKEN"), protocol.BuyerParty, "T", 0)
			w.Submit(lonely, taken)
			old := slices.Collect(maps.Keys(w.Records[w.shardOf(trade)].(machine.Memory)))

			w.SettleUntil(monday.AddDays(8))
			w.wantAnswers("once the date is too old", "[STALE_TRADE_DATE ]", w.Side(dearer, protocol.SellerParty, "DEARER", 0), w.Withdrawal(bobs("STALE")))
			w.SettleUntil(trade.SettlementDate.AddDays(1))
			story.Want(t, "that the date is forgotten", w.shardOf(trade).Forgotten(monday), true)
			undo := w.archive(old)
			w.wantAnswers("a withdrawal that comes first", "[FORGOTTEN]", w.Withdrawal(bobs("LATE")))
			w.wantAnswers("replays", "[SIDE_WITHDRAWN FORGOTTEN FORGOTTEN FORGOTTEN FORGOTTEN]", bobs("WITHDRAWN"), bobs("UNSEEN"), bobs("CHANGED"), bobs("STALE"), bobs("LATE"))
			w.wantAnswers("other terms, and the whole trade", "[FORGOTTEN FORGOTTEN]", w.Side(dearer, protocol.SellerParty, "DEARER", 0), w.Obligation(forward("LONELY")))
			w.wantAnswers("a side that is withdrawn at last", "[ SIDE_WITHDRAWN FORGOTTEN]", w.Withdrawal(taken), taken, w.Side(forward("TAKEN"), protocol.SellerParty, "T", 0))
			w.wantAnswers("the match, retries and a second", "[UNMATCHED    FORGOTTEN]", adas("WAITS"), bobs("MATCHES"), bobs("MATCHES"), adas("WAITS"), bobs("SECOND"))
			undo()
			w.Settle()
			w.Holds("ada", "GILT", 4, 0)

			w.SettleUntil(trade.SettlementDate.AddDays(3))
			w.wantAnswers("on the last day", "[UNMATCHED]", lonely)
			w.SettleUntil(trade.SettlementDate.AddDays(4))
			w.wantAnswers("after it", "[SIDE_EXPIRED FORGOTTEN]", lonely, w.Side(forward("LONELY"), protocol.SellerParty, "L", 0))
			w.SettleUntil(trade.SettlementDate.AddDays(14))
			w.wantAnswers("in the end", "[FORGOTTEN FORGOTTEN FORGOTTEN]", lonely, adas("WAITS"), bobs("MATCHES"))
			w.Holds("ada", "GILT", 4, 0)
			mustPassAudit(t, w.World)
		})
	}
}

func TestAMatchedForwardSideDoesNotMatchAgainOnceItsTradeIsForgotten(t *testing.T) {
	w := newCalendarWorld(t)
	trade, spot := forward(""), forward("")
	spot.SettlementDate = 0
	w.enact(protocol.SetFailDays{Days: 20})
	w.Submit(w.Side(trade, protocol.BuyerParty, "A1", 0), w.Side(trade, protocol.BuyerParty, "A2", 0))
	w.enact(protocol.SetFailDays{Days: 0})
	matched := w.Side(trade, protocol.SellerParty, "B1", 0)
	w.wantAnswers("two pairs", "[ UNMATCHED ]", matched, w.Side(spot, protocol.BuyerParty, "A3", 0), w.Side(spot, protocol.SellerParty, "B2", 0))
	w.SettleUntil(trade.SettlementDate.AddDays(14))
	w.wantAnswers("a replay, and a new side under a forgotten reference", "[FORGOTTEN ]", matched, w.Side(trade, protocol.SellerParty, "B2", 0))
	w.Settle()
	mustPassAudit(t, w.World)
}

// Version 3 keeps no lasting record of a withdrawal, so a side of its time could be replayed.
func TestNoSideOfADateBeforeTheSwitchOutlastsThatDate(t *testing.T) {
	w := calendarWorld{World: story.New(t, func(g *protocol.Genesis) {
		g.CycleMS = (8 * time.Hour).Milliseconds()
		g.Version = 3
	}), t: t}
	w.SettleUntil(monday)
	bobs, adas := w.Side(forward("F"), protocol.SellerParty, "B1", 0), w.Side(forward("F"), protocol.BuyerParty, "A1", 0)
	w.Submit(w.Withdrawal(bobs))
	w.enact(protocol.SetVersion{Version: 4})
	w.Submit(adas)
	w.SettleUntil(monday.AddDays(2))
	later := forward("G")
	later.TradeDate = w.Today()
	w.Submit(w.Side(later, protocol.BuyerParty, "A1", 0))
	w.SettleUntil(monday.AddDays(14))
	w.wantAnswers("sides from before and after", "[FORGOTTEN FORGOTTEN ]", bobs, adas, w.Side(later, protocol.SellerParty, "B1", 0))
	mustPassAudit(t, w.World)
}
