package search

import "slices"

// A diver decides a core's items from the largest to the smallest. It rounds each as the relaxation
// suggests, and then solves that again, so that the smaller items make up for the larger.
type diver struct {
	*core
	decided []bool
	most    []int64 // by pot: the highest level that it can still reach
	trail   []int32 // the items that the present decision has decided
	next    []int32 // by list of lines: those before this are decided for good
}

// dive makes a new choice, which may leave some pots a little short. It keeps the items of which the relaxation
// keeps at least a given fraction. From the given step on, it only rounds what the relaxation last said.
func (c *core) dive(r *relaxation, leastFraction, limit int64) {
	c.excludeAll()
	d := &diver{core: c, decided: make([]bool, len(c.items)), most: make([]int64, len(c.pots)), next: slices.Clone(c.start)}
	order := make([]line, len(c.items))
	for k := range int32(len(c.items)) {
		it := &c.items[k]
		order[k] = line{amount: it.cash, item: k}
		d.most[it.pot[1]] += it.amount[1]
		d.most[it.pot[3]] += it.amount[3]
	}
	for p := range c.pots {
		d.most[p] += c.pots[p].level
	}
	slices.SortFunc(order, largestFirst)
	c.sort(len(order))
	c.step(len(order))

	// A tier is the items within a part of the largest that is open. Each costs
	// some sweeps, and in a large core coarse tiers lose nothing that we could measure.
	tierPart := int64(max(5, min(16, 160_000/len(c.items))))
	keep := make([]bool, len(c.items))
	for len(order) > 0 {
		for n := range r.columns {
			keep[r.columns[n].item] = int64(r.columns[n].fraction) >= leastFraction
		}
		c.look(len(r.columns))
		least := order[0].amount - order[0].amount/tierPart
		for len(order) > 0 && (order[0].amount >= least || d.decided[order[0].item] || c.steps() >= limit) {
			d.decide(order[0].item, keep[order[0].item], c.steps() < limit)
			order = order[1:]
		}
		r.narrow(d.decided)
		r.sweep(tierSweeps)
	}
}

// decide keeps an open item or leaves it out. If it is careful, it goes against the
// suggestion when only the opposite lets every pot still reach zero.
func (d *diver) decide(k int32, keep, careful bool) {
	d.step(1)
	if d.decided[k] {
		return
	}
	if !careful {
		d.assign(k, keep)
	} else if !d.try(k, keep) && !d.try(k, !keep) {
		d.assign(k, false)
	}
	for _, j := range d.trail {
		for slot, p := range d.items[j].pot {
			l := 2*int(p) + slot%2
			for d.next[l] < d.start[l+1] && d.decided[d.lines[d.next[l]].item] {
				d.next[l]++
			}
		}
	}
	d.step(len(d.trail))
	d.trail = d.trail[:0]
}

func (d *diver) assign(k int32, keep bool) {
	if keep {
		d.flip(k)
	}
	d.decided[k] = true
	d.trail = append(d.trail, k)
	for _, slot := range d.givenUp(k) {
		d.most[d.items[k].pot[slot]] -= d.items[k].amount[slot]
	}
	d.step(1)
}

// givenUp returns the slots whose pots can reach less because of how an item was decided.
func (d *diver) givenUp(k int32) [2]int {
	if d.kept[k] {
		return [2]int{0, 2}
	}
	return [2]int{1, 3}
}

// try decides an item and all that follows from that, or else changes nothing.
func (d *diver) try(k int32, keep bool) bool {
	d.assign(k, keep)
	for n := 0; n < len(d.trail); n++ {
		j := d.trail[n]
		for _, slot := range d.givenUp(j) {
			p := d.items[j].pot[slot]
			if d.most[p] < 0 {
				d.undo()
				return false
			}
			if n < maxImplications {
				d.imply(p)
			}
		}
	}
	return true
}

// maxImplications is how many of a decision's consequences are followed further.
const maxImplications = 64

// imply leaves out the debits that a pot can no longer afford, and keeps the credits that it cannot do without.
func (d *diver) imply(p int32) {
	for kind := range 2 {
		l := 2*int(p) + kind
		for _, line := range d.lines[d.next[l]:d.start[l+1]] {
			d.look(1)
			if line.amount <= d.most[p] || d.most[p] < 0 {
				break
			}
			if !d.decided[line.item] {
				d.assign(line.item, kind == creditLines)
			}
		}
	}
}

func (d *diver) undo() {
	for _, k := range d.trail {
		for _, slot := range d.givenUp(k) {
			d.most[d.items[k].pot[slot]] += d.items[k].amount[slot]
		}
		if d.kept[k] {
			d.flip(k)
		}
		d.decided[k] = false
	}
	d.trail = d.trail[:0]
}
