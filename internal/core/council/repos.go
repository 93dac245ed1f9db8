package council

import (
	"cmp"
	"slices"

	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A repo's close has the position after its open. The commit that rejects an open rejects its close too, so a close
// whose open is no longer open knows that it has settled, and the council keeps no link between them.
//
// A close that is due is paused, which is to be carried untried, while its open has not settled or a bar is in force. If its
// last day ends meanwhile, the next settlement day takes its place. So only a cycle that tries a close can reject it for its age.

// pauses has the reasons for which an obligation is paused.
var pauses = []protocol.Reason{protocol.AwaitsOpen, protocol.MemberSuspended, protocol.SecurityDelisted, protocol.NotASettlementDay}

func formOf(t *protocol.Timing) (form lots.Form) {
	switch t.Kind {
	case protocol.RepoClose:
		return lots.Closes
	case protocol.RepoOpen:
		form = lots.Opens
	}
	if t.MayHold {
		form |= lots.MayHold
	}
	return form
}

// moment returns when the obligation falls due.
func (n *note) moment() protocol.Moment {
	if n.form != lots.Closes {
		return protocol.Moment{Day: n.due}
	}
	return protocol.Moment{Day: n.due, Time: protocol.TimeOfDay(n.spared)}
}

func (d *dateTally) now() protocol.Moment { return protocol.Moment{Day: d.day, Time: d.time} }

func listed(positions []uint32, position int) bool {
	_, found := slices.BinarySearch(positions, uint32(position))
	return found
}

// beginPauses finds the carried obligations that the cycle's own rules pause.
func (t *Tally) beginPauses() {
	d, c := &t.dates, &t.carried
	var closes []int
	var opens []intake.Ref
	var resting []uint32
	for position := range c.notes {
		if d.rests(c.notes[position].last) {
			resting = append(resting, uint32(position))
		}
		if c.notes[position].form == lots.Closes && !listed(d.early, position) {
			closes = append(closes, position)
			if d.waiting.deferred > 0 { // Otherwise all that is due is in the book.
				opens = append(opens, intake.PartRef(c.refs[position], -1))
			}
		}
	}
	slices.SortFunc(opens, intake.Ref.Compare)
	withoutTurn := d.waiting.lots.Among(t.history, opens)
	for _, position := range closes {
		open, terms := intake.PartRef(c.refs[position], -1), &c.terms[position]
		_, awaits := slices.BinarySearchFunc(withoutTurn, open, intake.Ref.Compare)
		awaits = awaits || position > 0 && c.refs[position-1] == open
		if awaits {
			d.awaiting = append(d.awaiting, uint32(position))
		}
		if awaits || d.rules.Bars(terms.Buyer, terms.Seller, terms.Security) != protocol.OK {
			d.paused = append(d.paused, uint32(position))
		}
	}
	d.paused = union(d.paused, resting)
}

// reasonFor is reasonFrom for an obligation that may be a leg of a repo.
func (last lastBars) reasonFor(form lots.Form, cycle uint64, o netting.Obligation, venue protocol.Venue) protocol.Reason {
	names := func(c protocol.EndRepos) bool {
		return c.Names(last.net.MemberName(o.Buyer), last.net.MemberName(o.Seller), last.net.AssetName(o.Security), uint64(o.Quantity), cycle)
	}
	switch {
	case form&(lots.Opens|lots.Closes) != 0 && slices.ContainsFunc(last.endedRepos, names):
		return protocol.RepoEnded
	case form == lots.Closes:
		return protocol.OK
	}
	return last.reasonFrom(cycle, o, venue)
}

// deferringBar returns the bar that was in force for the cycle, or that has been enacted since its cut.
func (d *due) deferringBar(position int) protocol.Reason {
	o := d.rows.Terms(position)
	return cmp.Or(d.dates.rules.Bars(o.Buyer, o.Seller, o.Security), d.bars.reasonFrom(d.cycle, o, 0))
}

// pause strikes the paused obligations that nothing else has struck.
func (d *due) pause() {
	var barred []uint32
	for position := 0; d.bars.members != nil && position < len(d.carried.notes); position++ {
		if d.carried.notes[position].form == lots.Closes && d.deferringBar(position) != protocol.OK {
			barred = append(barred, uint32(position))
		}
	}
	d.paused = sorted.Without(union(barred, d.dates.paused), d.struck)
	if len(d.paused) > 0 {
		d.struck = union(d.paused, d.struck)
	}
}

func (d *due) isPaused(position int) bool { return listed(d.paused, position) }

func (d *due) ruleOnPaused(r *ruling) {
	r.State = outcome.Carried
	switch {
	case listed(d.dates.awaiting, r.position):
		r.Reason = protocol.AwaitsOpen
	case r.note.form == lots.Closes:
		r.Reason = cmp.Or(d.deferringBar(r.position), protocol.NotASettlementDay)
	default:
		r.Reason = protocol.NotASettlementDay
	}
	if r.note.last < d.nextDay {
		r.LastDay = d.dates.rules.SettlementDayFrom(d.nextDay)
	}
}

// endsClose returns the reason that the close gets, if the ruling rejects an open in the book.
func (r *ruling) endsClose() protocol.Reason {
	if r.note.form&lots.Opens == 0 || r.State != outcome.Rejected {
		return protocol.OK
	}
	return reasonOfClose(r.Reason == protocol.Cancelled)
}

func reasonOfClose(openCancelled bool) protocol.Reason {
	if openCancelled {
		return protocol.Cancelled
	}
	return protocol.OpenRejected
}

// noteEndedLeg is told of each obligation that the cycle rejects while it waits.
func (d *due) noteEndedLeg(r *lots.Row, cancelled []intake.Ref) {
	if r.Form&(lots.Opens|lots.Closes) == 0 {
		return
	}
	if d.endedLegs == nil {
		d.endedLegs = map[intake.Ref]protocol.Reason{}
	}
	d.endedLegs[r.Ref] = protocol.OK
	if r.Form != lots.Closes {
		_, named := slices.BinarySearchFunc(cancelled, r.Ref, intake.Ref.Compare)
		d.endedLegs[r.Ref] = reasonOfClose(named)
	}
}

// endingByOpen returns the reason that the obligation at a position gets, if it is a close whose open an attempt rejects.
func (d *due) endingByOpen(position int, n *note, shortfalls []netting.Shortfall, carry carrying) protocol.Reason {
	if n.form != lots.Closes {
		return protocol.OK
	}
	open := ruling{Outcome: outcome.Outcome{Ref: intake.PartRef(d.refAt(position), -1)}, position: position - 1}
	if position == 0 || d.refAt(open.position) != open.Ref {
		return d.endedLegs[open.Ref]
	}
	open.note = d.noteAt(open.position)
	carry.apply(&open.note, open.position)
	_, short := slices.BinarySearchFunc(shortfalls, open.position, func(s netting.Shortfall, position int) int { return cmp.Compare(s.Index, position) })
	if listed(d.struck, open.position) {
		d.ruleOnStruck(&open, carry)
	} else if short && d.expired(&open.note, open.Ref.Cycle, carry) {
		open.State = outcome.Rejected
	}
	return open.endsClose()
}

// followOpen rejects a struck close with its open.
func (d *due) followOpen(r *ruling, shortfalls []netting.Shortfall, carry carrying) {
	if reason := d.endingByOpen(r.position, &r.note, shortfalls, carry); reason != protocol.OK && !r.Final() {
		r.Status = outcome.Status{State: outcome.Rejected, Cycle: d.cycle, Reason: reason}
	}
}

// visitWithClose visits a ruling. Given a reason for its close, it also visits that one's rejection, if nothing else will.
func (d *due) visitWithClose(r *ruling, reason protocol.Reason, visit func(*ruling)) {
	ref := intake.PartRef(r.Ref, 1)
	visit(r)
	if reason == protocol.OK {
		return
	}
	_, inBook := positionOf(d.strands, ref)
	if _, ended := d.endedLegs[ref]; !inBook && !ended {
		status := outcome.Status{State: outcome.Rejected, Cycle: d.cycle, Reason: reason}
		visit(&ruling{Outcome: outcome.Outcome{Ref: ref, Status: status}, position: inLot, shortfall: notShort, unopened: true})
	}
}

// dropCloses takes some sorted closes out of their lots.
func (w *waiting) dropCloses(records machine.Records, refs []intake.Ref) {
	if len(refs) == 0 {
		return
	}
	dropped := 0
	w.lots, _ = w.lots.Withdraw(records, lots.Withdrawal{
		Named: refs,
		Judge: func(_ *lots.Row, named bool) lots.Cause {
			if named {
				return 1
			}
			return 0
		},
		Ended: func(rows []lots.Row) {
			for i := range rows {
				w.unload(nil, 0, &rows[i].Terms)
			}
			dropped += len(rows)
		},
	})
	assert(dropped == len(refs), "a close is open for as long as its open is")
}
