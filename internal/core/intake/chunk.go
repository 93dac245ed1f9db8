package intake

import (
	"fmt"
	"sort"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A Chunk is a stretch of a shard's contribution to a cycle. The contribution is counted as one
// sequence: its obligations, and then its cancellations. Obligations are only ever added at the end,
// so most chunks exist long before the cut, and are alike at every authority.
type Chunk struct {
	Terms     []netting.Obligation
	Cancelled []Ref
	// Last says that the contribution ends inside this chunk. Only then is Leaf set.
	Last bool
	Leaf protocol.Hash
}

// Len returns how much of the sequence the chunk covers.
func (p Chunk) Len() int { return len(p.Terms) + len(p.Cancelled) }

// Encode returns the chunk in about a dozen bytes for each obligation.
func (p Chunk) Encode() []byte {
	b := wire.AppendList(make([]byte, 0, 64+16*p.Len()), p.Terms, AppendTerms)
	return append(wire.AppendBool(wire.AppendList(b, p.Cancelled, Ref.Append), p.Last), p.Leaf[:]...)
}

// ReadChunk undoes Encode.
func ReadChunk(r *wire.Reader) Chunk {
	return Chunk{
		Terms:     wire.List(r, 5, ReadTerms),
		Cancelled: wire.List(r, 3, protocol.ReadPosition),
		Last:      r.Bool(),
		Leaf:      r.Hash(),
	}
}

// Add puts the next chunk at the end of a contribution.
func (c *Cycle) Add(p Chunk) {
	c.Runs = append(c.Runs, p.Terms)
	c.Cancelled = append(c.Cancelled, p.Cancelled...)
	c.Leaf = p.Leaf
}

// Chunk returns count items of a cycle's contribution, starting at from. It returns fewer only at the
// end of the contribution, and nothing until it can. The caller must not modify them. A cycle that has
// left memory is old, and is to be had from [OldChunk].
func (s *Shard) Chunk(cycle uint64, from, count int) (p Chunk, ok, old bool) {
	if c, recent := s.recent[cycle]; recent {
		saved := runs(c.Runs)
		return ending(saved.window(from, count), c, max(from-saved.len(), 0), count), true, false
	}
	ok = cycle == s.closed+1 && from+count <= s.saved.len()
	if ok {
		p.Terms = s.saved.window(from, count)
	}
	return p, ok, cycle <= s.closed
}

// OldChunk is [Shard.Chunk] for a cycle that is cut. It needs only the shard's records, so that a peer
// who asks for much does not make the shard wait.
func OldChunk(records machine.Records, shard int, cycle uint64, from, count int) (Chunk, bool) {
	batches, closed := machine.Lookup(records, numberKey(keyCycle, cycle), readSpan)
	if !closed {
		return Chunk{}, false
	}
	s := &Shard{index: shard, records: records}
	terms, end := s.loadChunk(batches, from, count)
	if len(terms) == count {
		return Chunk{Terms: terms}, true
	}
	return ending(terms, Cycle{Cancelled: s.cancelledIn(batches), Leaf: batches.head(records).Leaf()}, max(from-end, 0), count), true
}

// ending fills a chunk up with a cycle's cancellations, less so many that came before it.
func ending(terms []netting.Obligation, c Cycle, skip, count int) Chunk {
	p := Chunk{Terms: terms, Cancelled: window(c.Cancelled, skip, count-len(terms))}
	p.Last = p.Len() < count
	if p.Last {
		p.Leaf = c.Leaf
	}
	return p
}

// loadChunk reads only the batches that it needs. It also says how far those reach.
func (s *Shard) loadChunk(batches span, from, count int) (terms []netting.Obligation, end int) {
	start := func(i int) int {
		filing, ok := Filed(s.records, batches.after+1+uint64(i))
		if !ok {
			panic(fmt.Sprintf("shard %d has no filing of its batch %d", s.index, batches.after+1+uint64(i)))
		}
		return int(filing.First.Index)
	}
	total := int(batches.last - batches.after)
	if total == 0 {
		return nil, 0
	}
	first := sort.Search(total, func(i int) bool { return start(i) > from }) - 1
	last := sort.Search(total, func(i int) bool { return start(i) >= from+count })
	saved, err := s.load(span{after: batches.after + uint64(first), last: batches.after + uint64(last)})
	if err != nil {
		panic(err)
	}
	return saved.window(from-start(first), count), start(first) + saved.len()
}

func window[T any](items []T, from, count int) []T {
	return items[min(from, len(items)):min(from+count, len(items))]
}
