package allowance

import (
	"korvane.example/korvane/internal/base/wide"
	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/protocol"
)

// A mandate is the terms by which an allowance goes.
type mandate struct {
	protocol.Limits
	cap uint32
}

// A Deal is a cycle's allowances, with the mandates at the place in the log at which it is netted. The zero value has none.
type Deal struct {
	book   Book
	latest governance.Mandates
	// earlier has the mandates at that place that the latest have replaced.
	earlier map[exposure.ID]mandate
	ended   exposure.Ended
}

// Deal takes the mandates in force at the end of a log, and the place as how many had been taken, and which had ended.
func (b Book) Deal(latest governance.Mandates, log exposure.Log, taken uint64, ended exposure.Ended) Deal {
	d := Deal{book: b, latest: latest, earlier: map[exposure.ID]mandate{}, ended: ended}
	for count := log.Taken; count > taken; count-- {
		change := log.After(count - 1)
		d.earlier[change.ID()] = mandate{Limits: change.Before, cap: change.CapBefore}
	}
	return d
}

// Empty reports whether nothing has been earned.
func (d *Deal) Empty() bool { return d.book.earned == 0 }

func (d *Deal) mandate(id exposure.ID) mandate {
	if m, found := d.earlier[id]; found {
		return m
	}
	standing := d.latest.Of(id.Venue, id.Member)
	return mandate{Limits: standing.Limits, cap: standing.Allowance}
}

// Draws is what one cycle's trades take of the allowances.
type Draws struct {
	deal    Deal
	counts  *exposure.Counts
	parties exposure.ByVenue[party]
}

// A party is one member's standing with one venue, once a trade has asked for it. A backlog may ask millions of times.
type party struct {
	known  bool
	limits protocol.Limits
	// allowance bounds what was drawn before this cycle and what it has taken. Those earlier draws may
	// still be open after a lapse has forgotten them, so ceiling bounds all that is open.
	allowance, ceiling protocol.Limits
	drawn, taken       exposure.Sums
}

// Begin takes the counts of all that has room in the cycle, and leaves them as they are.
func (d *Deal) Begin(counts *exposure.Counts) *Draws {
	return &Draws{deal: *d, counts: counts.Clone()}
}

func (d *Draws) party(venue protocol.Venue, member protocol.Member) *party {
	p := d.parties.At(venue, member)
	if !p.known {
		id := exposure.ID{Venue: venue, Member: member}
		m := d.deal.mandate(id)
		*p = party{
			known: true, limits: m.Limits, drawn: sumsOf(d.deal.book.drawn[id]),
			allowance: m.times(min(d.deal.book.earned, uint64(m.cap))), ceiling: m.times(uint64(m.cap) + 1),
		}
	}
	return p
}

// Accept takes the cycle's next trade that was over, and reports whether both parties can cover it.
// A party that still has room for it uses that, and needs no allowance.
func (d *Draws) Accept(t *exposure.Trade) bool {
	d.counts.Seek(t.Mandates)
	accounts := d.counts.Of(t.Venue)
	for member, part := range d.counts.Parts(&t.Terms) {
		if p, a := d.party(t.Venue, member), &accounts[member]; !p.hasRoom(a, part) && !p.covers(a, part) {
			return false
		}
	}
	if d.deal.ended.Stops(t) {
		return false
	}
	for member, part := range d.counts.Parts(&t.Terms) {
		if p, a := d.party(t.Venue, member), &accounts[member]; p.hasRoom(a, part) {
			a.Add(part)
		} else {
			p.taken.Add(part)
		}
	}
	return true
}

// hasRoom goes by the limits at the trade's place, which the account has, and by those in force.
func (p *party) hasRoom(a *exposure.Account, part exposure.Sums) bool {
	return a.HasRoom(part, exposure.Lower(a.Limits, p.limits))
}

// covers reports whether the party's part of a trade is within its limits by itself, and within what is left of its allowance.
func (p *party) covers(a *exposure.Account, part exposure.Sums) bool {
	drawn, open := p.drawn, a.Sums
	drawn.Add(p.taken)
	open.Add(p.taken)
	return drawn.HasRoom(part, p.allowance) && open.HasRoom(part, p.ceiling) && new(exposure.Sums).HasRoom(part, p.limits)
}

// times returns a multiple of the limits. One that passes 64 bits is no limit.
func (m mandate) times(n uint64) protocol.Limits {
	return protocol.Limits{Cash: wide.Product(m.Cash, n).Saturated(), Face: wide.Product(m.Face, n).Saturated()}
}

func sumsOf(l protocol.Limits) exposure.Sums {
	return exposure.Sums{Cash: wide.Of(l.Cash), Face: wide.Of(l.Face)}
}
