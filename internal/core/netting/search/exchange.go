package search

import (
	"math"
	"slices"
)

const (
	// maxChain is the most entries that one exchange flips to make room.
	maxChain = 32
	// Exchanges start with a step for each obligation kept. Gaining the value of an
	// average purchase earns stepsPerGain more, up to maxExchangeSteps for each one
	// kept. So locks wait only while the search is paying.
	maxExchangeSteps = 4
	stepsPerGain     = 3000
)

// An exchanger tries exchanges one after another.
type exchanger struct {
	*solver
	chain   []int32 // the entries flipped in this exchange
	inChain []bool  // by entry
	lacking []int32 // accounts that this exchange may have made short
	gain    Sum
	share   int64 // the step at which exchanges have spent their share of the budget
}

// exchange forces each left-out entry back in turn, oldest first, and keeps the
// result if it is worth more. That finds two small obligations to replace one
// large, and pairs and rings that only fit together.
func (s *solver) exchange() {
	n := int64(min(len(s.entries)-len(s.excluded()), largeBook))
	budget, limit := s.weighed+leastSteps+n, s.weighed+leastSteps+maxExchangeSteps*n
	x := exchanger{solver: s, inChain: make([]bool, len(s.entries))}
	x.share = min(s.limit, s.steps()+exchangeShare*(leastSteps+int64(len(s.entries))))
	opening := leastSteps + n
	tabs := map[uint64]tab{} // by pair of members
	for gained := true; gained; {
		gained = false
		for i := range s.excludedByAge {
			if s.weighed >= min(budget, limit) || s.steps() >= x.share {
				return
			}
			if !s.out[i] {
				continue
			}
			cash := s.entries[i][payment]
			pair := s.entries[i].pair()
			s.step(1)
			t := tabs[pair]
			if t.closed(opening) {
				continue
			}
			began, earned := s.weighed, int64(0)
			if !s.hopeless(i) && x.try(i) {
				gained = true
				earned = cappedMulDiv(x.gain.Capped(), stepsPerGain, max(s.averagePurchase(cash.from), s.averagePurchase(cash.to)), limit)
				budget = min(budget+earned, limit)
			}
			t.spent += s.weighed - began
			t.wasted = max(0, t.wasted+s.weighed-began-earned)
			tabs[pair] = t
		}
	}
}

// A tab counts the steps that exchanges have spent on the entries between two members.
// Without it, a heap of old entries would use up the search before anybody else's turn.
type tab struct {
	spent  int64
	wasted int64 // the part that gains have not earned back
}

// closed reports whether the pair gets no more exchanges, given the steps with which exchanges start.
func (t tab) closed(opening int64) bool { return t.spent > opening || t.wasted > opening/8 }

// averagePurchase is the yardstick for a gain. It is a party's own, for
// anybody can inflate the average of a whole book with two wash trades.
func (s *solver) averagePurchase(member int32) int64 {
	return max(1, s.outflow[member]/int64(max(1, len(s.debits(member)))))
}

// hopeless reports whether one of a left-out entry's sources could not cover it,
// and has nothing to leave out or put back that would help.
func (s *solver) hopeless(i int32) bool {
	s.weighed++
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
	x.chain = x.chain[:0]
	x.lacking = x.lacking[:0]
	x.gain = Sum{}
	x.extend(i)
	if x.mend(-x.entries[i].value() / 4) {
		x.fill()
		gained = Sum{}.Less(x.gain)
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
	x.chain = append(x.chain, i)
	x.inChain[i] = true
	e := &x.entries[i]
	if x.out[i] {
		x.gain = x.gain.Plus(-x.worthOf(i))
		x.lacking = append(x.lacking, e[delivery].to, e[payment].to)
	} else {
		x.gain = x.gain.Plus(x.worthOf(i))
		x.lacking = append(x.lacking, e[delivery].from, e[payment].from)
	}
}

// mend extends the chain until no account is short. It gives up once the gain
// is below the floor, since fill seldom makes up for much.
func (x *exchanger) mend(floor int64) bool {
	for {
		x.look(2 * len(x.lacking))
		x.lacking = slices.DeleteFunc(x.lacking, func(a int32) bool { return !x.short(a) })
		if len(x.lacking) == 0 {
			return true
		}
		if len(x.chain) > maxChain || x.gain.Capped() < floor {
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
		x.weighed += int64(len(list) / 8)
		for _, i := range list {
			if x.out[i] == out && !x.inChain[i] {
				if cost := x.cost(i); cost < least || cost == least && out && x.out[best] {
					best = i
					least = cost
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
	for k := 0; k < len(x.chain) && x.steps() < x.share; k++ {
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
			x.weighed += int64(len(debits) / 4)
			for _, i := range slices.Backward(debits) {
				if x.out[i] && !x.inChain[i] && x.fits(i) {
					x.extend(i)
				}
			}
		}
	}
}
