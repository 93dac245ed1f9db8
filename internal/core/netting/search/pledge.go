package search

// A small member may have one cycle in which it can pay for a large purchase. Prices alone often miss that one,
// since rounding gives the cash to several newer purchases. So the priced search begins with such purchases kept.
// journal/90b-fairer-netting.md has the figures.

const (
	// A shortage may be passing if at most these parts of the book are carried and are pressing, and that part of the turnover must be lost.
	// In one that lasts, a pledge would only make another obligation late.
	passingCarriedPart, passingPressingPart, passingLossPart = 8, 48, 5
	// A purchase is a strain if it takes more than a part of its buyer's means: one part if it is carried, and another if it is new.
	carriedStrainPart, newStrainPart = 16, 4
	// heavyPercent of the means puts a purchase ahead of the other strains.
	heavyPercent = 60
)

// pledge says, by entry, which purchases are to be kept if at all possible: the pressing ones and the strains, as far as
// their buyers' funds and all their sales could pay for them. It returns nil unless the book is a whole cycle in a passing shortage.
func (s *solver) pledge(p *problem, request Request) (pledged []bool) {
	carried, count := len(request.Marks), len(s.entries)
	if !request.Pledges || request.Rough || carried == 0 || carried > count/passingCarriedPart || request.Pressing > count/passingPressingPart ||
		p.least.lost.Sub(p.least.struck).Capped() > p.turnover/passingLossPart {
		return nil
	}
	means, taken := make([]int64, s.members), make([]int64, s.members)
	// Only a buyer who is behind gets pledges. Otherwise strangers could make others' value late, by having something carried.
	for _, i := range s.byAge[:carried] {
		if m := s.entries[i][payment].from; s.held[m].Less(SumOf(s.outflow[m])) {
			means[m] = s.held[m].Add(s.net[m]).Plus(s.outflow[m]).Capped()
		}
	}
	var pressing, heavy, strains []int32
	for age, i := range s.byAge {
		switch cash := s.entries[i][payment]; {
		case p.least.impossible[i] || cash.amount > means[cash.from]:
		case age < request.Pressing:
			pressing = append(pressing, i)
		case cash.amount > means[cash.from]/100*heavyPercent:
			heavy = append(heavy, i)
		case cash.amount > means[cash.from]/newStrainPart, age < carried && cash.amount > means[cash.from]/carriedStrainPart:
			strains = append(strains, i)
		}
	}
	pledged = make([]bool, count)
	for _, list := range [...][]int32{pressing, heavy, strains} {
		for _, i := range list {
			if cash := s.entries[i][payment]; cash.amount <= means[cash.from]-taken[cash.from] {
				taken[cash.from] += cash.amount
				pledged[i] = true
			}
		}
	}
	s.look(int(s.members) + 3*count)
	return pledged
}

func (y seniority) isPledged(i int32) bool { return y.pledged != nil && y.pledged[i] }

// keepPledged keeps each pledged entry, unless that is plainly impossible.
func (c *section) keepPledged(y seniority) {
	for n := 0; y.pledged != nil && n < len(c.stakes) && c.steps() < c.share(); n++ {
		if i := c.stakes[n].entry; y.pledged[i] && c.fates[i] == undecided {
			c.try(i, keptFate)
			c.trail = c.trail[:0]
		}
		c.look(1)
	}
}
