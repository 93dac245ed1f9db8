package audit_test

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// withWeekend returns a world that rests on Saturdays and Sundays, and its next Friday.
func withWeekend(t *testing.T) (repoWorld, protocol.Date) {
	w := newRepoWorld(t)
	w.Enact(protocol.SetWeekend{Days: 1<<time.Saturday | 1<<time.Sunday})
	w.Run()
	friday := w.Today().AddDays(1)
	for friday.Midnight().Weekday() != time.Friday {
		friday = friday.AddDays(1)
	}
	return w, friday
}

func TestAFridaysFailRestsUntilMondayAndLastsUntilWednesday(t *testing.T) {
	w, friday := withWeekend(t)
	saturday, monday := friday.AddDays(1), friday.AddDays(3)
	o := w.DatedTrade(protocol.Timing{SettlementDate: friday}, "ada", "bob", "OAT", 1, 1)
	w.SettleUntil(friday.AddDays(2))
	w.wantLegs(o, "carriedNOT_A_SETTLEMENT_DAY")
	story.Want(t, "the last day", w.Status(o).LastDay, friday.AddDays(5))
	for _, timing := range []protocol.Timing{{}, {SettlementDate: saturday.AddDays(7)}, {SettlementDate: monday, LastDay: saturday.AddDays(7)}} {
		story.Want(t, "the answer", w.Submit(w.NewDatedTrade(timing, "ada", "bob", "GILT", 1, 1))[0].Reason, protocol.NotASettlementDay)
	}
	story.Want(t, "a retry", w.Submit(o)[0].Reason, protocol.OK)
	w.Deposit("bob", "OAT", 1)
	for w.Today() < monday {
		w.Settle()
		w.wantLegs(o, "carriedNOT_A_SETTLEMENT_DAY")
	}
	w.Settle()
	w.wantLegs(o, "settled")
	wantPassed(t, w.World)
}

func TestANewHolidayLetsNothingExpireUntried(t *testing.T) {
	w, friday := withWeekend(t)
	onlyThatDay := protocol.Timing{SettlementDate: friday, LastDay: friday}
	funded, unfunded := w.DatedTrade(onlyThatDay, "ada", "bob", "GILT", 1, 1), w.DatedTrade(onlyThatDay, "ada", "bob", "OAT", 1, 1)
	patient := w.DatedTrade(protocol.Timing{SettlementDate: friday}, "ada", "bob", "GILT", 1, 1)
	w.Enact(protocol.SetHoliday{Day: friday, Closed: true})
	w.Run()
	w.SettleUntil(friday.AddDays(2))
	w.wantLegs(funded, "settled")
	w.wantLegs(unfunded, "rejectedSHORTFALL")
	w.wantLegs(patient, "carriedNOT_A_SETTLEMENT_DAY")
	w.SettleUntil(friday.AddDays(4))
	w.wantLegs(patient, "settled")
	wantPassed(t, w.World)

	old := story.New(t, func(g *protocol.Genesis) { g.Version = protocol.FirstVersion })
	if old.Net.Allows(old.Motion(protocol.SetHoliday{Day: friday, Closed: true})) == nil {
		t.Error("version 1 takes a holiday")
	}
}
