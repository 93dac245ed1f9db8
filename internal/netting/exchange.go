package netting

import (
	"math"
	"slices"
)

const (
	// maxChain is the most entries that one exchange flips to make room.
	maxChain = 32
	// Exchanges start with a step for each obligation kept. Gaining the value of an
	// average obligation earns stepsPerGain more, up to maxExchangeSteps for each one
	// kept. So locks wait only while the search is paying.
	maxExchangeSteps = 4
	stepsPerGain     = 3000
)

// An exchanger tries exchanges one after another.
type exchanger struct {
	*search
	chain   []int32 // the entries flipped in this exchange
	inChain []bool  // by entry
	lacking []int32 // accounts that this exchange may have made short
	gain    sum
}

// exchange forces each left-out entry back in turn, oldest first, and keeps the
// result if it is worth more. That finds two small obligations to replace one
// large, and pairs and rings that only fit together.
func (s *search) exchange() {
	total := s.value
	for _, i := range s.leftOut() {
		total = total.plus(-s.entries[i].value())
	}
	average := max(1, total.capped()/int64(len(s.entries)))
	n := int64(min(len(s.entries)-len(s.leftOut()), largeBook))
	budget, limit := s.steps+leastSteps+n, s.steps+leastSteps+maxExchangeSteps*n
	x := exchanger{search: s, inChain: make([]bool, len(s.entries))}
	for gained := true; gained; {
		gained = false
		for i := range s.leftOutByAge {
			if s.steps >= min(budget, limit) {
				return
			}
			if s.out[i] && !s.hopeless(i) && x.try(i) {
				gained = true
				budget = cappedAdd(budget, cappedMulDiv(x.gain.capped(), stepsPerGain, average, limit))
			}
		}
	}
}

// hopeless reports whether one of a left-out entry's sources could not cover it,
// and has nothing to leave out or put back that would help.
func (s *search) hopeless(i int32) bool {
	s.steps++
	for _, t := range &s.entries[i] {
		from := &s.standings[t.from]
		if !s.covered(t) && from.creditsOut == 0 && int(from.debitsOut) == len(s.debits(t.from)) {
			return true
		}
	}
	return false
}

// try makes one exchange around a left-out entry, or changes nothing.
func (x *exchanger) try(i int32) (gained bool) {
	x.chain, x.lacking, x.gain = x.chain[:0], x.lacking[:0], sum{}
	x.extend(i)
	if x.mend(-x.entries[i].value() / 4) {
		x.fill()
		gained = sum{}.less(x.gain)
	}
	for _, j := range x.chain {
		x.inChain[j] = false
		if !gained {
			x.flip(j)
		}
	}
	return gained
}

// extend flips an entry as part of the exchange.
func (x *exchanger) extend(i int32) {
	x.flip(i)
	x.chain, x.inChain[i] = append(x.chain, i), true
	e := &x.entries[i]
	if x.out[i] {
		x.gain, x.lacking = x.gain.plus(-e.value()), append(x.lacking, e[delivery].to, e[payment].to)
	} else {
		x.gain, x.lacking = x.gain.plus(e.value()), append(x.lacking, e[delivery].from, e[payment].from)
	}
}

// mend extends the chain until no account is short. It gives up once the gain
// is below the floor, since fill seldom makes up for much.
func (x *exchanger) mend(floor int64) bool {
	for {
		x.lacking = slices.DeleteFunc(x.lacking, func(a int32) bool { return !x.short(a) })
		if len(x.lacking) == 0 {
			return true
		}
		if len(x.chain) > maxChain || x.gain.capped() < floor {
			return false
		}
		// The account with the fewest choices goes first, to fail early.
		a := slices.MinFunc(x.lacking, func(a, b int32) int { return len(x.debits(a)) - len(x.debits(b)) })
		i := x.cheapest(a)
		if i < 0 {
			return false
		}
		x.extend(i)
	}
}

// cheapest returns the flip that best mends a short account, or -1 if it sees none.
func (x *exchanger) cheapest(a int32) int32 {
	own := &x.standings[a]
	best, least := int32(-1), int64(math.MaxInt64)
	weigh := func(list []int32, out bool) {
		x.steps += int64(len(list) / 8)
		for _, i := range list {
			if x.out[i] == out && !x.inChain[i] {
				if cost := x.cost(i); cost < least || cost == least && out && x.out[best] {
					best, least = i, cost
				}
			}
		}
	}
	weigh(slide(x.debits(a), &own.nextDebit, window), false)
	if own.creditsOut > 0 {
		weigh(slide(x.credits(a), &own.nextCredit, 4*window), true)
	}
	return best
}

// fill puts back what now fits at the accounts that the chain has credited.
func (x *exchanger) fill() {
	for k := 0; k < len(x.chain); k++ {
		for _, t := range &x.entries[x.chain[k]] {
			a := t.to
			if x.out[x.chain[k]] {
				a = t.from
			}
			// An account that was never short is seldom what holds an entry back.
			if !x.wanting[a] || x.standings[a].debitsOut == 0 {
				continue
			}
			debits := slide(x.debits(a), &x.standings[a].nextDebit, 4*window)
			x.steps += int64(len(debits) / 4)
			for _, i := range slices.Backward(debits) {
				if x.out[i] && !x.inChain[i] && x.fits(i) {
					x.extend(i)
				}
			}
		}
	}
}
