package search

import (
	"math"
	"math/bits"
)

const (
	// openingHeat is the part of an item's worth, in 1/one, that the first exchanges may lose.
	openingHeat = one * 6 / 100
	// An exchange stops mending at maxMendedChain flips, and filling at maxFilledChain.
	maxMendedChain = 24
	maxFilledChain = 200
	// exchangeWindow is how many lines of each list it weighs to mend a pot, and fillWindow how many to fill one.
	exchangeWindow = 12
	fillWindow     = 64
)

// An annealer tries exchanges all over a core whose choice fits.
type annealer struct {
	*core
	chain   []int32 // the items flipped in this exchange
	inChain []bool
	drains  []int32 // the pots that this exchange may have made short
	gain    int64
}

// anneal spends so many steps on exchanges. It accepts a small loss, less and less so as the steps
// run out, which lets it leave a choice that no single exchange improves.
func (c *core) anneal(steps int64) {
	if steps <= 0 {
		return
	}
	c.openPrices(6*one, 40)
	x := annealer{core: c, inChain: make([]bool, len(c.items))}
	seeds := c.seeds()
	// A pair of members may spend the steps that its own items bring, and a little of the others'.
	credit := make([]int64, len(c.items))
	for k := range c.items {
		credit[c.items[k].pair] += steps / int64(len(c.items))
	}
	end := c.steps() + steps
	for at := 0; c.steps() < end; at = (at + 1) % len(seeds) {
		c.look(4)
		k := seeds[max(0, min(len(seeds)-1, at+c.draw(64)-32))]
		it := &c.items[k]
		// An item that is kept starts an exchange only now and then, and only if it uses something scarce.
		if c.kept[k] && (c.draw(4) != 0 || c.pots[it.pot[0]].price+c.pots[it.pot[2]].price == 0) {
			continue
		}
		if credit[it.pair] < -steps/64 {
			continue
		}
		began := c.steps()
		x.exchange(k, openingHeat*(end-began)/steps)
		credit[it.pair] -= c.steps() - began
	}
}

// seeds lists the items at which exchanges start, each about as often as the square root of its worth.
// They are in the core's order, so that one exchange after another stays within a security.
func (c *core) seeds() (seeds []int32) {
	weight := func(k int) int64 {
		worth := min(c.items[k].worth, 1024*c.typical)
		root := int64(1) << (bits.Len64(uint64(worth)) / 2)
		return (root + worth/root + 1) / 2
	}
	var total int64
	for k := range c.items {
		total += weight(k)
	}
	mean := total / int64(len(c.items))
	owed := mean
	for k := range c.items {
		for owed += weight(k); owed >= mean; owed -= mean {
			seeds = append(seeds, int32(k))
		}
	}
	c.step(2 * len(c.items))
	return seeds
}

// exchange flips one item, mends what that breaks and fills what it frees. It keeps the result
// unless that loses more than a random part of heat, which is in 1/one of the item's worth.
func (x *annealer) exchange(first int32, heat int64) {
	x.chain = x.chain[:0]
	x.drains = x.drains[:0]
	x.gain = 0
	worth := x.items[first].worth
	x.extend(first)
	accepted := x.mend(-worth * 5 / 2)
	if accepted {
		x.fill()
		accepted = x.gain >= -(worth * heat >> oneBits * int64(x.draw(256)) >> 8)
	}
	for _, k := range x.chain {
		x.inChain[k] = false
		if !accepted {
			x.flip(k)
		}
	}
}

func (x *annealer) extend(k int32) {
	slots := x.drained(k)
	x.drains = append(x.drains, x.items[k].pot[slots[0]], x.items[k].pot[slots[1]])
	x.chain = append(x.chain, k)
	x.inChain[k] = true
	x.gain += x.flip(k)
	x.looks += 2
}

// mend extends the chain until no pot is short. It gives up once the gain is below the floor.
func (x *annealer) mend(floor int64) bool {
	// Each exchange has its own idea of how bad it is to mend only a part of a lack.
	haste := int64(8 + x.draw(24))
	for len(x.chain) < maxMendedChain && x.gain > floor {
		// The pot with the fewest choices goes first, to fail early.
		worst := int32(0)
		fewest := int32(math.MaxInt32)
		short := x.drains[:0]
		x.look(len(x.drains))
		for _, p := range x.drains {
			if x.pots[p].level >= 0 {
				continue
			}
			short = append(short, p)
			if lines := x.start[2*p+2] - x.start[2*p]; lines < fewest {
				worst = p
				fewest = lines
			}
		}
		x.drains = short
		if len(short) == 0 {
			return true
		}
		k := x.cheapest(worst, haste)
		if k < 0 {
			return false
		}
		x.extend(k)
	}
	return false
}

// cheapest returns a flip that mends a short pot well, with some noise, or -1 if it sees none.
func (x *annealer) cheapest(p int32, haste int64) int32 {
	own := &x.pots[p]
	lack, price := -own.level, own.lacking
	own.lacking = 0
	best, least := int32(-1), int64(math.MaxInt64)
	for kind := range 2 {
		for _, lines := range x.sample(x.list(p, kind), lack, exchangeWindow) {
			for _, l := range lines {
				if x.kept[l.item] != (kind == debitLines) || x.inChain[l.item] {
					continue
				}
				remaining := price * haste / 16 * min(max(0, lack-l.amount), maxAmount) >> oneBits
				cost := x.cost(l.item) + remaining + l.amount*int64(x.draw(24))>>6
				if cost < least {
					best = l.item
					least = cost
				}
			}
		}
	}
	own.lacking = price
	return best
}

// fill keeps what now fits at the pots that the chain has raised.
func (x *annealer) fill() {
	for n := 0; n < len(x.chain) && len(x.chain) < maxFilledChain; n++ {
		it := &x.items[x.chain[n]]
		slots := x.drained(x.chain[n])
		for _, slot := range [...]int{slots[1], slots[0]} {
			own := &x.pots[it.pot[slot]]
			x.looks++
			// Cash that has no price is seldom what holds an item back.
			if own.level <= 0 || slot < 2 && own.price == 0 {
				continue
			}
			debits := x.list(it.pot[slot], debitLines)
			debits = debits[x.firstUpTo(debits, own.level):]
			debits = debits[:min(len(debits), fillWindow)]
			x.look(len(debits))
			for _, l := range debits {
				if !x.kept[l.item] && l.item != x.chain[0] && x.fits(l.item) {
					x.extend(l.item)
				}
			}
		}
	}
}
