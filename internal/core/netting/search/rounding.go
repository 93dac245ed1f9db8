package search

import "math"

// impliedPostings is the most entries that an account may have, for a decision's consequences to be followed through it.
const impliedPostings = 128

// A fate is what the priced search has decided about an entry.
type fate uint8

const (
	undecided fate = iota
	keptFate
	outFate
)

// round decides the stakes of at least some size, keeps those whose sources cannot be short, and closes all that are decided.
// A section that has spent its share rounds all its stakes, and follows no consequences.
func (c *section) round(least int64) {
	share := leastSteps + roundingShare*int64(c.own.entries.len())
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
		if c.fates[k.entry] == undecided && c.gauges[k.payer].inverse|c.gauges[k.source].inverse == 0 {
			c.fates[k.entry] = keptFate
			c.lower(k.entry, 1)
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
