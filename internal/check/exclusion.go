package check

import (
	"maps"
	"slices"

	"korvane.example/korvane/internal/workload"
)

// room is the least that each account can have had to spare in one cycle, once what settled is taken off.
// It counts only credits answered before the cut-off, and every debit sent before the commit was heard.
type room struct {
	y     *cycle
	index int
	spare map[*book]sum
}

func (r room) of(b *book) sum {
	spare, ok := r.spare[b]
	if !ok {
		spare = b.least(r.index, window{r.y.cutoffMs, r.y.applied(b.ledger()).toMs})
		r.spare[b] = spare
	}
	return spare
}

func (r room) add(b *book, amount sum) { r.spare[b] = r.of(b).plus(amount) }

// candidate is an obligation that a cycle left out.
type candidate struct {
	*obligation
	transfers [2]transfer
}

// checkExclusions finds obligations that a cycle left out for no reason. Those that were rejected or carried
// look the same here, and so do those that missed a cycle for which they were acknowledged in time.
func (c *checker) checkExclusions(index int) {
	y := &c.cycles[index]
	if len(y.leftOut) == 0 {
		return
	}
	r := room{y, index, map[*book]sum{}}
	leftOut := make([]candidate, len(y.leftOut))
	for n, i := range y.leftOut {
		leftOut[n] = candidate{&c.obligations[i], c.transfers(i)}
	}
	if c.w.Exclusion == workload.ExcludeObligation {
		for _, o := range leftOut {
			bonds, cash := o.transfers[0], o.transfers[1]
			if !r.of(bonds.from).less(bonds.amount) && !r.of(cash.from).less(cash.amount) {
				c.broke(Shortfalls, "cycle %d left out row %d, which would have fitted", c.number(index), o.outcome.Row)
			}
		}
	}

	// From here on the room is that of the cycle as first tried, at its worst: what may have missed the cut
	// takes and does not give.
	for _, o := range leftOut {
		for _, t := range o.transfers {
			r.add(t.from, t.amount.negated())
			r.add(t.to, t.amount)
		}
	}
	for _, i := range y.unsure {
		for _, t := range c.transfers(i) {
			r.add(t.from, t.amount.negated())
		}
	}
	touched := slices.Collect(maps.Keys(r.spare))
	if c.w.Exclusion == workload.ExcludeMember {
		c.checkMemberRule(r, leftOut, touched)
	} else if len(leftOut) > 1 && !slices.ContainsFunc(touched, func(b *book) bool { return r.of(b).negative() }) {
		c.broke(Shortfalls, "cycle %d left out %d obligations, such as row %d, which would have fitted together", c.number(index), len(leftOut), leftOut[0].outcome.Row)
	}
}

// checkMemberRule follows the cascade to find every member that can have been short, in whatever order they
// were left out. It takes away what a short member would have delivered, and never gives back what it was owed.
func (c *checker) checkMemberRule(r room, leftOut []candidate, suspects []*book) {
	// A member that settled anything was not treated as short.
	settled, short := make([]bool, len(c.w.Members)), make([]bool, len(c.w.Members))
	for _, i := range r.y.settled {
		settled[c.obligations[i].Buyer], settled[c.obligations[i].Seller] = true, true
	}
	for len(suspects) > 0 {
		for _, b := range suspects {
			if m := b.member(); !settled[m] && !short[m] && r.of(b).negative() {
				short[m] = true
			}
		}
		suspects = nil
		leftOut = slices.DeleteFunc(leftOut, func(o candidate) bool {
			if !short[o.Buyer] && !short[o.Seller] {
				return false
			}
			for _, t := range o.transfers {
				r.add(t.to, t.amount.negated())
				suspects = append(suspects, t.to)
			}
			return true
		})
	}
	for _, o := range leftOut {
		c.broke(Shortfalls, "cycle %d left out row %d, but neither %s nor %s can have been left out as short",
			c.number(r.index), o.outcome.Row, c.w.MemberName(o.Buyer), c.w.MemberName(o.Seller))
	}
}
