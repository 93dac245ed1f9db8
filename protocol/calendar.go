package protocol

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"korvane.example/korvane/internal/base/wire"
)

// Cycles go on through a day that is no settlement day, but leave dated obligations untried, and take no new undated ones.
// A saved last day never moves. So an obligation whose last day has become a holiday is tried on it all the same.

// A Weekend is the days of the week that are no settlement days. Sunday is its lowest bit.
type Weekend uint8

// String lists the days, as in "Sunday, Saturday".
func (w Weekend) String() string {
	var names []string
	for day, name := range strings.Fields("Sunday Monday Tuesday Wednesday Thursday Friday Saturday") {
		if w&(1<<day) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

// HasCalendar reports whether any day is no settlement day.
func (n *Network) HasCalendar() bool { return n.weekend != 0 || len(n.holidays.entries) > 0 }

// Calendar returns the days that are no settlement days, with the holidays in order.
func (n *Network) Calendar() (Weekend, []Date) {
	return n.weekend, slices.Sorted(maps.Keys(n.holidays.entries))
}

// IsSettlementDay reports whether a date is neither in the weekend nor a holiday.
func (n *Network) IsSettlementDay(d Date) bool {
	return !n.HasCalendar() || n.weekend&(1<<d.Midnight().Weekday()) == 0 && !n.holidays.entries[d]
}

// SettlementDayFrom returns the first settlement day that is not before a date.
func (n *Network) SettlementDayFrom(d Date) Date {
	for !n.IsSettlementDay(d) {
		d = d.AddDays(1)
	}
	return d
}

// AddSettlementDays returns the date so many settlement days later.
func (n *Network) AddSettlementDays(d Date, days int) Date {
	if !n.HasCalendar() {
		return d.AddDays(days)
	}
	for range days {
		d = n.SettlementDayFrom(d.AddDays(1))
	}
	return d
}

// FitsCalendar reports whether each date in a timing is a settlement day. Without any, that of the cycle for which it is to be saved must be.
func (n *Network) FitsCalendar(t *Timing, cycle uint64) bool {
	if !n.HasCalendar() {
		return true
	}
	closed := func(d Date) bool { return d != 0 && !n.IsSettlementDay(d) }
	return !slices.ContainsFunc([]Date{t.SettlementDate, t.LastDay, t.CloseDate, t.CloseLastDay}, closed) && (t.Dated() || !closed(n.Day(cycle)))
}

// SetWeekend says which days of the week are no settlement days.
type SetWeekend struct{ Days Weekend }

// Append implements Change.
func (c SetWeekend) Append(b []byte) []byte {
	return appendFramed(b, tagSetWeekend, []byte{byte(c.Days)})
}

func readSetWeekend(r *wire.Reader) SetWeekend { return SetWeekend{Days: Weekend(r.Byte())} }

// String implements Change.
func (c SetWeekend) String() string {
	return "Settle on every day of the week" + clause(" but %s", c.Days) + "."
}

func (c SetWeekend) check() error {
	if c.Days >= 1<<7-1 {
		return errors.New("some day of the week must be a settlement day")
	}
	return nil
}

func (c SetWeekend) apply(n *Network) error {
	n.weekend = c.Days
	return nil
}

// SetHoliday makes a date a holiday, or takes that back.
type SetHoliday struct {
	Day    Date
	Closed bool
}

// Append implements Change.
func (c SetHoliday) Append(b []byte) []byte {
	return appendFramed(b, tagSetHoliday, wire.AppendBool(wire.AppendUint(nil, c.Day), c.Closed))
}

func readSetHoliday(r *wire.Reader) SetHoliday {
	return SetHoliday{
		Day:    Date(r.Uint32()),
		Closed: r.Bool(),
	}
}

// String implements Change.
func (c SetHoliday) String() string {
	day := c.Day.Midnight().Format("Monday, 2 January 2006")
	if !c.Closed {
		return fmt.Sprintf("Make %s no longer a holiday.", day)
	}
	return fmt.Sprintf("Make %s a holiday, on which only what would otherwise expire is tried.", day)
}

func (c SetHoliday) check() error {
	if !c.Day.Valid() {
		return errors.New("give a holiday as a real day in the form YYYYMMDD")
	}
	return nil
}

func (c SetHoliday) apply(n *Network) error {
	switch {
	case c.Closed && n.holidays.entries[c.Day]:
		return fmt.Errorf("%d is a holiday already", c.Day)
	case c.Closed:
		n.holidays.set(n.ConfigVersion, c.Day, true)
	case !n.holidays.entries[c.Day]:
		return fmt.Errorf("%d is no holiday", c.Day)
	default:
		n.holidays.remove(n.ConfigVersion, c.Day)
	}
	return nil
}
