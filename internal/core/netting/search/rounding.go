package search

import (
	"math"
	"slices"
)

// impliedPostings is the most entries that an account may have, for a decision's consequences to be followed through it.
const impliedPostings = 128

// leastRedealt is the fewest like deliveries whose fates are dealt again. A buyer with fewer may be too small to bear the difference in cash.
const leastRedealt = 4

// The prices leave no doubt about a stake that gains or loses sureProfit for a cent. It is slight
// in an account whose open stakes come to slightPart times its size.
const (
	sureProfit = one / 2
	slightPart = 128
)

// A fate is what the priced search has decided about an entry.
type fate uint8

const (
	undecided fate = iota
	keptFate
	outFate
)

func (c *section) share() int64 {
	return min(leastSteps+roundingShare*int64(c.own.entries.len()), c.mostSteps)
}

// round decides the stakes of at least some size, and those whose fates are plain, and closes all that are decided.
// A section that has spent its share rounds all its stakes, and follows no consequences.
func (c *section) round(least int64) {
	share := c.share()
	if c.steps() > share {
		least = 0
	}
	c.look(2 * len(c.stakes))
	for n := range c.stakes {
		k := &c.stakes[n]
		if k.size < least || c.fates[k.entry] != undecided {
			continue
		}
		suggested, opposite := outFate, keptFate
		if k.fraction >= one/2 {
			suggested, opposite = opposite, suggested
		}
		if c.steps() > share {
			c.assign(k.entry, suggested)
		} else if !c.try(k.entry, suggested) && !c.try(k.entry, opposite) {
			c.assign(k.entry, outFate)
		}
		c.trail = c.trail[:0]
	}
	open := 0
	c.largest = 0
	for n := range c.stakes {
		k := &c.stakes[n]
		if c.fates[k.entry] == undecided {
			if f := c.foregone(k); f != undecided {
				c.fates[k.entry] = f
				c.lower(k.entry, 1)
			}
		}
		if c.fates[k.entry] != undecided {
			c.post(k, -1)
			continue
		}
		c.largest = max(c.largest, k.size)
		c.stakes[open] = *k
		open++
	}
	c.stakes = c.stakes[:open]
}

// foregone returns the fate of a stake that need not wait for its tier. Either its sources cannot be short,
// or the prices leave no doubt about it, and all its accounts have plenty of other stakes to make up for a rounding.
func (c *section) foregone(k *stake) fate {
	payer, payee := &c.gauges[k.payer], &c.gauges[k.payee]
	source, target := &c.gauges[k.source], &c.gauges[k.target]
	if payer.inverse|source.inverse == 0 {
		return keptFate
	}
	slight := func(g *gauge) bool { return g.inverse == 0 || g.open > slightPart*k.size }
	if c.awake == nil || !slight(source) || !slight(target) || !slight(payer) || !slight(payee) {
		return undecided
	}
	switch profit := k.profit(payee.price()-payer.price(), source.price(), target.price()); {
	case k.fraction == one && profit > sureProfit:
		return keptFate
	case k.fraction == 0 && profit < -sureProfit:
		return outFate
	}
	return undecided
}

// lowered returns the account in a transfer that can reach less because of its entry's fate.
func (t *transfer) lowered(f fate) int32 {
	if f == keptFate {
		return t.from
	}
	return t.to
}

func (c *section) assign(i int32, f fate) {
	c.fates[i] = f
	c.trail = append(c.trail, i)
	c.lower(i, 1)
}

// lower counts an entry's fate in what its accounts can reach, or with a sign of -1 undoes that. A reach that is capped stays so.
func (c *section) lower(i int32, sign int64) {
	for side := range c.entries[i] {
		t := &c.entries[i][side]
		if g := c.gaugeOf(t.lowered(c.fates[i])); g.most != math.MaxInt64 {
			g.most = SumOf(g.most).Plus(-sign * t.amount).Capped()
		}
	}
	c.step(1)
}

// try decides an entry and all that follows from that. If some account could then not reach zero, it changes nothing.
func (c *section) try(i int32, f fate) bool {
	c.assign(i, f)
	for n := 0; n < len(c.trail); n++ {
		j := c.trail[n]
		for side := range c.entries[j] {
			a := c.entries[j][side].lowered(c.fates[j])
			g := c.gaugeOf(a)
			if g.most < 0 {
				c.undo()
				return false
			}
			if n < maxImplications && g.inverse != 0 && g.reach() <= min(g.largest, c.largest) {
				c.imply(a, g)
			}
		}
	}
	return true
}

func (c *section) undo() {
	for _, i := range c.trail {
		c.lower(i, -1)
		c.fates[i] = undecided
	}
	c.trail = c.trail[:0]
}

// imply leaves out the debits that a small account can no longer afford, and keeps the credits that it cannot do without.
func (c *section) imply(a int32, g *gauge) {
	if len(c.debits(a))+len(c.credits(a)) > impliedPostings {
		return
	}
	side := c.side(a)
	for f, list := range [...][]int32{keptFate: c.credits(a), outFate: c.debits(a)} {
		c.look(len(list))
		for _, i := range list {
			if i >= c.own.entries.start && i < c.own.entries.end && c.fates[i] == undecided && c.entries[i][side].amount > g.most {
				c.assign(i, fate(f))
			}
		}
	}
}

// keepOldest deals the fates again among deliveries of one quantity between the same two accounts, so that the oldest are kept.
// That moves no securities, and little cash. The exchanges by age would come to the same, but only as fast as dealers
// who have nothing to spare could pass the differences round, and each of their rounds reads the whole book.
func (c *section) keepOldest() {
	var classes []int32 // by debit, oldest first
	var kept, sizes []int32
	for a := c.own.accounts.start; a < c.own.accounts.end; a++ {
		debits := c.debits(a)
		if len(debits) < manyDebits || !slices.ContainsFunc(debits, func(i int32) bool { return c.fates[i] == outFate }) {
			continue
		}
		c.step(len(debits))
		numbers, unit := map[transfer]int32{}, c.gaugeOf(a).unit
		classes = classes[:0]
		kept = append(kept[:0], 0)
		sizes = append(sizes[:0], 0)
		for _, i := range slices.Backward(debits) {
			e, class := &c.entries[i], int32(0)
			// One at an odd price is in class 0, and keeps its fate.
			if usual := product(unit, e[delivery].amount).Capped(); max(usual-e.value(), e.value()-usual) <= usual/32 {
				class = numbers[e[delivery]]
				if class == 0 {
					class = int32(len(kept))
					numbers[e[delivery]] = class
					kept = append(kept, 0)
					sizes = append(sizes, 0)
				}
				sizes[class]++
			}
			classes = append(classes, class)
			if c.fates[i] == keptFate {
				kept[class]++
			}
		}
		for n, class := range classes {
			if i := debits[len(debits)-1-n]; sizes[class] >= leastRedealt {
				c.fates[i] = outFate
				if kept[class] > 0 {
					c.fates[i] = keptFate
				}
				kept[class]--
			}
		}
	}
}
