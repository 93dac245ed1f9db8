package intake

import (
	"crypto/sha256"
	"math/bits"

	"korvane.example/korvane/internal/base/scatter"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// Sides without a trade id are found by their terms. Those that differ only in cash are put in bands, which are wider than any
// tolerance, so a search looks at three bands at most. Within a band, sides with equal cash and tolerance form one queue, of which
// only the oldest is looked at. A sender may have only so many queues in a band, and that bounds the search whatever anybody sends.
const (
	bandWidth     = 4096
	queuesPerBand = 256
)

// A place is where a side waits for its counterpart: the hash of its identity if it has a trade id, and else of its band. No member
// may find two that collide: were a slot also a band, the order of a chain would pick its side, and replicas would differ. So it has as many bits as a sideKey.
type place [20]byte

func placeOf(text []byte) place {
	hash := sha256.Sum256(text)
	return place(hash[:])
}

func (r *Row) appendIdentity(b []byte) []byte {
	return wire.AppendBytes(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, r.TradeDate), r.Buyer), r.Seller), r.TradeID)
}

func slotOf(row *Row) place { return placeOf(row.appendIdentity(make([]byte, 0, 96))) }

// bandOf names one party's band of sides like this one. It has some of the party's key, so that a former key's sides stand in nobody's way.
func bandOf(net *protocol.Network, row *Row, from protocol.Party, signedIn uint32, cash uint64) place {
	key := net.MemberKeyAt(row.member(from), signedIn).Bytes()
	b := append(row.appendIdentity(make([]byte, 0, 96)), key[:8]...)
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, row.Security), row.Quantity), cash/bandWidth)
	return placeOf(row.Timing.AppendTiming(append(b, row.Shape)))
}

// A handle says where in memory an unmatched side is, or is 0. It differs between replicas.
type handle uint32

// A spot is one party's side of a place.
type spot struct {
	sender, counterparty protocol.Member
	place                place
	from                 protocol.Party
}

func spotOf(row *Row, from protocol.Party, p place) spot {
	return spot{sender: row.member(from), counterparty: row.member(from.Other()), place: p, from: from}
}

// An unmatchedSide is all that memory has of a side that waits for its counterpart. The rest is in its batch.
type unmatchedSide struct {
	number rowNumber // which gives its age, and finds its row
	// expiresMS is the latest cut-off of a cycle for which it can be matched.
	expiresMS int64
	spot
	date     protocol.Date
	signedIn uint32
	// cash is counted from the start of its band. With the tolerance it picks a queue.
	cash, tolerance uint16

	// A queue is a ring. Only its oldest side is in a bucket's chain.
	older, younger, chained handle
	inHeap                  uint32
	inPage                  uint16
	marks                   sideMarks
	// forward says that it may outlast its trade date (forward.go).
	forward bool
}

// sideMarks are all that can change in a side while it waits.
type sideMarks uint8

const (
	counterpartWithdrawn sideMarks = 1 << iota // An opposite side with its trade id has been withdrawn.
	released                                   // Its time is over, and it counts against no quota while it waits to be dropped.
)

const slabSides = 1 << 10

// unmatchedSides is all the unmatched sides of a shard, in arrays without pointers. No answer depends on a handle, or on the order of a chain or a heap.
type unmatchedSides struct {
	slabs      []*[slabSides]unmatchedSide
	last, free handle // The free ones are chained.
	// buckets grows by one at a time, so no batch waits for millions of sides to be hashed again.
	buckets []handle

	pages    sidePages
	bySender []sideList
	// Each side is in one of these heaps, by whether it is released.
	counted, released expiryHeap
	// The sides that each of these has ended keep queues of their own, which no search finds.
	lapses []lapse
	// forward counts the forward sides of each trade date that has any.
	forward map[protocol.Date]int
}

func newUnmatchedSides() *unmatchedSides {
	b := &unmatchedSides{buckets: make([]handle, 1), forward: map[protocol.Date]int{}}
	b.counted.of = b
	b.released.of = b
	b.pages = sidePages{of: b, all: []*sidePage{{}}}
	return b
}

func (b *unmatchedSides) at(h handle) *unmatchedSide { return &b.slabs[h/slabSides][h%slabSides] }

func (b *unmatchedSides) len() int { return b.counted.Len() + b.released.Len() }

// bucket returns the start of a spot's chain, by linear hashing.
func (b *unmatchedSides) bucket(s *spot) *handle {
	mask := uint64(1)<<bits.Len(uint(len(b.buckets)-1)) - 1
	i := scatter.Hash(s.place[:]) & mask
	if i >= uint64(len(b.buckets)) {
		i &= mask >> 1
	}
	return &b.buckets[i]
}

func (b *unmatchedSides) addBucket() {
	parent := len(b.buckets) - 1<<(bits.Len(uint(len(b.buckets)))-1)
	h := b.buckets[parent]
	b.buckets[parent] = 0
	b.buckets = append(b.buckets, 0)
	for h != 0 {
		u := b.at(h)
		first, next := b.bucket(&u.spot), u.chained
		u.chained = *first
		*first = h
		h = next
	}
}

// queues yields the oldest side of each queue in a spot.
func (b *unmatchedSides) queues(s spot) func(func(handle, *unmatchedSide) bool) {
	return func(yield func(handle, *unmatchedSide) bool) {
		for h := *b.bucket(&s); h != 0; h = b.at(h).chained {
			if u := b.at(h); u.spot == s && b.lapseOf(u) < 0 && !yield(h, u) {
				return
			}
		}
	}
}

// inSlot returns the side that waits under a trade id, or 0.
func (b *unmatchedSides) inSlot(s spot) handle {
	for h := range b.queues(s) {
		return h
	}
	return 0
}

// linkTo returns the link of a chain that leads to a side's queue, or the chain's end.
func (b *unmatchedSides) linkTo(u *unmatchedSide) *handle {
	link := b.bucket(&u.spot)
	for *link != 0 {
		oldest := b.at(*link)
		if oldest.spot == u.spot && oldest.cash == u.cash && oldest.tolerance == u.tolerance && b.lapseOf(oldest) == b.lapseOf(u) {
			break
		}
		link = &oldest.chained
	}
	return link
}

func (b *unmatchedSides) allocate() handle {
	if h := b.free; h != 0 {
		b.free = b.at(h).chained
		return h
	}
	b.last++
	if int(b.last/slabSides) == len(b.slabs) {
		b.slabs = append(b.slabs, new([slabSides]unmatchedSide))
	}
	if len(b.buckets) < int(b.last) {
		b.addBucket()
	}
	return b.last
}

// add takes a side that is younger than all others.
func (b *unmatchedSides) add(side unmatchedSide) handle {
	h := b.link(side)
	b.pages.add(h)
	return h
}

// link is add, but leaves the side out of the pages.
func (b *unmatchedSides) link(side unmatchedSide) handle {
	h := b.allocate()
	u := b.at(h)
	*u = side
	if link := b.linkTo(u); *link == 0 {
		*link = h
		u.older = h
		u.younger = h
	} else {
		u.younger = *link
		u.older = b.at(*link).older
		b.at(u.older).younger = h
		b.at(u.younger).older = h
	}
	if missing := int(u.sender) + 1 - len(b.bySender); missing > 0 {
		b.bySender = append(b.bySender, make([]sideList, missing)...)
	}
	b.bySender[u.sender].add(b, h)
	if u.forward {
		b.forward[u.date]++
	}
	b.count(h)
	return h
}

func (b *unmatchedSides) count(h handle) {
	if u := b.at(h); u.marks&released != 0 {
		b.released.add(h)
	} else {
		b.counted.add(h)
		b.bySender[u.sender].counted++
	}
}

func (b *unmatchedSides) uncount(u *unmatchedSide) {
	if u.marks&released != 0 {
		b.released.remove(u)
	} else {
		b.counted.remove(u)
		b.bySender[u.sender].counted--
	}
}

func (b *unmatchedSides) mark(u *unmatchedSide, mark sideMarks) {
	u.marks |= mark
	page := b.pages.all[b.pages.index(u.number)]
	page.marked = true
	page.encoded = nil
}

// release frees the room of up to so many sides whose time ends before a cut-off. They stay in
// memory, which still does not grow: while any is left, each batch drops more of them than it has rows.
func (b *unmatchedSides) release(cutoffMS int64, most int, each func(*unmatchedSide)) {
	for ; most > 0 && b.counted.Len() > 0 && b.at(b.counted.sides[0]).expiresMS < cutoffMS; most-- {
		h := b.counted.sides[0]
		b.uncount(b.at(h))
		b.mark(b.at(h), released)
		each(b.at(h))
		b.count(h)
	}
}

func (b *unmatchedSides) remove(h handle) {
	u := b.at(h)
	b.uncount(u)
	b.bySender[u.sender].remove(b, h)
	b.pages.remove(u)
	if u.forward {
		b.forward[u.date]--
		if b.forward[u.date] == 0 {
			delete(b.forward, u.date)
		}
	}
	switch link := b.linkTo(u); {
	case u.younger == h:
		*link = u.chained
	case *link == h:
		*link = u.younger
		b.at(u.younger).chained = u.chained
	}
	b.at(u.older).younger = u.younger
	b.at(u.younger).older = u.older
	*u = unmatchedSide{chained: b.free}
	b.free = h
}

// opposite returns the side that a side without a trade id takes, or 0, and its cash. Of those that it
// matches, that is the one with the nearest cash if the rules go by that, and then the oldest.
func (b *unmatchedSides) opposite(net *protocol.Network, row *Row) (best handle, bestCash uint64) {
	var bestGap uint64
	from, byCash := row.Side.From.Other(), net.MatchesNearestCash()
	lowest := row.Cash - min(row.Cash, protocol.MaxTolerance)
	for start := lowest - lowest%bandWidth; start <= row.Cash+protocol.MaxTolerance; start += bandWidth {
		for h, u := range b.queues(spotOf(row, from, bandOf(net, row, from, net.ConfigVersion, start))) {
			cash := start + uint64(u.cash)
			gap := max(cash, row.Cash) - min(cash, row.Cash)
			h = b.byPresentKey(net, h)
			near := h != 0 && gap <= max(uint64(u.tolerance), row.Side.Tolerance)
			if !byCash {
				gap = 0
			}
			if near && (best == 0 || gap < bestGap || gap == bestGap && b.at(h).number < b.at(best).number) {
				best = h
				bestCash = cash
				bestGap = gap
			}
		}
	}
	return best, bestCash
}

// byPresentKey returns the oldest side of a queue whose key is not replaced, or 0. It passes any only if a member has just gone back to a former key.
func (b *unmatchedSides) byPresentKey(net *protocol.Network, oldest handle) handle {
	h := oldest
	for b.at(h).keyReplaced(net) {
		h = b.at(h).younger
		if h == oldest {
			return 0
		}
	}
	return h
}

func (u *unmatchedSide) keyReplaced(net *protocol.Network) bool {
	return u.signedIn != net.ConfigVersion && net.KeyReplaced(u.sender, u.signedIn)
}

// queuesLeft returns how many more queues a band may have, unless it has one for such a side already.
func (b *unmatchedSides) queuesLeft(band spot, row *Row) (left int64, needsOne bool) {
	left = queuesPerBand
	for _, u := range b.queues(band) {
		if uint64(u.cash) == row.Cash%bandWidth && uint64(u.tolerance) == row.Side.Tolerance {
			return 0, false
		}
		left--
	}
	return left, true
}

// waitingAs returns what memory is to have of a side, but for its number and its expiry. The slot matters only if the side has a trade id.
func waitingAs(net *protocol.Network, row *Row, slot place, signedIn uint32) unmatchedSide {
	u := unmatchedSide{spot: spotOf(row, row.Side.From, slot), date: row.TradeDate, signedIn: signedIn}
	if row.TradeID == "" {
		u.place = bandOf(net, row, u.from, signedIn, row.Cash)
		u.cash = uint16(row.Cash % bandWidth)
		u.tolerance = uint16(row.Side.Tolerance)
	}
	return u
}
