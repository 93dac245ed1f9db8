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
	deal   Deal
	counts *exposure.Counts
	taken  map[exposure.ID]protocol.Limits
}

// Begin takes the counts of all that has room in the cycle, and leaves them as they are.
func (d *Deal) Begin(counts *exposure.Counts) *Draws {
	return &Draws{deal: *d, counts: counts.Clone(), taken: map[exposure.ID]protocol.Limits{}}
}

// Accept takes the cycle's next trade that was over, and reports whether both parties can cover it.
// A party that still has room for it uses that, and needs no allowance.
func (d *Draws) Accept(t *exposure.Trade) bool {
	if d.deal.ended.Stops(t) {
		return false
	}
	d.counts.Seek(t.Mandates)
	accounts := d.counts.Of(t.Venue)
	hasRoom := func(id exposure.ID, part exposure.Sums) bool {
		return accounts[id.Member].HasRoom(part, exposure.Lower(accounts[id.Member].Limits, d.deal.mandate(id).Limits))
	}
	for member, part := range d.counts.Parts(&t.Terms) {
		if id := (exposure.ID{Venue: t.Venue, Member: member}); !hasRoom(id, part) && !d.covers(id, part) {
			return false
		}
	}
	for member, part := range d.counts.Parts(&t.Terms) {
		if id := (exposure.ID{Venue: t.Venue, Member: member}); hasRoom(id, part) {
			accounts[member].Add(part)
		} else {
			d.taken[id] = plus(d.taken[id], part.Saturated())
		}
	}
	return true
}

// covers reports whether a party's part of a trade is within its limits by itself, and within what is left of its allowance.
func (d *Draws) covers(id exposure.ID, part exposure.Sums) bool {
	m := d.deal.mandate(id)
	times := min(d.deal.book.earned, uint64(m.cap))
	if times == 0 || !new(exposure.Sums).HasRoom(part, m.Limits) {
		return false
	}
	open := d.counts.Get(id.Venue, id.Member).Sums
	open.Add(sumsOf(d.taken[id]))
	// What was drawn before the allowances last lapsed may still be open, and the cap bounds that too.
	return sumsOf(plus(d.deal.book.drawn[id], d.taken[id])).HasRoom(part, m.times(times)) && open.HasRoom(part, m.times(uint64(m.cap)+1))
}

// times returns a multiple of the limits. One that passes 64 bits is no limit.
func (m mandate) times(n uint64) protocol.Limits {
	return protocol.Limits{Cash: wide.Product(m.Cash, n).Saturated(), Face: wide.Product(m.Face, n).Saturated()}
}

func sumsOf(l protocol.Limits) exposure.Sums {
	return exposure.Sums{Cash: wide.Of(l.Cash), Face: wide.Of(l.Face)}
}
