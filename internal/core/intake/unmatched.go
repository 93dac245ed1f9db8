package intake

import (
	"cmp"
	"container/heap"
	"maps"
	"slices"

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

// An unmatchedSide is a side that waits for its counterpart.
type unmatchedSide struct {
	Row
	key      sideKey
	number   rowNumber // which gives its age
	signedIn uint32
	// expiresMS is the latest cut-off of a cycle for which it can be matched.
	expiresMS int64
	// counterpartWithdrawn says that an opposite side with its trade id has been withdrawn while it waited.
	counterpartWithdrawn bool
	// expired says that its time is over, so that it counts against no quota while it waits to be dropped.
	expired   bool
	heapIndex int
}

// A sideQueue has sides in order of age.
type sideQueue []*unmatchedSide

// from returns the index of the first side that is no older than a number.
func (q sideQueue) from(number rowNumber) int {
	i, _ := slices.BinarySearchFunc(q, number, func(u *unmatchedSide, number rowNumber) int { return cmp.Compare(u.number, number) })
	return i
}

func (q sideQueue) without(u *unmatchedSide) sideQueue {
	i := q.from(u.number)
	if i == 0 {
		q[0] = nil
		return q[1:]
	}
	return slices.Delete(q, i, i+1)
}

// A slot is the place of one party's side under a trade id, or under none.
type slot struct {
	date          protocol.Date
	buyer, seller protocol.Member
	tradeID       string
	from          protocol.Party
}

func slotOf(row *Row, from protocol.Party) slot {
	return slot{date: row.TradeDate, buyer: row.Buyer, seller: row.Seller, tradeID: row.TradeID, from: from}
}

// A band is one party's sides without a trade id, whose terms are equal but for cash that is about the same.
type band struct {
	slot
	security protocol.Asset
	terms    protocol.Terms // with the cash divided by bandWidth
}

func bandOf(row *Row, from protocol.Party) band {
	b := band{slot: slotOf(row, from), security: row.Security, terms: row.amounts()}
	b.terms.Cash /= bandWidth
	return b
}

// An amountQueue is the sides of a band that have the same cash and tolerance.
type amountQueue struct {
	cash, tolerance uint64
	sides           sideQueue
}

func queueFor(queues []amountQueue, row *Row) int {
	return slices.IndexFunc(queues, func(q amountQueue) bool { return q.cash == row.Cash && q.tolerance == row.Side.Tolerance })
}

// A sideDirectory has, for each member, the sides that it has with each other member.
type sideDirectory map[protocol.Member]map[protocol.Member]sideQueue

func (d sideDirectory) set(member, other protocol.Member, sides sideQueue) {
	switch {
	case len(sides) > 0 && d[member] == nil:
		d[member] = map[protocol.Member]sideQueue{other: sides}
	case len(sides) > 0:
		d[member][other] = sides
	case len(d[member]) > 1:
		delete(d[member], other)
	default:
		delete(d, member)
	}
}

// An expiryHeap has the side that expires first on top, and of several the oldest.
type expiryHeap []*unmatchedSide

func (h expiryHeap) Len() int { return len(h) }

func (h expiryHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].expiresMS, h[j].expiresMS), cmp.Compare(h[i].number, h[j].number)) < 0
}

func (h expiryHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex = i
	h[j].heapIndex = j
}

func (h *expiryHeap) Push(side any) {
	u := side.(*unmatchedSide)
	u.heapIndex = len(*h)
	*h = append(*h, u)
}

func (h *expiryHeap) Pop() any {
	last := len(*h) - 1
	u := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return u
}

// unmatchedSides is all the unmatched sides of a shard. No answer depends on the order of a map, of the heap, or of a band's queues.
type unmatchedSides struct {
	byKey  map[sideKey]*unmatchedSide
	bySlot map[slot]*unmatchedSide // those with a trade id
	bands  map[band][]amountQueue  // the others
	// sent is by sender and then by counterparty, and alleged has the same queues the other way round.
	sent, alleged sideDirectory
	expiry        expiryHeap
	// These count the sides that have not expired, by sender and in all.
	count      map[protocol.Member]int
	countInAll int
}

func newUnmatchedSides() unmatchedSides {
	return unmatchedSides{
		byKey: map[sideKey]*unmatchedSide{}, bySlot: map[slot]*unmatchedSide{}, bands: map[band][]amountQueue{},
		sent: sideDirectory{}, alleged: sideDirectory{}, count: map[protocol.Member]int{},
	}
}

// add takes a side that is younger than all others between its sender and its counterparty.
func (b *unmatchedSides) add(u *unmatchedSide) {
	b.byKey[u.key] = u
	b.count[u.sender()]++
	b.countInAll++
	b.list(u, append(b.sent[u.sender()][u.counterparty()], u))
	heap.Push(&b.expiry, u)
	if u.TradeID != "" {
		b.bySlot[slotOf(&u.Row, u.Side.From)] = u
		return
	}
	key := bandOf(&u.Row, u.Side.From)
	queues := b.bands[key]
	if i := queueFor(queues, &u.Row); i >= 0 {
		queues[i].sides = append(queues[i].sides, u)
	} else {
		b.bands[key] = append(queues, amountQueue{cash: u.Cash, tolerance: u.Side.Tolerance, sides: sideQueue{u}})
	}
}

func (b *unmatchedSides) list(u *unmatchedSide, sides sideQueue) {
	b.sent.set(u.sender(), u.counterparty(), sides)
	b.alleged.set(u.counterparty(), u.sender(), sides)
}

func (b *unmatchedSides) expire(u *unmatchedSide) {
	if !u.expired {
		u.expired = true
		b.count[u.sender()]--
		b.countInAll--
	}
}

// expireBefore frees the room of the sides whose time ends before a cut-off, from a place in the heap down. They stay in
// memory, which still does not grow: while any is left, each batch drops more of them than it has rows.
func (b *unmatchedSides) expireBefore(cutoffMS int64, place int) {
	if place < len(b.expiry) && b.expiry[place].expiresMS < cutoffMS {
		b.expire(b.expiry[place])
		b.expireBefore(cutoffMS, 2*place+1)
		b.expireBefore(cutoffMS, 2*place+2)
	}
}

func (b *unmatchedSides) remove(u *unmatchedSide) {
	delete(b.byKey, u.key)
	b.expire(u)
	b.list(u, b.sent[u.sender()][u.counterparty()].without(u))
	heap.Remove(&b.expiry, u.heapIndex)
	if u.TradeID != "" {
		delete(b.bySlot, slotOf(&u.Row, u.Side.From))
		return
	}
	key := bandOf(&u.Row, u.Side.From)
	queues := b.bands[key]
	i := queueFor(queues, &u.Row)
	queues[i].sides = queues[i].sides.without(u)
	switch {
	case len(queues[i].sides) > 0:
	case len(queues) > 1:
		b.bands[key] = slices.Delete(queues, i, i+1)
	default:
		delete(b.bands, key)
	}
}

// opposite returns the side that a side without a trade id takes, or nil. Of those that it matches, that is the
// one with the nearest cash if byCash is set, and then the oldest.
func (b *unmatchedSides) opposite(row *Row, byCash bool) (best *unmatchedSide) {
	var bestGap uint64
	key := bandOf(row, row.Side.From.Other())
	lowest := row.Cash - min(row.Cash, protocol.MaxTolerance)
	for number := lowest / bandWidth; number <= (row.Cash+protocol.MaxTolerance)/bandWidth; number++ {
		key.terms.Cash = number
		for _, q := range b.bands[key] {
			gap := max(q.cash, row.Cash) - min(q.cash, row.Cash)
			near := gap <= max(q.tolerance, row.Side.Tolerance)
			if !byCash {
				gap = 0
			}
			if near && (best == nil || gap < bestGap || gap == bestGap && q.sides[0].number < best.number) {
				best = q.sides[0]
				bestGap = gap
			}
		}
	}
	return best
}

// room returns how many more sides like this one its sender may surely have under a quota.
func (b *unmatchedSides) room(row *Row, q quota) int64 {
	own := int64(b.count[row.sender()])
	room := min(q.limit-own, q.total.Room(int64(b.countInAll), own))
	if row.TradeID != "" {
		return room
	}
	if queues := b.bands[bandOf(row, row.Side.From)]; queueFor(queues, row) < 0 {
		return min(room, int64(queuesPerBand-len(queues)))
	}
	return room
}

func (b *unmatchedSides) append(to []byte) []byte {
	to = wire.AppendUint(to, len(b.byKey))
	row := make([]byte, 0, 320)
	for _, sender := range slices.Sorted(maps.Keys(b.sent)) {
		for _, counterparty := range slices.Sorted(maps.Keys(b.sent[sender])) {
			for _, u := range b.sent[sender][counterparty] {
				to = wire.AppendInt(wire.AppendUint(wire.AppendUint(to, u.number), u.signedIn), u.expiresMS)
				to = wire.AppendBytes(wire.AppendBool(to, u.counterpartWithdrawn), u.appendSigned(row[:0]))
			}
		}
	}
	return to
}

// listedBefore reports whether a snapshot has a side before another.
func (u *unmatchedSide) listedBefore(other *unmatchedSide) bool {
	return cmp.Or(cmp.Compare(u.sender(), other.sender()), cmp.Compare(u.counterparty(), other.counterparty()), cmp.Compare(u.number, other.number)) < 0
}

func readUnmatchedSides(r *wire.Reader, net *protocol.Network) unmatchedSides {
	b := newUnmatchedSides()
	var last *unmatchedSide
	for range r.Count(minRowSize) {
		u := &unmatchedSide{
			number:               rowNumber(r.Uint()),
			signedIn:             r.Uint32(),
			expiresMS:            r.Int(),
			counterpartWithdrawn: r.Bool(),
		}
		row, err := wire.Parse(r.Bytes(), readSigned)
		if err != nil || !row.named(net) {
			r.Require(false)
			break
		}
		u.Row = row
		u.key = sideKeyOf(net, &u.Row)
		r.Require(b.byKey[u.key] == nil && (last == nil || last.listedBefore(u)))
		b.add(u)
		last = u
	}
	return b
}
