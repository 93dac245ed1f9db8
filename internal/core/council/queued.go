package council

import (
	"slices"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// After an outage of the council, a venue sends many cycles' trades at once, and its members' mandates have room for few. The others
// are queued: carried untried, and not counted as open. Each cycle begins by judging them again, oldest first and ahead of its own trades.
//
// A tally only finds what is over. Whether that is queued or rejected is decided after the cut, which may be the first sign of the outage.
// The council queues any number. The shards bound that, before they acknowledge a trade, by the counts that it gives them.

// admit counts the queued obligations that have room as the cycle opens, and returns the positions of the others.
// That room came only with the last commit, which may be long after, so a mandate that was lowered meanwhile counts.
func (x *Exposures) admit(c carried) (over []uint32) {
	for i, venue := range c.venues {
		if venue == 0 || !c.notes[i].queued {
			continue
		}
		x.seek(x.log.taken - uint64(len(x.log.changes)))
		if buyerOver, sellerOver := x.overAfterWaiting(venue, &c.terms[i], true, true); buyerOver || sellerOver {
			over = append(over, uint32(i))
			x.mayQueue(venue, &c.terms[i])
		} else {
			x.shift(venue, &c.terms[i], (*exposure).add)
		}
	}
	return over
}

// mayQueue tells outlooks of an obligation for which the oldest cycle has no room.
func (x *Exposures) mayQueue(venue protocol.Venue, o *netting.Obligation) {
	accounts, cash := x.accounts[venue], total{low: uint64(o.Cash)}
	accounts[o.Buyer].queue.add(exposure{cash: cash})
	accounts[o.Seller].queue.add(exposure{cash: cash, face: x.face(o)})
}

// queueing is what the log has shown by a cycle's cut, that decides what it queues.
type queueing struct {
	outage intake.Outage
	log    MandateLog
}

// A queueJudge rules on one cycle's queues.
type queueJudge struct {
	*due
	outage intake.Outage
	// x has the limits as the cycle opened, and given has the lowest that each member gave in it.
	x     *Exposures
	given map[mandateID]protocol.Limits
	// hadQueue marks the parties to what was queued as it opened.
	hadQueue byVenue[bool]
}

// sortQueues finds which obligations the cycle queues, and which it rejects though they had found room.
func (d *due) sortQueues(q queueing) {
	if !q.outage.Lingers(d.cycle) {
		return
	}
	j := queueJudge{due: d, outage: q.outage, x: d.venues.exposures.clone(), given: map[mandateID]protocol.Limits{}}
	j.x.seek(q.log.taken - uint64(len(q.log.changes)))
	for _, change := range q.log.changes {
		id, limits := mandateID{venue: change.Venue, member: change.Member}, change.After
		if earlier, found := j.given[id]; found {
			limits = lower(limits, earlier)
		}
		if change.cycle == d.cycle {
			j.given[id] = limits
		}
	}
	for position, venue := range d.carried.venues {
		if !d.carried.notes[position].queued {
			continue
		}
		terms := d.rows.Terms(position)
		*j.hadQueue.at(venue, terms.Buyer) = true
		*j.hadQueue.at(venue, terms.Seller) = true
		if j.hopeless(position, venue, &terms) {
			d.dropped = append(d.dropped, uint32(position))
		}
	}
	for _, position := range d.venues.over {
		if j.mayWait(int(position), d.venueAt(int(position))) {
			d.queued = append(d.queued, position)
		}
	}
}

// mayWait rules on an obligation that is over a mandate.
func (j *queueJudge) mayWait(position int, venue protocol.Venue) bool {
	o := j.outage
	n, terms := j.Tally.noteAt(position), j.rows.Terms(position)
	_, cancelled := slices.BinarySearch(j.cancelled, uint32(position))
	switch {
	case cancelled, j.bars.members != nil && j.barOf(position) != protocol.OK, n.dated() && n.last < j.nextDay, j.hopeless(position, venue, &terms):
		return false
	case n.queued:
		return j.cycle < j.carried.refs[position].Cycle+o.Patience
	case j.hadQueue.get(venue, terms.Buyer) || j.hadQueue.get(venue, terms.Seller):
		return j.cycle <= o.Last+intake.DrainTimes*o.Patience
	}
	return j.cycle <= o.Last+o.Patience
}

// hopeless reports whether a mandate has ended, or has no room for an obligation beside only those that wait for their dates.
func (j *queueJudge) hopeless(position int, venue protocol.Venue, terms *netting.Obligation) bool {
	rules := j.dates.rules
	savedIn := rules.ConfigVersion
	if position < len(j.carried.refs) {
		savedIn = rules.ConfigVersionOf(j.carried.refs[position].Cycle)
	}
	buyerOver, sellerOver := j.x.passes(terms, func(member protocol.Member) (standing exposure, limits protocol.Limits) {
		if rules.KeyReplaced(member, savedIn) {
			return standing, limits
		}
		limits, changed := j.given[mandateID{venue: venue, member: member}]
		if !changed {
			limits = j.x.of(venue)[member].limits
		}
		if j.waiting.deferred == 0 { // Otherwise some of the load only waits for its turn.
			standing = j.waiting.loads.get(venue, member).exposure
		}
		return standing, limits
	})
	return buyerOver || sellerOver
}

// isQueued reports whether the cycle queues the obligation at a position.
func (d *due) isQueued(position int) bool {
	_, queued := slices.BinarySearch(d.queued, uint32(position))
	return queued
}

// queueCounts is what the council has to tell the shards of the queues.
type queueCounts struct {
	latest intake.QueueCount
	// ordered is the cycle of the last count that the log has.
	ordered uint64
}

// countQueues is called at each commit.
func (c *Council) countQueues() {
	if !c.mandates.outages.Before(c.settled).Lingers(c.settled) {
		return
	}
	queued := make([]int64, len(c.net.Venues))
	for i, venue := range c.carried.venues {
		if c.carried.notes[i].queued {
			queued[venue-1]++
		}
	}
	c.mandates.counts.latest = intake.CountQueues(c.net, c.settled, queued)
}

func (c *Council) noteQueueCount(e machine.Entry) {
	if counts := &c.mandates.counts; counts.ordered < e.Claim.Number && e.Claim.Number <= counts.latest.Cycle {
		counts.ordered = e.Claim.Number
	} else {
		e.Ignore()
	}
}

// QueueCount returns the latest count of the queues, and the cycle of the last that the log has. The authorities sign it if it is of a later one.
func (c *Council) QueueCount() (latest protocol.Claim, ordered uint64) {
	return c.mandates.counts.latest.Claim(), c.mandates.counts.ordered
}
