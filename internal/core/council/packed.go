package council

import (
	"cmp"
	"container/heap"
	"iter"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A PackedChunk is what an [Outlook] needs of a chunk: its dated obligations and those from venues, in about 16 bytes each.
// A run takes only two or three bytes more, since a member can give every obligation a run of its own. It never changes.
type PackedChunk struct {
	data []byte
	rows int
}

// A packed run begins with its venue, shifted left by runFlagBits, and these flags.
const (
	runIsDated = 1 << iota
	// runIsLater says that the run's height and count of mandates follow, as differences from those of the run before.
	runIsLater
	runFlagBits = iota
)

// Pack returns a packed chunk that shares no memory with the original.
func Pack(p intake.Chunk) PackedChunk {
	var b []byte
	var last outlookRun
	rows := p.Len()
	for r, ok := nextRun(&p); ok; r, ok = nextRun(&p) {
		if r.venue == 0 {
			r.mandates = last.mandates // It is judged by none, and no difference takes no room.
		}
		b = r.append(b, last)
		last = r
	}
	return PackedChunk{data: slices.Clone(b), rows: rows}
}

// Len returns the length of the original chunk.
func (p PackedChunk) Len() int { return p.rows }

// Size returns how many bytes its obligations take.
func (p PackedChunk) Size() int { return cap(p.data) }

// An outlookRun is what an outlook needs of an [intake.Run], with its obligations.
type outlookRun struct {
	height   uint64
	mandates uint64
	venue    protocol.Venue
	// dated says that they count against the limits of dated obligations.
	dated bool
	// timing has the dates of such a run from a venue.
	timing protocol.Timing
	count  int
	terms  []netting.Obligation
}

// nextRun takes runs off the front of a chunk, until it finds one that counts against a limit.
func nextRun(p *intake.Chunk) (_ outlookRun, found bool) {
	for len(p.Runs) > 0 {
		r := p.Runs[0]
		terms := p.Terms[:r.Count]
		p.Runs = p.Runs[1:]
		p.Terms = p.Terms[r.Count:]
		if r.Venue != 0 || r.Timing.Dated() {
			return outlookRun{height: r.Height, mandates: r.Mandates, venue: r.Venue, dated: r.Timing.Dated() && !r.Cancelled, timing: r.Timing, count: r.Count, terms: terms}, true
		}
	}
	return outlookRun{}, false
}

func (r outlookRun) append(b []byte, last outlookRun) []byte {
	head := uint64(r.venue) << runFlagBits
	if r.dated {
		head |= runIsDated
	}
	if r.height == last.height && r.mandates == last.mandates {
		b = wire.AppendUint(b, head)
	} else {
		b = wire.AppendUint(b, head|runIsLater)
		b = wire.AppendUint(wire.AppendUint(b, r.height-last.height), r.mandates-last.mandates)
	}
	if r.dated && r.venue != 0 {
		b = wire.AppendUint(wire.AppendUint(b, r.timing.SettlementDate), r.timing.LastDay)
	}
	b = wire.AppendUint(b, r.count)
	for _, o := range r.terms {
		b = intake.AppendTerms(o, b)
	}
	return b
}

// An outlookPiece is a chunk that an outlook has been given. It is either packed, or shared with the tally's queue.
type outlookPiece struct {
	cycle  uint64
	shard  int
	packed []byte
	queued *intake.Chunk
}

// A pieceCursor is at one run of a piece. It has not yet read that run's terms, if they are packed.
type pieceCursor struct {
	outlookRun
	shard int
	turn  int
	// place orders the pieces of one shard.
	place  int
	packed *wire.Reader
	queued intake.Chunk
}

// advance moves to the next run, and reports whether there is one.
func (c *pieceCursor) advance(shards int) (found bool) {
	if c.packed.Len() == 0 {
		c.outlookRun, found = nextRun(&c.queued)
	} else {
		c.readHead()
		found = true
	}
	c.turn = turnOf(c.shard, shards, c.height)
	return found
}

func (c *pieceCursor) readHead() {
	head := c.packed.Uint()
	c.venue = protocol.Venue(head >> runFlagBits)
	c.dated = head&runIsDated != 0
	if head&runIsLater != 0 {
		c.height += c.packed.Uint()
		c.mandates += c.packed.Uint()
	}
	c.timing = protocol.Timing{}
	if c.dated && c.venue != 0 {
		c.timing.SettlementDate = protocol.Date(c.packed.Uint32())
		c.timing.LastDay = protocol.Date(c.packed.Uint32())
	}
	c.count = int(c.packed.Uint())
}

// pieceCursors is a heap with the oldest run first.
type pieceCursors []*pieceCursor

func (h *pieceCursors) Len() int      { return len(*h) }
func (h *pieceCursors) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *pieceCursors) Push(c any)    { *h = append(*h, c.(*pieceCursor)) }

func (h *pieceCursors) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return cmp.Or(cmp.Compare(a.height, b.height), cmp.Compare(a.turn, b.turn), cmp.Compare(a.place, b.place)) < 0
}

func (h *pieceCursors) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// byAge yields the pieces' runs with their cycles, in the order of a tally. A run's terms are valid only until the next run.
func byAge(pieces []outlookPiece, shards int) iter.Seq2[uint64, outlookRun] {
	slices.SortStableFunc(pieces, func(a, b outlookPiece) int { return cmp.Compare(a.cycle, b.cycle) })
	return func(yield func(uint64, outlookRun) bool) {
		var cursors pieceCursors
		var terms []netting.Obligation
		for place, piece := range pieces {
			c := &pieceCursor{shard: piece.shard, place: place, packed: wire.NewReader(piece.packed)}
			if piece.queued != nil {
				c.queued = *piece.queued
			}
			if c.advance(shards) {
				heap.Push(&cursors, c)
			}
			if place+1 < len(pieces) && pieces[place+1].cycle == piece.cycle {
				continue
			}
			for len(cursors) > 0 {
				oldest := cursors[0]
				r := oldest.outlookRun
				if r.terms == nil {
					terms = terms[:0]
					for range r.count {
						terms = append(terms, intake.ReadTerms(oldest.packed))
					}
					r.terms = terms
				}
				if !yield(piece.cycle, r) {
					return
				}
				if oldest.advance(shards) {
					heap.Fix(&cursors, 0)
				} else {
					heap.Pop(&cursors)
				}
			}
		}
	}
}
