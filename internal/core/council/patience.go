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

// longestWaitMS is for how long a trade without dates may stand by. It outlasts any settlement date, and bounds how far a queue holds back retention.
const longestWaitMS = (protocol.MaxDays + 2) * dayMS

// A patience is what disturbed cycles have left for the venues' trades.
type patience struct {
	// last is the last disturbed cycle.
	last uint64
	// credit is for how many cycles any trade may be queued. Each disturbed cycle adds two, and each other takes one.
	credit uint64
	// cycles is for how many that count a queued trade goes ahead of new ones. It is the highest credit since there was neither any, nor a queue.
	cycles uint64
}

// leastPatience lets two short trades use up their tries, one after the other.
func leastPatience(rules *cycleRules) uint64 { return 2 * uint64(rules.CarryCycles+1) }

// spent reports whether a queued trade stands by in a cycle, if so many have counted towards its wait.
func (p patience) spent(rules *cycleRules, cycle, waited uint64) bool {
	return waited >= max(p.cycles, leastPatience(rules)) || !p.lingers(cycle)
}

// lingers reports whether a queue may still grow.
func (p patience) lingers(cycle uint64) bool { return cycle <= p.last+drainTimes*p.cycles }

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
	// limits has those at the cut, and counts nothing.
	limits *Exposures
}

// sortWaiters finds which obligations the cycle queues, and which it rejects though they had found room.
func (d *due) sortWaiters(q queueing) {
	if !d.hasWaiters() {
		return
	}
	x := &d.venues.exposures
	j := waitJudge{due: d, queueing: q, limits: &Exposures{net: x.net, initial: x.initial, log: q.log, taken: x.initial.Changes()}}
	j.limits.seek(q.log.takenIn(d.cycle))
	for position := range d.carried.len() {
		if d.carried.note(position).queued && q.patience.lingers(d.cycle) {
			w := d.waiterAt(position)
			*d.room.behind.at(w.venue, w.terms.Buyer) = true
			*d.room.behind.at(w.venue, w.terms.Seller) = true
		}
	}
	for _, position := range d.room.revocable {
		if w := d.waiterAt(int(position)); j.hopeless(&w) || x.lends() && j.tooOld(&w) {
			d.dropped = append(d.dropped, position)
		}
	}
	for _, position := range d.room.over {
		if j.mayQueue(new(d.waiterAt(int(position)))) {
			d.queued = append(d.queued, position)
		}
	}
}

func (d *due) hasWaiters() bool {
	return d.room.admission.inForce && len(d.room.over)+len(d.room.revocable) > 0
}

// rejectsForMandates reports whether the cycle rejects anything that is over a mandate, or was.
func (d *due) rejectsForMandates() bool {
	return d.hasWaiters() && (len(d.room.over) > len(d.queued) || len(d.dropped) > 0)
}

// mayQueue rules on a trade that has no room.
func (j *waitJudge) mayQueue(w *waiter) bool {
	_, joins := slices.BinarySearch(j.room.admission.joining, w.position)
	if w.cycle == j.cycle && (j.room.admission.drains || j.patience.credit == 0 && !joins && !j.room.isBehind(w)) {
		return false
	}
	return !j.endsAnyway(int(w.position)) && !j.hopeless(w) && !j.tooOld(w)
}

// hopeless reports whether a mandate has ended, or is too small for a trade alone. An outage may have held up the member's higher limit too.
func (j *waitJudge) hopeless(w *waiter) bool {
	return j.ended.stops(w) || !j.disturbed && j.limits.exceeds(w.venue, &w.terms)
}

// tooOld reports whether a trade without dates has stood by for as long as it may.
func (j *waitJudge) tooOld(w *waiter) bool {
	rules, n := j.dates.rules, j.Tally.noteAt(int(w.position))
	_, standsBy := slices.BinarySearch(j.room.admission.standby, w.position)
	return standsBy && !j.disturbed && !n.dated() && rules.Elapsed(j.cycle)-rules.Elapsed(w.cycle) >= longestWaitMS
}

// waitedBefore returns how many cycles before one have counted towards the wait of a queued trade.
func (e *entry) waitedBefore(cycle uint64) uint64 { return cycle - e.ref.Cycle - uint64(e.spared) }

// noteWait completes the note of an obligation that the cycle queues.
func (d *due) noteWait(r *ruling) {
	var waited uint64
	if r.position < d.carried.len() {
		waited = (&entry{ref: r.Ref, note: d.carried.note(r.position)}).waitedBefore(d.cycle)
	}
	if d.countsForWaits {
		waited++
	}
	r.note.spared = uint32(d.cycle + 1 - r.Ref.Cycle - waited)
	r.note.charged = 0
}

// awaitingQueues returns the sorted positions of the shortfalls that a queue may have caused. Those are in an account
// that a queued trade would pay or deliver to, or another such shortfall's obligation would. The cycle spares them, as a late one does.
// A venue's trade may hold the very room that the queue needs. So without credit, those are spared only while queued trades settle.
func (d *due) awaitingQueues(shortfalls []netting.Shortfall) (positions []uint32) {
	if !d.hasWaiters() {
		return nil
	}
	staysQueued := func(position int) bool { return d.borrows(position) && !d.endsAnyway(position) }
	short, awaited := map[protocol.Account][]uint32{}, slices.Clone(d.queued)
	owed := map[protocol.Account]bool{}
	for _, s := range shortfalls {
		if staysQueued(s.Index) {
			awaited = append(awaited, uint32(s.Index))
		} else if s.ShortfallAmount > 0 {
			short[s.Account] = append(short[s.Account], uint32(s.Index))
			for _, credited := range d.credits(s.Index) {
				owed[credited] = true
			}
		}
	}
	// A shortfall names one account. If another would have paid or delivered to that, the first lack may be the other party's.
	for _, s := range shortfalls {
		if s.ShortfallAmount == 0 || !owed[s.Account] || staysQueued(s.Index) {
			continue
		}
		o := d.rows.Terms(s.Index)
		for _, debited := range [...]protocol.Account{protocol.AccountOf(o.Buyer, protocol.Cash), protocol.AccountOf(o.Seller, o.Security)} {
			if debited != s.Account {
				short[debited] = append(short[debited], uint32(s.Index))
			}
		}
	}
	for _, position := range d.held {
		if staysQueued(int(position)) {
			awaited = append(awaited, position)
		}
	}
	queued := len(awaited)
	for next := 0; next < len(awaited) && len(short) > 0; next++ {
		for _, credited := range d.credits(int(awaited[next])) {
			awaited = append(awaited, short[credited]...)
			delete(short, credited)
		}
	}
	positions = slices.Compact(slices.Sorted(slices.Values(awaited[queued:])))
	if !d.hasCredit && !d.settlesQueued(shortfalls) {
		return slices.DeleteFunc(positions, func(position uint32) bool { return d.venueAt(int(position)) != 0 })
	}
	return positions
}

// credits returns the accounts that an obligation would pay and deliver to.
func (d *due) credits(position int) [2]protocol.Account {
	o := d.rows.Terms(position)
	return [...]protocol.Account{protocol.AccountOf(o.Seller, protocol.Cash), protocol.AccountOf(o.Buyer, o.Security)}
}

// settlesQueued reports whether the cycle settles a trade that the last one left queued.
func (d *due) settlesQueued(shortfalls []netting.Shortfall) bool {
	return slices.ContainsFunc(d.room.revocable, func(position uint32) bool {
		_, struck := slices.BinarySearch(d.struck, position)
		_, short := slices.BinarySearchFunc(shortfalls, int(position), func(s netting.Shortfall, index int) int { return s.Index - index })
		return int(position) < d.carried.len() && !struck && !short
	})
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
	if !c.net.KeepsOutages() || len(c.net.Venues) == 0 {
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
	count := intake.CountQueues(c.net.network(), cycle, queued)
	drains := c.rules.GrantsAllowances()
	if (drains || h.patience.credit == 0) && count.All == 0 {
		h.patience = patience{}
	}
	if len(s.due.venues.stretches) > 0 && !drains || count.All != h.counts.latest.All {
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

// MayHaveQueue reports whether a commit that this council has yet to reach could end the wait of a queued trade, if so many cycles have been cut.
func (c *Council) MayHaveQueue(closed uint64) bool {
	return c.net.KeepsOutages() && closed > c.settled && (c.mandates.counts.latest.All > 0 || closed > c.settled+1 && !c.rules.GrantsAllowances())
}

// QueueCount returns the latest count of the queues, and the cycle of the last that the log has. The authorities sign it if it is of a later one.
func (c *Council) QueueCount() (latest protocol.Claim, ordered uint64) {
	return c.mandates.counts.latest.Claim(), c.mandates.counts.ordered
}
