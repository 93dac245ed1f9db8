package main

// This file has the calendar, by the section "The calendar" of spec/dates.md, and what the operators do with it.

import (
	"slices"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
)

const closedDay = "NOT_A_SETTLEMENT_DAY"

func weekendOf(date uint32) change {
	return change{kind: setWeekend, name: string(enc{}.byte(1 << timeOf(date).Weekday()))}
}

func holidayOn(date uint32, closed int) change {
	return change{kind: setHoliday, name: string(enc{}.uint(uint64(date)).byte(closed))}
}

// changeCalendar reports whether the change can be made.
func (ed *configVersion) changeCalendar(c change) bool {
	d := dec{rest: []byte(c.name)}
	if c.kind == setWeekend {
		ed.weekend = d.byte()
		return d.whole() && ed.weekend < 127
	}
	date := uint32(d.uint())
	closes := d.byte() == 1
	was := slices.Contains(ed.holidays, date)
	ed.holidays = slices.DeleteFunc(slices.Clone(ed.holidays), func(other uint32) bool { return other == date })
	if closes {
		ed.holidays = append(ed.holidays, date)
	}
	return d.whole() && was != closes && date >= dateOf(time.UnixMicro(ed.cutoff(ed.since)))
}

func (ed *configVersion) closed(date uint32) bool {
	return date != 0 && (ed.weekend&(1<<timeOf(date).Weekday()) != 0 || slices.Contains(ed.holidays, date))
}

// closedTo returns the refusal of a new row that names a closed day, and is no cancellation.
func (ed *configVersion) closedTo(o *pb.Obligation) string {
	return unless(!ed.closed(o.SettlementDate) && !ed.closed(o.LastDay), closedDay)
}

// openDaysAfter counts open days, and goes no further than 30 days.
func (ed *configVersion) openDaysAfter(date uint32, days uint64) uint32 {
	for limit := daysAfter(date, 30); days > 0 && date < limit; {
		date = daysAfter(date, 1)
		if !ed.closed(date) {
			days--
		}
	}
	return date
}

// A lateHoliday is declared on a day for which a trade is saved, and is then taken back. Its methods go with three motions.
// They do nothing before version 4.
type lateHoliday struct {
	*run
	weekend, holiday uint32
	refused          []*pb.Obligation
}

// lateHoliday picks days that the other actors' trades have only among their days to fail, but for a settlement date that has passed.
func (r *run) lateHoliday() *lateHoliday {
	if r.latestVersion() < 4 {
		return nil
	}
	return &lateHoliday{run: r, weekend: r.day(4), holiday: r.day(6)}
}

func (h *lateHoliday) on(date uint32, buyer string) *pb.Obligation {
	return h.timed(h.obligation(buyer, rich[1], securities[0], 1, 1), func(o *pb.Obligation) { o.SettlementDate = date })
}

// with adds its change to the first, second or third motion.
func (h *lateHoliday) with(motion int, changes ...change) []change {
	if h == nil {
		return changes
	}
	return append(changes, []change{weekendOf(h.weekend), holidayOn(h.holiday, 1), holidayOn(h.holiday, 0)}[motion-1])
}

// before returns a ward's trades for the day of the holiday, and for the day before it.
func (h *lateHoliday) before(ward string) []*pb.Obligation {
	if h == nil {
		return nil
	}
	return []*pb.Obligation{h.on(h.holiday, ward), h.on(daysAfter(h.holiday, -1), ward)}
}

// during sends trades for the closed days, and one that has the holiday among its days to fail.
func (h *lateHoliday) during() {
	if h != nil {
		h.refused = []*pb.Obligation{h.on(h.weekend, rich[2]), h.on(h.holiday, rich[2]), h.on(daysAfter(h.holiday, -1), rich[2])}
		h.submit(rich[2], h.refused...)
	}
}

// after sends those again, and cancels them.
func (h *lateHoliday) after() {
	if h == nil {
		return
	}
	h.submit(rich[2], h.refused...)
	for _, o := range h.refused {
		h.submit(rich[2], h.cancellation(o))
	}
}
