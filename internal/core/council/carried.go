package council

import (
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"korvane.example/korvane/internal/base/narrow"
	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// carried is the obligations that every cycle so far has excluded, oldest first. It never changes.
// A cycle has three such lists at once, and each may have tens of millions, so they are packed.
type carried struct {
	// These are apart because a tally lets go of the terms.
	facts, deals narrow.Table
	// oldestPlain is the first cycle of the oldest one without dates, or zero.
	oldestPlain uint64
	// trails spares a cycle reads of the disk after its cut. It may lack any page, and is not part of a snapshot.
	trails []outcome.TrailLength
}

// The facts are a Ref, a venue and a note, in these columns. A snapshot has both tables as they are.
const (
	refColumns   = 3
	venueColumn  = refColumns
	noteColumns  = 15
	factColumns  = venueColumn + 1 + noteColumns
	termsColumns = 5
)

// appendFacts leaves out what means nothing, as the snapshots of earlier versions do.
func appendFacts(numbers []uint64, e *entry) []uint64 {
	n := e.note
	if !n.dated() {
		n = note{age: n.age, mayHold: n.mayHold, repo: n.repo, conditions: n.conditions, queued: n.queued, wasQueued: n.wasQueued, charged: n.charged, spared: n.spared}
	}
	if n.spared == 0 {
		n.charged = 0
	}
	return append(numbers, e.ref.Cycle, uint64(e.ref.Shard), uint64(e.ref.Index), uint64(e.venue),
		uint64(n.age), uint64(n.due), uint64(n.last), uint64(n.repo)<<1|oneIf(n.mayHold), uint64(n.heldBy), uint64(n.urgentBy),
		uint64(n.told), uint64(n.toldHeldBy), oneIf(n.anyShort), uint64(n.short.Member()), uint64(n.short.Asset()),
		oneIf(n.queued), uint64(n.charged), uint64(n.spared), oneIf(n.wasQueued))
}

func oneIf(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func (c *carried) len() int { return c.facts.Len() }

func (c *carried) ref(position int) intake.Ref {
	var n [refColumns]uint64
	c.facts.Get(position, 0, n[:])
	return intake.Ref{Cycle: n[0], Shard: uint16(n[1]), Index: uint32(n[2])}
}

// venue returns the venue in whose bundle an obligation came, or zero.
func (c *carried) venue(position int) protocol.Venue {
	var n [1]uint64
	c.facts.Get(position, venueColumn, n[:])
	return protocol.Venue(n[0])
}

func (c *carried) note(position int) note {
	var n [noteColumns]uint64
	c.facts.Get(position, venueColumn+1, n[:])
	return note{
		age: uint32(n[0]), due: protocol.Date(n[1]), last: protocol.Date(n[2]), mayHold: n[3]&1 != 0, repo: lots.Repo(n[3] >> 1),
		conditions: conditions{heldBy: protocol.Party(n[4]), urgentBy: protocol.Party(n[5])},
		told:       outcome.State(n[6]), toldHeldBy: protocol.Party(n[7]), anyShort: n[8] != 0, short: protocol.AccountOf(protocol.Member(n[9]), protocol.Asset(n[10])),
		queued: n[11] != 0, charged: protocol.Party(n[12]), spared: uint32(n[13]), wasQueued: n[14] != 0,
	}
}

func (c *carried) terms(position int) netting.Obligation {
	var n [termsColumns]uint64
	c.deals.Get(position, 0, n[:])
	return netting.Obligation{Buyer: protocol.Member(n[0]), Seller: protocol.Member(n[1]), Security: protocol.Asset(n[2]), Quantity: int64(n[3]), Cash: int64(n[4])}
}

func (c *carried) at(position int) entry {
	return entry{ref: c.ref(position), terms: c.terms(position), venue: c.venue(position), note: c.note(position)}
}

// all yields the obligations with their positions. Each is valid only until the next.
func (c *carried) all() iter.Seq2[int, *entry] {
	return c.those(func(int) bool { return true })
}

// fromVenues is all for those that came in bundles.
func (c *carried) fromVenues() iter.Seq2[int, *entry] {
	return c.those(func(position int) bool { return c.venue(position) != 0 })
}

func (c *carried) those(wanted func(position int) bool) iter.Seq2[int, *entry] {
	return func(yield func(int, *entry) bool) {
		var e entry
		for position := range c.len() {
			if !wanted(position) {
				continue
			}
			e = c.at(position)
			if !yield(position, &e) {
				return
			}
		}
	}
}

// tally returns a tally of netting that begins with these obligations.
func (c *carried) tally(limits netting.Limits) *netting.Tally {
	const listLength = 1 << 16
	t := netting.NewTally(limits, nil)
	for first := 0; first < c.len(); first += listLength {
		list := make([]netting.Obligation, min(listLength, c.len()-first))
		parallel.Stretches(len(list), leastStretch, func(start, end int) {
			for i := start; i < end; i++ {
				list[i] = c.terms(first + i)
			}
		})
		t.AddCarried(list)
	}
	return t
}

func (c *carried) dropTerms() { c.deals = narrow.Table{} }

func (c *carried) findOldestPlain() {
	for position := range c.len() {
		if n := c.note(position); !n.dated() {
			c.oldestPlain = c.ref(position).Cycle
			return
		}
	}
}

// A packer makes a list of carried obligations. Several goroutines may fill its places, in any order. It packs each block once that is full.
type packer struct {
	packed carried
	loose  []atomic.Pointer[looseBlock]
}

type looseBlock struct {
	entries [narrow.BlockRows]entry
	filled  atomic.Int32
}

// These are used again, since they would otherwise make ten times as much garbage as a list takes.
var (
	looseBlocks = sync.Pool{New: func() any { return new(looseBlock) }}
	numberLists = sync.Pool{New: func() any { return new([narrow.BlockRows * factColumns]uint64) }}
)

func newPacker(count int) *packer {
	p := &packer{packed: carried{facts: narrow.New(count, factColumns), deals: narrow.New(count, termsColumns)}}
	p.loose = make([]atomic.Pointer[looseBlock], len(p.packed.facts.Blocks()))
	return p
}

// set must be called once for each position.
func (p *packer) set(position int, e *entry) {
	block := position / narrow.BlockRows
	loose := &p.loose[block]
	if loose.Load() == nil {
		loose.CompareAndSwap(nil, looseBlocks.Get().(*looseBlock))
	}
	b := loose.Load()
	entries := b.entries[:p.packed.facts.RowsIn(block)]
	entries[position%narrow.BlockRows] = *e
	if int(b.filled.Add(1)) == len(entries) {
		p.pack(block, entries)
		loose.Store(nil)
		b.filled.Store(0)
		looseBlocks.Put(b)
	}
}

func (p *packer) pack(block int, entries []entry) {
	list := numberLists.Get().(*[narrow.BlockRows * factColumns]uint64)
	defer numberLists.Put(list)
	numbers := list[:0]
	for i := range entries {
		numbers = appendFacts(numbers, &entries[i])
	}
	p.packed.facts.Pack(block, numbers)
	numbers = list[:0]
	for i := range entries {
		o := &entries[i].terms
		numbers = append(numbers, uint64(o.Buyer), uint64(o.Seller), uint64(o.Security), uint64(o.Quantity), uint64(o.Cash))
	}
	p.packed.deals.Pack(block, numbers)
}

// packCarried returns a list of so many obligations, which it asks for in order.
func packCarried(count int, at func(position int) entry) carried {
	p := newPacker(count)
	for position := range count {
		p.set(position, new(at(position)))
	}
	p.packed.findOldestPlain()
	return p.packed
}

// encode returns the list's part of a snapshot. From version 3 it shares that with the list.
func (c *carried) encode(net *latestConfig) [][]byte {
	count := [][]byte{wire.AppendUint(nil, c.len())}
	if net.PacksSnapshots() {
		return slices.Concat(count, c.facts.Blocks(), c.deals.Blocks())
	}
	return append(count, encodeInParts(c.len(), func(b []byte, position int) []byte {
		e := c.at(position)
		return e.note.append(wire.AppendUint(intake.AppendTerms(e.terms, e.ref.Append(b)), e.venue))
	})...)
}

// readCarried undoes encode.
func readCarried(r *wire.Reader, net *latestConfig) carried {
	if !net.PacksSnapshots() {
		return packCarried(r.Count(8), func(int) entry {
			return entry{
				ref:   protocol.ReadPosition(r),
				terms: intake.ReadTerms(r),
				venue: readVenue(r),
				note:  readNote(r),
			}
		})
	}
	count := int(r.UpTo(math.MaxInt32))
	saved := carried{
		facts: narrow.Read(r, count, factColumns),
		deals: narrow.Read(r, count, termsColumns),
	}
	if r.Failed() {
		return carried{}
	}
	c := packCarried(count, func(position int) entry {
		e := saved.at(position)
		r.Require(e.venue <= protocol.MaxVenues && e.charged <= protocol.SellerParty)
		return e
	})
	r.Require(c.facts.Equal(&saved.facts) && c.deals.Equal(&saved.deals))
	return c
}
