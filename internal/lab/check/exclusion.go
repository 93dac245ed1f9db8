package check

import (
	"maps"
	"slices"

	"korvane.example/korvane/internal/lab/workload"
)

// headroom is the least that each account can have had to spare in one cycle, once what settled is taken off.
// It counts only credits answered before the cut-off, and every debit sent before the commit was heard.
type headroom struct {
	y     *cycle
	index int
	book  func(account) *book
	spare map[account]sum
}

func (r headroom) of(a account) sum {
	spare, ok := r.spare[a]
	if !ok {
		spare = r.book(a).least(r.index, window{fromMs: r.y.cutoffMs, toMs: r.y.applied(a.ledger()).toMs})
		r.spare[a] = spare
	}
	return spare
}

func (r headroom) add(a account, amount sum) { r.spare[a] = r.of(a).plus(amount) }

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
	r := headroom{y: y, index: index, book: c.existingBook, spare: make(map[account]sum, len(y.excluded))}
	excluded := y.excluded
	c.checkEachExcluded(r, excluded)

	// From here on the room is that of the cycle as first tried, at its worst: what may have missed the cut
	// takes and does not give.
	for _, o := range excluded {
		for _, t := range o.transfers() {
			r.add(t.from, t.amount.negated())
			r.add(t.to, t.amount)
		}
	}
	for _, o := range y.unsure {
		for _, t := range o.transfers() {
			r.add(t.from, t.amount.negated())
		}
	}
	touched := slices.Collect(maps.Keys(r.spare))
	if c.w.Exclusion == workload.ExcludeMember {
		c.checkMemberRule(r, slices.Clone(excluded), touched)
	} else if len(excluded) > 1 && !slices.ContainsFunc(touched, func(a account) bool { return r.of(a).negative() }) {
		c.broke(Shortfalls, "cycle %d left out %d obligations, such as %s, which would have fitted together", c.number(index), len(excluded), excluded[0])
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
func (c *checker) checkEachExcluded(r headroom, excluded []*leftOut) {
	cycle, excuses := c.number(r.index), r.y.overBudget
	for _, o := range excluded {
		transfers := o.transfers()
		bonds, cash := transfers[0], transfers[1]
		fits := c.w.Exclusion == workload.ExcludeObligation && !r.of(bonds.from).less(bonds.amount) && !r.of(cash.from).less(cash.amount)
		rejected := o.Rejected && o.Ended == cycle
		blamed := rejected && o.Blamed
		switch {
		case !fits && !blamed:
		case excuses > 0 && (blamed || !rejected):
			excuses--
		case blamed:
			c.broke(Shortfalls, "%s was rejected as %s, but cycle %d blames that budget for only %d obligations", o, nettingBudget, cycle, r.y.overBudget)
		default:
			c.broke(Shortfalls, "cycle %d left out %s, which would have fitted", cycle, o)
		}
	}
}

// checkMemberRule follows the cascade to find every member that can have been short, in whatever order they
// were left out. It takes away what a short member would have delivered, and never gives back what it was owed.
func (c *checker) checkMemberRule(r headroom, excluded []*leftOut, suspects []account) {
	// A member that settled anything was not treated as short.
	settled, short := r.y.settlers, make([]bool, len(c.w.Members))
	for len(suspects) > 0 {
		for _, a := range suspects {
			if m := a.member(); !settled[m] && !short[m] && r.of(a).negative() {
				short[m] = true
			}
		}
		suspects = nil
		excluded = slices.DeleteFunc(excluded, func(o *leftOut) bool {
			if !short[o.Buyer] && !short[o.Seller] {
				return false
			}
			for _, t := range o.transfers() {
				r.add(t.to, t.amount.negated())
				suspects = append(suspects, t.to)
			}
			return true
		})
	}
	for _, o := range excluded {
		c.broke(Shortfalls, "cycle %d left out %s, but neither %s nor %s can have been left out as short",
			c.number(r.index), o, c.w.MemberName(o.Buyer), c.w.MemberName(o.Seller))
	}
}
