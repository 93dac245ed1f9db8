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

// A repo's close has the position after its open, and waits in a lot like any dated obligation. Three rules make sure that its open has
// settled before it is due, so the council keeps no link between them:
//
//   - No shard saves a repo whose close would be due in its first cycle.
//   - The last cycle before the close falls due rejects the open, unless it settles it.
//   - The commit that rejects an open rejects its close too.
//
// The next cut-off is known at each cut. A repair of the schedule can only make it earlier, which makes no close due.
//
// A suspension or a delisting does not reject a close, since one party would keep the loan. It pauses it: the close is carried untried, up to its last day.
// Only a default ends it sooner, or both parties. Either also rejects its open, if that is still there.

func (n *note) closes() bool { return n.repo.Leg() == protocol.CloseLeg }

// earlyAt reports whether an obligation's time has not come at a cut-off.
func (n *note) earlyAt(cutoff lots.Moment) bool { return n.repo.FallsDue(n.due).After(cutoff) }

// barOfClose says why a cycle does not try a close that is due: a bar was in force for the cycle, or has been enacted since its cut.
func (d *due) barOfClose(o netting.Obligation) protocol.Reason {
	return cmp.Or(d.dates.rules.barOf(o), d.bars.reasonFrom(d.cycle, o, 0))
}

func (r *cycleRules) barOf(o netting.Obligation) protocol.Reason {
	if o.Quantity == 0 {
		o.Security = protocol.Cash
	}
	return r.network().Bars(o.Buyer, o.Seller, o.Security)
}

// beginLeg takes a leg of a repo that earlier cycles have left open.
func (t *Tally) beginLeg(position int, n *note) {
	t.dates.anyLeg = true
	if n.closes() && !n.earlyAt(t.dates.cutoff) && t.dates.rules.barOf(t.carried.terms(position)) != protocol.OK {
		t.dates.paused = append(t.dates.paused, uint32(position))
	}
}

// pauseCloses strikes the closes that are barred, and returns their sorted positions.
func (d *due) pauseCloses() []uint32 {
	paused := d.dates.paused
	if d.bars.members != nil {
		paused = nil
		for position := range d.carried.len() {
			if n := d.carried.note(position); n.closes() && d.barOfClose(d.rows.Terms(position)) != protocol.OK && d.barOf(position) == protocol.OK {
				paused = append(paused, uint32(position))
			}
		}
		paused = sorted.Without(paused, d.dates.early)
	}
	if len(paused) > 0 {
		paused = sorted.Without(paused, d.cancelled)
		d.struck = union(paused, d.struck)
	}
	return paused
}

// ruleOnLeg completes the ruling on a leg of a repo, which has been made as for any other obligation.
func (d *due) ruleOnLeg(r *ruling) {
	_, struck := slices.BinarySearch(d.struck, uint32(r.position))
	switch {
	case !r.note.closes():
		if r.State == outcome.Waiting && r.note.repo.OverAt(d.next) {
			r.State = outcome.Rejected
			r.Reason = protocol.TermOver
		}
	case r.State == outcome.Rejected:
		r.Reason = endOfClose(r.Reason)
	case r.State == outcome.Carried && struck:
		r.Reason = d.barOfClose(d.rows.Terms(r.position))
	}
}

// endOfClose returns why a close is rejected, given why any other obligation would be.
func endOfClose(reason protocol.Reason) protocol.Reason {
	if reason == protocol.Cancelled || reason == protocol.Defaulted {
		return reason
	}
	return protocol.CloseFailed
}

// toldOfPause returns what stands for the bar on a close in its note, so that a change of the bar makes an exception.
// It takes the place of the holders, of whom a close has none.
func toldOfPause(reason protocol.Reason) protocol.Party {
	return protocol.Party(1 + slices.Index([]protocol.Reason{protocol.MemberSuspended, protocol.SecurityDelisted}, reason))
}

// withCloses wraps the visitor of one strand's rulings, so that it is shown the rejection of each close after that of its open.
// Finish must be called after the last ruling, and before any that does not go through the visitor.
func (d *due) withCloses(visit func(*ruling)) (wrapped func(*ruling), finish func()) {
	if !d.dates.anyLeg && d.withdrawn == 0 {
		return visit, func() {}
	}
	// A close has a ruling of its own if it is in the book, or has left its lot for a default or a cancellation. Any other is owed one.
	var unopened outcome.Outcome
	owed := false
	finish = func() {
		if owed {
			visit(&ruling{Outcome: unopened, position: inLot, shortfall: notShort, unopened: true})
		}
		owed = false
	}
	return func(r *ruling) {
		if owed && r.Ref == unopened.Ref {
			r.Outcome = unopened
			owed = false
		}
		finish()
		if r.State == outcome.Rejected && r.note.repo.Leg() == protocol.OpenLeg {
			unopened = outcome.Outcome{Ref: intake.PartRef(r.Ref, 1), Status: outcome.Status{State: outcome.Rejected, Cycle: d.cycle, Reason: protocol.OpenRejected}}
			if r.Reason == protocol.Cancelled {
				unopened.Reason = protocol.Cancelled
			}
			owed = true
		}
		visit(r)
	}, finish
}

// withoutCloses takes the closes of rejected opens out of their lots. They are sorted.
func (w waiting) withoutCloses(records machine.Records, unopened []intake.Ref) waiting {
	if len(unopened) == 0 {
		return w
	}
	w.ownLoads()
	dropped := 0
	w.lots, _ = w.lots.Withdraw(records, &lots.Withdrawal{Cancelled: unopened}, 0, func(rows []lots.Row) {
		for i := range rows {
			w.unload(nil, &rows[i])
		}
		dropped += len(rows)
	})
	assert(dropped == len(unopened), "a close waits for as long as its open has no outcome")
	return w
}
