package protocol

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"korvane.example/korvane/internal/base/wire"
)

// The calendar says which days are open. It decides which dates a new trade may name, and how fail_days and trade_days count.
// It never decides what a cycle tries. If a holiday paused a purchase, a sale that relied on it could fail on its last day.

// A Weekend is the days of the week that are closed. Sunday is its lowest bit.
type Weekend uint8

const wholeWeek Weekend = 1<<7 - 1

// Names lists the days, from Monday.
func (w Weekend) Names() []string {
	names := []string{}
	const aMonday dayNumber = 4
	for day := aMonday; day < aMonday+7; day++ {
		if w&(1<<day.weekday()) != 0 {
			names = append(names, day.date().Midnight().Format("Monday"))
		}
	}
	return names
}

// String names the days, as in "Saturday, Sunday".
func (w Weekend) String() string { return strings.Join(w.Names(), ", ") }

// A dayNumber counts days from 1 January 1970, which was a Thursday.
type dayNumber int64

const daySeconds = 24 * 60 * 60

func (d Date) number() dayNumber { return dayNumber(d.Midnight().Unix() / daySeconds) }

func (d dayNumber) date() Date { return DateOf(time.UnixMilli(int64(d) * daySeconds * 1000)) }

// weekday counts from Sunday.
func (d dayNumber) weekday() int { return int(d%7+7+4) % 7 }

type calendar struct {
	// inUse says that some motion has changed the calendar.
	inUse   bool
	weekend Weekend
	// weekendSince has the day from which each day of the week was first in the weekend, or zero.
	weekendSince [7]dayNumber
	// holidays is in order, and keeps those that have been taken back. Configuration versions share it, so a change takes a copy.
	holidays []holiday
}

type holiday struct {
	day    dayNumber
	closed bool
}

// find returns where a day is among the holidays, or would be.
func (c *calendar) find(d dayNumber) (int, bool) {
	return slices.BinarySearchFunc(c.holidays, d, func(h holiday, d dayNumber) int { return int(h.day - d) })
}

func (c *calendar) isHoliday(d dayNumber) bool {
	i, found := c.find(d)
	return found && c.holidays[i].closed
}

// A counting says which days are skipped.
type counting bool

const (
	// openDays skips the days that are closed.
	openDays counting = false
	// tradeDays is for a trade date's age. It skips a day of the week only from its motion on, so no date that was too old becomes young again.
	// It also skips what has been opened again, so no identity is forgotten sooner than was known when its trade was saved.
	tradeDays counting = true
)

func (c *calendar) skipsWeekday(d dayNumber, how counting) bool {
	if how == tradeDays {
		since := c.weekendSince[d.weekday()]
		return since != 0 && since <= d
	}
	return c.weekend&(1<<d.weekday()) != 0
}

// count goes on from a date by so many days that are not skipped, or back if that is negative. Skipping takes it no further than MaxDays.
func (c *calendar) count(from Date, days int, how counting) Date {
	if !c.inUse || max(days, -days) >= MaxDays {
		return from.AddDays(days)
	}
	day, step := from.number(), 1
	if days < 0 {
		step = -1
	}
	// Only the next holiday in that direction is looked at, since a shard counts for each dated row.
	next, found := c.find(day)
	if found || step < 0 {
		next += step
	}
	for gone := 0; days != 0 && gone < MaxDays; gone++ {
		day += dayNumber(step)
		skips := c.skipsWeekday(day, how)
		if 0 <= next && next < len(c.holidays) && c.holidays[next].day == day {
			skips = skips || c.holidays[next].closed || how == tradeDays
			next += step
		}
		if !skips {
			days -= step
		}
	}
	return day.date()
}

// IsOpenDay reports whether a date is neither in the weekend nor a holiday.
func (n *Network) IsOpenDay(d Date) bool {
	if !n.calendar.inUse {
		return true
	}
	day := d.number()
	return !n.calendar.skipsWeekday(day, openDays) && !n.calendar.isHoliday(day)
}

// AddOpenDays returns the date so many open days later, such as the settlement date of a trade for T+2. Closed days take it no further than MaxDays.
func (n *Network) AddOpenDays(d Date, days int) Date {
	return n.calendar.count(d, days, openDays)
}

// EarliestTradeDate returns the oldest trade date that a new trade may have on a day.
func (n *Network) EarliestTradeDate(day Date) Date {
	return n.calendar.count(day, -n.TradeDays, tradeDays)
}

// LastDayToSave returns the last day on which a new trade may have a trade date, unless a motion closes more days before then.
func (n *Network) LastDayToSave(tradeDate Date) Date {
	return n.calendar.count(tradeDate, n.TradeDays, tradeDays)
}

// ClosedDateIn returns a trade's settlement date or else its last day, if that is closed, and otherwise zero. A repo may close on any day.
func (n *Network) ClosedDateIn(t *Timing) Date {
	for _, date := range [...]Date{t.SettlementDate, t.LastDay} {
		if date != 0 && !n.IsOpenDay(date) {
			return date
		}
	}
	return 0
}

// Weekend returns the days of the week that are closed.
func (n *Network) Weekend() Weekend { return n.calendar.weekend }

// Holidays returns those from a date on, in order.
func (n *Network) Holidays(from Date) (holidays []Date) {
	for _, h := range n.calendar.holidays {
		if h.closed && h.day.date() >= from {
			holidays = append(holidays, h.day.date())
		}
	}
	return holidays
}

// ForwardSidesVersion is the first protocol version in which the side of a forward trade outlasts its trade date.
const ForwardSidesVersion = 4

// IsForward reports whether a trade settles so long after its trade date that its unmatched sides must outlast that date.
// The answer is the same in every configuration version in which such a side can be new. It is false for a date of which
// an earlier protocol version could have taken sides, since that version keeps too little of them.
func (n *Network) IsForward(tradeDate, settlementDate Date) bool {
	if settlementDate == 0 || !n.KeepsForwardSides() || settlementDate < tradeDate.AddDays(n.TradeDays) {
		return false
	}
	return n.Original().KeepsForwardSides() || tradeDate > n.Day(n.switchedTo(ForwardSidesVersion)).AddDays(1)
}

// switchedTo returns the first cycle of a protocol version that a motion has brought.
func (n *Network) switchedTo(version int) uint64 {
	return n.amendments[slices.IndexFunc(n.amendments, func(a Amendment) bool {
		c, ok := a.Motion.SetsVersion()
		return ok && c.Version == version
	})].Cycle
}

// SetWeekend says which days of the week are closed.
type SetWeekend struct{ Days Weekend }

// Append implements Change.
func (c SetWeekend) Append(b []byte) []byte {
	return appendFramed(b, tagSetWeekend, []byte{byte(c.Days)})
}

func readSetWeekend(r *wire.Reader) SetWeekend { return SetWeekend{Days: Weekend(r.Byte())} }

// String implements Change.
func (c SetWeekend) String() string {
	if c.Days == 0 {
		return "Open every day of the week."
	}
	return fmt.Sprintf("Close these days of each week, and open the others: %s. Saved trades keep their dates.", c.Days)
}

func (c SetWeekend) check() error {
	if c.Days >= wholeWeek {
		return errors.New("some day of the week must stay open")
	}
	return nil
}

func (c SetWeekend) apply(n *Network) error {
	n.calendar.inUse = true
	n.calendar.weekend = c.Days
	for day, since := range n.calendar.weekendSince {
		if since == 0 && c.Days&(1<<day) != 0 {
			n.calendar.weekendSince[day] = n.Day(n.Since).number()
		}
	}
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

func (c SetHoliday) name() string { return c.Day.Midnight().Format("Monday, 2 January 2006") }

// String implements Change.
func (c SetHoliday) String() string {
	if !c.Closed {
		return fmt.Sprintf("Take back the holiday on %s.", c.name())
	}
	return fmt.Sprintf("Make %s a holiday. Saved trades keep their dates.", c.name())
}

func (c SetHoliday) check() error {
	if !c.Day.Valid() {
		return errors.New("a holiday must be a real day")
	}
	return nil
}

func (c SetHoliday) apply(n *Network) error {
	switch was := n.calendar.isHoliday(c.Day.number()); {
	case c.Day < n.Day(n.Since):
		return fmt.Errorf("%s has passed", c.name())
	case was && c.Closed:
		return fmt.Errorf("%s is a holiday already", c.name())
	case !was && !c.Closed:
		return fmt.Errorf("%s is no holiday", c.name())
	}
	n.calendar.inUse = true
	n.calendar.holidays = slices.Clone(n.calendar.holidays)
	i, found := n.calendar.find(c.Day.number())
	if !found {
		n.calendar.holidays = slices.Insert(n.calendar.holidays, i, holiday{day: c.Day.number()})
	}
	n.calendar.holidays[i].closed = c.Closed
	return nil
}
