package check

import (
	"maps"
	"slices"

	"korvane.example/korvane/internal/lab/workload"
)

// headroom is the least that each account can have had to spare in one cycle, once what settled is taken off.
// It counts only credits answered before the cut-off, and every debit sent before the commit was heard.
type headroom struct {
	y     *cycle
	index int
	spare map[*book]sum
}

func (r headroom) of(b *book) sum {
	spare, ok := r.spare[b]
	if !ok {
		spare = b.least(r.index, window{fromMs: r.y.cutoffMs, toMs: r.y.applied(b.ledger()).toMs})
		r.spare[b] = spare
	}
	return spare
}

func (r headroom) add(b *book, amount sum) { r.spare[b] = r.of(b).plus(amount) }

// candidate is an obligation that a cycle excluded.
type candidate struct {
	*obligation
	transfers [2]transfer
}

// checkExclusions finds obligations that a cycle excluded for no reason. Those that were rejected or carried
// look the same here, and so do those that missed a cycle for which they were acknowledged in time.
func (c *checker) checkExclusions(index int) {
	y := &c.cycles[index]
	if y.overBudget > int64(len(y.excluded)+len(y.unsure)) {
		c.broke(Shortfalls, "cycle %d blames netting's budget for %d obligations, and did not leave out so many", c.number(index), y.overBudget)
	}
	if len(y.excluded) == 0 {
		return
	}
	r := headroom{y: y, index: index, spare: map[*book]sum{}}
	excluded := make([]candidate, len(y.excluded))
	for n, i := range y.excluded {
		excluded[n] = candidate{obligation: &c.obligations[i], transfers: c.transfers(i)}
	}
	c.checkEachExcluded(r, excluded)

	// From here on the room is that of the cycle as first tried, at its worst: what may have missed the cut
	// takes and does not give.
	for _, o := range excluded {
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
		c.checkMemberRule(r, excluded, touched)
	} else if len(excluded) > 1 && !slices.ContainsFunc(touched, func(b *book) bool { return r.of(b).negative() }) {
		c.broke(Shortfalls, "cycle %d left out %d obligations, such as %s, which would have fitted together", c.number(index), len(excluded), excluded[0].obligation)
	}
}

// nettingBudget is the reason with which an obligation is rejected if netting's budget left it out in its last cycle.
const nettingBudget = "NETTING_BUDGET"

// checkBoundCycles notes what each cycle said of netting's budget, which can bind only under the default rule.
func (c *checker) checkBoundCycles() {
	listed := map[int64]bool{}
	for _, bound := range c.rec.BoundCycles {
		switch {
		case c.w.Exclusion != workload.ExcludeObligation:
			c.broke(Shortfalls, "cycle %d says that netting's budget bound, which it cannot under the member rule", bound.Cycle)
		case bound.Cycle < c.base || bound.Cycle > c.lastCycle():
			c.broke(Shortfalls, "netting.csv has cycle %d, which attempts.csv does not have", bound.Cycle)
		case listed[bound.Cycle] || bound.Excluded < 0:
			c.broke(Shortfalls, "netting.csv does not have one good line for cycle %d", bound.Cycle)
		default:
			c.cycles[bound.Cycle-c.base].overBudget = bound.Excluded
		}
		listed[bound.Cycle] = true
	}
}

// checkEachExcluded finds obligations that would have fitted on their own. A cycle may exclude only as many of those as
// it blamed on netting's budget, and must reject them with that reason. A record cannot show whether their parties had
// spent their shares of the budget, since no member is told that. The audit checks it.
func (c *checker) checkEachExcluded(r headroom, excluded []candidate) {
	cycle, excuses := c.number(r.index), r.y.overBudget
	for _, o := range excluded {
		bonds, cash := o.transfers[0], o.transfers[1]
		fits := c.w.Exclusion == workload.ExcludeObligation && !r.of(bonds.from).less(bonds.amount) && !r.of(cash.from).less(cash.amount)
		rejected := o.outcome.Fate == workload.Rejected && o.outcome.Cycle == cycle
		blamed := rejected && o.outcome.Reason == nettingBudget
		switch {
		case !fits && !blamed:
		case excuses > 0 && (blamed || !rejected):
			excuses--
		case blamed:
			c.broke(Shortfalls, "%s was rejected as %s, but cycle %d blames that budget for only %d obligations", o.obligation, nettingBudget, cycle, r.y.overBudget)
		default:
			c.broke(Shortfalls, "cycle %d left out %s, which would have fitted", cycle, o.obligation)
		}
	}
}

// checkMemberRule follows the cascade to find every member that can have been short, in whatever order they
// were left out. It takes away what a short member would have delivered, and never gives back what it was owed.
func (c *checker) checkMemberRule(r headroom, excluded []candidate, suspects []*book) {
	// A member that settled anything was not treated as short.
	settled, short := make([]bool, len(c.w.Members)), make([]bool, len(c.w.Members))
	for _, i := range r.y.settled {
		settled[c.obligations[i].Buyer] = true
		settled[c.obligations[i].Seller] = true
	}
	for len(suspects) > 0 {
		for _, b := range suspects {
			if m := b.member(); !settled[m] && !short[m] && r.of(b).negative() {
				short[m] = true
			}
		}
		suspects = nil
		excluded = slices.DeleteFunc(excluded, func(o candidate) bool {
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
	for _, o := range excluded {
		c.broke(Shortfalls, "cycle %d left out %s, but neither %s nor %s can have been left out as short",
			c.number(r.index), o.obligation, c.w.MemberName(o.Buyer), c.w.MemberName(o.Seller))
	}
}
