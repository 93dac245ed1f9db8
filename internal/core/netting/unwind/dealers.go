package unwind

import (
	"cmp"
	"slices"
	"sort"
)

const (
	// gatheringRounds bounds how often the dealers take back what others can spare.
	gatheringRounds = 12
	// evenTries is how often a dealer overshoots and comes back, in search of its exact amount.
	evenTries = 8
)

// deal chooses with the help of the dealers. It reports false if it has left one of them short.
func (c *choice) deal() (fits bool) {
	slices.SortStableFunc(c.dealers, func(a, b uint32) int { return cmp.Compare(c.accounts[a/2].deliveries, c.accounts[b/2].deliveries) })
	c.ranks = make([]int32, len(c.levels))
	for i, node := range c.dealers {
		c.ranks[node] = int32(i + 1)
	}
	c.mend()
	c.flow()
	for round := 0; c.pool() < 0; round++ {
		if round == gatheringRounds {
			return false
		}
		c.gather(round)
		c.mend()
	}
	for i := range c.stretches {
		if s := &c.stretches[i]; !s.out && s.length == 1 && deals(s.to) && s.quantity <= min(-c.levels[s.from], c.levels[s.to]) {
			c.flip(s)
		}
	}
	c.look(len(c.stretches))

	// Each dealer in turn evens out with those that are busier, and leaves them no less than nothing together. If all can, the busiest is not short.
	pool := c.pool()
	for _, node := range c.dealers {
		if c.levels[node] < 0 {
			pool += c.shedOnOthers(node)
		}
		c.even(node, max(0, pool))
		pool -= c.levels[node]
	}
	return c.relayAll()
}

// pool returns what the dealers have together.
func (c *choice) pool() (sum int64) {
	for _, node := range c.dealers {
		sum += c.levels[node]
	}
	return sum
}

// shedOnOthers has a short dealer leave out single deliveries to accounts that can spare them, and do not deal. It returns their sum.
func (c *choice) shedOnOthers(node uint32) (sum int64) {
	for _, index := range c.from.of(node) {
		if s := &c.stretches[index]; !s.out && s.length == 1 && !deals(s.to) && s.quantity <= min(-c.levels[node], c.levels[s.to]) {
			c.flip(s)
			sum += s.quantity
		}
	}
	c.look(len(c.from.of(node)))
	return sum
}

// gather leaves out stretches that end at other accounts, until the dealers lack nothing together. Each round is less particular than the last.
func (c *choice) gather(round int) {
	lack := -c.pool()
	// Coming from a dealer that is not short, a stretch costs about one more delivery, since the dealers must pass it on.
	for _, longest := range []uint32{1, 2, 3, 4, 6, 12, longStretch << 20} {
		for _, direct := range []bool{true, false} {
			for i := 0; i < len(c.stretches) && lack > 0 && c.stretches[i].length <= longest; i++ {
				s := &c.stretches[i]
				spare := c.levels[s.to]
				switch {
				case s.out || deals(s.to) || spare <= 0:
				case direct && s.quantity > -c.levels[s.from]:
				case round == 0 && !deals(s.from) || s.quantity>>(round*(round+1)/2) > lack:
				case s.quantity <= spare || round >= gatheringRounds/3 && spare > c.held[s.to]:
					c.flip(s)
					lack -= min(spare, s.quantity)
				}
			}
			c.look(len(c.stretches))
		}
	}
}

// even brings a dealer's level to between zero and the most, by stretches that it shares with busier ones, or as near as it can.
func (c *choice) even(node uint32, most int64) {
	if c.levels[node] >= 0 && c.levels[node] <= most {
		return
	}
	var shared []*stretch
	for _, list := range [...][]uint32{c.from.of(node), c.to.of(node)} {
		for _, index := range list {
			if s := &c.stretches[index]; max(c.ranks[s.from], c.ranks[s.to]) > c.ranks[node] {
				shared = append(shared, s)
			}
		}
		c.look(len(list))
	}
	e := evener{choice: c, node: node, most: most, shared: shared}
	for try := range evenTries {
		e.approach()
		if e.gap() == 0 || e.finish() {
			return
		}
		if try < evenTries-1 {
			e.overshoot(try)
		}
	}
}

// An evener is one call of even.
type evener struct {
	*choice
	node   uint32
	most   int64
	shared []*stretch
	// pinned is the stretch that has overshot, and is not flipped back at once.
	pinned *stretch
}

// gap returns the least change that would do.
func (e *evener) gap() int64 { return min(max(0, e.levels[e.node]), e.most) - e.levels[e.node] }

// effect returns what flipping a stretch adds to the dealer's level.
func (e *evener) effect(s *stretch) int64 {
	if (s.from == e.node) != s.out {
		return s.quantity
	}
	return -s.quantity
}

func cost(s *stretch) int64 {
	if s.out {
		return -s.cash
	}
	return s.cash
}

// approach flips what goes the right way, and not too far: first what is out, then what helps the other dealer too, and then anything.
func (e *evener) approach() {
	for pass := 0; pass < 3 && e.gap() != 0; pass++ {
		for _, s := range e.shared {
			gap, effect := e.gap(), e.effect(s)
			other := e.levels[s.beside(e.node)]
			switch {
			case gap == 0 || s == e.pinned || (gap > 0) != (effect > 0) || s.quantity > max(gap, -gap):
			case pass == 0 && !s.out:
			case pass == 1 && (s.length > 2 || effect > 0 && other < effect || effect < 0 && other > effect):
			default:
				e.flip(s)
			}
		}
		e.look(len(e.shared))
	}
}

// finish looks for the cheapest one or two stretches that close the gap.
func (e *evener) finish() (done bool) {
	type option struct {
		effect, cost int64
		*stretch
	}
	options := make([]option, 1, 1+len(e.shared))
	for _, s := range e.shared {
		options = append(options, option{effect: e.effect(s), cost: cost(s), stretch: s})
	}
	slices.SortStableFunc(options, func(a, b option) int { return cmp.Or(cmp.Compare(a.effect, b.effect), cmp.Compare(a.cost, b.cost)) })
	options = slices.CompactFunc(options, func(a, b option) bool { return a.effect == b.effect })
	e.Steps += 2 * int64(len(e.shared))
	var best [2]option
	for _, a := range options {
		low := -e.levels[e.node] - a.effect
		at := sort.Search(len(options), func(i int) bool { return options[i].effect >= low })
		if e.gap() < 0 {
			at = sort.Search(len(options), func(i int) bool { return options[i].effect > low+e.most }) - 1
		}
		if at < 0 || at == len(options) {
			continue
		}
		if b := options[at]; b.stretch != a.stretch && b.effect >= low && b.effect <= low+e.most && (!done || a.cost+b.cost < best[0].cost+best[1].cost) {
			best = [2]option{a, b}
			done = true
		}
	}
	for _, o := range best {
		if o.stretch != nil {
			e.flip(o.stretch)
		}
	}
	return done
}

// overshoot flips one of the smallest stretches that go the right way, and another one at each try.
func (e *evener) overshoot(try int) {
	var right []*stretch
	for _, s := range e.shared {
		if s != e.pinned && (e.gap() > 0) == (e.effect(s) > 0) {
			right = append(right, s)
		}
	}
	if len(right) > 0 {
		slices.SortStableFunc(right, func(a, b *stretch) int { return cmp.Compare(a.quantity, b.quantity) })
		e.pinned = right[try/2%len(right)]
		e.flip(e.pinned)
	}
	e.Steps += int64(len(e.shared))
}
