package netting

import (
	"math"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/netting/search"
)

// The waiting room puts back a failure that fits on its own. Failures that fit only together, as
// those of a ring do once it closes, have to be shown to the search again. This file finds them.

const (
	// An account that is short on balance cannot make all its debits. It reopens as many as its level could
	// cover, and reopenedDebits more. It gives up after it has passed over reopenedLooks.
	reopenedDebits = 16
	reopenedLooks  = 256
	// Knock-ons are followed through such accounts for reopenShare steps for each account that has changed, and reopenSpare more.
	reopenShare = 2
	reopenSpare = 1 << 14
	// reopeningAccounts is how many accounts one core takes at a time.
	reopeningAccounts = 64
)

// failures chains, for each account, the debits that any draft has left out.
type failures struct {
	chained column[failure]
	listed  bitmap
	arrears []arrears // by the account's number
}

type failure struct {
	position uint32
	earlier  [2]link // by side
}

type arrears struct {
	amount int64 // of all that are in the chain
	latest link
}

// listFailures adds to the chains those that are out for the first time.
func (d *draft) listFailures() {
	d.eachEntry(slices.DeleteFunc(d.out.without(d.listed), d.struck.has), func(e *entry) {
		f := failure{position: e.position}
		for side, t := range &e.transfers {
			a := &d.arrears[t.from]
			f.earlier[side] = a.latest
			*a = arrears{amount: search.SumOf(a.amount).Plus(t.amount).Capped(), latest: link(d.chained.length + 1)}
		}
		d.chained.push(f)
		d.listed.add(e.position)
	})
}

// binds reports whether an account may be unable to cover all its failures at once. If not, more in it helps none of them.
func (d *draft) binds(number uint32) bool {
	a := d.arrears[number]
	return a.latest != 0 && (a.amount == math.MaxInt64 || !d.has(number, a.amount))
}

// reopen takes from aside the waiting debits of some accounts, then those of the accounts that these would credit, and so on. It lists them.
func (d *draft) reopen(accounts []uint32, waiting bitmap) []uint32 {
	reopened, visited := newBitmap(d.length), newBitmap(d.count)
	for _, number := range accounts {
		visited.add(number)
	}
	// What an account reopens depends on no other's turn, so the order of the lists makes no difference.
	for end := d.steps + reopenSpare + reopenShare*int64(len(d.touched.list)); len(accounts) > 0; {
		next := make([][]uint32, len(accounts)/reopeningAccounts+1)
		looks := make([]int64, len(next))
		parallel.GuardedStretches(len(accounts), reopeningAccounts, func(start, end int) {
			part := start / reopeningAccounts
			for _, number := range accounts[start:end] {
				looks[part] += d.eachHopeful(number, waiting, func(e *entry) {
					reopened.addShared(e.position)
					for _, t := range &e.transfers {
						if d.binds(t.to) && visited.addShared(t.to) {
							next[part] = append(next[part], t.to)
						}
					}
				})
			}
		})
		accounts = slices.Concat(next...)
		for _, count := range looks {
			d.steps += count
		}
		if d.steps > end {
			accounts = slices.DeleteFunc(accounts, d.shortAtFirst.has)
		}
	}
	positions := reopened.without(d.struck)
	for _, position := range positions {
		d.aside.remove(position)
	}
	return positions
}

// eachHopeful visits those of an account's waiting debits that are worth another search, and returns how many it looked at.
func (d *draft) eachHopeful(number uint32, waiting bitmap, visit func(*entry)) (looks int64) {
	side, short := d.side(number), d.shortAtFirst.has(number)
	room := d.standings[number].level.Capped()
	more, patience := reopenedDebits, reopenedLooks
	var o Obligation
	var e entry
	for next := d.arrears[number].latest; next != 0 && (!short || more > 0 && patience > 0); looks++ {
		f := d.chained.at(next - 1)
		next = f.earlier[side]
		patience--
		if !waiting.has(f.position) || d.struck.has(f.position) {
			continue
		}
		d.unpack(d.at(f.position), &o)
		if d.isTied(&o) && d.unwound.has(f.position) {
			continue
		}
		d.resolve(f.position, &o, &e)
		own, other := &e.transfers[side], &e.transfers[1-side]
		if own.amount > d.notes[number].ceiling || other.amount > d.notes[other.from].ceiling {
			continue
		}
		if !short && d.shortAtFirst.has(other.from) && !d.covered(other) {
			continue // That account says which of its debits are reopened.
		}
		patience++
		if own.amount <= room {
			room -= own.amount
		} else {
			more--
		}
		visit(&e)
	}
	return looks
}
