package search

import "math"

// mend ends the lack that a dive has left, by an auction like the quick search's. It opens at the
// relaxation's prices, so lack drains towards the pots that can best bear it. It stops at the given step,
// and reports whether no pot is short.
func (c *core) mend(limit int64) bool {
	c.openPrices(one*3/2, 50)
	queued, flips := make([]bool, len(c.pots)), make([]uint8, len(c.items))
	var short, next []int32
	for p := range int32(len(c.pots)) {
		if c.pots[p].level < 0 {
			short = append(short, p)
			queued[p] = true
		}
	}
	mended := true
	for len(short) > 0 {
		for _, p := range short {
			own := &c.pots[p]
			queued[p] = false
			c.step(1)
			if own.level >= 0 {
				continue
			}
			if c.steps() >= limit {
				return false
			}
			k, paid := c.bid(p, flips, mendingWindow)
			if k < 0 {
				k, paid = c.bid(p, flips, math.MaxInt)
			}
			if k < 0 {
				mended = false
				continue
			}
			c.flip(k)
			flips[k] = min(flips[k]+1, maxMendingFlips)
			own.lacking = max(own.lacking, min(paid, own.lacking+own.lacking/8+one/8))
			own.lacking = min(own.lacking+one/50, maxPrice)
			for _, other := range c.items[k].pot {
				if c.pots[other].level < 0 && !queued[other] {
					queued[other] = true
					next = append(next, other)
				}
			}
		}
		short, next = next, short
		next = next[:0]
	}
	return mended
}

const (
	// mendingWindow is how many lines of each of its lists a pot weighs for one bid.
	mendingWindow = 128
	// maxMendingFlips is how often an item may be flipped and still be put back.
	maxMendingFlips = 200
)

// bid returns the flip that costs a short pot least for a cent of its lack, and that cost. It returns -1 if it sees none.
func (c *core) bid(p int32, flips []uint8, width int) (best int32, paid int64) {
	own := &c.pots[p]
	lack, price := -own.level, own.lacking
	own.lacking = 0 // Its own relief is the divisor, and must not count twice.
	best = -1
	paid = math.MaxInt64
	for kind := range 2 {
		for _, lines := range c.sample(c.list(p, kind), lack, width) {
			for _, l := range lines {
				if c.kept[l.item] != (kind == debitLines) || kind == creditLines && flips[l.item] >= maxMendingFlips {
					continue
				}
				rate := c.cost(l.item) << oneBits / min(lack, l.amount)
				if rate < paid {
					best = l.item
					paid = rate
				}
			}
		}
	}
	own.lacking = price
	return best, paid
}

// retreat ends whatever lack remains by giving items the fates that they have in a choice that fits.
// A short pot always has such an item that helps it, and no item is flipped twice. It takes the smallest first.
func (c *core) retreat(fitting []bool) {
	var short []int32
	left := make([]int32, 2*len(c.pots)) // by list: how many lines it has yet to look at
	for p := range int32(len(c.pots)) {
		short = append(short, p)
		left[2*p] = int32(len(c.list(p, debitLines)))
		left[2*p+1] = int32(len(c.list(p, creditLines)))
	}
	for n := 0; n < len(short); n++ {
		p := short[n]
		c.look(2)
		for kind := range 2 {
			list, at := c.list(p, kind), &left[2*int(p)+kind]
			for ; c.pots[p].level < 0 && *at > 0; *at-- {
				c.look(1)
				k := list[*at-1].item
				if c.kept[k] == fitting[k] || c.kept[k] != (kind == debitLines) {
					continue
				}
				for _, slot := range c.drained(k) {
					short = append(short, c.items[k].pot[slot])
				}
				c.flip(k)
			}
		}
	}
}
