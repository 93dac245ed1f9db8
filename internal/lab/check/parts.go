package check

import (
	"cmp"
	"maps"
	"math/big"
	"slices"

	"korvane.example/korvane/internal/lab/workload"
)

// maxParts is the most obligations into which a row may be divided.
const maxParts = 16

// divideShaped replaces each shaped row among the obligations by its parts, which
// all later steps then hold to the same promises as any other obligation.
func (c *rowChecker) divideShaped(identities []int32) {
	byIdentity := c.partsByIdentity(identities)
	var parts []obligation
	c.obligations = slices.DeleteFunc(c.obligations, func(ob obligation) bool {
		if ob.outcome.Fate != workload.Shaped {
			return false
		}
		identity := identities[ob.outcome.Row-1]
		lines := byIdentity[identity]
		delete(byIdentity, identity)
		if !c.checkParts(&ob, lines, identity+1) {
			return true
		}
		for _, line := range lines {
			trade := *ob.Trade
			trade.Quantity = line.Quantity
			trade.Cash = line.Cash
			outcome := workload.Outcome{Row: line.Row, Fate: line.Fate, Cycle: line.Cycle, Reason: line.Reason}
			parts = append(parts, obligation{Trade: &trade, outcome: &outcome, saved: ob.saved, part: line.Part})
		}
		return true
	})
	c.obligations = append(c.obligations, parts...)
	for _, identity := range slices.Sorted(maps.Keys(byIdentity)) {
		c.broke(Obligations, "row %d has parts, but was not acknowledged as shaped", byIdentity[identity][0].Row)
	}
}

// partsByIdentity returns the lines of parts.csv in the order of their numbers.
func (c *rowChecker) partsByIdentity(identities []int32) map[int32][]*workload.Part {
	byIdentity := map[int32][]*workload.Part{}
	for i := range c.rec.Parts {
		p := &c.rec.Parts[i]
		if p.Row < 1 || int(p.Row) > len(identities) {
			c.broke(Obligations, "there is a part of row %d, which trades.csv does not have", p.Row)
			continue
		}
		identity := identities[p.Row-1]
		byIdentity[identity] = append(byIdentity[identity], p)
	}
	for _, lines := range byIdentity {
		slices.SortStableFunc(lines, func(a, b *workload.Part) int { return cmp.Compare(a.Part, b.Part) })
	}
	return byIdentity
}

// checkParts holds a shaped row's parts against its terms, and reports whether they are a division of it.
// They may stand under the identity's first acknowledged row, or under its very first.
func (c *rowChecker) checkParts(whole *obligation, lines []*workload.Part, firstRow int32) bool {
	if whole.outcome.Cycle != 0 {
		c.broke(Obligations, "%s was shaped, and yet has a cycle of its own", whole)
	}
	if len(lines) < 2 || len(lines) > maxParts {
		c.broke(Obligations, "%s was shaped, but has %d parts", whole, len(lines))
		return false
	}
	quantity, cash := whole.Quantity, whole.Cash // What the earlier parts have left.
	for i, p := range lines {
		last := i == len(lines)-1
		switch {
		case int(p.Part) != i+1:
			c.broke(Obligations, "%s has part %d where part %d should be", whole, p.Part, i+1)
		case p.Row != whole.outcome.Row && p.Row != firstRow:
			c.broke(Obligations, "part %d of %s is under row %d, which is not the first of its identity", p.Part, whole, p.Row)
		case p.Quantity < 1 || p.Cash < 1:
			c.broke(Obligations, "part %d of %s has less than one unit or one cent", p.Part, whole)
		case p.Quantity > quantity || p.Cash > cash || last && (p.Quantity != quantity || p.Cash != cash):
			c.broke(Obligations, "the parts of %s do not add up to it", whole)
		case !last && p.Quantity != quantity/2 && p.Quantity != quantity-quantity/2:
			c.broke(Obligations, "part %d of %s is not half of the %d units that were left", p.Part, whole, quantity)
		case !atPrice(p, whole.Trade):
			c.broke(Obligations, "part %d of %s is a cent or more from the trade's price", p.Part, whole)
		default:
			quantity -= p.Quantity
			cash -= p.Cash
			continue
		}
		return false
	}
	return true
}

// atPrice reports whether a part's cash is less than a cent from its quantity at the trade's price.
func atPrice(p *workload.Part, t *workload.Trade) bool {
	product := func(a, b workload.Amount) *big.Int {
		return new(big.Int).Mul(big.NewInt(int64(a)), big.NewInt(int64(b)))
	}
	off := product(p.Cash, t.Quantity)
	off.Sub(off, product(t.Cash, p.Quantity))
	return off.CmpAbs(big.NewInt(int64(t.Quantity))) < 0
}
