package council

import (
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// carried is the obligations that every cycle so far has excluded, oldest first.
type carried struct {
	refs   []intake.Ref
	terms  []netting.Obligation
	venues []protocol.Venue // in whose bundle each came, or zero
}

// due is all that a cycle has to try: what was carried, and what the shards saved for it. It does not change.
type due struct {
	*Tally
	strands []strand
	// These are the sorted positions of the obligations that are rejected untried, and of those among them that were cancelled.
	struck, cancelled []uint32
	bars              lastBars
	intake            protocol.Tree // over the contributions
	book              netting.Book
}

// due opens the book the first time, which is always in a job.
func (c *Council) due() *due {
	s := c.settling
	if s.due == nil {
		s.due = c.dueFrom(c.tally, s.configVersion)
	}
	return s.due
}

// dueFrom leaves out what was cancelled or is over a mandate, and what the amendments up to a configuration version have barred.
func (c *Council) dueFrom(t *Tally, configVersion uint32) *due {
	if t.cycle != c.settled+1 || !t.Complete() {
		panic("the job was not given the complete tally of its cycle")
	}
	bars, _ := barsIn(c.net, c.net.Amendments()[:configVersion], c.unfinished())
	return newDue(t, bars)
}

// unfinished returns the oldest cycle that has an obligation without its outcome, or may have.
func (c *Council) unfinished() uint64 {
	if len(c.carried.refs) > 0 {
		return c.carried.refs[0].Cycle
	}
	return c.settled + 1
}

func newDue(t *Tally, bars lastBars) *due {
	d := &due{Tally: t, strands: t.strands(), bars: bars}
	leaves := make([]protocol.Hash, len(t.shards))
	for shard, in := range t.shards {
		leaves[shard] = in.leaf
		// An obligation that was cancelled after its outcome is not due, which decides the race.
		for _, ref := range in.cancelled {
			if position, found := positionOf(d.strands, ref); found {
				d.cancelled = append(d.cancelled, position)
			}
		}
	}
	slices.Sort(d.cancelled)
	d.cancelled = slices.Compact(d.cancelled)
	d.struck = union(d.cancelled, t.venues.over)
	if bars.members != nil {
		d.struck = d.struckOrBarred()
	}
	d.intake = protocol.NewTree(leaves)
	d.book = t.rows.Open(d.struck)
	return d
}

// union merges two sorted lists of positions.
func union(a, b []uint32) []uint32 {
	merged := make([]uint32, 0, len(a)+len(b))
	for _, position := range a {
		before, _ := slices.BinarySearch(b, position)
		merged = append(append(merged, b[:before]...), position)
		b = b[before:]
	}
	return slices.Compact(append(merged, b...))
}

// struckOrBarred reads every obligation, so it is left for the rare cycle that has a suspension or a delisting.
func (d *due) struckOrBarred() []uint32 {
	const partLength = 1 << 16
	parts := make([][]uint32, d.rows.Len()/partLength+1)
	parallel.Each(len(parts), func(part int) {
		next, _ := slices.BinarySearch(d.struck, uint32(part*partLength))
		var struck []uint32
		for position := part * partLength; position < min(d.rows.Len(), (part+1)*partLength); position++ {
			if next < len(d.struck) && int(d.struck[next]) == position {
				next++
			} else if d.barOf(position) == protocol.OK {
				continue
			}
			struck = append(struck, uint32(position))
		}
		parts[part] = struck
	})
	return slices.Concat(parts...)
}

func (d *due) barOf(position int) protocol.Reason {
	cycle := d.cycle
	if position < len(d.carried.refs) {
		cycle = d.carried.refs[position].Cycle
	}
	reason := d.bars.reason(cycle, d.rows.Terms(position))
	if reason == protocol.OK && d.bars.anyVenue && cycle < d.bars.venues[d.venueAt(position)] {
		return protocol.VenueSuspended
	}
	return reason
}

func (d *due) whyStruck(position uint32) protocol.Reason {
	if _, cancelled := slices.BinarySearch(d.cancelled, position); cancelled {
		return protocol.Cancelled
	}
	if d.bars.members == nil {
		return protocol.OverMandate // Nothing else strikes, and there may be millions to look up.
	}
	if _, over := slices.BinarySearch(d.venues.over, position); over {
		return protocol.OverMandate
	}
	return d.barOf(int(position))
}

// expired reports whether an obligation that is left out now has been carried for long enough.
func (d *due) expired(savedFor, carryCycles uint64) bool { return d.cycle-savedFor >= carryCycles }

func after(ref intake.Ref, n int) intake.Ref {
	ref.Index += uint32(n)
	return ref
}

// notShort stands in for the index of a shortfall, in an exception that has none.
const notShort = -1

// exceptions visits, in the order of their Refs, the outcomes that a commit would give to a strand's obligations that are
// struck, left out, or settled late. It passes the index of each one's shortfall. The visitor may change an outcome, but not keep it.
func (d *due) exceptions(s *strand, shortfalls []netting.Shortfall, carryCycles uint64, visit func(o *Outcome, shortfall int)) {
	var o Outcome
	short, struck := 0, 0
	for _, r := range s.runs {
		start, end := int(r.position), int(r.position+r.length)
		short = gallop(short, len(shortfalls), func(i int) bool { return shortfalls[i].Index >= start })
		struck = gallop(struck, len(d.struck), func(i int) bool { return int(d.struck[i]) >= start })
		for {
			nextShort, nextStruck := end, end
			if short < len(shortfalls) {
				nextShort = shortfalls[short].Index
			}
			if struck < len(d.struck) {
				nextStruck = int(d.struck[struck])
			}
			position := min(nextShort, nextStruck, end)
			if s.cycle < d.cycle {
				position = start // A carried obligation is a run of its own, and is an exception even if it settles.
			}
			if position == end {
				break
			}
			o.Ref = intake.Ref{Cycle: s.cycle, Shard: s.shard, Index: r.index + uint32(position) - r.position}
			o.Status = Status{State: Settled, Cycle: d.cycle}
			index := notShort
			switch position {
			case nextStruck:
				o.State = Rejected
				o.Reason = d.whyStruck(uint32(position))
				struck++
			case nextShort:
				o.State = Carried
				o.ShortfallAmount = protocol.Leg{Account: shortfalls[short].Account, Amount: shortfalls[short].ShortfallAmount}
				if d.expired(s.cycle, carryCycles) {
					o.State = Rejected
					o.Reason = rejection(o.ShortfallAmount)
				}
				index = short
				short++
			}
			visit(&o, index)
			start = position + 1
		}
	}
}

// gallop returns the first index from low up to high at which reached is true, or else high. It is quick if that is near low.
func gallop(low, high int, reached func(int) bool) int {
	step := 1
	for low+step <= high && !reached(low+step-1) {
		low += step
		step *= 2
	}
	for step /= 2; step > 0; step /= 2 {
		if low+step <= high && !reached(low+step-1) {
			low += step
		}
	}
	return low
}

// hashOutcomes returns the leaves of the proposal's commitment to the outcomes. It is on the way from the cut-off
// to finality, so it hashes only the exceptions, a strand on each core, and leaves their causes to decideOutcomes.
func (d *due) hashOutcomes(shortfalls []netting.Shortfall, carryCycles uint64) []branch {
	parts := make([]*outcomeTree, len(d.strands))
	parallel.Each(len(parts), func(i int) {
		part := new(outcomeTree)
		d.exceptions(&d.strands[i], shortfalls, carryCycles, func(o *Outcome, _ int) { part.add(o) })
		parts[i] = part
	})
	var tree outcomeTree
	for _, part := range parts {
		tree.join(part)
	}
	return tree.finish(d.cycle)
}

// A cycleOutcomes value is what a commit makes of all that was due.
type cycleOutcomes struct {
	summary  Cycle
	carried  carried
	records  []record
	released []releasedAmount
}

// decideOutcomes takes the fit's failures, for each whether it is a root cause, and the leaves that hashOutcomes made of them.
// The certificate waits for it, so each strand is paged on a core of its own.
func (d *due) decideOutcomes(failed failures, rootCauses []bool, leaves []branch, carryCycles uint64) cycleOutcomes {
	// The obligations that have been carried for longest come first, so those that are carried on are the last.
	shortfalls := failed.shortfalls
	expired := sort.Search(len(shortfalls), func(i int) bool { return !d.expired(d.refAt(shortfalls[i].Index).Cycle, carryCycles) })
	var c cycleOutcomes
	if count := len(shortfalls) - expired; count > 0 {
		c.carried = carried{refs: make([]intake.Ref, count), terms: failed.terms[expired:], venues: make([]protocol.Venue, count)}
	}
	pagers, summaries := make([]pager, len(d.strands)), make([]Cycle, len(d.strands))
	parallel.Each(len(d.strands), func(n int) {
		pages := pager{cycle: d.cycle}
		var summary Cycle
		d.exceptions(&d.strands[n], shortfalls, carryCycles, func(o *Outcome, shortfall int) {
			if short := o.ShortfallAmount.Account; o.ShortfallAmount.Amount > 0 {
				terms := &failed.terms[shortfall]
				o.KnockOn = !rootCauses[shortfall]
				o.Unrelated = short != protocol.AccountOf(terms.Buyer, protocol.Cash) && short != protocol.AccountOf(terms.Seller, terms.Security)
			}
			pages.add(o)
			switch o.State {
			case Carried:
				summary.Carried++
				c.carried.refs[shortfall-expired] = o.Ref
				c.carried.venues[shortfall-expired] = d.venueAt(shortfalls[shortfall].Index)
			case Rejected:
				summary.Rejected++
			}
		})
		pages.turn()
		pagers[n] = pages
		summaries[n] = summary
	})
	c.summary.Settled = uint64(d.rows.Len() - len(d.struck) - len(shortfalls))
	for _, summary := range summaries {
		c.summary.Carried += summary.Carried
		c.summary.Rejected += summary.Rejected
	}
	assert(c.summary.Carried == uint64(len(c.carried.refs)), "the obligations that are carried on are the newest that were left out")
	c.records = append(pageRecords(d.cycle, pagers), treeRecords(d.cycle, d.intake[0], leaves)...)
	c.released = d.venues.exposures.released(c.carried)
	return c
}
