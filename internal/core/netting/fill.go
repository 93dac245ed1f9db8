package netting

import (
	"math"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
)

const (
	// doors is how many groups the accounts are divided into while the waiting room fills.
	// Each group's queues are filled on one core. The number is fixed, so the cores make no difference.
	doors = 16
	// unnumbered stands for an account's queue between when it is found to need one and when that is made.
	unnumbered = math.MaxUint32
)

// doorOf keeps neighbouring accounts together, so that two cores seldom write to one line of the cache.
func doorOf(account uint32) uint32 { return account / 64 % doors }

// A newcomer is an obligation on its way to the queue of an account that cannot cover it.
type newcomer struct {
	amount  int64
	account uint32
	arrival uint32 // its index in waitingRoom.arrivals
}

// A crowd is the obligations of one stripe that are out and not aside.
type crowd struct {
	positions []uint32
	newcomers [doors][]newcomer
	fitting   []uint32 // the positions of those that need not wait
}

// fill has every obligation that is out put back, or wait. Few fit, and no level changes
// until those are put back at the end, so the cores can share all the work before that.
func (r *waitingRoom) fill() {
	ranks := r.out.ranks(r.aside)
	r.arrivals = make([]arrival, ranks[len(ranks)-1])
	r.steps += 2 * int64(len(r.arrivals))
	var block [blockStripes]crowd
	var fitting []uint32
	for first := 0; first < r.out.stripes(); first += blockStripes {
		r.heedStop()
		crowds := block[:min(blockStripes, r.out.stripes()-first)]
		parallel.GuardedEach(len(crowds), func(i int) { r.sortCrowd(&crowds[i], first+i, uint32(ranks[first+i])) })
		r.enqueue(crowds)
		for i := range crowds {
			fitting = append(fitting, crowds[i].fitting...)
		}
	}
	for index := 1; index < r.queues.length; index++ {
		r.changed = append(r.changed, uint32(index))
	}
	var e entry
	for _, position := range fitting {
		r.load(position, &e)
		r.seat(&e)
	}
	r.wake()
}

// seat puts an obligation back, or has it wait for the first time.
func (r *waitingRoom) seat(e *entry) {
	q, amount := r.admit(e)
	if q != nil {
		q.push(waiter{amount: amount, position: e.position, waits: 1})
	}
}

// sortCrowd finds where each obligation of a stripe must wait, as admit would. It is given the index of the first one's arrival.
func (r *waitingRoom) sortCrowd(c *crowd, stripe int, next uint32) {
	c.positions = r.out.inStripe(c.positions[:0], stripe, r.aside)
	c.fitting = c.fitting[:0]
	for door := range c.newcomers {
		c.newcomers[door] = c.newcomers[door][:0]
	}
	var terms [overlap]Obligation
	var sellers [overlap]uint32
	for positions := range slices.Chunk(c.positions, overlap) {
		clear(sellers[:])
		r.readSellers(positions, &terms, sellers[:len(positions)])
		for i, position := range positions {
			n := newcomer{amount: terms[i].Quantity, account: sellers[i], arrival: next}
			r.arrivals[next].position = position
			next++
			if r.has(n.account, n.amount) {
				n.amount = terms[i].Cash
				n.account = uint32(terms[i].Buyer)
			}
			if r.has(n.account, n.amount) {
				c.fitting = append(c.fitting, position)
			} else {
				c.newcomers[doorOf(n.account)] = append(c.newcomers[doorOf(n.account)], n)
			}
		}
	}
}

// enqueue chains the newcomers of some crowds to their accounts' queues, and first makes the queues that are missing.
func (r *waitingRoom) enqueue(crowds []crowd) {
	var fresh [doors][]uint32
	parallel.GuardedEach(doors, func(door int) {
		var accounts []uint32
		for i := range crowds {
			for _, n := range crowds[i].newcomers[door] {
				if s := &r.standings[n.account]; s.queue == 0 {
					s.queue = unnumbered
					accounts = append(accounts, n.account)
				}
			}
		}
		fresh[door] = accounts
	})
	var firsts [doors]uint32
	for door, accounts := range fresh {
		firsts[door] = r.queues.grow(len(accounts))
	}
	parallel.GuardedEach(doors, func(door int) {
		for k, account := range fresh[door] {
			index := firsts[door] + uint32(k)
			r.standings[account].queue = index
			*r.queues.at(index) = queue{account: account, least: math.MaxInt64, oldest: math.MaxUint32, changed: true}
		}
		for i := range crowds {
			for _, n := range crowds[i].newcomers[door] {
				q, a := r.queues.at(r.standings[n.account].queue), &r.arrivals[n.arrival]
				a.previous = q.latest
				q.latest = n.arrival + 1
				q.least = min(q.least, n.amount)
				q.oldest = min(q.oldest, a.position)
			}
		}
	})
}
