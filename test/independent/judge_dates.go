package main

// This file judges obligations with dates, by the section "Dates" of spec/dates.md.

import (
	"cmp"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
)

func isDated(o *pb.Obligation) bool { return o.SettlementDate != 0 || o.LastDay != 0 }

func timeOf(date uint32) time.Time {
	return time.Date(int(date/10000), time.Month(date/100%100), int(date%100), 0, 0, 0, 0, time.UTC)
}

func daysAfter(date uint32, days int) uint32 { return dateOf(timeOf(date).AddDate(0, 0, days)) }

func checkTiming(o *pb.Obligation) string {
	inRange := func(date, from uint32) bool {
		return date == 0 || dateOf(timeOf(date)) == date && from <= date && date <= daysAfter(from, 30)
	}
	return cmp.Or(
		unless(inRange(o.SettlementDate, o.TradeDate), "BAD_SETTLEMENT_DATE"),
		unless(inRange(o.LastDay, cmp.Or(o.SettlementDate, o.TradeDate)), "BAD_LAST_DAY"),
		unless(o.AcceptByMs <= 1<<46, "BAD_ACCEPT_BY"), checkClose(o))
}

// dayOf returns the date of a cycle's cut-off.
func (n *network) dayOf(cycle uint64) uint32 { return dateOf(time.UnixMicro(n.cutoff(cycle))) }

// waits reports whether a cycle comes before an obligation's settlement date, and does not queue it.
func (j *judge) waits(t *trade, cycle uint64) bool {
	_, queued := t.queued[cycle]
	return !queued && j.beforeItsDate(t, cycle)
}

// beforeItsDate reports whether a cycle is too early to try an obligation, whether that waits or is queued.
func (j *judge) beforeItsDate(t *trade, cycle uint64) bool {
	return t.saved.SettlementDate != 0 && j.net.dayOf(cycle) < t.saved.SettlementDate || t.open != nil && !j.closeDue(t.saved, cycle)
}

// lastDay returns that of a dated obligation. No motion of the load changes fail_days.
func (j *judge) lastDay(t *trade) uint32 {
	return cmp.Or(t.saved.LastDay, max(j.net.configVersionOf(t.first).openDaysAfter(t.saved.SettlementDate, j.net.FailDays), j.net.dayOf(t.first)))
}

// endsLastDay reports whether a cycle is the last that can try a dated obligation.
func (j *judge) endsLastDay(t *trade, cycle uint64) bool {
	return isDated(t.saved) && j.net.dayOf(cycle+1) > j.lastDay(t)
}

// lateFor reports whether a row may not be saved for a cycle.
func (j *judge) lateFor(o *pb.Obligation, cycle uint64) bool {
	return o.AcceptByMs != 0 && j.net.cutoff(cycle) > int64(o.AcceptByMs)*1000 || o.LastDay != 0 && j.net.dayOf(cycle) > o.LastDay || j.closeDue(o, cycle)
}

func (j *judge) tooLate(e *entry, o *pb.Obligation, batch uint64) {
	t := j.trades[identityOf(o)]
	j.hold(acceptedInTime, "TOO_LATE goes only to a new row whose time can have passed", j.lateFor(o, j.net.open(e.Got)) && (t.saved == nil || t.batch >= batch), e, o)
}

// datedStatus checks the status of an obligation that is waiting or carried.
func (j *judge) datedStatus(e *entry, t *trade, s *pb.Status) {
	waiting := s.State == pb.Status_STATE_WAITING
	if waiting || isDated(t.saved) {
		j.hold(notEarly, "an open obligation is waiting exactly if its date has not come, and its status has its last day",
			waiting == j.waits(t, s.Cycle) && s.LastDay == j.lastDay(t) && (!waiting || s.Shortfall == nil), e, t.saved, s)
	}
}

// datedEnding holds an obligation's outcome against its timing.
func (j *judge) datedEnding(t *trade) {
	o, s := t.saved, t.final
	if !isDated(o) {
		return
	}
	reason, last := s.Refusal.GetReason(), j.lastDay(t)
	j.hold(notEarly, "no cycle before its settlement date settles it, or rejects it for a shortfall", struck(s) || !j.beforeItsDate(t, s.Cycle), o, s)
	j.saw(triedToTheEnd, "closed days put its last day off", o.LastDay == 0 && last > max(daysAfter(o.SettlementDate, int(j.net.FailDays)), j.net.dayOf(t.first)))
	j.saw(triedToTheEnd, "its date was closed after it was saved", j.net.configVersionOf(s.Cycle+1).closedTo(o) != "" && reason != "CANCELLED")
	j.saw(notEarly, "it waited, and ended before its date as "+reason, s.Cycle > t.first && j.waits(t, s.Cycle))
	j.saw(notEarly, "it waited, fell due, and ended as "+cmp.Or(reason, "settled"), j.waits(t, t.first) && !j.waits(t, s.Cycle))
	j.hold(triedToTheEnd, "it ends by its last day, and only that day's last cycle rejects it for a shortfall",
		j.net.dayOf(s.Cycle) <= last && (struck(s) || reason == "" || j.net.dayOf(s.Cycle+1) > last || j.endsTerm(t, s.Cycle)), o, s, "last day", last)
	j.saw(triedToTheEnd, "rejected at the end of its last day", reason == "SHORTFALL")
	j.saw(triedToTheEnd, "settled after failing for more than ten cycles", reason == "" && s.Cycle > t.first+10 && !j.waits(t, s.Cycle-10))
}

// changes reports whether a cycle that has an obligation open must list it, whichever account is short.
func (j *judge) changes(t *trade, cycle uint64) bool {
	return !isDated(t.saved) || cycle == t.first || cycle == t.final.Cycle || j.waits(t, cycle-1) != j.waits(t, cycle)
}

// A turn is one cycle of one obligation.
type turn struct {
	*trade
	cycle uint64
}

// listed reports whether feeds have an obligation in a cycle. If any node lists one that may have changed, all must.
func (j *judge) listed(t *trade, cycle uint64) bool {
	return j.changes(t, cycle) || !j.waits(t, cycle) && j.relisted[turn{trade: t, cycle: cycle}]
}

// relistings finds the cycles that list a dated obligation which goes on failing. The short member can see that its account has changed.
func (j *judge) relistings() {
	j.relisted = map[turn]bool{}
	short := map[turn]account{}
	for x := range answered[*pb.GetOutcomesRequest, *pb.GetOutcomesResponse](j) {
		for _, o := range x.r.Outcomes {
			t := j.listedIn(o)
			if t == nil || !isDated(t.saved) || o.Status.GetState() != pb.Status_STATE_CARRIED {
				continue
			}
			at := turn{trade: t, cycle: o.Status.Cycle}
			j.relisted[at] = true
			if s := o.Status.Shortfall; s != nil && s.Member == x.q.Pass.GetMember() {
				short[at] = account{member: s.Member, asset: s.Asset}
			}
		}
	}
	for at, lacking := range short {
		before := turn{trade: at.trade, cycle: at.cycle - 1}
		for before.cycle > at.first && !j.relisted[before] {
			before.cycle--
		}
		j.hold(onlyChanges, "an obligation that goes on failing is listed again only if another account is short", short[before] != lacking, at.saved, "cycles", before.cycle, at.cycle, lacking)
	}
}
