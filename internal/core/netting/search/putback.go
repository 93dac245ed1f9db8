package search

import (
	"cmp"
	"math"
	"slices"
)

// putBack restores entries until none fits on its own. Those that fit at once go
// by value and age, which is nearly always the end of it. Otherwise the rest wait
// in a heap at an account that cannot cover them, so that a credit looks only at
// entries that it may have helped.
func (s *solver) putBack() {
	left := s.excluded()
	if s.swamped(len(left)) {
		return
	}
	for range 3 {
		if !s.putBackReady(left) {
			return
		}
	}
	if s.waits == nil {
		s.waits = make([]uint8, len(s.entries))
	}
	room := newWaitingRoom(s)
	s.look(len(s.accounts) + len(left))
	for _, i := range left {
		if s.out[i] {
			room.admit(i)
		}
	}
	room.wake()
	if s.rough {
		return
	}

	// The accounts are at rest now, so each entry that gave up gets one last look.
	gaveUp := room.gaveUp
	s.sort(len(gaveUp))
	slices.SortFunc(gaveUp, s.byValueAndAge)
	for _, i := range gaveUp {
		room.try(i)
	}
	room.wake()
}

// putBackReady restores those of some entries that fit at once, and reports whether there were any.
func (s *solver) putBackReady(left []int32) bool {
	var ready []int32
	for _, i := range left {
		if s.out[i] && s.fits(i) {
			ready = append(ready, i)
		}
	}
	s.look(2 * len(left))
	s.putBackInOrder(ready, func(i int32) int64 { return s.entries[i].value() })
	return len(ready) > 0
}

// putBackInOrder restores each of some entries that still fits when its turn comes. The
// highest priority goes first, and then the oldest. They wait in a list that has all that the sort reads.
func (s *solver) putBackInOrder(entries []int32, priority func(int32) int64) {
	line := make([]waiter, len(entries))
	for n, i := range entries {
		line[n] = waiter{amount: -priority(i), index: s.index[i], entry: i}
	}
	s.sort(len(line))
	slices.SortFunc(line, func(a, b waiter) int {
		if a.amount != b.amount {
			return cmp.Compare(a.amount, b.amount)
		}
		return int(a.index - b.index)
	})
	for _, w := range line {
		if s.out[w.entry] && s.fits(w.entry) {
			s.flip(w.entry)
		}
	}
}

// byValueAndAge orders entries with the most valuable first, and then the oldest.
func (s *solver) byValueAndAge(i, j int32) int {
	return cmp.Or(cmp.Compare(s.entries[j].value(), s.entries[i].value()), cmp.Compare(s.index[i], s.index[j]))
}

// A waitingRoom holds the left-out entries, each at an account that cannot cover it.
//
// An entry needs its buyer's cash and its seller's bonds at the same moment. If those are
// credited and drained in turn, the entry goes to and fro between them, and with many such
// entries the work would be quadratic. So each entry has a share of waits. Only obligations
// that its own parties signed can move those accounts, so nobody else can spend that share.
type waitingRoom struct {
	*solver
	heaps    []span // by account: its part of waiters, which is a heap with the smallest amount, then the oldest, first
	waiters  []waiter
	credited []int32 // accounts whose waiters are yet to be woken
	spare    int     // what is left of spareWaits
	end      int64   // the step after which nobody is woken
	gaveUp   []int32 // the entries that have spent their share
}

// newWaitingRoom gives each account room for all its debits that are left out.
func newWaitingRoom(s *solver) *waitingRoom {
	r := &waitingRoom{solver: s, heaps: make([]span, len(s.accounts)), spare: spareWaits}
	r.end = math.MaxInt64
	if s.rough {
		r.end = s.steps() + roughShare*int64(len(s.entries))
	}
	var next int32
	for a := range r.heaps {
		r.heaps[a] = span{start: next, end: next}
		next += s.standings[a].debitsOut
	}
	r.waiters = make([]waiter, next)
	return r
}

func (r *waitingRoom) heap(a int32) []waiter { return r.waiters[r.heaps[a].start:r.heaps[a].end] }

// A waiter is an entry that needs an amount from an account.
type waiter struct {
	amount       int64
	index, entry int32
}

func (w waiter) before(other waiter) bool {
	return w.amount < other.amount || w.amount == other.amount && w.index < other.index
}

// try puts an entry back, or has it wait at an account that cannot cover it.
func (r *waitingRoom) try(i int32) {
	r.step(1)
	e := &r.entries[i]
	for _, t := range e {
		if !r.covered(t) {
			r.wait(i, t)
			return
		}
	}
	r.flip(i)
	r.credited = append(r.credited, e[payment].to, e[delivery].to)
}

// admit is an entry's first try in this room. It is free, for other members decide how many rooms there are.
func (r *waitingRoom) admit(i int32) {
	for _, t := range &r.entries[i] {
		if !r.covered(t) {
			r.step(1)
			r.push(t.from, waiter{amount: t.amount, index: r.index[i], entry: i})
			return
		}
	}
	r.try(i)
}

func (r *waitingRoom) wait(i int32, t transfer) {
	switch {
	case r.waits[i] < maxWaits:
		r.waits[i]++
	case r.spare > 0:
		r.spare--
	default:
		cash := r.entries[i][payment]
		r.spent[cash.from] = true
		r.spent[cash.to] = true
		r.gaveUp = append(r.gaveUp, i)
		return
	}
	r.push(t.from, waiter{amount: t.amount, index: r.index[i], entry: i})
}

// wake tries the waiters that the credits so far may have helped, and so on until there are none.
func (r *waitingRoom) wake() {
	for k := 0; k < len(r.credited) && r.steps() < r.end; k++ {
		a := r.credited[k]
		for r.heaps[a].len() > 0 && r.heap(a)[0].amount <= r.standings[a].level {
			r.try(r.pop(a).entry)
		}
	}
	r.credited = r.credited[:0]
}

// push adds a waiter to an account's heap. Package container/heap would allocate for each.
func (r *waitingRoom) push(a int32, w waiter) {
	r.heaps[a].end++
	heap := r.heap(a)
	at := len(heap) - 1
	for ; at > 0 && w.before(heap[(at-1)/2]); at = (at - 1) / 2 {
		r.look(1)
		heap[at] = heap[(at-1)/2]
	}
	heap[at] = w
}

// pop removes the first waiter of an account's heap.
func (r *waitingRoom) pop(a int32) waiter {
	heap := r.heap(a)
	first, last := heap[0], heap[len(heap)-1]
	heap = heap[:len(heap)-1]
	r.heaps[a].end--
	at := 0
	for child := 1; child < len(heap); child = 2*at + 1 {
		r.look(looksPerLevel)
		if child+1 < len(heap) && heap[child+1].before(heap[child]) {
			child++
		}
		if !heap[child].before(last) {
			break
		}
		heap[at] = heap[child]
		at = child
	}
	if len(heap) > 0 {
		heap[at] = last
	}
	return first
}
