package council

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
)

// While settlement is behind, later cycles have open trades too, and a waiter must fit beside those. So a tally that has waiters goes on
// through what the shards saved for later cycles, up to the last commit, and judges each trade as its own cycle's tally will.
// Its commit keeps the sums, so however long a backlog is, that reads each obligation only once.

// A laterCount is what tallies have found to be open in later cycles than their own. It never changes.
type laterCount struct {
	// They have come to this cycle, and have had so many of each shard's obligations in it.
	cycle uint64
	had   []uint32
	open  []cycleAmounts // oldest first
}

// A cycleAmounts value has the sums of some of one cycle's trades.
type cycleAmounts struct {
	cycle   uint64
	amounts []mandateAmount
}

// after leaves out the cycles up to one.
func (l laterCount) after(cycle uint64) laterCount {
	if l.cycle <= cycle {
		return laterCount{}
	}
	for len(l.open) > 0 && l.open[0].cycle <= cycle {
		l.open = l.open[1:]
	}
	l.open = slices.Clip(l.open)
	return l
}

// A laterScan is a tally's way through later cycles.
type laterScan struct {
	shards inflows
	// judging has all that is open where it has come to, and found what it has added for the present cycle.
	judging, found *Exposures
}

// A Lack is the obligations that a shard saved for a cycle, from an index on, in the blocks up to a height.
type Lack struct {
	Cycle uint64
	From  int
	UpTo  uint64
}

// MayNeed reports whether [Tally.Needs] can still ask for anything.
func (t *Tally) MayNeed() bool {
	x := &t.venues.exposures
	return x.admission.pending && x.lends()
}

// Needs returns what the tally needs now of a shard's later cycles. It needs none of them until it has all of its own.
func (t *Tally) Needs(shard int) (_ Lack, found bool) {
	v := &t.venues
	if v.scan == nil || v.scan.shards[shard].ended || v.scan.shards[shard].queued > 0 {
		return Lack{}, false
	}
	return Lack{Cycle: v.later.cycle, From: int(v.scan.shards[shard].tallied), UpTo: v.exposures.admission.commit.height}, true
}

// Supply takes the beginning of what the tally needs of a shard, or all of it.
func (t *Tally) Supply(shard int, p intake.Chunk, all bool) {
	in := &t.venues.scan.shards[shard]
	in.push(p)
	in.ended = all
	t.drain()
}

// SupplyFrom supplies all that the tally needs, for a caller that need not wait for its shards.
func (t *Tally) SupplyFrom(read func(shard int, n Lack) (p intake.Chunk, all bool)) {
	for shard := 0; t.venues.scan != nil; shard = (shard + 1) % len(t.shards) {
		if need, found := t.Needs(shard); found {
			p, all := read(shard, need)
			t.Supply(shard, p, all)
		}
	}
}

// countLater goes on as far as it can, once the tally has all its own obligations up to the last commit. It reports whether the waiters can be judged.
func (v *venueTally) countLater() (done bool) {
	x := &v.exposures
	a := &x.admission
	if !x.lends() || len(a.saved) == 0 && !a.anyQueued {
		return true
	}
	if v.scan == nil {
		v.beginScan()
	}
	for v.scanCycle() {
		if v.later.cycle == a.commit.cycle {
			a.later = v.later.open
			v.scan = nil
			return true
		}
		v.later.cycle++
		clear(v.scan.shards)
	}
	return false
}

func (v *venueTally) beginScan() {
	x := &v.exposures
	v.scan = &laterScan{shards: make(inflows, x.net.Shards), judging: x.clone(), found: x.blank()}
	v.scan.judging.countAll(v.later.open)
	v.later.cycle = max(v.later.cycle, x.cycle+1)
	for shard, had := range v.later.had {
		v.scan.shards[shard].tallied = had
	}
}

// scanCycle judges what has come of the scan's present cycle, and reports whether that was all.
func (v *venueTally) scanCycle() (finished bool) {
	s := v.scan
	for shard, known := s.shards.oldest(); known; shard, known = s.shards.oldest() {
		run, terms := s.shards[shard].pop()
		if run.Venue == 0 {
			continue
		}
		over := s.judging.judge(v.later.cycle, run, terms, 0, nil)
		for i := range terms {
			if _, isOver := slices.BinarySearch(over, uint32(i)); !isOver {
				s.found.shift(run.Venue, &terms[i], (*exposure).add)
			}
		}
	}
	if !s.shards.drained() {
		return false
	}
	v.later.had = nil
	for _, in := range s.shards {
		v.later.had = append(v.later.had, in.tallied)
	}
	if amounts := s.found.amounts(); len(amounts) > 0 {
		v.later.open = append(v.later.open, cycleAmounts{cycle: v.later.cycle, amounts: amounts})
		s.found = s.found.blank()
	}
	return true
}

func (x *Exposures) countAll(open []cycleAmounts) {
	for _, c := range open {
		for _, a := range c.amounts {
			x.of(a.venue)[a.member].add(a.exposure)
		}
	}
}

// lent returns the sums of the trades to which the cycle lends room.
func (d *due) lent() []mandateAmount {
	if !d.room.lends() {
		return nil
	}
	sums := d.room.blank()
	for _, position := range d.room.revocable {
		w := d.waiterAt(int(position))
		sums.shift(w.venue, &w.terms, (*exposure).add)
	}
	return sums.amounts()
}

// appendBacklog adds what only version 3 keeps while settlement is behind.
func (h *mandateHistory) appendBacklog(b []byte) []byte {
	for _, r := range h.releases {
		b = appendAmounts(b, r.lent)
	}
	b = wire.AppendList(wire.AppendUint(b, h.later.cycle), h.later.had, func(had uint32, b []byte) []byte { return wire.AppendUint(b, had) })
	return wire.AppendList(b, h.later.open, func(c cycleAmounts, b []byte) []byte { return appendAmounts(wire.AppendUint(b, c.cycle), c.amounts) })
}

func (h *mandateHistory) readBacklog(r *wire.Reader, shards int) {
	for i := range h.releases {
		h.releases[i].lent = readAmounts(r)
	}
	h.later.cycle = r.Uint()
	h.later.had = wire.List(r, 1, (*wire.Reader).Uint32)
	r.Require(len(h.later.had) <= shards)
	h.later.open = wire.List(r, 2, func(r *wire.Reader) cycleAmounts {
		return cycleAmounts{
			cycle:   r.Uint(),
			amounts: readAmounts(r),
		}
	})
}
