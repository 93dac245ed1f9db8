package protocol_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

const saturdayAndSunday = 1<<time.Saturday | 1<<time.Sunday

// amendedOn returns the network after some changes that come into force on a day.
func amendedOn(c *cast.Cast, net *protocol.Network, day protocol.Date, changes ...protocol.Change) (*protocol.Network, error) {
	a := protocol.Amendment{ConfigVersion: net.ConfigVersion + 1, Cycle: net.FirstCycleFrom(max(2, net.Since), day)}
	a.Motion = protocol.Motion{Lapses: net.Origin + int64(a.ConfigVersion), Changes: changes}
	for authority := range 5 {
		a.Approvals = append(a.Approvals, c.Approval(net.MotionDigest(a.Motion), authority))
	}
	return net.Amend(a)
}

func TestFailsAndTradeDatesCountOpenDaysOverEaster(t *testing.T) {
	c := cast.New()
	net, err := amendedOn(c, c.Net, cast.Today, protocol.SetWeekend{Days: saturdayAndSunday}, protocol.SetHoliday{Day: 2027_03_26, Closed: true}, protocol.SetHoliday{Day: 2027_03_29, Closed: true})
	if err != nil {
		t.Fatal(err)
	}
	for what, dates := range map[string][2]protocol.Date{
		"the last day of Wednesday's fail":    {net.LastDayOf(protocol.Timing{SettlementDate: 2027_03_24}, 0), 2027_03_31},
		"that of a Friday's, a week before":   {net.LastDayOf(protocol.Timing{SettlementDate: 2027_03_12}, 0), 2027_03_17},
		"a last day that is signed":           {net.LastDayOf(protocol.Timing{SettlementDate: 2027_03_24, LastDay: 2027_03_25}, 0), 2027_03_25},
		"T+1 of Thursday":                     {net.AddOpenDays(2027_03_25, 1), 2027_03_30},
		"the last day to save Thursday's":     {net.LastDayToSave(2027_03_25), 2027_04_05},
		"the earliest trade date on that day": {net.EarliestTradeDate(2027_04_05), 2027_03_25},
		"25 open days, which are over 30":     {net.AddOpenDays(2027_03_01, 25), 2027_03_31},
		"a closed last day":                   {net.ClosedDateIn(&protocol.Timing{SettlementDate: 2027_03_25, LastDay: 2027_03_29}), 2027_03_29},
		"a close on a holiday":                {net.ClosedDateIn(&protocol.Timing{CloseLastDay: 2027_03_29}), 0},
	} {
		if dates[0] != dates[1] {
			t.Errorf("%s is %d, want %d", what, dates[0], dates[1])
		}
	}
	if !c.Net.IsOpenDay(2027_03_26) {
		t.Error("the amendment has changed the configuration version before it")
	}
}

func TestAChangeOfTheCalendarThatCannotBeMadeIsRefused(t *testing.T) {
	c, holiday := cast.New(), protocol.SetHoliday{Day: cast.Today.AddDays(9), Closed: true}
	for want, changes := range map[string][]protocol.Change{
		"must stay open":       {protocol.SetWeekend{Days: 127}},
		"must be a real day":   {protocol.SetHoliday{Day: 2027_02_30, Closed: true}},
		"has passed":           {protocol.SetHoliday{Day: cast.Today, Closed: true}},
		"is a holiday already": {holiday, holiday},
		"is no holiday":        {protocol.SetHoliday{Day: holiday.Day}},
	} {
		if _, err := amendedOn(c, c.Net, cast.Today.AddDays(1), changes...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want %q", changes, err, want)
		}
	}
}

// A stale date that became young would revive refused trades. One that grew old sooner could be forgotten while its trade is open.
func TestNoMotionRevivesATradeDateOrShortensItsLife(t *testing.T) {
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 0))
		c := cast.New(func(g *protocol.Genesis) { g.TradeDays = 1 + dice.IntN(33) })
		net := c.Net
		for day := cast.Today; day < cast.Today.AddDays(60); day = day.AddDays(1) {
			changes := []protocol.Change{protocol.SetWeekend{Days: protocol.Weekend(dice.IntN(127) & dice.IntN(127))}, protocol.SetHoliday{Day: day.AddDays(dice.IntN(6) - 2), Closed: dice.IntN(3) > 0}}
			next, err := amendedOn(c, net, day, changes[min(1, dice.IntN(30))])
			if err != nil {
				continue
			}
			earliest := next.EarliestTradeDate(day)
			if earliest != net.EarliestTradeDate(day) || next.LastDayToSave(earliest) < day || next.LastDayToSave(earliest.AddDays(-1)) >= day {
				t.Fatalf("seed %d: on %d the earliest trade date goes from %d to %d, which can be saved until %d", seed, day, net.EarliestTradeDate(day), earliest, next.LastDayToSave(earliest))
			}
			for date := earliest; date <= day.AddDays(1); date = date.AddDays(1) {
				if next.LastDayToSave(date) < net.LastDayToSave(date) {
					t.Fatalf("seed %d: a motion of %d shortens the life of %d", seed, day, date)
				}
			}
			net = next
		}
		if net.ConfigVersion < 10 {
			t.Fatalf("seed %d enacts only %d motions", seed, net.ConfigVersion)
		}
	}
}
