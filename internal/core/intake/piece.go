package intake

import (
	"fmt"
	"sort"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A Piece is a stretch of a shard's share of a cycle. The share is counted as one
// sequence: its obligations, and then its cancellations. Obligations are only ever added
// at the end, so most pieces exist long before the cut, and are alike at every authority.
type Piece struct {
	Terms     []netting.Obligation
	Cancelled []Ref
	// Last says that the share ends inside this piece. Only then is Leaf set.
	Last bool
	Leaf protocol.Hash
}

// Len returns how much of the sequence the piece covers.
func (p Piece) Len() int { return len(p.Terms) + len(p.Cancelled) }

// Encode returns the piece in about a dozen bytes for each obligation.
func (p Piece) Encode() []byte {
	b := wire.AppendList(make([]byte, 0, 64+16*p.Len()), p.Terms, AppendTerms)
	return append(wire.AppendBool(wire.AppendList(b, p.Cancelled, Ref.Append), p.Last), p.Leaf[:]...)
}

// ReadPiece undoes Encode.
func ReadPiece(r *wire.Reader) Piece {
	return Piece{wire.List(r, 5, ReadTerms), wire.List(r, 3, protocol.ReadPosition), r.Bool(), r.Hash()}
}

// Add puts the next piece at the end of a share.
func (c *Cycle) Add(p Piece) {
	c.Runs, c.Cancelled, c.Leaf = append(c.Runs, p.Terms), append(c.Cancelled, p.Cancelled...), p.Leaf
}

// Piece returns count items of a cycle's share, starting at from. It returns fewer only at
// the end of the share, and nothing until it can. The caller must not modify them. A cycle
// that has left memory is old, and is to be had from [OldPiece].
func (s *Shard) Piece(cycle uint64, from, count int) (p Piece, ok, old bool) {
	if c, recent := s.recent[cycle]; recent {
		saved := runs(c.Runs)
		return ending(saved.window(from, count), c, max(from-saved.len(), 0), count), true, false
	}
	if ok = cycle == s.closed+1 && from+count <= s.saved.len(); ok {
		p.Terms = s.saved.window(from, count)
	}
	return p, ok, cycle <= s.closed
}

// OldPiece is [Shard.Piece] for a cycle that is cut. It needs only the shard's
// records, so that a peer who asks for much does not make the shard wait.
func OldPiece(records machine.Records, shard int, cycle uint64, from, count int) (Piece, bool) {
	batches, closed := machine.Lookup(records, numberKey(keyCycle, cycle), readSpan)
	if !closed {
		return Piece{}, false
	}
	s := &Shard{index: shard, records: records}
	terms, end := s.loadPiece(batches, from, count)
	if len(terms) == count {
		return Piece{Terms: terms}, true
	}
	return ending(terms, Cycle{Cancelled: s.cancelledIn(batches), Leaf: batches.head(records).Leaf()}, max(from-end, 0), count), true
}

// ending fills a piece up with a cycle's cancellations, less so many that came before it.
func ending(terms []netting.Obligation, c Cycle, skip, count int) Piece {
	p := Piece{Terms: terms, Cancelled: window(c.Cancelled, skip, count-len(terms))}
	if p.Last = p.Len() < count; p.Last {
		p.Leaf = c.Leaf
	}
	return p
}

// loadPiece reads only the batches that it needs. It also says how far those reach.
func (s *Shard) loadPiece(batches span, from, count int) (terms []netting.Obligation, end int) {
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
