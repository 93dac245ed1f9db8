package search

import (
	"cmp"
	"slices"
)

const (
	// one is the unit of the deep search's fractions and prices.
	oneBits = 16
	one     = 1 << oneBits
	// maxAmount is the largest amount of a core. With maxPrice and maxCore it keeps every
	// total and every estimate of the deep search within 64 bits.
	maxAmount = 1 << 38
	maxPrice  = 64 * one
)

// A core is the part of a book that the deep search may change, in a form that is quick to search.
//
// Securities are counted in cents, at a whole price for a unit that is the account's own. So every
// account's price is on one scale, the levels are still exact, and nobody can move another's scale.
type core struct {
	*meter
	items []item
	kept  []bool // by item
	pots  []pot
	// start says where each pot's debits, and then its credits, begin in lines.
	start []int32
	lines []line
	// typical is the median cash of an item.
	typical int64
	random  uint64
}

// An item is an entry of a core. Its four slots are the buyer's cash, the seller's cash, the seller's
// securities and the buyer's securities. So keeping it debits the even slots and credits the odd ones.
type item struct {
	pot    [4]int32
	amount [4]int64
	// worth is its cash and a bonus, so that of two choices of like value the one with more items wins.
	// The bonus is half of the typical cash, but at most its own.
	cash, worth int64
	entry       int32
	pair        int32 // numbers its two parties
}

// A pot is an account that some choice of items would leave short. The slots of all other accounts
// move an amount of zero in pot 0.
type pot struct {
	level int64
	// lacking and spare are what a cent of lack is thought to cost, and a spare cent to be worth, in 1/one.
	lacking, spare int64
	// price is the fractional solution's price of a cent, in 1/one.
	price   int64
	unit    int64 // cents for each unit of the account
	account int32
}

// A line posts an item to a pot. A pot's lines are sorted with the largest first.
type line struct {
	amount int64
	item   int32
}

// The two lists of a pot's lines.
const (
	debitLines = iota
	creditLines
)

func (c *core) list(p int32, kind int) []line {
	return c.lines[c.start[2*int(p)+kind]:c.start[2*int(p)+kind+1]]
}

// newCore makes a core of some entries, given the accounts that they could leave short.
// Its items begin as the solver has them.
func (s *solver) newCore(entries []int32, atRisk func(account int32) bool) *core {
	c := &core{meter: &s.meter, items: make([]item, len(entries)), kept: make([]bool, len(entries)), pots: make([]pot, 1), random: 1}
	type turnover struct{ cash, units, largest int64 }
	turnovers := []turnover{{}}
	numbers, pairs := make([]int32, len(s.accounts)), map[uint64]int32{}
	sizes := make([]int64, len(entries))
	for k, i := range entries {
		e, it := &s.entries[i], &c.items[k]
		c.kept[k] = !s.out[i]
		sizes[k] = e.value()
		number, known := pairs[e.pair()]
		if !known {
			number = int32(len(pairs))
			pairs[e.pair()] = number
		}
		*it = item{cash: e.value(), entry: i, pair: number}
		for slot, a := range [...]int32{e[payment].from, e[payment].to, e[delivery].from, e[delivery].to} {
			if !atRisk(a) {
				continue
			}
			if numbers[a] == 0 {
				numbers[a] = int32(len(c.pots))
				c.pots = append(c.pots, pot{account: a})
				turnovers = append(turnovers, turnover{})
			}
			amount, t := e[slot/2].amount, &turnovers[numbers[a]]
			it.pot[slot] = numbers[a]
			it.amount[slot] = amount
			*t = turnover{cash: t.cash + e.value(), units: t.units + amount, largest: max(t.largest, amount)}
		}
	}
	for p := 1; p < len(c.pots); p++ {
		own, t := &c.pots[p], turnovers[p]
		own.unit = max(1, min(t.cash/t.units, maxAmount/t.largest))
		// An account at risk holds less than its items move, so this cannot overflow.
		own.level = s.standings[own.account].level * own.unit
	}
	slices.Sort(sizes)
	c.typical = sizes[len(sizes)/2]
	for k := range c.items {
		it := &c.items[k]
		it.worth = it.cash + min(it.cash, c.typical/2)
		for slot, p := range it.pot {
			it.amount[slot] *= c.pots[p].unit
		}
	}
	c.post()
	s.look(len(numbers))
	s.step(8 * len(entries))
	s.sort(5 * len(entries))
	return c
}

// post lists each pot's lines.
func (c *core) post() {
	c.start = make([]int32, 2*len(c.pots)+1)
	for k := range c.items {
		for slot, p := range c.items[k].pot {
			if p != 0 {
				c.start[2*int(p)+slot%2+1]++
			}
		}
	}
	for l := 1; l < len(c.start); l++ {
		c.start[l] += c.start[l-1]
	}
	next := slices.Clone(c.start)
	c.lines = make([]line, c.start[len(c.start)-1])
	for k := range c.items {
		it := &c.items[k]
		for slot, p := range it.pot {
			if p != 0 {
				at := &next[2*int(p)+slot%2]
				c.lines[*at] = line{amount: it.amount[slot], item: int32(k)}
				*at++
			}
		}
	}
	for l := range len(c.start) - 1 {
		slices.SortFunc(c.lines[c.start[l]:c.start[l+1]], largestFirst)
	}
}

func largestFirst(a, b line) int {
	if a.amount != b.amount {
		return cmp.Compare(b.amount, a.amount)
	}
	return cmp.Compare(a.item, b.item)
}

// direction is 1 if flipping the item would keep it, and -1 if that would leave it out.
func (c *core) direction(k int32) int64 {
	if c.kept[k] {
		return -1
	}
	return 1
}

// flip keeps an item that is left out, or leaves out one that is kept, and returns the worth gained.
func (c *core) flip(k int32) int64 {
	it, sign := &c.items[k], c.direction(k)
	c.kept[k] = !c.kept[k]
	c.pots[it.pot[0]].level -= sign * it.amount[0]
	c.pots[it.pot[1]].level += sign * it.amount[1]
	c.pots[it.pot[2]].level -= sign * it.amount[2]
	c.pots[it.pot[3]].level += sign * it.amount[3]
	c.looks += 2
	return sign * it.worth
}

// excludeAll leaves out every item.
func (c *core) excludeAll() {
	c.look(len(c.items))
	for k := range int32(len(c.items)) {
		if c.kept[k] {
			c.flip(k)
		}
	}
}

// adopt gives every item the fate that it has in another choice.
func (c *core) adopt(kept []bool) {
	c.look(len(c.items))
	for k := range int32(len(c.items)) {
		if c.kept[k] != kept[k] {
			c.flip(k)
		}
	}
}

// fits reports whether an item that is left out could be kept on its own.
func (c *core) fits(k int32) bool {
	it := &c.items[k]
	return c.pots[it.pot[0]].level >= it.amount[0] && c.pots[it.pot[2]].level >= it.amount[2]
}

// cost estimates the worth lost by flipping an item, counting what that does to its pots.
func (c *core) cost(k int32) int64 {
	it, sign := &c.items[k], c.direction(k)
	c.looks += 4
	pain := c.pots[it.pot[0]].pain(-sign*it.amount[0]) + c.pots[it.pot[1]].pain(sign*it.amount[1]) +
		c.pots[it.pot[2]].pain(-sign*it.amount[2]) + c.pots[it.pot[3]].pain(sign*it.amount[3])
	return pain>>oneBits - sign*it.worth
}

// pain is the cost, in 1/one, of a change to a pot's level.
func (p *pot) pain(change int64) int64 {
	lack := min(0, p.level) - min(0, p.level+change)
	return p.lacking*lack - p.spare*(change+lack)
}

// openPrices sets what lack costs, which is the fractional price and a margin, and what is
// spare is worth, which is a percentage of that price. A pot with few lines can make less use of it.
func (c *core) openPrices(margin, percent int64) {
	c.step(len(c.pots))
	for p := range c.pots {
		own := &c.pots[p]
		price, lines := min(own.price, 4*one), int64(c.start[2*p+2]-c.start[2*p])
		own.lacking = price + margin
		own.spare = price * percent / 100 * lines / (lines + 16)
	}
}

// draw returns a number below n. The generator is linear congruential, and every search starts it alike.
func (c *core) draw(n int) int {
	c.random = c.random*6364136223846793005 + 1442695040888963407
	return int(c.random >> 32 * uint64(n) >> 32)
}

// firstUpTo returns where a list's amounts stop exceeding the given one.
func (c *core) firstUpTo(list []line, amount int64) int {
	low, high := 0, len(list)
	for low < high {
		c.looks++
		if middle := (low + high) / 2; list[middle].amount > amount {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// sample returns up to n lines of a list: half of about the given amount, and half from anywhere.
func (c *core) sample(list []line, amount int64, n int) [2][]line {
	c.look(2 + min(len(list), n))
	if len(list) <= n {
		return [2][]line{list}
	}
	half := n / 2
	near := max(0, min(len(list)-half, c.firstUpTo(list, amount-1)-c.draw(half+1)))
	far := max(0, min(len(list)-half, c.draw(len(list)+half)-half))
	return [2][]line{list[near : near+half], list[far : far+half]}
}

// putBack keeps what fits, in a few passes. The solver's own putBack does the rest afterwards.
func (c *core) putBack() {
	for range 8 {
		c.look(2 * len(c.items))
		gained := int64(0)
		for k := range int32(len(c.items)) {
			if !c.kept[k] && c.fits(k) {
				gained += c.flip(k)
			}
		}
		if gained == 0 {
			return
		}
	}
}

// keepBetter compares the core's choice with another, both of which fit, and takes the better of the
// two part by part. Two differences are in one part if they meet in a pot that a mixture could leave short.
// So a part of the market that the search served badly does not spoil its gains elsewhere.
func (c *core) keepBetter(other []bool) {
	c.step(2*len(c.items) + len(c.pots))
	worst := make([]int64, len(c.pots))
	var differing []int32
	for k := range int32(len(c.items)) {
		if c.kept[k] == other[k] {
			continue
		}
		differing = append(differing, k)
		for _, slot := range c.drained(k) {
			worst[c.items[k].pot[slot]] += c.items[k].amount[slot]
		}
	}
	var parts partition
	parts.reset(len(differing))
	seen := make([]int32, len(c.pots)) // by pot: one more than a difference that touches it
	for n, k := range differing {
		for _, p := range c.items[k].pot {
			if c.pots[p].level >= worst[p] {
				continue
			}
			if seen[p] != 0 {
				parts[parts.root(int32(n), c.meter)] = parts.root(seen[p]-1, c.meter)
			}
			seen[p] = int32(n) + 1
		}
	}
	gains := make([]int64, len(differing))
	for n, k := range differing {
		gains[parts.root(int32(n), c.meter)] += c.direction(k) * c.items[k].worth
	}
	for n, k := range differing {
		if gains[parts.root(int32(n), c.meter)] >= 0 {
			c.flip(k)
		}
	}
}

// drained returns the two slots whose pots would fall if the item were flipped.
func (c *core) drained(k int32) [2]int {
	if c.kept[k] {
		return [2]int{1, 3}
	}
	return [2]int{0, 2}
}

// A partition is a forest of disjoint sets, in which each number points towards its set's root.
type partition []int32

// reset makes so many sets, each of one number.
func (p *partition) reset(size int) {
	*p = slices.Grow((*p)[:0], size)[:size]
	for n := range *p {
		(*p)[n] = int32(n)
	}
}

func (p partition) root(n int32, work *meter) int32 {
	for p[n] != n {
		p[n] = p[p[n]]
		n = p[n]
		work.looks++
	}
	return n
}
