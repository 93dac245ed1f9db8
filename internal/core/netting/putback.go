package netting

import (
	"math"
	"math/bits"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
)

const (
	// maxSweeps bounds the passes over all that is out, which a book gets if it is too contested to search.
	maxSweeps = 4
	// blockStripes is how many stripes the cores read ahead at a time.
	blockStripes = 16
	// maxWaits is an obligation's share of the waiting room: how often it may wait at one of its two accounts.
	maxWaits = 16
	// spareWaits is shared by the obligations that have used their own.
	spareWaits = 1 << 18
	// leastMemberWaits is added to each member's part of Limits.Waits.
	leastMemberWaits = 1 << 10
)

// A waitingRoom puts obligations back until none fits on its own. Each that is out waits at
// an account that cannot cover it, so a credit looks only at obligations that it may have helped.
//
// If an obligation's two accounts are credited and drained in turn, it goes to and fro between them. So each has
// a share of waits, as in package search. Only obligations that its own parties signed can spend that share.
// In a very large book that would still take minutes, so each member has a share too. An obligation stops waiting
// once both its parties have spent theirs, which again only obligations that they signed can make them do.
type waitingRoom struct {
	*fitting
	// queues is indexed by standing.queue. Its first is not used.
	queues    column[queue]
	arrivals  []arrival
	credited  []uint32 // the accounts whose waiters are yet to be woken
	spare     int
	waitsLeft []int64 // by member
	// changed lists the queues whose accounts may now have a debit that should take another's place.
	changed []uint32
	// watching is nil except in a draft.
	watching *watchers
	// claimSteps is what the passes through the claims have taken, since the members' shares were dealt.
	claimSteps int64
	// stage numbers the repairs, and wraps around. A cycle has fewer than that takes.
	stage uint8
	desks []desk // or nil
}

// A queue has the obligations that wait at one account. Most accounts are never credited
// again, so a queue begins as a chain of arrivals, and becomes a heap only when one of them may fit.
type queue struct {
	account uint32
	latest  link  // the last of its arrivals
	least   int64 // the smallest amount among all that wait
	heap    []waiter
	// register is kept only for a busy account. Outside a draft it has only positions.
	register *register
	// used counts the account's own steps that the exchanges have taken.
	used int64
	// oldest is the position of the oldest debit that has waited here.
	oldest uint32
	// inVain counts the waiters of members who have spent their share that were popped since the heap was last weeded.
	inVain   uint32
	changed  bool
	credited bool
	// mayClaim says that the next pass through the claims must look here.
	mayClaim bool
	// taken counts all the steps of the account's exchanges, in the fit or the repair that has this number.
	stage uint8
	taken uint32
}

type arrival struct {
	position uint32
	previous link
}

// A waiter is an obligation that needs an amount from an account.
type waiter struct {
	amount   int64
	position uint32
	waits    uint32
}

func (w waiter) before(other waiter) bool {
	return w.amount < other.amount || w.amount == other.amount && w.position < other.position
}

func newWaitingRoom(f *fitting) *waitingRoom {
	r := &waitingRoom{fitting: f}
	r.queues.push(queue{})
	r.dealWaits()
	return r
}

// dealWaits gives the members their shares.
func (r *waitingRoom) dealWaits() {
	r.stage++
	r.claimSteps = 0
	r.spare = spareWaits
	r.waitsLeft = nil
	for _, signed := range r.signed {
		r.waitsLeft = append(r.waitsLeft, leastMemberWaits+r.within(r.limits.Waits*signed/int64(r.length), pacedWaits))
	}
}

// eachOut visits the obligations that are out and not aside, oldest first, and skips those that wanted turns down.
// The cores look up the accounts of a block of them, and call wanted, before any of that block is visited.
func (r *waitingRoom) eachOut(wanted func(*Obligation) bool, visit func(*entry)) {
	var positions [blockStripes][]uint32
	var entries [blockStripes][]entry
	for first := 0; first < r.out.stripes(); first += blockStripes {
		r.heedStop()
		count := min(blockStripes, r.out.stripes()-first)
		parallel.GuardedEach(count, func(i int) {
			positions[i] = r.out.inStripe(positions[i][:0], first+i, r.aside)
			list := entries[i][:0]
			var o Obligation
			for _, position := range positions[i] {
				r.unpack(r.at(position), &o)
				if wanted(&o) {
					list = append(list, entry{})
					r.resolve(position, &o, &list[len(list)-1])
				}
			}
			entries[i] = list
		})
		for i := range count {
			r.steps += int64(len(positions[i]) + len(entries[i]))
			r.visitAll(entries[i], visit)
		}
	}
}

func (r *waitingRoom) visitAll(entries []entry, visit func(*entry)) {
	for some := range slices.Chunk(entries, overlap) {
		r.prepare(some)
		for k := range some {
			visit(&some[k])
		}
	}
}

// prepare brings the standings of some obligations' securities accounts into the cache.
//
//go:noinline
func (r *waitingRoom) prepare(entries []entry) (meaningless uint32) {
	for k := range entries {
		meaningless += r.standings[entries[k].transfers[delivery].to].queue + r.standings[entries[k].transfers[delivery].from].queue
	}
	return meaningless
}

// sweep puts back what fits, oldest first, for as long as a pass over all that is out finds a fair share.
func (r *waitingRoom) sweep() {
	mayFit := func(o *Obligation) bool {
		return r.has(uint32(o.Buyer), o.Cash) && r.has(r.assets[o.Security].number(o.Seller), o.Quantity)
	}
	for range maxSweeps {
		restored := 0
		r.eachOut(mayFit, func(e *entry) {
			if r.fits(e) {
				r.putBack(e)
				restored++
			}
		})
		if restored <= r.size/64 {
			return
		}
	}
}

// admit puts an obligation back if it fits. Otherwise it returns the queue of an account that
// cannot cover it, and the amount. The seller's is preferred, since it is credited less often.
func (r *waitingRoom) admit(e *entry) (q *queue, amount int64) {
	cash, securities := &e.transfers[payment], &e.transfers[delivery]
	sellerCovers := r.covered(securities)
	if sellerCovers && r.covered(cash) {
		r.putBack(e)
		r.noteKept(e)
		return nil, 0
	}
	lacking := securities
	if sellerCovers {
		lacking = cash
	}
	index := r.queueOf(lacking.from)
	q = r.queues.at(index)
	q.oldest = min(q.oldest, e.position)
	r.noteChange(index)
	return q, lacking.amount
}

func (r *waitingRoom) queueOf(account uint32) uint32 {
	s := &r.standings[account]
	if s.queue == 0 {
		s.queue = r.queues.push(queue{account: account, least: math.MaxInt64, oldest: math.MaxUint32})
	}
	return s.queue
}

func (r *waitingRoom) noteChange(index uint32) {
	q := r.queues.at(index)
	if !q.changed {
		q.changed = true
		r.changed = append(r.changed, index)
	}
}

// noteKept follows up an obligation that has been put back. Its credits may
// help others, and an older debit of its accounts may be owed its place.
func (r *waitingRoom) noteKept(e *entry) {
	for _, t := range &e.transfers {
		r.noteCredit(t.to)
		if index := r.standings[t.from].queue; index != 0 && r.queues.at(index).oldest < e.position {
			r.noteChange(index)
		}
	}
}

func (r *waitingRoom) noteCredit(account uint32) {
	index := r.standings[account].queue
	if index == 0 {
		return
	}
	q := r.queues.at(index)
	if !q.credited && r.has(account, q.least) {
		q.credited = true
		r.credited = append(r.credited, index)
	}
}

// try puts an obligation back, or has it wait if it has not spent its share.
func (r *waitingRoom) try(e *entry, waits uint32) {
	r.heedStop()
	r.steps++
	q, amount := r.admit(e)
	if q == nil {
		return
	}
	buyer, seller := e.transfers[payment].from, e.transfers[payment].to
	r.waitsLeft[buyer]--
	r.waitsLeft[seller]--
	switch {
	case r.exhausted(buyer, seller):
		r.giveUp(buyer, seller)
		return
	case waits < maxWaits:
		waits++
	case r.spare > 0:
		r.spare--
	default:
		r.giveUp(buyer, seller)
		return
	}
	q.push(waiter{amount: amount, position: e.position, waits: waits})
}

func (r *waitingRoom) exhausted(buyer, seller uint32) bool {
	return r.waitsLeft[buyer] < 0 && r.waitsLeft[seller] < 0
}

func (r *waitingRoom) giveUp(buyer, seller uint32) {
	r.spent[buyer] = true
	r.spent[seller] = true
}

// weedIfDue weeds a queue once a fair part of its heap has been popped for members who have spent their share.
func (r *waitingRoom) weedIfDue(q *queue, popped *entry) {
	if !r.exhausted(popped.transfers[payment].from, popped.transfers[payment].to) {
		return
	}
	q.inVain++
	if int(q.inVain) > len(q.heap)/32 {
		r.weed(q)
	}
}

// weed drops from a heap all the obligations whose parties have both spent their share. That is far quicker than to pop each.
func (r *waitingRoom) weed(q *queue) {
	r.steps += 2 * int64(len(q.heap))
	var o Obligation
	q.heap = slices.Clone(slices.DeleteFunc(q.heap, func(w waiter) bool {
		r.unpack(r.at(w.position), &o)
		exhausted := r.exhausted(uint32(o.Buyer), uint32(o.Seller))
		if exhausted {
			r.giveUp(uint32(o.Buyer), uint32(o.Seller))
		}
		return exhausted
	}))
	q.inVain = 0
	q.heapify()
}

// wake tries the waiters that the credits so far may have helped, and so on until there are none.
func (r *waitingRoom) wake() {
	var now []uint32
	var e entry
	for len(r.credited) > 0 {
		now = append(now[:0], r.credited...)
		r.credited = r.credited[:0]
		for _, index := range now {
			q := r.queues.at(index)
			q.credited = false
			if r.has(q.account, q.least) {
				r.unchain(q)
			}
			for len(q.heap) > 0 && r.has(q.account, q.heap[0].amount) {
				r.steps += int64(bits.Len(uint(len(q.heap))) / 4)
				w := q.pop()
				// An exchange may have put it back meanwhile, and it may have been struck since a draft.
				if r.out.has(w.position) && !r.struck.has(w.position) {
					r.load(w.position, &e)
					r.try(&e, w.waits)
					r.weedIfDue(q, &e)
				}
			}
		}
	}
}

// unchain moves a queue's arrivals into its heap.
func (r *waitingRoom) unchain(q *queue) {
	if q.latest == 0 {
		return
	}
	side := r.side(q.account)
	var o Obligation
	for q.latest != 0 {
		a := r.arrivals[q.latest-1]
		q.latest = a.previous
		r.unpack(r.at(a.position), &o)
		q.heap = append(q.heap, waiter{amount: amountOf(&o, side), position: a.position, waits: 1})
	}
	q.heapify()
	r.steps += 2 * int64(len(q.heap))
}

func amountOf(o *Obligation, side int) int64 {
	if side == payment {
		return o.Cash
	}
	return o.Quantity
}

func (q *queue) heapify() {
	for at := len(q.heap)/2 - 1; at >= 0; at-- {
		q.sink(at, q.heap[at])
	}
}

// push adds a waiter to the heap. Package container/heap would allocate for each.
func (q *queue) push(w waiter) {
	q.heap = append(q.heap, w)
	at := len(q.heap) - 1
	for ; at > 0 && w.before(q.heap[(at-1)/2]); at = (at - 1) / 2 {
		q.heap[at] = q.heap[(at-1)/2]
	}
	q.heap[at] = w
	q.least = min(q.least, w.amount)
}

// pop removes the waiter with the smallest amount, and then the oldest.
func (q *queue) pop() waiter {
	first, last := q.heap[0], q.heap[len(q.heap)-1]
	q.heap = q.heap[:len(q.heap)-1]
	if len(q.heap) > 0 {
		q.sink(0, last)
	}
	if q.latest == 0 {
		q.least = math.MaxInt64
		if len(q.heap) > 0 {
			q.least = q.heap[0].amount
		}
	}
	return first
}

// sink puts a waiter at a place in the heap, or as far below it as it belongs.
func (q *queue) sink(at int, w waiter) {
	for child := 2*at + 1; child < len(q.heap); child = 2*at + 1 {
		if child+1 < len(q.heap) && q.heap[child+1].before(q.heap[child]) {
			child++
		}
		if !q.heap[child].before(w) {
			break
		}
		q.heap[at] = q.heap[child]
		at = child
	}
	q.heap[at] = w
}
