package council

import (
	"slices"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// From version 3, a venue's trade that is within its mandates at its place in the log is open, and nothing takes that from it. Any other
// is not open. Room comes back only with a commit, so those that wait are judged there: at the commit before their
// cycle's, beside all that is open by then, and by the limits then in force. Those on their last day go first, and then the oldest.
//
// If their own cycle had been cut by then, later cycles may have open trades too (later.go). The room is then only lent, up to that cycle's
// commit: a trade that gets it and does not settle is queued.

// A waiter is a trade that waits for room.
type waiter struct {
	terms netting.Obligation
	// cycle is its first, and mandates is how many the log had taken when it was saved. For a queued trade any lower number will do.
	cycle, mandates uint64
	position        uint32
	venue           protocol.Venue
	// early says that its settlement date has not come, and pressing that its last day has.
	early, pressing bool
	// These say which parties were over when it was saved, if that was for this cycle.
	buyerWas, sellerWas bool
}

// An admission is the part of [Exposures] that concerns the waiters of the oldest cycle without a commit.
type admission struct {
	// inForce says that the cycle goes by these rules, and pending that its waiters have yet to be judged.
	inForce, pending bool
	// drains says that the cycle is of a later version. It goes by these rules only for what is still queued, and lends no room.
	drains bool
	// commit is the last one's place in the log.
	commit release
	rules  *cycleRules
	day    protocol.Date
	// patience is what that commit left.
	patience patience
	// The waiters are the queued obligations among the carried, and then those that were saved up to that commit.
	carried   carried
	anyQueued bool
	saved     []waiter
	// If the room is lent, later is what later cycles had open at that commit, and lent is what these waiters got.
	later []cycleAmounts
	lent  []mandateAmount
	// revocable has the sorted positions of the waiters that got room, and that the end of a mandate still stops: the queued, and those to which it is lent.
	revocable []uint32
	// standby has those that are judged at the cut, and yielding those that may have to be judged again there (standby.go).
	standby, yielding []uint32
	// joining has the sorted positions of the new trades that are over only by the shadows (dequeued.go).
	joining []uint32
	shadows map[mandateID]shadow
}

func (c *Council) newAdmission() admission {
	a := admission{inForce: c.rules.MeasuresOutages(), rules: c.rules, day: c.Day(), patience: c.mandates.patience}
	if releases := c.mandates.releases; a.inForce && len(releases) > 0 {
		a.pending = true
		a.commit = releases[len(releases)-1]
	}
	if c.rules.GrantsAllowances() {
		a.drains = true
		a.inForce = c.mandates.counts.latest.All > 0
		a.pending = a.inForce
		a.commit = release{cycle: c.settled + 1, mandates: a.commit.mandates}
	}
	return a
}

// lends reports whether the cycle's waiters get their room only for that cycle.
func (x *Exposures) lends() bool { return x.admission.commit.cycle > x.cycle }

// presses reports whether a new trade is on its last day.
func (a *admission) presses(t protocol.Timing) bool {
	return t.Dated() && a.rules.LastDayOf(t, a.day) <= a.day
}

// queuedAt returns one of the carried obligations.
func (a *admission) queuedAt(position uint32) waiter {
	e := a.carried.at(int(position))
	return waiter{terms: e.terms, cycle: e.ref.Cycle, position: position, venue: e.venue, early: e.due > a.day, pressing: e.presses(a.day)}
}

// mayWait takes an obligation that is over at its place, if the last commit came after that.
func (x *Exposures) mayWait(r *intake.Run, o *netting.Obligation, position int, buyerOver, sellerOver bool) bool {
	a := &x.admission
	if a.pending {
		a.saved = append(a.saved, waiter{
			terms: *o, cycle: x.cycle, mandates: r.Mandates, position: uint32(position), venue: r.Venue,
			early: r.Timing.SettlementDate > a.day, pressing: a.presses(r.Timing), buyerWas: buyerOver, sellerWas: sellerOver,
		})
	}
	return a.pending
}

// admitWaiters is called once all the cycle's obligations up to the last commit have been judged. It appends the positions of the waiters without room.
func (x *Exposures) admitWaiters(over []uint32) []uint32 {
	a := &x.admission
	if !a.pending {
		return over
	}
	x.seek(a.commit.mandates)
	ended := x.log.ended(a.commit.mandates, x.net, x.net.ConfigVersionOf(a.commit.cycle))
	counted, lent := x, x.blank()
	if x.lends() {
		counted = x.clone()
		counted.countAll(a.later)
		x.shadeLater()
	}
	admit := func(w waiter) {
		figures := func(member protocol.Member) (exposure, protocol.Limits) {
			account := counted.of(w.venue)[member]
			account.subtract(account.returning)
			return account.exposure, account.limits
		}
		buyerOver, sellerOver := x.passes(&w.terms, figures)
		noRoom := buyerOver || sellerOver || w.early && x.lends()
		if w.cycle == x.cycle && noRoom {
			x.mayJoin(w.venue, &w.terms, w.position, figures)
		}
		refused := noRoom || ended.stops(&w)
		if w.cycle == x.cycle && (refused || x.lends()) { // A queued trade is in doubt by its status.
			x.noteOver(x.cycle, w.venue, &w.terms, buyerOver || w.buyerWas, sellerOver || w.sellerWas)
		}
		if refused {
			over = append(over, w.position)
			return
		}
		counted.shift(w.venue, &w.terms, (*exposure).add)
		if x.lends() {
			lent.shift(w.venue, &w.terms, (*exposure).add)
		}
		if w.cycle < x.cycle || x.lends() {
			a.revocable = append(a.revocable, w.position)
		}
		if w.cycle < x.cycle && !x.lends() && !w.pressing {
			x.mayYield(&w)
		}
	}
	for _, pressing := range [...]bool{true, false} {
		for i, e := range a.carried.fromVenues() {
			switch {
			case !e.queued || e.presses(a.day) != pressing:
			case a.patience.spent(a.rules, x.cycle, e.waitedBefore(x.cycle)):
				a.standby = append(a.standby, uint32(i))
			default:
				admit(a.queuedAt(uint32(i)))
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
			admit(a.queuedAt(position))
		} else {
			over = append(over, position)
		}
	}
	slices.Sort(over)
	slices.Sort(a.joining)
	slices.Sort(a.standby)
	slices.Sort(a.revocable)
	a.lent = lent.amounts()
	a.pending = false
	if len(a.standby)+len(a.yielding) == 0 {
		a.carried = carried{}
	}
	a.saved = nil
	return over
}

// endedMandates knows which mandates had been revoked, or had lost their keys, by some place in the log.
type endedMandates struct {
	net           *latestConfig
	configVersion uint32
	// revoked has how many mandates the log had taken with each one's last revocation.
	revoked map[mandateID]uint64
}

// ended returns the mandates that had ended when the log had taken so many, and had come to a configuration version.
func (l MandateLog) ended(taken uint64, net *latestConfig, configVersion uint32) endedMandates {
	e := endedMandates{net: net, configVersion: configVersion, revoked: map[mandateID]uint64{}}
	for earlier := l.taken - uint64(len(l.changes)); earlier < taken; earlier++ {
		if change := l.change(earlier); change.revokes() {
			e.revoked[mandateID{venue: change.Venue, member: change.Member}] = earlier + 1
		}
	}
	return e
}

func (c limitChange) revokes() bool { return c.After == protocol.Limits{} }

func (c *Council) endedMandates(taken uint64, configVersion uint32) endedMandates {
	return c.MandateLog().ended(taken, c.net, configVersion)
}

// stops reports whether a mandate under which a trade was saved has ended since, even if there is a new one.
func (e endedMandates) stops(w *waiter) bool {
	savedIn := e.net.ConfigVersionOf(w.cycle)
	ended := func(member protocol.Member) bool {
		return e.revoked[mandateID{venue: w.venue, member: member}] > w.mandates || e.net.network().KeyReplacedBetween(member, savedIn, e.configVersion)
	}
	return ended(w.terms.Buyer) || ended(w.terms.Seller)
}

// waiterAt returns the venue's trade at a position, as far as the end of a mandate concerns it.
func (t *Tally) waiterAt(position int) waiter {
	w := waiter{terms: t.rows.Terms(position), cycle: t.firstCycleAt(position), position: uint32(position), venue: t.venueAt(position)}
	if w.cycle == t.cycle {
		w.mandates = t.venues.stretchAt(position).mandates
	}
	return w
}

// mayHaveEndedMandates reports whether the log has taken a revocation or an amendment since the last attempt was made.
func (c *Council) mayHaveEndedMandates() bool {
	s, changes := c.settling, c.mandates.changes
	since := min(c.governance.Mandates().Changes()-s.mandates, uint64(len(changes)))
	return s.configVersion != c.net.ConfigVersion || slices.ContainsFunc(changes[len(changes)-int(since):], limitChange.revokes)
}

// stoppedBy reports whether the cycle gives room to a trade whose mandate has ended while it waited.
func (d *due) stoppedBy(ended endedMandates) bool {
	return slices.ContainsFunc(d.room.revocable, func(position uint32) bool {
		_, dropped := slices.BinarySearch(d.dropped, position)
		return !dropped && ended.stops(new(d.waiterAt(int(position))))
	})
}

// borrows reports whether the obligation at a position has its room only for this cycle.
func (d *due) borrows(position int) bool {
	_, found := slices.BinarySearch(d.room.revocable, uint32(position))
	return found && d.room.lends()
}
