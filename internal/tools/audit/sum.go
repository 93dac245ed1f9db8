package audit

import (
	"math/bits"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/protocol"
)

// A tally is a sum for each account, in 128 bits, which no history can overflow.
type tally map[protocol.Account][2]uint64

func (t tally) add(a protocol.Account, amount int64) {
	sum := t[a]
	low, carry := bits.Add64(sum[0], uint64(amount), 0)
	t[a] = [2]uint64{low, sum[1] + uint64(amount>>63) + carry}
}

// uneven returns the lowest account whose sum is not zero, if there is one.
func (t tally) uneven() (lowest protocol.Account, found bool) {
	for a, sum := range t {
		if sum != [2]uint64{} && (!found || a < lowest) {
			lowest = a
			found = true
		}
	}
	return lowest, found
}

// pendingTrades is how many trades a legTally gathers before it adds them up.
const pendingTrades = 1 << 15

// A legTally is a tally of a cycle's settled trades. With hundreds of millions, one core could not add them
// up within a cycle, so each core has some of the accounts.
type legTally struct {
	pending []trade
	parts   []tally
}

func newLegTally(cores int, accounts uint64) *legTally {
	t := &legTally{parts: make([]tally, cores)}
	for i := range t.parts {
		t.parts[i] = make(tally, accounts/uint64(cores))
	}
	return t
}

// partOf spreads accounts evenly, whether they differ in their members or in their assets.
func (t *legTally) partOf(a protocol.Account) int {
	const goldenRatio = 0x9e3779b97f4a7c15
	part, _ := bits.Mul64(uint64(a)*goldenRatio, uint64(len(t.parts)))
	return int(part)
}

func (t *legTally) add(a protocol.Account, amount int64) { t.parts[t.partOf(a)].add(a, amount) }

func (t *legTally) settle(settled trade) {
	t.pending = append(t.pending, settled)
	if len(t.pending) == pendingTrades {
		t.flush()
	}
}

func (t *legTally) flush() {
	parallel.Each(len(t.parts), func(part int) {
		add := func(member protocol.Member, asset protocol.Asset, amount int64) {
			if a := protocol.AccountOf(member, asset); t.partOf(a) == part {
				t.parts[part].add(a, amount)
			}
		}
		for i := range t.pending {
			d := &t.pending[i]
			add(d.buyer, protocol.Cash, -d.cash)
			add(d.seller, protocol.Cash, d.cash)
			add(d.buyer, d.security, d.quantity)
			add(d.seller, d.security, -d.quantity)
		}
	})
	t.pending = t.pending[:0]
}

// uneven is as for a tally.
func (t *legTally) uneven() (lowest protocol.Account, found bool) {
	t.flush()
	for _, part := range t.parts {
		if a, uneven := part.uneven(); uneven && (!found || a < lowest) {
			lowest = a
			found = true
		}
	}
	return lowest, found
}
