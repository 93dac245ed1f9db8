package audit

import (
	"fmt"
	"math"
	"math/bits"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// An allowanceBook holds each cycle of version 4 to the mandates and their allowances, from both sides: what was accepted must have
// been covered, and what was rejected must not. It has no code in common with the state machines. It knows neither the order of a
// cycle's trades nor at which moment the cycle was netted, so it keeps the least and the most that each figure can be.
type allowanceBook struct {
	// credit is how many calm cycles it takes for the allowances to lapse.
	credit uint64
	// leastEarned counts the disturbed cycles up to leastCounted. mostEarned is as far as disturbed and the outage's end have ever reached.
	leastEarned, leastCounted, mostEarned, disturbed uint64
	// drawn has the least and the most that each party can have drawn.
	drawn map[datedParty]*[2]protocol.Limits

	// These are of the present cycle.
	sums     [protocol.MaxVenues + 1][]partySums
	rejected []due
}

// partySums has one party's trades from one venue in a cycle.
type partySums struct {
	// open certainly took room, and mayBeOpen may have. The part of each that is new is in accepted and mayBeAccepted.
	open, mayBeOpen, accepted, mayBeAccepted protocol.Limits
	largest                                  protocol.Limits
}

// begin turns to a cycle that is committed, once the book of outages has.
func (b *allowanceBook) begin(rules *protocol.Network, o *outageBook) {
	until := max(o.cycle, o.takenUntil[o.cycle])
	latest := max(until, o.before.last, o.after.last)
	if o.rescheduled {
		b.disturbed = b.mostEarned
		b.leastCounted = max(b.leastCounted, latest)
	}
	switch earns := rules.GrantsAllowances() && o.firstMandate != 0 && o.firstMandate <= o.cycle; {
	case o.disturbed && earns:
		b.credit = max(b.credit, 2*(o.carry+1)) + 2
		b.disturbed += 1 + o.renumbered[o.cycle]
		b.mostEarned = max(b.mostEarned, b.disturbed+latest-o.cycle)
		b.leastEarned += until - min(until, max(b.leastCounted, o.cycle-1))
		b.leastCounted = max(b.leastCounted, until)
		return
	case o.disturbed:
		b.leastCounted = max(b.leastCounted, latest)
	}
	b.credit -= min(b.credit, 1)
	if b.credit == 0 {
		*b = allowanceBook{leastCounted: b.leastCounted, sums: b.sums}
	}
}

func plus(a, b protocol.Limits) protocol.Limits {
	return protocol.Limits{Cash: addUpTo64Bits(a.Cash, b.Cash), Face: addUpTo64Bits(a.Face, b.Face)}
}

func higher(a, b protocol.Limits) protocol.Limits {
	return protocol.Limits{Cash: max(a.Cash, b.Cash), Face: max(a.Face, b.Face)}
}

// passes reports whether some sums are over their limits, in an amount to which a part adds.
func passes(sums, limits, part protocol.Limits) bool {
	return part.Cash > 0 && sums.Cash > limits.Cash || part.Face > 0 && sums.Face > limits.Face
}

func times(l protocol.Limits, n uint64) protocol.Limits {
	product := func(limit uint64) uint64 {
		high, low := bits.Mul64(limit, n)
		if high > 0 {
			return math.MaxUint64
		}
		return low
	}
	return protocol.Limits{Cash: product(l.Cash), Face: product(l.Face)}
}

// A partyAmount is what a trade adds to one party's sums.
type partyAmount struct {
	member protocol.Member
	protocol.Limits
}

func partsOf(net *protocol.Network, t trade) [2]partyAmount {
	return [...]partyAmount{
		{member: t.buyer, Limits: protocol.Limits{Cash: uint64(t.cash)}},
		{member: t.seller, Limits: protocol.Limits{Cash: uint64(t.cash), Face: faceOf(net, t)}},
	}
}

// take counts a venue's trade, which is new if this cycle has judged it. One that is struck may or may not have been within its mandates.
func (b *allowanceBook) take(net *protocol.Network, d *due, status outcome.Status, isNew, struck bool) {
	if status.Reason == protocol.OverMandate {
		b.sumsOf(net, datedParty{member: d.buyer, venue: d.venue}) // The rejection is held against them.
		b.rejected = append(b.rejected, *d)
		return
	}
	for _, part := range partsOf(net, d.trade) {
		s := b.sumsOf(net, datedParty{member: part.member, venue: d.venue})
		s.mayBeOpen = plus(s.mayBeOpen, part.Limits)
		if isNew {
			s.mayBeAccepted = plus(s.mayBeAccepted, part.Limits)
		}
		if isNew && struck {
			continue
		}
		s.open = plus(s.open, part.Limits)
		if isNew {
			s.accepted = plus(s.accepted, part.Limits)
			s.largest = higher(s.largest, part.Limits)
		}
	}
}

// A termsRange bounds the mandates that a party has had since a cycle opened. Only those up to some cycle count for room.
type termsRange struct {
	lowest, highest, room protocol.Limits
	lowestCap, highestCap uint64
}

func (r *termsRange) add(m *protocol.Mandate) {
	r.lowest = protocol.Limits{Cash: min(r.lowest.Cash, m.Cash), Face: min(r.lowest.Face, m.Face)}
	r.highest = higher(r.highest, m.Limits)
	r.lowestCap = min(r.lowestCap, uint64(m.Allowance))
	r.highestCap = max(r.highestCap, uint64(m.Allowance))
}

// ranges returns a function that gives those of each party. Limits count for room up to the cycle in which the last trade was judged.
func (b *limitBook) ranges(net *protocol.Network, judgedIn uint64) func(datedParty) termsRange {
	changed := map[mandateKey]termsRange{}
	of := func(key mandateKey) termsRange {
		r, found := changed[key]
		if m := b.opening[key]; !found {
			r = termsRange{lowest: m.Limits, highest: m.Limits, room: m.Limits, lowestCap: uint64(m.Allowance), highestCap: uint64(m.Allowance)}
		}
		return r
	}
	for i := range b.changes {
		m := &b.changes[i]
		key := mandateKey{member: m.Member, venue: m.Venue}
		r := of(key)
		r.add(&m.Mandate)
		if m.began <= judgedIn {
			r.room = higher(r.room, m.Limits)
		}
		changed[key] = r
	}
	return func(p datedParty) termsRange {
		return of(mandateKey{member: net.MemberName(p.member), venue: net.VenueName(p.venue)})
	}
}

// close holds the cycle's sums and rejections against the mandates.
func (b *allowanceBook) close(o *outageBook, termsOf func(datedParty) termsRange) error {
	for venue, members := range b.sums {
		for member := range members {
			p := datedParty{member: protocol.Member(member), venue: protocol.Venue(venue)}
			if members[member].mayBeAccepted == (protocol.Limits{}) {
				continue
			}
			if fault := b.draw(o, p, &members[member], termsOf(p)); fault != "" {
				return fmt.Errorf("the obligations of %q from the venue %q %s", o.net.MemberName(p.member), o.net.VenueName(p.venue), fault)
			}
		}
	}
	for i := range b.rejected {
		// What is left of a queue takes room and gives it back within a cycle.
		if d := &b.rejected[i]; len(o.hadQueue) == 0 && b.covers(o, d, termsOf) {
			return fmt.Errorf("%s is rejected as over a mandate, though its parties' limits and allowances cover it", describeRef(d.ref))
		}
	}
	b.rejected = nil
	for _, members := range b.sums {
		clear(members)
	}
	return nil
}

// draw books what a party's new trades can have drawn. It returns the end of a sentence about them, if that is too much.
func (b *allowanceBook) draw(o *outageBook, p datedParty, s *partySums, terms termsRange) (fault string) {
	if !passes(s.mayBeOpen, terms.lowest, s.mayBeAccepted) {
		return ""
	}
	beyond := protocol.Limits{
		Cash: min(s.accepted.Cash, s.open.Cash-min(s.open.Cash, terms.room.Cash)),
		Face: min(s.accepted.Face, s.open.Face-min(s.open.Face, terms.room.Face)),
	}
	if b.drawn == nil {
		b.drawn = map[datedParty]*[2]protocol.Limits{}
	}
	if b.drawn[p] == nil {
		b.drawn[p] = new([2]protocol.Limits)
	}
	least, most := &b.drawn[p][0], &b.drawn[p][1]
	*least = plus(*least, beyond)
	*most = plus(*most, s.mayBeAccepted)
	switch {
	case beyond == protocol.Limits{}:
	case passes(*least, times(terms.highest, min(b.mostEarned, terms.highestCap)), beyond):
		return "are over every mandate that it had in the cycle, with its allowance"
	case passes(s.open, times(terms.highest, terms.highestCap+1), beyond):
		return "leave more open than its limits and the cap on its allowance together"
	case passes(s.largest, terms.highest, s.largest):
		return "include one that is by itself over every mandate that it had"
	case endedAfter(o.cycle, &due{ref: intake.Ref{Cycle: o.cycle}, trade: trade{buyer: p.member, seller: p.member, venue: p.venue}}, o.netBefore, o.revokedIn):
		return "draw on the allowance of a mandate that has ended"
	}
	return ""
}

// covers reports whether both parties certainly had room or an allowance for a trade, beside all that the cycle accepted.
func (b *allowanceBook) covers(o *outageBook, d *due, termsOf func(datedParty) termsRange) bool {
	mayHaveEnded := endedAfter(o.cycle-1, d, o.net, o.revokedIn) || endedAfter(o.cycle-1, d, o.net, o.revoking)
	for _, part := range partsOf(o.net, d.trade) {
		p := datedParty{member: part.member, venue: d.venue}
		terms, drawn := termsOf(p), part.Limits
		if b.drawn[p] != nil {
			drawn = plus(drawn, b.drawn[p][1])
		}
		open := plus(b.sums[d.venue][part.member].mayBeOpen, part.Limits)
		hasRoom, overCap := !passes(open, terms.lowest, part.Limits), passes(open, times(terms.lowest, terms.lowestCap+1), part.Limits)
		allowed := times(terms.lowest, min(b.leastEarned, terms.lowestCap))
		if mayHaveEnded || !hasRoom && (overCap || passes(part.Limits, terms.lowest, part.Limits) || passes(drawn, allowed, part.Limits)) {
			return false
		}
	}
	return true
}

func (b *allowanceBook) sumsOf(net *protocol.Network, party datedParty) *partySums {
	if missing := len(net.Members) - len(b.sums[party.venue]); missing > 0 {
		b.sums[party.venue] = append(b.sums[party.venue], make([]partySums, missing)...)
	}
	return &b.sums[party.venue][party.member]
}
