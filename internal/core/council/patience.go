package council

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// An outage brings several cycles' trades into one, and lets short trades keep their room for longer. Nobody can tell which would have
// been over a mandate without it. So from version 3, for a while after a disturbed cycle, all that are over are queued: carried untried,
// and not open. The council queues any number. The shards bound that before they acknowledge a trade, by the counts that it gives them.

// longestBlockedMS is for how long dated trades that fill a mandate stop the count of another's wait. It bounds how far that holds back retention.
const longestBlockedMS = 7 * dayMS

// A patience is what disturbed cycles have left for the venues' trades.
type patience struct {
	// last is the last disturbed cycle.
	last uint64
	// credit is for how many cycles any trade may be queued. Each disturbed cycle adds two, and each other takes one.
	credit uint64
	// cycles is for how many that count a trade may stay queued. It is the highest credit since there was neither any, nor a queue.
	cycles uint64
}

// leastPatience lets two short trades use up their tries, one after the other.
func leastPatience(rules *protocol.Network) uint64 { return 2 * uint64(rules.CarryCycles+1) }

// patience returns that of the oldest cycle without a commit.
func (c *Council) patience(disturbed bool) patience {
	p := c.mandates.patience
	// Before the first mandate, no venue has anything to send.
	if !disturbed || c.MandateLog().takenIn(c.settled+1) == 0 {
		p.credit = max(p.credit, 1) - 1
		return p
	}
	p.last = c.settled + 1
	p.credit = max(p.credit, leastPatience(c.rules)) + 2
	p.cycles = max(p.cycles, p.credit)
	return p
}

// patienceAfter returns what an outage of version 2 leaves at the commit of a cycle, for the queues that are open at the switch.
func (o outage) patienceAfter(cycle uint64) patience {
	if !o.lingers(cycle) {
		return patience{}
	}
	return patience{last: o.last, credit: max(o.last+o.patience+1, cycle) - cycle, cycles: o.patience}
}

func (p patience) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, p.last), p.credit), p.cycles)
}

func readPatience(r *wire.Reader) patience {
	return patience{
		last:   r.Uint(),
		credit: r.Uint(),
		cycles: r.Uint(),
	}
}

// A waitJudge rules on the trades for which one cycle has no room, or has found it.
type waitJudge struct {
	*due
	queueing
	// dated has the dated obligations that were open as the cycle opened, beside the limits at its cut.
	dated *Exposures
	// hadQueue marks the parties to what was queued as it opened.
	hadQueue byVenue[bool]
}

// sortWaiters finds which obligations the cycle queues, and which it rejects though they had found room.
func (d *due) sortWaiters(q queueing) {
	if !d.hasWaiters() {
		return
	}
	x := &d.venues.exposures
	j := waitJudge{due: d, queueing: q, dated: &Exposures{net: x.net, initial: x.initial, log: q.log, taken: x.initial.Changes()}}
	j.dated.seek(q.log.takenIn(d.cycle))
	j.dated.shiftWaiting(&d.dates.waiting, (*exposure).add)
	for position := range d.carried.len() {
		switch n, venue := d.carried.note(position), d.carried.venue(position); {
		case n.queued:
			terms := d.rows.Terms(position)
			*j.hadQueue.at(venue, terms.Buyer) = true
			*j.hadQueue.at(venue, terms.Seller) = true
		case venue != 0 && n.dated():
			j.dated.shift(venue, new(d.rows.Terms(position)), (*exposure).add)
		}
	}
	for _, position := range x.admission.revocable {
		if w := d.waiterAt(int(position)); j.hopeless(&w) || x.lends() && j.outOfPatience(&w) {
			d.dropped = append(d.dropped, position)
		}
	}
	for _, position := range d.venues.over {
		if j.mayQueue(new(d.waiterAt(int(position)))) {
			d.queued = append(d.queued, position)
		}
	}
	for _, position := range union(d.queued, x.admission.revocable) {
		if j.counts(new(d.waiterAt(int(position)))) {
			d.passedOver = append(d.passedOver, position)
		}
	}
}

func (t *Tally) hasWaiters() bool {
	return len(t.venues.over)+len(t.venues.exposures.admission.revocable) > 0
}

// rejectsForMandates reports whether the cycle rejects anything that is over a mandate, or was.
func (d *due) rejectsForMandates() bool {
	return len(d.venues.over) > len(d.queued) || len(d.dropped) > 0
}

// mayQueue rules on a trade that has no room.
func (j *waitJudge) mayQueue(w *waiter) bool {
	behindQueue := j.hadQueue.get(w.venue, w.terms.Buyer) || j.hadQueue.get(w.venue, w.terms.Seller)
	if p := j.patience; w.cycle == j.cycle && p.credit == 0 && (!behindQueue || j.cycle > p.last+drainTimes*p.cycles) {
		return false
	}
	return !j.endsAnyway(int(w.position)) && !j.hopeless(w) && !j.outOfPatience(w)
}

// hopeless reports whether a mandate has ended, or is too small for a trade alone. An outage may have held up the member's higher limit too.
func (j *waitJudge) hopeless(w *waiter) bool {
	return j.ended.stops(w) || !j.disturbed && j.exceeds(w.venue, &w.terms, false)
}

// counts reports whether the cycle counts towards a trade's wait.
func (j *waitJudge) counts(w *waiter) bool {
	rules := j.dates.rules
	return !j.disturbed && (!j.exceeds(w.venue, &w.terms, true) || rules.Elapsed(j.cycle)-rules.Elapsed(w.cycle) >= longestBlockedMS)
}

func (j *waitJudge) outOfPatience(w *waiter) bool {
	return j.waitedAt(int(w.position)) >= max(j.patience.cycles, leastPatience(j.dates.rules)) && j.counts(w)
}

// exceeds reports whether a trade is over a limit at the cut, alone or beside the dated obligations.
func (j *waitJudge) exceeds(venue protocol.Venue, terms *netting.Obligation, besideDated bool) bool {
	buyerOver, sellerOver := j.dated.passes(terms, func(member protocol.Member) (exposure, protocol.Limits) {
		account := &j.dated.of(venue)[member]
		if !besideDated {
			return exposure{}, account.limits
		}
		return account.exposure, account.limits
	})
	return buyerOver || sellerOver
}

// waitedAt returns how many earlier cycles have counted towards the wait of a trade that is new or queued.
func (t *Tally) waitedAt(position int) uint64 {
	if position >= t.carried.len() {
		return 0
	}
	return t.cycle - t.carried.ref(position).Cycle - uint64(t.carried.note(position).spared)
}

// noteWait completes the note of an obligation that the cycle queues.
func (d *due) noteWait(r *ruling) {
	waited := d.waitedAt(r.position)
	if _, counts := slices.BinarySearch(d.passedOver, uint32(r.position)); counts {
		waited++
	}
	r.note.spared = uint32(d.cycle + 1 - r.Ref.Cycle - waited)
	r.note.charged = 0
}

// queueCounts is what the council has to tell the shards of the queues.
type queueCounts struct {
	latest intake.QueueCount
	// ordered is the cycle of the last count that the log has.
	ordered uint64
}

// keepPatience is called as the oldest cycle without a commit is committed.
func (c *Council) keepPatience() {
	h, s := &c.mandates, c.settling
	cycle := c.settled + 1
	if !c.net.MeasuresOutages() || len(c.net.Venues) == 0 {
		return
	}
	h.patience = c.patience(c.disturbed())
	if !c.rules.MeasuresOutages() {
		h.patience = h.outages.before(cycle).patienceAfter(cycle)
	}
	kept, queued := &s.cycleOutcomes.carried, make([]int64, len(c.net.Venues))
	for i := range kept.len() {
		if venue := kept.venue(i); venue != 0 && kept.note(i).queued {
			queued[venue-1]++
		}
	}
	count := intake.CountQueues(c.net, cycle, queued)
	if h.patience.credit == 0 && count.All == 0 {
		h.patience = patience{}
	}
	if len(s.due.venues.stretches) > 0 || count.All != h.counts.latest.All {
		h.counts.latest = count
	}
}

func (c *Council) takeQueueCount(e machine.Entry) {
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
