package search

import "slices"

const (
	// tensionBits is the precision of a pot's running price.
	tensionBits = 46
	// maxFractionalPrice caps the price of a cent in the fractional solution.
	maxFractionalPrice = 16 << tensionBits
	// openingSweeps solve a relaxation at first, and tierSweeps solve it again after each tier of a dive.
	openingSweeps = 120
	tierSweeps    = 4
)

// A relaxation solves a core as if its open items could settle in part, by an augmented Lagrangian.
// Each pot has a price. Each item in turn grows if it is worth more than what it takes from
// its pots at their prices, and shrinks otherwise. A pot's price rises for as long as it is short.
type relaxation struct {
	*core
	columns []column
	// settled is, by pot, its price after the last sweep. running adds the pressure of its present lack.
	settled, running []int64
	spreads          []spread
}

// A column is an open item.
type column struct {
	pot [4]int32
	// weight is how far the whole item moves each pot's running price, in 2^-30.
	weight [4]int32
	// delivered and received are what it moves in its securities pots, over its cash, in 1/one.
	delivered, received int32
	// fraction is the part that settles, in 1/one. reach is its step for a unit of profit, in 1/256.
	fraction, reach int32
	item            int32
}

// A spread sums up a pot's open items.
type spread struct {
	level, worst, total, largest int64
	// inverse is 2^62 over the pot's scale, which is the lack that raises its running price by a cent.
	inverse int64
}

// relax leaves out every item of a core, solves it with all of them open, and gives each pot its price.
func (c *core) relax() *relaxation {
	c.excludeAll()
	n := len(c.pots)
	r := &relaxation{
		core: c, columns: make([]column, len(c.items)),
		settled: make([]int64, n), running: make([]int64, n), spreads: make([]spread, n),
	}
	for k := range int32(len(c.items)) {
		it := &c.items[k]
		overCash := func(amount int64) int32 { return int32(min(amount<<oneBits/it.cash, 1<<26)) }
		r.columns[k] = column{pot: it.pot, delivered: overCash(it.amount[2]), received: overCash(it.amount[3]), fraction: one, item: k}
	}
	c.step(2 * len(c.items))
	r.narrow(make([]bool, len(c.items)))
	r.sweep(openingSweeps)
	for p, price := range r.settled {
		c.pots[p].price = price >> (tensionBits - oneBits)
	}
	return r
}

// clone returns a copy that a dive may use up.
func (r *relaxation) clone() *relaxation {
	r.step(len(r.columns))
	return &relaxation{
		core: r.core, columns: slices.Clone(r.columns),
		settled: slices.Clone(r.settled), running: slices.Clone(r.running), spreads: r.spreads,
	}
}

// narrow drops the columns whose items have been decided, and scales each pot to the items that
// remain. The core's levels must count the decided items alone.
func (r *relaxation) narrow(decided []bool) {
	r.look(2*len(r.pots) + 8*len(r.columns))
	for p := range r.spreads {
		r.spreads[p] = spread{level: r.pots[p].level, worst: r.pots[p].level}
	}
	open := 0
	for n := range r.columns {
		col := &r.columns[n]
		if decided[col.item] {
			continue
		}
		for slot, amount := range &r.items[col.item].amount {
			own := &r.spreads[col.pot[slot]]
			moved := amount * int64(col.fraction) >> oneBits
			if slot%2 == 0 {
				moved = -moved
				own.worst -= amount
			}
			own.level += moved
			own.total += amount
			own.largest = max(own.largest, amount)
		}
		r.columns[open] = *col
		open++
	}
	r.columns = r.columns[:open]
	for p := range r.spreads {
		own := &r.spreads[p]
		if own.worst >= 0 || own.total == 0 {
			r.settled[p] = 0
			r.running[p] = 0
			continue
		}
		scale := own.largest + own.total/8
		own.inverse = 1 << 62 / scale
		pressure := cappedMulDiv(max(own.level, -own.level), 1<<tensionBits, scale, 1<<54)
		if own.level > 0 {
			pressure = -pressure
		}
		r.running[p] = r.settled[p] + pressure
	}
	for n := range r.columns {
		col := &r.columns[n]
		var weight [4]int64
		for slot, amount := range &r.items[col.item].amount {
			weight[slot] = amount * r.spreads[col.pot[slot]].inverse >> 32
			col.weight[slot] = int32(weight[slot])
		}
		stiffness := 1 + weight[0] + weight[1] + (weight[2]*int64(col.delivered)+weight[3]*int64(col.received))>>oneBits
		col.reach = int32(min(1<<38/stiffness, 1<<24))
	}
}

// sweep lets each open item in turn move as far as its pots' prices make worthwhile, and then
// lets each pot keep half of the change in its price. It does so a number of times.
func (r *relaxation) sweep(times int) {
	const shift = tensionBits - oneBits
	running := r.running
	for range times {
		for n := range r.columns {
			col := &r.columns[n]
			payer := &running[col.pot[0]]
			payee := &running[col.pot[1]]
			source := &running[col.pot[2]]
			target := &running[col.pot[3]]
			profit := one + (max(0, *payee)-max(0, *payer))>>shift +
				(max(0, *target)>>shift*int64(col.received)-max(0, *source)>>shift*int64(col.delivered))>>oneBits
			fraction := max(0, min(one, int64(col.fraction)+profit*int64(col.reach)>>8))
			change := fraction - int64(col.fraction)
			if change == 0 {
				continue
			}
			col.fraction = int32(fraction)
			*payer += change * int64(col.weight[0])
			*payee -= change * int64(col.weight[1])
			*source += change * int64(col.weight[2])
			*target -= change * int64(col.weight[3])
		}
		for p, old := range r.settled {
			price := max(0, min(maxFractionalPrice, old+(running[p]-old)/2))
			r.settled[p] = price
			running[p] += price - old
		}
		r.look(2*len(r.columns) + len(r.settled))
	}
}
