package search

import (
	"math"
	"math/bits"
	"slices"
)

const (
	// A spell has spellShare steps for each item, up to fullCore items, and leastSpell more.
	spellShare = 16
	leastSpell = 20_000
	// patience is the steps before which annealing never gives up. They take a few milliseconds, and a small core may win late.
	patience = 200_000
	// judgedSpells is how many spells in a row must have won too little, for annealing to stop.
	judgedSpells = 2
	// openingHeat is the part of an item's worth, in 1/one, that the first exchanges of a spell may lose.
	openingHeat = one * 3 / 100
	// An exchange stops mending at maxMendedChain flips, and filling at maxFilledChain.
	maxMendedChain = 24
	maxFilledChain = 200
	// exchangeWindow is how many lines of each list it weighs to mend a pot, and fillWindow how many to fill one.
	exchangeWindow = 12
	fillWindow     = 64
	// smallFills is how often, out of eight times, cash that has been freed goes to small items first.
	smallFills = 3
)

// An annealer tries exchanges all over a core whose choice fits.
type annealer struct {
	*core
	chain   []int32 // the items flipped in this exchange
	inChain []bool
	drains  []int32 // the pots that this exchange may have made short
	gain    int64

	starts []int32 // the items at which exchanges start
	at     int     // where in starts the next one is drawn
	credit []int64 // by pair of members: the steps that it may still spend
	won    winnings
}

// winnings are the cash and the number of items that exchanges have added to the choice.
type winnings struct{ cash, count int64 }

// anneal makes exchanges, a spell at a time, for at most so many steps.
// It stops once the last few spells have together won no more than some cash, and no more than some items.
func (c *core) anneal(steps int64, tooLittle winnings) {
	if steps <= 0 {
		return
	}
	c.openPrices(6*one, 40)
	x := annealer{core: c, inChain: make([]bool, len(c.items)), starts: c.seeds(), credit: make([]int64, len(c.items))}
	length := leastSpell + spellShare*int64(min(len(c.items), fullCore))
	var history []winnings
	began := c.steps()
	for end := began + steps; c.steps() < end; {
		history = append(history, x.won)
		x.spell(min(length, end-c.steps()))
		before := history[max(0, len(history)-judgedSpells)]
		if c.steps()-began >= patience && x.won.cash-before.cash <= tooLittle.cash && x.won.count-before.count <= tooLittle.count {
			return
		}
	}
}

// spell spends so many steps on exchanges. It accepts a small loss, less and less so as the steps
// run out, which lets it leave a choice that no single exchange improves.
func (x *annealer) spell(steps int64) {
	// A pair of members may spend the steps that its own items bring, and a little of the others'.
	for k := range x.items {
		x.credit[x.items[k].pair] += steps / int64(len(x.items))
	}
	x.look(len(x.items))
	for end := x.steps() + steps; x.steps() < end; x.at = (x.at + 1) % len(x.starts) {
		x.look(4)
		k := x.starts[max(0, min(len(x.starts)-1, x.at+x.draw(64)-32))]
		it := &x.items[k]
		// An item that is kept starts an exchange only now and then, and only if it uses something scarce.
		if x.kept[k] && (x.draw(4) != 0 || x.pots[it.pot[0]].price+x.pots[it.pot[2]].price == 0) {
			continue
		}
		if x.credit[it.pair] < -steps/16 {
			continue
		}
		began := x.steps()
		x.exchange(k, openingHeat*(end-began)/steps)
		x.credit[it.pair] -= x.steps() - began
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
	worth, before := x.items[first].worth, x.won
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
	if !accepted {
		x.won = before
	}
}

func (x *annealer) extend(k int32) {
	slots := x.drained(k)
	x.drains = append(x.drains, x.items[k].pot[slots[0]], x.items[k].pot[slots[1]])
	x.chain = append(x.chain, k)
	x.inChain[k] = true
	x.won.cash += x.direction(k) * x.items[k].cash
	x.won.count += x.direction(k)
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
			if slot < 2 && len(debits) > fillWindow && x.draw(8) < smallFills {
				start := max(0, len(debits)-fillWindow-x.draw(len(debits)*3/4))
				for _, l := range slices.Backward(debits[start : start+fillWindow]) {
					x.keepIfFits(l.item)
				}
				debits = debits[x.firstUpTo(debits, own.level):]
			}
			for _, l := range debits[:min(len(debits), fillWindow)] {
				x.keepIfFits(l.item)
			}
		}
	}
}

func (x *annealer) keepIfFits(k int32) {
	x.looks++
	if !x.kept[k] && k != x.chain[0] && x.fits(k) {
		x.extend(k)
	}
}
