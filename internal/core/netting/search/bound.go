package search

import (
	"math"
	"slices"
)

// A floor is a proof that every choice loses at least some value.
type floor struct {
	// impossible marks the entries that no choice can keep.
	impossible []bool
	// needs has, for each account that is short without them, the least value of the debits that it must give up.
	needs []transfer
	// struck is the value of those entries.
	struck Sum
	// lost is the least value that any choice loses. It includes struck.
	lost Sum
}

// findFloor gives a true bound in time that depends only on the accounts that are short, or
// that impossible entries make short. Nothing may have been left out yet, and nothing is afterwards.
//
// First it strikes each entry that exceeds all that its source could ever hold. Then each account
// that is still short must give up debits that cover its lack. An entry debits one cash account and
// one securities account, so either kind's losses can be added up, but not the two together.
func (d *draft) findFloor(short []int32, work *meter) floor {
	f := floor{impossible: make([]bool, len(d.entries))}
	struck, suspects := d.strike(short, f.impossible, work)
	var needed [2]Sum
	for _, a := range suspects {
		if d.balance[a].Negative() {
			need := d.leastCover(a, work)
			f.needs = append(f.needs, transfer{from: a, amount: need})
			needed[d.side(a)] = needed[d.side(a)].Plus(need)
		}
	}
	work.step(len(suspects) + 2*len(struck))
	for _, i := range struck {
		f.struck = f.struck.Plus(d.entries[i].value())
		d.flip(i)
	}
	f.lost = f.struck.Add(greater(needed[payment], needed[delivery]))
	return f
}

// strike leaves out the entries that exceed their source's funds and all its
// possible credits together. It returns them, and every account that has been short.
func (d *draft) strike(short []int32, impossible []bool, work *meter) (struck, suspects []int32) {
	scans, queued := make([]uint8, len(d.accounts)), make([]bool, len(d.accounts))
	queue := slices.Clone(short)
	for _, a := range short {
		queued[a] = true
	}
	for k := 0; k < len(queue); k++ {
		a := queue[k]
		queued[a] = false
		if scans[a] == 0 {
			suspects = append(suspects, a)
		}
		scans[a]++
		side, debits := d.side(a), d.debits(a)
		most, largest := d.balance[a], int64(0)
		for _, i := range debits {
			if !d.out[i] {
				amount := d.entries[i][side].amount
				most = most.Plus(amount)
				largest = max(largest, amount)
			}
		}
		work.look(looksPerStep + 2*len(debits))
		limit := most.Capped()
		if largest <= limit {
			continue
		}
		for _, i := range debits {
			if d.out[i] || d.entries[i][side].amount <= limit {
				continue
			}
			d.flip(i)
			impossible[i] = true
			struck = append(struck, i)
			for _, t := range &d.entries[i] {
				if d.balance[t.to].Negative() && !queued[t.to] && scans[t.to] < maxScans {
					queued[t.to] = true
					queue = append(queue, t.to)
				}
			}
		}
	}
	return struck, suspects
}

// leastCover returns a value that a short account must give up, at the least, to end its lack.
// It gives up either one debit that is large enough, or several smaller ones.
func (d *draft) leastCover(a int32, work *meter) int64 {
	lack := -d.balance[a].Capped()
	if d.side(a) == payment {
		return lack
	}
	single, smaller := int64(math.MaxInt64), int64(0)
	var cheapest *entry // by the unit, among the smaller ones
	for _, i := range d.debits(a) {
		e := &d.entries[i]
		switch quantity := e[delivery].amount; {
		case d.out[i]:
		case quantity >= lack:
			single = min(single, e.value())
		default:
			smaller = cappedAdd(smaller, quantity)
			if cheapest == nil || product(e.value(), cheapest[delivery].amount).Less(product(cheapest.value(), quantity)) {
				cheapest = e
			}
		}
	}
	work.look(2 * len(d.debits(a)))
	if smaller < lack {
		return single
	}
	return cappedMulDiv(lack, cheapest.value(), cheapest[delivery].amount, single)
}

// leastLostAt turns a price for each account, in 1/one of a cent for a unit, into a true bound.
// With accounts priced instead of enforced, a choice is worth at most the funds at those prices, plus
// the profit of each entry that makes one. That holds for any prices that are not negative.
// It returns zero if a product is so large that the total could overflow.
func (s *solver) leastLostAt(prices []int64, impossible []bool) Sum {
	const mostHigh = 1 << 30
	var lost Sum
	var high int64
	at := func(account int32, amount int64) Sum {
		worth := product(prices[account], amount)
		high |= worth.hi
		return worth
	}
	s.step(len(s.entries) + len(prices))
	for a, held := range s.held {
		if prices[a] > 0 && !held.Exact() {
			return Sum{}
		}
		lost = lost.Sub(at(int32(a), held.Capped()))
	}
	for i := range s.entries {
		e := &s.entries[i]
		loss := product(e.value(), one)
		if !impossible[i] {
			var charge Sum
			for _, t := range e {
				charge = charge.Add(at(t.from, t.amount)).Sub(at(t.to, t.amount))
			}
			if charge.Less(loss) {
				loss = charge
			}
		}
		lost = lost.Add(loss)
	}
	if high >= mostHigh || lost.Negative() {
		return Sum{}
	}
	return lost.shiftedRight(oneBits)
}
