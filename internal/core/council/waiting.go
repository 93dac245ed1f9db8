package council

import (
	"cmp"
	"math"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

const (
	dayMS = 24 * 60 * 60 * 1000
	// endingBytes is the memory, for each place in the book, for the list of what a cycle ends in its lots.
	endingBytes = 4
	// A cycle keeps the lengths of leastTrails trails in memory, and of one more for every rowsPerTrail carried obligations.
	leastTrails, rowsPerTrail = 1 << 12, 32
)

// waiting is the obligations that wait on disk, for their settlement dates or for their turns.
// A commit replaces it, and changes nothing in it, so a tally can share it.
type waiting struct {
	lots   lots.Set
	loads  exposure.ByVenue[load]
	closes closeCounts
	size   int // how many obligations the lots had at the last commit
	// deferred is how many were due and had no turn, in the last cycle to begin.
	deferred int
}

// A load is what one member has waiting. The sums are kept only for a venue.
type load struct {
	count int64
	sums  exposure.Sums
	// dequeued is the part of that which came from a queue.
	dequeued exposure.Sums
}

// An entry is one open obligation.
type entry struct {
	ref   intake.Ref
	terms netting.Obligation
	venue protocol.Venue
	note
}

func (e *entry) row() lots.Row {
	return lots.Row{
		Ref: e.ref, Terms: e.terms, Age: e.age, Due: e.due, Last: e.last, Venue: e.venue, MayHold: e.mayHold, HeldBy: e.heldBy, UrgentBy: e.urgentBy, WasQueued: e.wasQueued, Repo: e.repo,
		Told: lots.Told{Failed: e.told == outcome.Carried, HeldBy: e.toldHeldBy, AnyShort: e.anyShort, Short: e.short},
	}
}

func entryOf(r *lots.Row) entry {
	n := note{
		age: r.Age, due: r.Due, last: r.Last, mayHold: r.MayHold, conditions: conditions{heldBy: r.HeldBy, urgentBy: r.UrgentBy},
		told: outcome.Waiting, toldHeldBy: r.Told.HeldBy, anyShort: r.Told.AnyShort, short: r.Told.Short, wasQueued: r.WasQueued, repo: r.Repo,
	}
	if r.Told.Failed {
		n.told = outcome.Carried
	}
	return entry{ref: r.Ref, terms: r.Terms, venue: r.Venue, note: n}
}

// ownLoads copies the counts, which the tallies share, so that they may be changed.
func (w *waiting) ownLoads() {
	w.loads = w.loads.Clone()
	w.closes = w.closes.clone()
}

func (w *waiting) load(x *exposure.Counts, r *lots.Row) { w.shift(x, r, 1, (*exposure.Sums).Add) }

func (w *waiting) unload(x *exposure.Counts, r *lots.Row) {
	w.shift(x, r, -1, (*exposure.Sums).Subtract)
}

func (w *waiting) shift(x *exposure.Counts, r *lots.Row, count int64, by func(*exposure.Sums, exposure.Sums)) {
	w.loads.At(r.Venue, r.Terms.Buyer).count += count
	w.loads.At(r.Venue, r.Terms.Seller).count += count
	w.closes.shift(r, count)
	if r.Venue == 0 {
		return
	}
	for member, amount := range x.Parts(&r.Terms) {
		by(&w.loads[r.Venue][member].sums, amount)
		if r.WasQueued {
			by(&w.loads[r.Venue][member].dequeued, amount)
		}
	}
}

// shiftAll is shift for each of some carried obligations. A day's first cycle may have millions, so each core adds up a part.
func (w *waiting) shiftAll(x *exposure.Counts, c *carried, sign int64, by func(*exposure.Sums, exposure.Sums)) {
	const mostParts = 16
	length := max(longStretch, c.len()/mostParts+1)
	parts := make([]waiting, (c.len()+length-1)/length)
	parallel.Stretches(c.len(), length, func(start, end int) {
		for position := start; position < end; position++ {
			e := c.at(position)
			parts[start/length].load(x, new(e.row()))
		}
	})
	for _, part := range parts {
		for venue, members := range part.loads {
			for member, more := range members {
				l := w.loads.At(protocol.Venue(venue), protocol.Member(member))
				l.count += sign * more.count
				by(&l.sums, more.sums)
				by(&l.dequeued, more.dequeued)
			}
		}
		for holder, count := range part.closes.all {
			*w.closes.at(holder.Shard, holder.Member) += sign * count
		}
	}
}

// An Opening is what a cycle tries of all that earlier cycles left open, and what goes on waiting.
type Opening struct {
	carried carried
	waiting waiting
}

// A Backlog is all that the committed cycles have left open. It does not change, so it may be handed to another goroutine.
type Backlog struct {
	Opening
	cycle uint64
	net   *latestConfig
	rules *cycleRules
}

// Open finds what the next cycle tries. On a day's first cycle it may read millions of obligations from the council's records.
func (b *Backlog) Open(records machine.Records) Opening {
	if b.carried.len()+b.waiting.size == 0 {
		return Opening{}
	}
	o := b.endHolds(b.draw(records))
	o.carried.trails = o.carried.measureTrails(records, b.carried.trails, b.cycle, b.net.Shards)
	return o
}

// measureTrails returns, in order, the lengths of the first trails to which a cycle may add for its carried obligations.
func (c *carried) measureTrails(records machine.Records, known []outcome.TrailLength, cycle uint64, shards int) (trails []outcome.TrailLength) {
	last := make([]intake.Ref, shards)
	for i := 0; i < c.len() && len(trails) < leastTrails+c.len()/rowsPerTrail; i++ {
		if page := c.ref(i).Page(); page != last[page.Shard] && new(c.note(i)).dated() {
			last[page.Shard] = page
			trails = append(trails, outcome.TrailLength{Page: page})
		}
	}
	slices.SortFunc(trails, outcome.CompareTrails)
	parallel.Stretches(len(trails), leastStretch, func(start, end int) {
		for i := start; i < end; i++ {
			trails[i].Steps = outcome.StepsBefore(records, known, trails[i].Page, cycle)
		}
	})
	return trails
}

func (b *Backlog) draw(records machine.Records) Opening {
	o, book := b.Opening, drawing{before: b.carried, cutoff: lots.MomentOf(b.rules.Cutoff(b.cycle))}
	o.waiting.lots, o.waiting.deferred = o.waiting.lots.Draw(records, b.cycle, book.cutoff, RoomOf(b.rules.network()), &book)
	if book.after == nil {
		return o
	}
	o.carried = book.after.packed
	o.waiting.ownLoads()
	x := &exposure.Counts{Net: b.net.network()}
	o.waiting.shiftAll(x, &b.carried, 1, (*exposure.Sums).Add)
	o.waiting.shiftAll(x, &o.carried, -1, (*exposure.Sums).Subtract)
	return o
}

// A drawing is the [lots.Book] of a cycle.
type drawing struct {
	before carried
	after  *packer
	cutoff lots.Moment
}

func (d *drawing) Carried() int                  { return d.before.len() }
func (d *drawing) RefAt(position int) intake.Ref { return d.before.ref(position) }

// MayWait leaves out the undated obligations, of which every cycle must give an account, and the queued ones, which it must judge.
func (d *drawing) MayWait(position int) bool {
	n := d.before.note(position)
	return n.dated() && !n.earlyAt(d.cutoff) && !n.queued
}

func (d *drawing) RowAt(position int) lots.Row {
	e := d.before.at(position)
	return e.row()
}

func (d *drawing) Grow(places int)             { d.after = newPacker(places) }
func (d *drawing) Keep(place, position int)    { d.after.set(place, new(d.before.at(position))) }
func (d *drawing) Take(place int, r *lots.Row) { d.after.set(place, new(entryOf(r))) }

// withdraw finds the waiting obligations that the cycle rejects: those that are cancelled or barred, and those that have
// no turn as their last day ends. Unless there is a bar or such an end, it reads only the lots that a cancellation names.
func (d *due) withdraw(cancelled []intake.Ref) {
	slices.SortFunc(cancelled, intake.Ref.Compare)
	d.waiting = d.dates.waiting
	w := &lots.Withdrawal{Cancelled: cancelled, Bars: d.bars.ofLots(), Next: d.next}
	if d.endsTurns() {
		w.LastBefore = d.nextDay // The sweep may yet settle some of those.
	}
	if !d.takesTurns {
		w.RewriteIn = d.cycle
	}
	d.withdrawal = w
	if !d.waiting.lots.Touches(w) {
		return
	}
	d.waiting.ownLoads()
	x := &exposure.Counts{Net: d.backlog.net.network()}
	var ended []lots.Endings
	d.waiting.lots, ended = d.waiting.lots.Withdraw(d.history, w, endingBytes*d.dates.rules.BookLimit(), func(rows []lots.Row) {
		for i := range rows {
			d.waiting.unload(x, &rows[i])
		}
		d.withdrawn += len(rows)
	})

	// Each needs a strand, though it has no position.
	known := len(d.strands)
	for _, e := range ended {
		at, found := slices.BinarySearchFunc(d.strands[:known], e.Last, func(s strand, ref intake.Ref) int { return s.compare(ref) })
		if !found {
			at = len(d.strands)
			d.strands = append(d.strands, strand{cycle: e.Last.Cycle, shard: e.Last.Shard})
		}
		d.strands[at].withdrawn = e
	}
	slices.SortFunc(d.strands, func(a, b strand) int { return cmp.Or(cmp.Compare(a.cycle, b.cycle), cmp.Compare(a.shard, b.shard)) })
}

// stillWaiting returns what waits after a commit of the cycle, and puts the records of its new lots. It takes the writers of the cycle's early obligations, and the closes that end with their opens.
func (d *due) stillWaiting(records machine.Records, added []lots.Writer, unopened []intake.Ref) waiting {
	w := d.waiting.withoutCloses(records, unopened)
	w.ownLoads()
	x := &exposure.Counts{Net: d.backlog.net.network()}
	for i := range added {
		for r := range added[i].Rows() {
			w.load(x, r)
		}
	}
	w.lots = w.lots.Modify(sorted.LastOfEach(slices.Clone(d.modifiedEarly), compareModifications))

	rules := d.dates.rules
	stale := func(written uint64) bool {
		return rules.Elapsed(d.cycle)-rules.Elapsed(written) > int64(rules.TradeDays)*dayMS
	}
	w.lots = w.lots.Commit(records, lots.Commit{Cycle: d.cycle, Added: added, Stale: stale, Catalogues: d.packsSnapshots})
	w.size = w.lots.Len()
	return w
}

// encode returns some parts that it shares with w, and then the rest.
func (w *waiting) encode(net *latestConfig) (shared [][]byte, b []byte) {
	if net.KeepsLots() {
		shared = w.lots.Parts(net.PacksSnapshots())
		b = wire.AppendUint(b, w.deferred)
	} else {
		b = w.lots.AppendFirstVersion(b)
	}
	if net.KeepsCloses() {
		b = w.closes.append(b)
	}
	for venue, members := range w.loads {
		for member, l := range members {
			if l.count > 0 {
				b = l.sums.Append(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, uint64(l.count)), venue), member))
			}
			if l.count > 0 && net.KeepsOutages() {
				b = l.dequeued.Append(b)
			}
		}
	}
	return shared, append(b, 0)
}

// readWaiting undoes encode.
func readWaiting(r *wire.Reader, records machine.Records, net *latestConfig) (w waiting) {
	if net.KeepsLots() {
		w.lots = lots.Read(r, records, net.PacksSnapshots())
		w.deferred = int(r.UpTo(math.MaxInt))
	} else {
		w.lots = lots.ReadFirstVersion(r, records)
	}
	if net.KeepsCloses() {
		w.closes = readCloseCounts(r, net)
	}
	w.size = w.lots.Len()
	last, members := -1, len(net.Members)
	for count := r.Uint32(); count > 0; count = r.Uint32() {
		venue := readVenue(r)
		member := protocol.Member(r.UpTo(uint64(members)))
		place := int(venue)*(members+1) + int(member)
		r.Require(place > last)
		last = place
		l := w.loads.At(venue, member)
		l.count = int64(count)
		l.sums = exposure.ReadSums(r)
		if net.KeepsOutages() {
			l.dequeued = exposure.ReadSums(r)
		}
	}
	return w
}
