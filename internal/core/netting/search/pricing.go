package search

import "math"

// The priced search decides a contested book in about the same number of passes over it, whatever its size.
//
// It solves the book as if obligations could settle in part, by an augmented Lagrangian: each account has a price, which
// rises for as long as the account is short, and each obligation grows if it is worth more than what it takes at those prices.
// Then it rounds the largest obligations, solves again so that the smaller ones make up for that, and so on down.
// Estimates only steer it. What it leaves short is mended on the exact balances.

const (
	// A book is divided into about maxSections, of at least leastSection entries. In a
	// smaller book, members have too few obligations for their cash to be rounded in several places at once.
	maxSections  = 8
	leastSection = 1 << 17
	// firstSweeps solve the book at first, and laterSweeps solve it again after each tier. One sweep in fullEvery visits every stake.
	firstSweeps = 30
	laterSweeps = 4
	fullEvery   = 4
	// A tier is the stakes that have this percentage of the largest.
	tierPercent = 70
	// roundingShare is the steps, for each entry of a section, after which it rounds all that is still open at once.
	roundingShare = 96
	// Mending has failed if it loses a part in mendingLossPart of what rounding lost, and a part in likelyWorthwhile of the turnover.
	mendingLossPart = 5
	// pricedShare bounds the steps, for each entry, of a priced search that fails.
	pricedShare = 256
)

// A pricer is the state of one priced search.
type pricer struct {
	*solver
	sections []section
	cash     []gauge // by member: the whole of what the sections have parts of
	liveCash []int32 // the members whose cash may yet be short
}

// searchByPrices makes a choice that fits, and returns a true bound on what is lost. Nothing may have been left out yet.
// If it cannot mend cheaply what rounding has left short, it says so, and the solver is of no further use.
func (s *solver) searchByPrices(book *problem, bounded bool) (leastLost Sum, mended bool) {
	p := s.newPricer(book.least.impossible)
	p.rescale()
	p.eachSection(func(c *section) {
		c.keepPledged(s.worth)
		c.round(c.largest + 1)
	})
	p.solve(firstSweeps)
	prices, units := p.prices()
	for largest := p.largest(); largest > 0; largest = p.largest() {
		p.eachSection(func(c *section) { c.round(largest * tierPercent / 100) })
		p.solve(laterSweeps)
	}
	p.adopt()
	rounded := s.lost()
	tolerated := SumOf(rounded.Sub(book.least.struck).Capped() / mendingLossPart).Plus(book.turnover / likelyWorthwhile)
	// Putting back wins some of the loss again, but seldom a half.
	mended = s.drain(prices, units, book.least.impossible, tolerated.Add(tolerated), bounded)
	if mended {
		s.putBack()
		s.closeRings()
		s.exchange()
	}
	return s.leastLostAt(prices, book.least.impossible), mended && !rounded.Add(tolerated).Less(s.lost())
}

func (s *solver) newPricer(impossible []bool) *pricer {
	p := &pricer{solver: s, cash: make([]gauge, s.members)}
	fates, length := make([]fate, len(s.entries)), max(leastSection, len(s.entries)/maxSections)
	mostSteps := int64(math.MaxInt64)
	if s.prompt {
		mostSteps = promptSectionSteps
	}
	for _, l := range s.lanes {
		last := len(p.sections) - 1
		if last >= 0 && (int(p.sections[last].own.entries.len()) < length || len(s.entries)-int(l.entries.start) < length/2) {
			p.sections[last].own.entries.end = l.entries.end
			p.sections[last].own.accounts.end = l.accounts.end
		} else {
			p.sections = append(p.sections, section{Book: s.Book, own: l, fates: fates, mostSteps: mostSteps})
		}
	}
	p.eachSection(func(c *section) {
		c.measure(s.held, impossible)
		c.stake(s.worth)
	})
	for m := range p.cash {
		p.cash[m].unit = 1
		first := &p.sections[0].gauges[m]
		first.most = cappedAdd(first.most, s.held[m].Capped())
		p.liveCash = append(p.liveCash, int32(m))
	}
	return p
}

func (p *pricer) eachSection(work func(*section)) {
	p.each(len(p.sections), func(n int) { work(&p.sections[n]) })
}

// largest returns the size of the largest stake that is open, or zero.
func (p *pricer) largest() (size int64) {
	for n := range p.sections {
		size = max(size, p.sections[n].largest)
	}
	return size
}

// rescale fits every gauge to the stakes that remain, and forgets those that can no longer be short.
func (p *pricer) rescale() {
	p.step(len(p.liveCash) * len(p.sections))
	live := p.liveCash[:0]
	for _, m := range p.liveCash {
		if p.rescaleCash(m) {
			live = append(live, m)
		}
	}
	p.liveCash = live
	p.eachSection((*section).rescale)
}

// rescaleCash adds up the sections' parts of a cash account, and tells each of them about the whole.
func (p *pricer) rescaleCash(m int32) (live bool) {
	whole := &p.cash[m]
	most := SumOf(whole.most)
	var scale, largest int64
	whole.open = 0
	for n := range p.sections {
		c := &p.sections[n]
		part := &c.gauges[m]
		most = most.Plus(part.most).Plus(-whole.most)
		whole.open += part.open
		scale += part.scale(c.largest)
		largest = max(largest, min(part.largest, c.largest))
	}
	whole.most = most.Capped()
	// Rounding strands cash with members who have no use for it. Funds that are held back until later tiers make up for that.
	whole.largest = max(0, min(p.held[m].Capped(), largest, whole.open-largest, p.averagePurchase(m)))
	p.addUpForgone(m)
	live = whole.rescale(scale)
	for n := range p.sections {
		c := &p.sections[n]
		part := &c.gauges[m]
		part.most = whole.most
		part.running = whole.running
		part.inverse = 0
		if live {
			part.inverse = 1 << 62 / part.scale(c.largest)
		}
	}
	return live
}

// addUpForgone adds up the sections' parts, and what the account holds back.
func (p *pricer) addUpForgone(m int32) {
	whole := &p.cash[m]
	whole.forgone = whole.largest
	for n := range p.sections {
		whole.forgone += p.sections[n].gauges[m].forgone
	}
}

// solve rescales the gauges, and makes some sweeps. After each, the sections come to one price for each member's cash.
func (p *pricer) solve(sweeps int) {
	p.rescale()
	for sweep := range sweeps {
		// Prices move most in the first quarter of the sweeps.
		full := sweep%fullEvery == 0 || sweep < sweeps/4
		p.eachSection(func(c *section) { c.sweep(full) })
		for _, m := range p.liveCash {
			whole := &p.cash[m]
			p.addUpForgone(m)
			whole.press()
			whole.settle()
			for n := range p.sections {
				p.sections[n].gauges[m].running = whole.running
			}
		}
		p.look(len(p.liveCash) * len(p.sections))
	}
}

// prices returns each account's price, in 1/one of a cent for a unit, and the cents that a unit counts for.
func (p *pricer) prices() (prices, units []int64) {
	prices = make([]int64, len(p.accounts))
	units = make([]int64, len(p.accounts))
	note := func(a int32, g *gauge) {
		prices[a] = g.settled >> (tensionBits - oneBits) * g.unit
		units[a] = g.unit
	}
	for m := range p.members {
		note(m, &p.cash[m])
	}
	p.eachSection(func(c *section) {
		for a := c.own.accounts.start; a < c.own.accounts.end; a++ {
			note(a, c.gaugeOf(a))
		}
	})
	p.look(2 * len(p.accounts))
	return prices, units
}

// adopt gives the solver the fates. The sections undo their own deliveries side by side.
func (p *pricer) adopt() {
	p.eachSection(func(c *section) {
		c.stakes = nil
		c.keepOldest()
		for i := c.own.entries.start; i < c.own.entries.end; i++ {
			if c.fates[i] == outFate {
				p.out[i] = true
				p.move(p.entries[i][delivery], true)
				c.trail = append(c.trail, i)
			}
		}
		c.look(int(c.own.entries.len()) + looksPerStep*len(c.trail))
	})
	for n := range p.sections {
		for _, i := range p.sections[n].trail {
			p.move(p.entries[i][payment], true)
		}
		p.add([]meter{p.sections[n].meter})
	}
	p.left = nil
}
