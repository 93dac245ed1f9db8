package council

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// These are the queues of version 2. Later versions go by admission.go and patience.go.
//
// After an outage of the council, a venue sends many cycles' trades at once, and its members' mandates have room for few. The others
// are queued: carried untried, and not counted as open. Each cycle begins by judging them again, oldest first and ahead of its own trades.
//
// A tally only finds what is over. Whether that is queued or rejected is decided after the cut, which may be the first sign of the outage.

const (
	// shortestOutageMS is how long a run of missed cycles must be to count as an outage.
	shortestOutageMS = 60_000
	// maxPatience is that of an outage of a day and an hour, in five-minute cycles.
	maxPatience = 600
	// drainTimes is for how many times its patience an outage's queues may grow. That clears one whose mandate is 97% used in every cycle.
	drainTimes = 16
)

// An outage is some cycles that were cut together.
type outage struct {
	first, last uint64
	// patience is how many cycles may queue one trade. It is twice the length of the outage, and of any earlier one whose queues may remain.
	patience uint64
}

// lingers reports whether a cycle may have queues.
func (o outage) lingers(cycle uint64) bool { return cycle <= o.last+(drainTimes+1)*o.patience }

// outages is the council's memory of them.
type outages struct {
	// list is oldest first, from the last that had begun by the oldest cycle without a commit.
	list []outage
	// Overdue cuts are ordered a few dozen at a time. run counts the cycles, up to runEnd, that such cuts have closed and the list lacks.
	run, runEnd uint64
}

// cut notes that some cycles have been closed at once.
func (h *outages) cut(first, last uint64, cycleMS int64) {
	if first == last {
		return
	}
	if first != h.runEnd+1 {
		h.run = 0
	}
	h.run += last - first + 1
	h.runEnd = last
	if int64(h.run-1)*cycleMS < shortestOutageMS {
		return
	}
	patience := 2 * h.run
	if earlier := h.before(first); earlier.lingers(first) {
		patience += earlier.patience
	}
	h.list = append(h.list, outage{first: first, last: last, patience: min(patience, maxPatience)})
	h.run = 0
}

// before returns the last outage that had begun by a cycle, or zero.
func (h *outages) before(cycle uint64) outage {
	for _, o := range slices.Backward(h.list) {
		if o.first <= cycle {
			return o
		}
	}
	return outage{}
}

func (h *outages) commit(settled uint64) {
	for len(h.list) > 1 && h.list[1].first <= settled+1 {
		h.list = h.list[1:]
	}
}

func (h *outages) append(b []byte) []byte {
	return wire.AppendList(wire.AppendUint(wire.AppendUint(b, h.run), h.runEnd), h.list, func(o outage, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, o.first), o.last), o.patience)
	})
}

func readOutages(r *wire.Reader) outages {
	return outages{
		run:    r.Uint(),
		runEnd: r.Uint(),
		list: wire.List(r, 3, func(r *wire.Reader) outage {
			return outage{
				first:    r.Uint(),
				last:     r.Uint(),
				patience: r.UpTo(maxPatience),
			}
		}),
	}
}

// queuePlaces is how many trades the venues can have queued. It is all that they can save in the cycle after the longest outage.
func queuePlaces(rules *cycleRules) protocol.Division {
	return protocol.Divide(rules.ObligationTotal, len(rules.Venues), 1).Plus(rules.CatchUpTotal())
}

// admit counts the queued obligations that have room as the cycle opens, and returns the positions of the others.
// That room came only with the last commit, which may be long after, so a mandate that was lowered meanwhile counts.
func (x *Exposures) admit(c carried) (over []uint32) {
	for i, e := range c.fromVenues() {
		if !e.queued {
			continue
		}
		x.seek(x.log.taken - uint64(len(x.log.changes)))
		if buyerOver, sellerOver := x.overAfterWaiting(e.venue, &e.terms, true, true); buyerOver || sellerOver {
			over = append(over, uint32(i))
			x.mayQueue(e.venue, &e.terms)
		} else {
			x.shift(e.venue, &e.terms, (*exposure).add)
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

// queueing is what the log has shown, that decides what a cycle queues.
type queueing struct {
	log MandateLog
	// outage is for version 2, and is as of the cut.
	outage outage
	// These are for later versions, and are as of the attempt.
	disturbed bool
	patience  patience
	ended     endedMandates
}

// A queueJudge rules on one cycle's queues.
type queueJudge struct {
	*due
	outage outage
	// x has the limits as the cycle opened, and given has the lowest that each member gave in it.
	x     *Exposures
	given map[mandateID]protocol.Limits
	// hadQueue marks the parties to what was queued as it opened.
	hadQueue byVenue[bool]
}

// sortQueues finds which obligations the cycle queues, and which it rejects though they had found room.
func (d *due) sortQueues(q queueing) {
	if !q.outage.lingers(d.cycle) {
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
	for position := range d.carried.len() {
		if !d.carried.note(position).queued {
			continue
		}
		terms, venue := d.rows.Terms(position), d.carried.venue(position)
		*j.hadQueue.at(venue, terms.Buyer) = true
		*j.hadQueue.at(venue, terms.Seller) = true
		if j.hopeless(position, venue, &terms) {
			d.dropped = append(d.dropped, uint32(position))
		}
	}
	places := queuePlaces(d.dates.rules)
	var taken [protocol.MaxVenues + 1]int64
	for _, position := range d.venues.over {
		if venue := d.venueAt(int(position)); places.Room(int64(len(d.queued)), taken[venue]) > 0 && j.mayWait(int(position), venue) {
			d.queued = append(d.queued, position)
			taken[venue]++
		}
	}
}

// mayWait rules on an obligation that is over a mandate.
func (j *queueJudge) mayWait(position int, venue protocol.Venue) bool {
	o := j.outage
	n, terms := j.Tally.noteAt(position), j.rows.Terms(position)
	switch {
	case j.endsAnyway(position), j.hopeless(position, venue, &terms):
		return false
	case n.queued:
		return j.cycle < j.carried.ref(position).Cycle+o.patience
	case j.hadQueue.get(venue, terms.Buyer) || j.hadQueue.get(venue, terms.Seller):
		return j.cycle <= o.last+drainTimes*o.patience
	}
	return j.cycle <= o.last+o.patience
}

// hopeless reports whether a mandate has ended, or has no room for an obligation beside only those that wait for their dates.
func (j *queueJudge) hopeless(position int, venue protocol.Venue, terms *netting.Obligation) bool {
	rules := j.dates.rules
	savedIn := rules.ConfigVersion
	if position < j.carried.len() {
		savedIn = rules.network().ConfigVersionOf(j.carried.ref(position).Cycle)
	}
	buyerOver, sellerOver := j.x.passes(terms, func(member protocol.Member) (standing exposure, limits protocol.Limits) {
		if rules.network().KeyReplaced(member, savedIn) {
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

// endsAnyway reports whether the obligation at a position is cancelled, is barred, or is at the end of its last day.
func (d *due) endsAnyway(position int) bool {
	n := d.Tally.noteAt(position)
	_, cancelled := slices.BinarySearch(d.cancelled, uint32(position))
	return cancelled || d.bars.members != nil && d.barOf(position) != protocol.OK || n.dated() && n.last < d.nextDay
}

// isQueued reports whether the cycle queues the obligation at a position.
func (d *due) isQueued(position int) bool {
	_, queued := slices.BinarySearch(d.queued, uint32(position))
	return queued
}
