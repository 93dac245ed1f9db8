package audit

import (
	"slices"

	"korvane.example/korvane/internal/base/wide"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// wakeMS is how finely parked obligations are told apart by when their time comes.
const wakeMS = 60_000

// A parking has the obligations that only wait for their time, so that no cycle visits them. Each goes back among
// the carried ones before its time comes, and before any cycle that gives it an outcome, cancels it or changes its holds.
type parking struct {
	all map[intake.Ref]due
	// byTime lists them by the cut-off from which they may be due. It may name some twice, or that have gone.
	byTime map[int64][]intake.Ref
	// sums has what those from venues count against each mandate, in cash and in face.
	sums map[datedParty][2]wide.Uint
}

// parks returns the time until which an obligation that the cycle leaves open can be left alone, or zero.
func (c *councilAudit) parks(d *due, before *due) int64 {
	rules := c.dates.rules
	followsOpen := before != nil && before.leg == protocol.OpenLeg && intake.PartRef(before.ref, 1) == d.ref
	if d.told.State != outcome.Waiting || !rules.TakesTurns() || d.queued || d.dequeued || d.deferred ||
		d.leg == protocol.OpenLeg || followsOpen || d.venue != 0 && !rules.GrantsAllowances() {
		return 0
	}
	until := d.timing.SettlementDate.Midnight().UnixMilli()
	if d.leg == protocol.CloseLeg {
		until = max(until, int64(d.timing.CloseMS))
	}
	until -= until % wakeMS
	if until <= c.dates.nextMS {
		return 0
	}
	return until
}

// park takes them out of the obligations that the cycle leaves open.
func (c *councilAudit) park(open []due) []due {
	p := &c.parked
	carried := open[:0]
	for _, d := range open {
		var before *due
		if len(carried) > 0 {
			before = &carried[len(carried)-1]
		}
		until := c.parks(&d, before)
		if until == 0 {
			carried = append(carried, d)
			continue
		}
		if p.all == nil {
			*p = parking{all: map[intake.Ref]due{}, byTime: map[int64][]intake.Ref{}, sums: map[datedParty][2]wide.Uint{}}
		}
		p.all[d.ref] = d
		p.byTime[until] = append(p.byTime[until], d.ref)
		p.count(c.Network(), &d, wide.Uint.Plus)
	}
	return carried
}

func (p *parking) count(net *protocol.Network, d *due, change func(sum, amount wide.Uint) wide.Uint) {
	if d.venue == 0 {
		return
	}
	for _, part := range partsOf(net, d.trade) {
		party := datedParty{member: part.member, venue: d.venue}
		sum := p.sums[party]
		p.sums[party] = [2]wide.Uint{change(sum[0], wide.Of(part.Cash)), change(sum[1], wide.Of(part.Face))}
		if p.sums[party] == [2]wide.Uint{} {
			delete(p.sums, party)
		}
	}
}

// wake puts back among the carried obligations, in the order of their Refs, all that the cycle may touch.
func (c *councilAudit) wake(exceptions []outcome.Outcomes, anyDefault bool) {
	p, count := &c.parked, len(c.carried)
	if len(p.all) == 0 {
		return
	}
	take := func(ref intake.Ref) {
		if d, parked := p.all[ref]; parked {
			delete(p.all, ref)
			p.count(c.Network(), &d, wide.Uint.Minus)
			c.carried = append(c.carried, d)
		}
	}
	holdsEnd := false
	for m := range protocol.Member(len(c.dates.rules.Members)) {
		holdsEnd = holdsEnd || c.dates.rules.HoldsEndingIn(c.cycle, m, m) != 0
	}
	for until, refs := range p.byTime {
		if holdsEnd || anyDefault || until <= c.dates.cutoffMS {
			for _, ref := range refs {
				take(ref)
			}
			delete(p.byTime, until)
		}
	}
	for _, list := range exceptions {
		for i := range list {
			take(list[i].Ref)
		}
	}
	for ref := range c.cancelled[c.cycle] {
		take(ref)
	}
	for ref := range c.holders[c.cycle] {
		take(ref)
	}
	if len(c.carried) > count {
		slices.SortFunc(c.carried, func(a, b due) int { return a.ref.Compare(b.ref) })
	}
}

// countParked counts those that stay parked through the cycle against their mandates.
func (c *councilAudit) countParked() {
	for party, sum := range c.parked.sums {
		s := c.allowances.sumsOf(c.Network(), party)
		amount := protocol.Limits{Cash: sum[0].Saturated(), Face: sum[1].Saturated()}
		s.open = plus(s.open, amount)
		s.mayBeOpen = plus(s.mayBeOpen, amount)
	}
}
