package queues

import (
	"slices"

	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// In version 3, a venue's trade that is within its mandates at its place in the log is open, and nothing takes that from it. Any other
// is not open. Room comes back only with a commit, so those that wait are judged there: at the commit before their
// cycle's, beside all that is open by then, and by the limits then in force. Those on their last day go first, and then the oldest.
//
// If their own cycle had been cut by then, later cycles may have open trades too (later.go). The room is then only lent, up to that cycle's
// commit: a trade that gets it and does not settle is queued.

// A waiter is a trade that waits for room.
type waiter struct {
	exposure.Trade
	position uint32
	// early says that its settlement date has not come, and pressing that its last day has.
	early, pressing bool
	// These say which parties were over when it was saved, if that was for this cycle.
	buyerWas, sellerWas bool
}

// An admission is the part of [Judge] that concerns the waiters of the oldest cycle without a commit.
type admission struct {
	// inForce says that the cycle goes by these rules, and pending that its waiters have yet to be judged.
	inForce, pending bool
	// drains says that the cycle is of a later version. It goes by these rules only for what is still queued, and lends no room.
	drains bool
	// commit is the last one's place in the log.
	commit release
	rules  *protocol.Network
	day    protocol.Date
	// patience is what that commit left.
	patience patience
	// The waiters are the queued obligations among the carried, and then those that were saved up to that commit.
	anyQueued bool
	saved     []waiter
	// If the room is lent, later is what later cycles had open at that commit, and lent is what these waiters got.
	later []cycleAmounts
	lent  []exposure.Amount
	// revocable has the sorted positions of the waiters that got room, and that the end of a mandate still stops: the queued, and those to which it is lent.
	revocable []uint32
	// standby has those that are judged at the cut, and yielding those that may have to be judged again there (standby.go).
	standby, yielding []uint32
	// joining has the sorted positions of the new trades that are over only by the shadows (dequeued.go).
	joining []uint32
	shadows map[exposure.ID]shadow
}

// lends reports whether the cycle's waiters get their room only for that cycle.
func (x *Judge) lends() bool { return x.admission.commit.cycle > x.Cycle }

// presses reports whether a new trade is on its last day.
func (a *admission) presses(t protocol.Timing) bool {
	return t.Dated() && a.rules.LastDayOf(t, a.day) <= a.day
}

// waiterOf is for one of the carried obligations.
func (a *admission) waiterOf(c *Carried) waiter {
	return waiter{Trade: c.Trade, position: c.Position, early: c.Due > a.day, pressing: c.Last != 0 && c.Last <= a.day}
}

func (a *admission) queuedAt(b Backlog, position uint32) waiter {
	return a.waiterOf(new(b.At(position)))
}

// mayWait takes an obligation that is over at its place, if the last commit came after that.
func (x *Judge) mayWait(r *intake.Run, o *netting.Obligation, position int, buyerOver, sellerOver bool) bool {
	a := &x.admission
	if a.pending {
		a.saved = append(a.saved, waiter{
			Trade: exposure.Trade{Terms: *o, Venue: r.Venue, Cycle: x.Cycle, Mandates: r.Mandates}, position: uint32(position),
			early: r.Timing.SettlementDate > a.day, pressing: a.presses(r.Timing), buyerWas: buyerOver, sellerWas: sellerOver,
		})
	}
	return a.pending
}

// NeedsBacklog reports whether the judge will look at its backlog again. If not, it may be given nil.
func (x *Judge) NeedsBacklog() bool {
	return x.admission.pending || len(x.admission.standby)+len(x.admission.yielding) > 0
}

// Pending returns the height of the last commit, if the waiters have yet to be judged there.
func (x *Judge) Pending() (height uint64, pending bool) {
	return x.admission.commit.height, x.admission.pending
}

// AdmitWaiters is called once all the cycle's obligations up to the last commit have been judged. It appends the positions of the waiters without room.
func (x *Judge) AdmitWaiters(b Backlog, over []uint32) []uint32 {
	a := &x.admission
	if !a.pending {
		return over
	}
	x.Seek(a.commit.mandates)
	ended := x.Log.Ended(a.commit.mandates, x.Net, x.Net.ConfigVersionOf(a.commit.cycle))
	counted, lent := x, x.Blank()
	if x.lends() {
		counted = x.Clone()
		countAll(counted.Counts, a.later)
		x.shadeLater()
	}
	admit := func(w waiter) {
		figures := func(member protocol.Member) (exposure.Sums, protocol.Limits) { return counted.staying(w.Venue, member) }
		buyerOver, sellerOver := x.Passes(&w.Terms, figures)
		noRoom := buyerOver || sellerOver || w.early && x.lends()
		if w.Cycle == x.Cycle && noRoom {
			x.mayJoin(w.Venue, &w.Terms, w.position, figures)
		}
		refused := noRoom || ended.Stops(&w.Trade)
		if w.Cycle == x.Cycle && (refused || x.lends()) { // A queued trade is in doubt by its status.
			x.NoteOver(x.Cycle, w.Venue, &w.Terms, buyerOver || w.buyerWas, sellerOver || w.sellerWas)
		}
		if refused {
			over = append(over, w.position)
			return
		}
		counted.Shift(w.Venue, &w.Terms, (*exposure.Sums).Add)
		if x.lends() {
			lent.Shift(w.Venue, &w.Terms, (*exposure.Sums).Add)
		}
		if w.Cycle < x.Cycle || x.lends() {
			a.revocable = append(a.revocable, w.position)
		}
		if w.Cycle < x.Cycle && !x.lends() && !w.pressing {
			x.mayYield(&w)
		}
	}
	for _, pressing := range [...]bool{true, false} {
		for c := range b.All() {
			switch w := a.waiterOf(c); {
			case !c.Queued || w.pressing != pressing:
			case a.patience.spent(a.rules, x.Cycle, x.Cycle-c.Cycle-uint64(c.Spared)):
				a.standby = append(a.standby, c.Position)
			default:
				admit(w)
			}
		}
		for i := range a.saved {
			if a.saved[i].pressing == pressing {
				admit(a.saved[i])
			}
		}
	}
	for _, position := range a.standby {
		if x.lends() { // Its cycle has no trade yet to come.
			admit(a.queuedAt(b, position))
		} else {
			over = append(over, position)
		}
	}
	slices.Sort(over)
	slices.Sort(a.joining)
	slices.Sort(a.standby)
	slices.Sort(a.revocable)
	a.lent = lent.Amounts()
	a.pending = false
	a.saved = nil
	return over
}
