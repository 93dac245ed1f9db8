package netting

import (
	"math/bits"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/protocol"
)

// One core stores the obligations and posts their payments, while the others post the deliveries of those before. Each lane
// keeps the order of age, so it makes no difference to the book how the deliveries were divided, or when they were posted.

const (
	// lanes is how many groups the securities are divided into. Lanes meet only in cash, so their
	// deliveries can be worked on side by side. The number is fixed, so the cores make no difference.
	lanes = 64
	// postingRows is how many obligations are gathered before their deliveries are posted, lane by lane.
	postingRows = 1 << 15
	// overlap is how many obligations one core works on together.
	overlap = 64
)

func laneOf(security protocol.Asset) int { return int(security % lanes) }

// byLane has the positions of some deliveries, oldest first.
type byLane [lanes][]uint32

// post has a lane post its own, a few at a time, and empties it.
func (l *byLane) post(lane int, post func(positions []uint32)) {
	for positions := range slices.Chunk(l[lane], overlap) {
		post(positions)
	}
	l[lane] = l[lane][:0]
}

// A postQueue has the deliveries that are not yet in the sums.
type postQueue struct {
	unposted byLane
	waiting  int // how many those are
	// underway is empty between calls.
	underway byLane
}

func (p *postQueue) postLater(position uint32, security protocol.Asset) {
	p.unposted[laneOf(security)] = append(p.unposted[laneOf(security)], position)
	p.waiting++
}

// postDeliveries posts all that wait.
func (p *postQueue) postDeliveries(post func(positions []uint32)) {
	parallel.GuardedEach(lanes, func(lane int) { p.unposted.post(lane, post) })
	p.waiting = 0
}

// enterLists stores the obligations that are still in their lists.
func (t *Tally) enterLists() {
	var part [][]Obligation
	count := 0
	for _, list := range t.lists {
		for some := range slices.Chunk(list, postingRows) {
			part = append(part, some)
			count += len(some)
			if count >= postingRows {
				t.enterAndPost(part)
				part = part[:0]
				count = 0
			}
		}
	}
	if count > 0 {
		t.enterAndPost(part)
	}
	t.lists = nil
	t.starts = nil
}

// enterAndPost stores some obligations, and meanwhile posts the deliveries that wait.
func (t *Tally) enterAndPost(lists [][]Obligation) {
	if t.assets == nil {
		t.assets = make([]asset, protocol.Cash+1)
	}
	t.underway, t.unposted = t.unposted, t.underway
	t.waiting = 0
	poster, last := t.poster(), protocol.Cash
	parallel.GuardedEach(1+lanes, func(task int) {
		if task == 0 {
			last = t.enterAll(lists)
		} else {
			t.underway.post(task-1, poster.deliverNew)
		}
	})
	t.assets = extended(t.assets, max(len(t.assets), int(last)+1))
}

// enterAll returns the highest of the obligations' securities.
func (t *Tally) enterAll(lists [][]Obligation) (last protocol.Asset) {
	for _, list := range lists {
		for i := range list {
			t.enter(&list[i])
			last = max(last, list[i].Security)
		}
	}
	return last
}

// postAll brings the sums up to date with all that has been added.
func (t *Tally) postAll() {
	t.enterLists()
	t.postDeliveries(t.poster().deliverNew)
}

// A poster has what the lanes need of a tally, as it was when they began. The tally may meanwhile append rows, and change its cash accounts.
type poster struct {
	rows
	assets   []asset
	numbered []uint32
	named    bitmap
}

func (t *Tally) poster() *poster {
	return &poster{rows: t.rows, assets: t.assets, numbered: t.numbered, named: t.named}
}

// deliverNew makes several short passes, so that the processor can wait for many cache misses at once.
func (p *poster) deliverNew(positions []uint32) {
	var terms [overlap]Obligation
	var from, to [overlap]uint32
	for i, position := range positions {
		p.unpack(p.at(position), &terms[i])
	}
	for i := range positions {
		o := &terms[i]
		if security := &p.assets[o.Security]; security.slots != nil {
			from[i] = security.guess(o.Seller)
			to[i] = security.guess(o.Buyer)
		}
	}
	for i := range positions {
		o := &terms[i]
		security := &p.assets[o.Security]
		from[i] = security.confirm(from[i], o.Seller)
		to[i] = security.confirm(to[i], o.Buyer)
	}
	for i, position := range positions {
		o := &terms[i]
		security := &p.assets[o.Security]
		seller := &security.accounts[from[i]]
		move(seller, &security.accounts[to[i]], o.Quantity)
		p.at(position).older[delivery] = seller.newest
		seller.newest = position + 1
		security.deliveries++
		if cheapest := &security.cheapest; cheapest.quantity == 0 || productLess(o.Cash, cheapest.quantity, cheapest.cash, o.Quantity) {
			*cheapest = wideAmounts{quantity: o.Quantity, cash: o.Cash}
		}
	}
	if p.named != nil {
		p.markNamed(terms[:len(positions)], &from, &to)
	}
}

// markNamed takes some obligations, and the indexes of their securities accounts. An atomic write waits for all that is before it, so the reads come first.
func (p *poster) markNamed(terms []Obligation, from, to *[overlap]uint32) {
	var numbers [4 * overlap]uint32
	count := 0
	note := func(id protocol.Asset, index uint32) {
		if int(id) < len(p.numbered) && index < p.numbered[id] {
			numbers[count] = p.assets[id].numberAt(index)
			count++
		}
	}
	for i := range terms {
		o := &terms[i]
		note(protocol.Cash, uint32(o.Buyer))
		note(protocol.Cash, uint32(o.Seller))
		note(o.Security, from[i])
		note(o.Security, to[i])
	}
	unmarked := 0
	for _, number := range numbers[:count] {
		numbers[unmarked] = number
		if !p.named.hasShared(number) {
			unmarked++
		}
	}
	for _, number := range numbers[:unmarked] {
		p.named.addShared(number)
	}
}

// productLess reports whether a*b < c*d. No argument is negative.
func productLess(a, b, c, d int64) bool {
	high, low := bits.Mul64(uint64(a), uint64(b))
	otherHigh, otherLow := bits.Mul64(uint64(c), uint64(d))
	return high < otherHigh || high == otherHigh && low < otherLow
}
