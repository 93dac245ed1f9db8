package council

import (
	"math"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/core/council/allowance"
	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/council/queues"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// due is all that a cycle has to try: what was carried, and what the shards saved for it. It does not change.
type due struct {
	*Tally
	strands []strand
	// room says which are over a mandate, and before version 4 which of those are queued.
	room queues.Ruling
	// These are the sorted positions of the obligations that are not tried, and of those among them that were cancelled.
	struck, cancelled []uint32
	// held has the sorted positions of those that are struck only because a party holds them.
	held []uint32
	// allowed has the sorted positions of those that were over a mandate, and that the allowances cover with these draws.
	allowed []uint32
	draws   *allowance.Draws
	// untried is held, queued and paused together.
	untried []uint32
	// conditions has those that the cycle's modifications leave, in order.
	conditions []placedConditions
	// modifiedEarly has the cycle's modifications of obligations that may be waiting, in each shard's order.
	modifiedEarly []intake.Modification
	bars          lastBars
	intake        protocol.Tree // over the contributions
	book          netting.Book
	urgent        []netting.Urgency
	// next is the cut-off of the next cycle, and nextDay its day.
	next    lots.Moment
	nextDay protocol.Date
	// waiting is the tally's, without the obligations that the cycle rejects there, and withdrawn is how many those are.
	waiting   waiting
	withdrawn int
	// withdrawal says which they are.
	withdrawal *lots.Withdrawal
}

// due opens the book the first time, which is always in a job.
func (c *Council) due() *due {
	s := c.settling
	if s.due == nil {
		s.due = c.dueFrom(c.tally)
	}
	return s.due
}

// dueFrom leaves out what was cancelled or is over a mandate, and what the amendments up to the last attempt have barred.
func (c *Council) dueFrom(t *Tally) *due {
	s := c.settling
	if t.cycle != c.settled+1 || t.dates.cutoff != c.Cutoff() || !t.Complete() {
		panic("the job was not given the complete tally of its cycle")
	}
	// The last commit heeded all that was enacted up to its cut, and rejected what that barred.
	bars, _ := barsIn(c.net, c.net.Amendments()[:s.configVersion], t.cycle)
	news := c.mandates.queues.News(c.rules.network(), t.cycle, c.mandateLog(), s.disturbed, c.endedMandates(s.mandates, s.configVersion))
	return newDue(t, bars, c.nextCutoff(), news, c.allowanceDeal())
}

// unfinished returns the oldest cycle that has an obligation without its outcome, or may have. Dated ones do not count.
func (c *Council) unfinished() uint64 {
	if c.carried.oldestPlain > 0 {
		return c.carried.oldestPlain
	}
	return c.settled + 1
}

func newDue(t *Tally, bars lastBars, next lots.Moment, news queues.News, deal allowance.Deal) *due {
	d := &due{Tally: t, strands: t.strands(), room: queues.Ruling{Over: t.venues.over}, bars: bars, next: next, nextDay: next.Day}
	counts := t.venues.exposures.counts
	if frozen := t.venues.exposures.frozen; frozen != nil {
		d.room = frozen.AtCut(t.venues.exposures.backlog, news.Log, t.venues.over)
		counts = d.room.Counts()
	}
	leaves := make([]protocol.Hash, len(t.shards))
	var notDue []intake.Ref
	for shard, in := range t.shards {
		leaves[shard] = in.leaf
		// An obligation that was cancelled after its outcome is not due, which decides the race.
		for _, ref := range in.cancelled {
			if position, found := positionOf(d.strands, ref); found {
				d.cancelled = append(d.cancelled, position)
			} else {
				notDue = append(notDue, ref)
			}
		}
	}
	d.withdraw(notDue)
	slices.Sort(d.cancelled)
	d.cancelled = slices.Compact(d.cancelled)
	d.drawAllowances(deal, counts)
	d.queues().Sort(news)
	d.struck = union(union(d.room.Dropped, d.cancelled), t.untried(d.room.Over))
	if bars.members != nil {
		d.struck = d.struckOrBarred()
	}
	paused := d.pauseCloses()
	d.urgent = d.heedModifications()
	d.untried = union(union(d.room.Queued, paused), d.held)
	d.intake = protocol.NewTree(leaves)
	d.book = t.rows.Open(d.struck).WithUrgent(d.urgent)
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
	var venue protocol.Venue
	if d.bars.anyVenue {
		venue = d.venueAt(position)
	}
	first, terms := d.firstCycleAt(position), d.rows.Terms(position)
	bar, ofClose := d.bars.reasonFrom(first, terms, venue), d.bars.ofLots().ReasonForClose(first, terms)
	if bar != ofClose && new(d.Tally.noteAt(position)).closes() {
		return ofClose
	}
	return bar
}

// whyStruck says why an obligation that is not held is rejected untried. It returns OK if it only has to wait for its date.
func (d *due) whyStruck(position uint32) protocol.Reason {
	if _, cancelled := slices.BinarySearch(d.cancelled, position); cancelled {
		return protocol.Cancelled
	}
	if d.bars.members == nil && len(d.dates.early)+len(d.dates.overLimit) == 0 {
		return protocol.OverMandate // Nothing else strikes, and there may be millions to look up.
	}
	if d.bars.members != nil && d.dates.rules.MeasuresOutages() { // It might have gone on waiting for room.
		if bar := d.barOf(int(position)); bar != protocol.OK {
			return bar
		}
	}
	if _, over := slices.BinarySearch(d.room.Over, position); over {
		return protocol.OverMandate
	}
	if _, dropped := slices.BinarySearch(d.room.Dropped, position); dropped {
		return protocol.OverMandate
	}
	if _, over := slices.BinarySearch(d.dates.overLimit, position); over {
		return protocol.DatedLimit
	}
	if d.bars.members == nil {
		return protocol.OK
	}
	return d.barOf(int(position))
}

// expired reports whether an obligation that is left out now has been carried for long enough.
func (d *due) expired(n *note, savedFor uint64, carry carrying) bool {
	return d.expiry(carry).reached(n, savedFor)
}

func (d *due) expiry(carry carrying) expiry {
	return expiry{cycle: d.cycle, carryCycles: carry.cycles, next: d.next}
}

// pressing returns how many carried obligations would have at most one more try, if none were dated or spared.
func (d *due) pressing(carryCycles uint64) int {
	return sort.Search(d.carried.len(), func(i int) bool { return d.carried.ref(i).Cycle+carryCycles > d.cycle+1 })
}

// notShort stands in for the index of a shortfall, in an exception that has none.
const notShort = -1

// inLot stands in for the position of an obligation that is not in the book. Every such obligation is dated.
const inLot = -1

// A ruling is what a commit would do with an obligation that does not simply settle in its first cycle.
type ruling struct {
	outcome.Outcome
	note note // as the commit would leave it
	// position is inLot, and there is no note, if the obligation is withdrawn while it waits. shortfall is an index, or notShort.
	position, shortfall int
	// hold is its index among the untried obligations, if it is held or queued.
	hold int
	// unchanged says that it is dated, and fails as it did before. It is then no exception.
	unchanged bool
	// unopened says that it is a close in a lot, and is rejected with its open.
	unopened bool
}

// remember notes what the ruling says of a dated obligation.
func (r *ruling) remember() {
	before := r.note
	r.unchanged = false
	r.note.queued = r.Queued()
	if r.note.queued && !r.note.dated() {
		r.note.spared++
	}
	if !r.note.dated() || r.Final() {
		return
	}
	r.LastDay = r.note.last
	r.note.told = r.State
	r.note.toldHeldBy = r.HeldBy
	if r.note.closes() {
		r.note.toldHeldBy = toldOfPause(r.Reason)
	}
	r.note.anyShort = r.ShortfallAmount.Amount > 0
	r.note.short = r.ShortfallAmount.Account
	r.unchanged = r.note == before
}

// ruleOnStruck completes the ruling on an obligation that is not tried.
func (d *due) ruleOnStruck(r *ruling, carry carrying) {
	var held bool
	r.hold, held = slices.BinarySearch(d.untried, uint32(r.position))
	if d.room.IsQueued(r.position) {
		r.State = outcome.Carried
		r.Reason = protocol.OverMandate
		return
	}
	r.State = outcome.Rejected
	if !held {
		r.Reason = d.whyStruck(uint32(r.position))
		if r.Reason == protocol.OK {
			r.State = outcome.Waiting
		}
		return
	}
	r.HeldBy = r.note.heldBy
	if d.expired(&r.note, r.Ref.Cycle, carry) {
		r.Reason = protocol.Held
	} else {
		r.State = outcome.Carried
	}
}

// ruleOn sets a ruling on the obligation at a position. It takes its shortfall, or nil if netting did not leave it out.
func (d *due) ruleOn(o *ruling, ref intake.Ref, position int, struck bool, short *netting.Shortfall, carry carrying) {
	o.Ref = ref
	o.Status = outcome.Status{State: outcome.Settled, Cycle: d.cycle}
	o.note = d.noteAt(position)
	carry.apply(&o.note, position)
	o.position = position
	switch {
	case struck:
		d.ruleOnStruck(o, carry)
	case short != nil:
		o.State = outcome.Carried
		o.ShortfallAmount = protocol.Leg{Account: short.Account, Amount: short.ShortfallAmount}
		if d.expired(&o.note, ref.Cycle, carry) {
			o.State = outcome.Rejected
			o.Reason = rejection(o.ShortfallAmount)
		}
	}
	if o.State == outcome.Carried && d.room.Borrows(position) {
		o.Reason = protocol.OverMandate
		o.HeldBy = 0
	}
	if o.note.repo != 0 {
		d.ruleOnLeg(o)
	}
	o.note.wasQueued = o.note.wasQueued || d.queues().MayHavePassedQueue(position)
	o.remember()
	if o.note.queued {
		d.noteWait(o)
	}
}

// withdrawals returns a function that visits the next rulings on the obligations that a strand ends in their lots, up to an index.
func (d *due) withdrawals(records machine.Records, s *strand, carry carrying, visit func(*ruling)) (before func(index uint32)) {
	var o ruling
	withdrawn := s.withdrawn.Open(records)
	swept, expiring := carry.swept.of(s.withdrawn.Last), 0
	return func(index uint32) {
		for reason := withdrawn.Next(index); reason != protocol.OK; reason = withdrawn.Next(index) {
			o = ruling{Outcome: outcome.Outcome{Ref: withdrawn.Last, Status: outcome.Status{State: outcome.Rejected, Cycle: d.cycle, Reason: reason}}, position: inLot, shortfall: notShort}
			if o.Reason == protocol.LastDayOver {
				if swept.has(expiring) {
					o.Status = outcome.Status{State: outcome.Settled, Cycle: d.cycle}
				}
				expiring++
			}
			o.note.repo = lots.RepoOf(withdrawn.Leg, 0)
			if o.note.closes() && o.State == outcome.Rejected {
				o.Reason = endOfClose(o.Reason)
			}
			visit(&o)
		}
	}
}

// rulings visits, in the order of their Refs, the outcomes that a commit would give to a strand's obligations that are
// struck, left out, settled late or withdrawn. The visitor may change a ruling, but not keep it.
func (d *due) rulings(records machine.Records, s *strand, shortfalls []netting.Shortfall, carry carrying, visit func(*ruling)) {
	var o ruling
	visit, finish := d.withCloses(visit)
	withdrawBefore := d.withdrawals(records, s, carry, visit)
	short, struck := 0, 0
	for _, r := range s.runs {
		start, end := int(r.position), int(r.position+r.length)
		short = sorted.Gallop(short, len(shortfalls), func(i int) bool { return shortfalls[i].Index >= start })
		struck = sorted.Gallop(struck, len(d.struck), func(i int) bool { return int(d.struck[i]) >= start })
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
				position = start // A carried obligation is an exception even if it settles.
			}
			if position == end {
				break
			}
			ref := s.refAt(r, position)
			withdrawBefore(ref.Index)
			o.shortfall = notShort
			var shortfall *netting.Shortfall
			switch position {
			case nextStruck:
				struck++
			case nextShort:
				shortfall = &shortfalls[short]
				o.shortfall = short
				short++
			}
			d.ruleOn(&o, ref, position, position == nextStruck, shortfall, carry)
			visit(&o)
			start = position + 1
		}
	}
	withdrawBefore(math.MaxUint32)
	finish()
}

// refAt says where an obligation in one of the strand's runs was saved.
func (s *strand) refAt(r run, position int) intake.Ref {
	return intake.Ref{Cycle: s.cycle, Shard: s.shard, Index: r.index + uint32(position) - r.position}
}

// waveStrands is how many strands' results are in memory at once. A cycle may give outcomes on the pages of 17,000 earlier ones.
const waveStrands = 128

// eachStrand works on the strands side by side, and hands over the results in order.
func eachStrand[T any](strands []strand, work func(*strand) *T, take func(*T)) {
	for wave := range slices.Chunk(strands, waveStrands) {
		results := make([]*T, len(wave))
		parallel.Each(len(wave), func(i int) { results[i] = work(&wave[i]) })
		for _, result := range results {
			take(result)
		}
	}
}

// A cycleOutcomes value is what a commit makes of all that was due.
type cycleOutcomes struct {
	summary Cycle
	carried carried
	waiting waiting
	tree    protocol.TreeHead
	release queues.Release
	// unopened counts the closes that it rejects in their lots, with their opens.
	unopened int
}

// kept numbers the shortfalls and the untried obligations that are carried on, together in order of age, and counts them.
// The others get no meaningful number.
func (d *due) kept(shortfalls []netting.Shortfall, carry carrying) (slots, heldSlots []int32, count int) {
	// Each slot is first 1 if its obligation stays, and then the sum of those before.
	tries := d.triesUnder(carry)
	stays := func(length int, positionAt func(int) int) []int32 {
		list := make([]int32, length)
		parallel.Stretches(length, leastStretch, func(start, end int) {
			for i := start; i < end; i++ {
				if position := positionAt(i); !tries.ends(position, &carry.spared) || d.room.IsQueued(position) {
					list[i] = 1
				}
			}
		})
		return list
	}
	slots = stays(len(shortfalls), func(i int) int { return shortfalls[i].Index })
	heldSlots = stays(len(d.untried), func(i int) int { return int(d.untried[i]) })
	number := func(slot *int32) {
		before := count
		count += int(*slot)
		*slot = int32(before)
	}
	held := 0
	for i := range slots {
		for ; held < len(heldSlots) && int(d.untried[held]) < shortfalls[i].Index; held++ {
			number(&heldSlots[held])
		}
		number(&slots[i])
	}
	for ; held < len(heldSlots); held++ {
		number(&heldSlots[held])
	}
	return slots, heldSlots, count
}

// strandOutcomes is what a commit makes of one strand.
type strandOutcomes struct {
	summary Cycle
	tree    outcome.Tree
	// once says that the tree leaves out what an earlier cycle has left open.
	once   bool
	pages  outcome.Pager
	trails outcome.TrailWriter
	lots   lots.Writer
	// open has, for each stretch, the last page on which dated obligations are carried on.
	open     []intake.Ref
	unopened []intake.Ref
}

func (s *strandOutcomes) add(r *ruling) {
	if r.unopened {
		s.unopened = append(s.unopened, r.Ref)
	}
	switch r.State {
	case outcome.Carried:
		s.summary.Carried++
	case outcome.Rejected:
		s.summary.Rejected++
	case outcome.Waiting:
		s.summary.Waiting++
	case outcome.Settled:
		if r.position == inLot {
			s.summary.Settled++
		}
	}
	if r.State == outcome.Carried && r.note.dated() {
		if last := len(s.open) - 1; last >= 0 && outcome.StretchOf(s.open[last]) == outcome.StretchOf(r.Ref) {
			s.open = s.open[:last]
		}
		s.open = append(s.open, r.Ref.Page())
	}
	if r.unchanged {
		return
	}
	if !s.once || !r.Repeats(s.pages.Cycle) {
		s.tree.Add(&r.Outcome)
	}
	s.pages.Add(&r.Outcome)
	if r.note.dated() || r.position == inLot {
		s.trails.Add(&r.Outcome)
	}
}

// decideOutcomes takes the fit's failures, and for each whether it is a root cause. It puts their records as it makes them, since all
// together may not fit in memory. No reader looks at those before the cycle is settled.
// It reads each failure's terms from the book, since a copy of them all would stay in memory beside what is carried.
func (d *due) decideOutcomes(shortfalls []netting.Shortfall, rootCauses []bool, carry carrying) (c cycleOutcomes) {
	slots, heldSlots, count := d.kept(shortfalls, carry)
	kept, records := newPacker(count), machine.Shared(d.history)
	page := func(of *strand) *strandOutcomes {
		s := &strandOutcomes{
			once:   d.listsOnce,
			pages:  outcome.Pager{History: records, Cycle: d.cycle, Terse: d.takesTurns},
			trails: outcome.TrailWriter{History: records, Cycle: d.cycle, Known: d.carried.trails}, lots: lots.Writer{Cycle: d.cycle},
		}
		d.rulings(records, of, shortfalls, carry, func(r *ruling) {
			e := entry{ref: r.Ref, note: r.note}
			if r.shortfall != notShort || !r.Final() {
				e.terms = d.rows.Terms(r.position)
			}
			if !r.Final() {
				e.venue = d.venueAt(r.position)
			}
			if short := r.ShortfallAmount.Account; r.ShortfallAmount.Amount > 0 {
				r.KnockOn = !rootCauses[r.shortfall]
				r.Unrelated = !e.terms.DrawsOn(short)
			}
			s.add(r)
			switch {
			case r.State == outcome.Carried && r.shortfall == notShort:
				kept.set(int(heldSlots[r.hold]), &e)
			case r.State == outcome.Carried:
				kept.set(int(slots[r.shortfall]), &e)
			case r.State == outcome.Waiting:
				s.lots.Add(new(e.row()))
			}
		})
		s.tree.Hash()
		s.pages.Turn()
		s.trails.Turn()
		return s
	}
	c.summary.Settled = uint64(d.rows.Len() - len(d.struck) - len(shortfalls))
	tree, contents := outcome.Joiner{History: records, Cycle: d.cycle, Once: d.listsOnce}, outcome.Contents{History: records, Cycle: d.cycle, InParts: d.packsSnapshots}
	var writers []lots.Writer
	var open, unopened []intake.Ref
	var grown []outcome.TrailLength
	eachStrand(d.strands, page, func(s *strandOutcomes) {
		c.summary.Settled += s.summary.Settled
		c.summary.Carried += s.summary.Carried
		c.summary.Rejected += s.summary.Rejected
		c.summary.Waiting += s.summary.Waiting
		tree.Join(&s.tree)
		contents.Add(&s.pages)
		writers = append(writers, s.lots)
		open = append(open, s.open...)
		unopened = append(unopened, s.unopened...)
		grown = append(grown, s.trails.Grown...)
	})
	c.carried = kept.packed
	assert(c.summary.Carried == uint64(c.carried.len()), "each obligation that is carried on has its place")
	c.carried.findOldestPlain()
	c.carried.trails = sorted.Overlay(d.carried.trails, grown, outcome.CompareTrails)
	c.unopened = len(unopened)
	c.waiting = d.stillWaiting(records, writers, unopened)
	outcome.PutOpen(records, d.cycle, append(open, c.waiting.lots.LastPages()...))
	contents.Finish()
	c.tree = tree.Finish(d.intake[0])
	c.release = d.queues().Release(func(counts *exposure.Counts) { shiftOpen(counts, &c.carried, &c.waiting, (*exposure.Sums).Subtract) })
	return c
}
