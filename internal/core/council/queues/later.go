package queues

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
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
	amounts []exposure.Amount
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

// A Scan is a tally's way through later cycles.
type Scan struct {
	count laterCount
	// judging has all that is open where it has come to, and found what it has added for the present cycle. Both are nil unless it is under way.
	judging *Judge
	found   *exposure.Counts
}

// NewScan returns one that goes on from where the last cycle's ended.
func (h *History) NewScan() Scan { return Scan{count: h.later} }

// MayScan reports whether the judge can still need anything of later cycles.
func (x *Judge) MayScan() bool { return x.admission.pending && x.lends() }

// MustScan reports whether it does, once it has all its own obligations up to the last commit.
func (x *Judge) MustScan() bool {
	return x.lends() && (len(x.admission.saved) > 0 || x.admission.anyQueued)
}

// Begin returns how many of each shard's obligations the scan has already had in its first cycle. That list may be short.
func (s *Scan) Begin(x *Judge) (had []uint32) {
	s.judging = x.Clone()
	s.found = x.Blank()
	countAll(s.judging.Counts, s.count.open)
	s.count.cycle = max(s.count.cycle, x.Cycle+1)
	return s.count.had
}

// Cycle returns the one that the scan has come to.
func (s *Scan) Cycle() uint64 { return s.count.cycle }

// Add judges the next run of a venue's obligations in that cycle.
func (s *Scan) Add(b Backlog, run intake.Run, terms []netting.Obligation) {
	over := s.judging.Judge(b, s.count.cycle, run, terms, 0, nil)
	for i := range terms {
		if _, isOver := slices.BinarySearch(over, uint32(i)); !isOver {
			s.found.Shift(run.Venue, &terms[i], (*exposure.Sums).Add)
		}
	}
}

// EndCycle takes how many obligations each shard had in that cycle. It reports whether that was the last, and the judge's waiters can be judged.
func (s *Scan) EndCycle(x *Judge, had []uint32) (done bool) {
	s.count.had = had
	if amounts := s.found.Amounts(); len(amounts) > 0 {
		s.count.open = append(s.count.open, cycleAmounts{cycle: s.count.cycle, amounts: amounts})
		s.found = s.found.Blank()
	}
	if s.count.cycle != x.admission.commit.cycle {
		s.count.cycle++
		return false
	}
	x.admission.later = s.count.open
	*s = Scan{count: s.count}
	return true
}

func countAll(c *exposure.Counts, open []cycleAmounts) {
	for _, cycle := range open {
		for _, a := range cycle.amounts {
			c.Of(a.Venue)[a.Member].Add(a.Sums)
		}
	}
}

// AppendBacklog adds what only version 3 keeps while settlement is behind.
func (h *History) AppendBacklog(b []byte) []byte {
	for _, r := range h.releases {
		b = appendAmounts(b, r.lent)
	}
	b = wire.AppendList(wire.AppendUint(b, h.later.cycle), h.later.had, func(had uint32, b []byte) []byte { return wire.AppendUint(b, had) })
	return wire.AppendList(b, h.later.open, func(c cycleAmounts, b []byte) []byte { return appendAmounts(wire.AppendUint(b, c.cycle), c.amounts) })
}

// ReadBacklog undoes [History.AppendBacklog].
func (h *History) ReadBacklog(r *wire.Reader, shards int) {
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
