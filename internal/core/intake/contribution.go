package intake

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A savedBatch is the obligations that one batch saved.
type savedBatch struct {
	first  int    // how many the shard had saved for the cycle before it
	height uint64 // of the block that ordered it
	// mandates is how many the log had taken before it.
	mandates uint64
	terms    []netting.Obligation
	runs     []Run
	// borrowed says that terms is the start of the batch's own column, as it is for as long as each row has saved just itself. Nobody may write to it then.
	borrowed bool
}

func (b *savedBatch) push(terms *netting.Obligation) {
	if count := len(b.terms); b.borrowed {
		if count < cap(b.terms) && b.terms[:count+1][count] == *terms {
			b.terms = b.terms[:count+1]
			return
		}
		b.terms = append(make([]netting.Obligation, 0, cap(b.terms)), b.terms...)
		b.borrowed = false
	}
	b.terms = append(b.terms, *terms)
}

// add appends the obligations that a row makes.
func (b *savedBatch) add(row *Row) {
	var room [2]netting.Obligation
	for _, part := range row.AppendParts(room[:0]) {
		b.push(&part)
	}
	run := Run{Height: b.height, Venue: row.bundledBy(), Timing: row.Timing, Cancelled: row.Kind == protocol.CancellationRow && row.Timing.Dated(), Count: row.PartCount()}
	run.Timing.AcceptByMS = 0
	run.Timing.Kind = protocol.Sale
	run.Timing.MayHold = row.Holdable()
	if run.Venue != 0 {
		run.Mandates = b.mandates
	}
	if run.Timing.CloseMS != 0 {
		b.addLegs(run)
		return
	}
	b.runs = appendRun(b.runs, run)
}

// extend appends an obligation that came just as the last did.
func (b *savedBatch) extend(terms *netting.Obligation) {
	b.push(terms)
	b.runs[len(b.runs)-1].Count++
}

func (b savedBatch) end() int { return b.first + len(b.terms) }

// tailRows is how many of a cycle's newest obligations a shard keeps in memory: two megabytes. A
// council that keeps up takes its chunks from those. All others are read from their batches.
const tailRows = 1 << 16

// A tail is the last batches of a cycle that saved anything. It is only appended to, so a Contribution can keep one.
type tail []savedBatch

func (t tail) with(b savedBatch) tail {
	if len(b.terms) == 0 {
		return t
	}
	if 2*len(b.terms) < cap(b.terms) {
		b.terms = append([]netting.Obligation(nil), b.terms...) // Most of the batch saved nothing.
	}
	t = append(t, b)
	// Older batches are dropped many at a time, and by a copy, so that their memory is freed.
	if b.end()-t[0].first > tailRows+tailRows/2 {
		keep := sort.Search(len(t), func(i int) bool { return b.end()-t[i].end() < tailRows })
		t = append(tail(nil), t[keep:]...)
	}
	return t
}

// loadTail reads the tail of a cycle that has these batches, and says how many obligations all of them saved.
func loadTail(records machine.Records, shard int, batches span) (t tail, saved int, _ error) {
	for number := batches.last; number > batches.after && (len(t) == 0 || saved-t[len(t)-1].first < tailRows); number-- {
		l, err := loadLayout(records, shard, number)
		if err != nil {
			return nil, 0, err
		}
		saved = max(saved, l.end())
		if b := l.obligations(records); len(b.terms) > 0 {
			t = append(t, b)
		}
	}
	slices.Reverse(t)
	return t, saved, nil
}

// A Contribution is one shard's part of a cycle, as it was at one moment. It needs only the shard's
// records, so whoever reads much of it does not make the shard wait.
type Contribution struct {
	shard int
	cycle uint64
	// old says that the cycle was cut long ago, and that the records must supply all the rest.
	old bool

	batches span
	saved   int
	tail    tail
	// These are set once the cycle is cut.
	closed    bool
	cancelled []Ref
	modified  []Modification
	leaf      protocol.Hash
}

// Contribution returns the shard's part of a cycle so far.
func (s *Shard) Contribution(cycle uint64) Contribution {
	if cycle == s.closed+1 {
		return s.openContribution()
	}
	if contribution, recent := s.recent[cycle]; recent {
		return contribution
	}
	return Contribution{shard: s.index, cycle: cycle, old: cycle <= s.closed}
}

func (s *Shard) openContribution() Contribution {
	return Contribution{shard: s.index, cycle: s.closed + 1, batches: s.open, saved: s.saved, tail: s.tail}
}

// Closed returns the whole contribution of a cycle in one chunk, once it is cut.
func (s *Shard) Closed(cycle uint64) (Chunk, bool) {
	return s.Contribution(cycle).Chunk(s.records, 0, math.MaxInt)
}

// Old reports whether all of the contribution must be read from the records.
func (s Contribution) Old() bool { return s.old }

// Has reports whether chunk can return so many items from an index, or else the end of the contribution.
func (s Contribution) Has(from, count int) bool {
	return s.old || s.closed || count <= max(0, s.saved-from)
}

// SoFar returns the largest count, up to this one, that the contribution Has.
func (s Contribution) SoFar(from, count int) int {
	if s.Has(from, count) {
		return count
	}
	return max(0, s.saved-from)
}

// Chunk returns count items of the contribution, starting at from. It returns fewer only at the end of
// the contribution, and nothing until it can.
func (s Contribution) Chunk(records machine.Records, from, count int) (p Chunk, ok bool) {
	if !s.Has(from, count) || s.old && !s.recall(records) {
		return p, false
	}
	wanted := max(0, min(count, s.saved-from))
	p.Terms = make([]netting.Obligation, 0, wanted)
	take := func(b savedBatch) {
		at := 0
		for _, run := range b.runs {
			p.add(run, window(b.terms[at:at+run.Count], from+len(p.Terms)-b.first-at, wanted-len(p.Terms)))
			at += run.Count
			if len(p.Terms) == wanted {
				return
			}
		}
	}
	switch {
	case wanted == 0:
	case len(s.tail) > 0 && s.tail[0].first <= from:
		for i := sort.Search(len(s.tail), func(i int) bool { return s.tail[i].end() > from }); len(p.Terms) < wanted; i++ {
			take(s.tail[i])
		}
	default:
		for number := s.batchAt(records, from); len(p.Terms) < wanted; number++ {
			take(s.mustLoad(records, number).obligations(records))
		}
	}
	if wanted == count {
		return p, true
	}

	if s.old {
		s.cancelled, s.modified = changesIn(records, s.shard, s.batches)
		s.leaf = s.batches.head(records).Leaf()
	}
	p.Cancelled = window(s.cancelled, max(from-s.saved, 0), count-wanted)
	p.Modified = window(s.modified, max(from-s.saved-len(s.cancelled), 0), count-p.Len())
	p.Last = p.Len() < count
	if p.Last {
		p.Leaf = s.leaf
	}
	return p, true
}

// recall reads an old contribution's span of batches and its count of obligations. It reports whether the cycle has any record.
func (s *Contribution) recall(records machine.Records) bool {
	batches, closed := machine.Lookup(records, numberKey(keyCycle, s.cycle), readSpan)
	s.batches = batches
	if batches.last > batches.after {
		s.saved = s.mustLoad(records, batches.last).end()
	}
	return closed
}

func (s *Contribution) mustLoad(records machine.Records, number uint64) *layout {
	b, err := loadLayout(records, s.shard, number)
	if err != nil {
		panic(err)
	}
	return b
}

// batchAt returns the number of the batch that saved the obligation with this index.
func (s *Contribution) batchAt(records machine.Records, index int) uint64 {
	later := sort.Search(int(s.batches.last-s.batches.after), func(i int) bool {
		filing, ok := Filed(records, s.batches.after+1+uint64(i))
		if !ok {
			panic(fmt.Sprintf("shard %d has no filing of its batch %d", s.shard, s.batches.after+1+uint64(i)))
		}
		return int(filing.First.Index) > index
	})
	return s.batches.after + uint64(later)
}

// window returns as many of count items from an index as there are.
func window[T any](items []T, from, count int) []T {
	items = items[min(from, len(items)):]
	return items[:min(count, len(items))]
}
