package lots

import (
	"iter"
	"slices"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// Room says how many of the dated obligations that earlier cycles left open one cycle tries.
//
// If more are due, they are gone through in the order of their Refs. Each takes a place in the portion of whichever party
// has more places left. Those that find a place are tried. The others are the excess, which takes turns at the rest of the total.
type Room struct {
	Total int64
	// Each firm has a portion for what it signs, and another for each venue. Together they are less than Total.
	Signed, FromVenue []int64
	// Rules say whose portions an account uses. Without them there are no accounts.
	Rules *protocol.Network
}

// places is what is left of a Room.
type places struct {
	Room
	left [protocol.MaxVenues + 1][]int64
}

// A claim says whose portions an obligation may use, and until when.
type claim struct {
	buyer, seller protocol.Member
	venue         protocol.Venue
	last          protocol.Date
	age           uint32
}

// take reports whether a claim finds a place in a portion, and takes it if so.
func (p *places) take(c claim) bool {
	if p.left[c.venue] == nil {
		p.left[c.venue] = slices.Clone(p.FromVenue)
	}
	if p.Rules != nil {
		c.buyer = p.Rules.Firm(c.buyer)
		c.seller = p.Rules.Firm(c.seller)
	}
	left, party := p.left[c.venue], c.buyer
	if left[c.seller] > left[party] {
		party = c.seller
	}
	if left[party] == 0 {
		return false
	}
	left[party]--
	p.Total--
	return true
}

// turns is how far the excess has come with its turns. It is zero if the last cycle tried all that was due.
type turns struct {
	// began is the first obligation of the last ordinary turn.
	began intake.Ref
	call  lastCall
}

// A lastCall goes once through the excess that is on its last day, oldest first, ahead of the ordinary turns. It goes
// only once, and leaves out what is new since it began, so that a league cannot keep the ordinary turns from coming.
type lastCall struct {
	day   protocol.Date
	cycle uint64     // in which it began
	upTo  intake.Ref // the last that it has reached
}

func (c lastCall) owes(ref intake.Ref, last protocol.Date) bool {
	return last <= c.day && ref.Cycle < c.cycle && ref.Compare(c.upTo) > 0
}

// takeTurns chooses what a cycle tries. It returns how many it leaves, and how far it takes the turns. If it would leave none, it chooses nothing.
func (d *draw) takeTurns(cycle uint64, whole Room, t turns) (deferred int, _ turns) {
	if t.call.day != d.cutoff.Day {
		t.call = lastCall{day: d.cutoff.Day, cycle: cycle}
	}
	room := places{Room: whole}
	room.left[0] = slices.Clone(whole.Signed)
	for i := range d.cohorts {
		d.placeInPortions(&d.cohorts[i], &room, t.call)
		deferred += d.cohorts[i].excess
	}
	left := int(room.Total)
	if deferred <= left {
		return 0, turns{}
	}
	deferred -= left
	for i := range d.cohorts {
		if c := &d.cohorts[i]; c.owed && left > 0 {
			d.pick(c, func(ref intake.Ref, last protocol.Date) bool {
				picked := left > 0 && t.call.owes(ref, last)
				if picked {
					left--
					t.call.upTo = ref
				}
				return picked
			})
		}
	}
	if left > 0 {
		t.began = d.ordinaryTurn(left, deferred+left, t.began)
	}
	return deferred, t
}

// placeInPortions has the cycle try those of a cohort that may not wait, and those that find a place.
func (d *draw) placeInPortions(c *cohort, room *places, call lastCall) {
	var ages []uint32
	for carried := c.from; carried < c.to; carried++ {
		if !d.book.MayWait(carried) {
			ages = append(ages, d.book.RowAt(carried).Age)
		}
	}
	for ref, claim := range d.claims(c) {
		if room.take(claim) {
			ages = append(ages, claim.age)
		} else {
			c.excess++
			c.owed = c.owed || call.owes(ref, claim.last)
		}
	}
	c.try(ages)
}

// pick goes through a cohort's excess in the order of its Refs, and has the cycle try some. It reads the lots again, since no memory could list every excess.
func (d *draw) pick(c *cohort, picks func(_ intake.Ref, last protocol.Date) bool) {
	var ages []uint32
	for ref, claim := range d.claims(c) {
		if _, tried := c.place(claim.age); !tried && picks(ref, claim.last) {
			ages = append(ages, claim.age)
		}
	}
	c.excess -= len(ages)
	c.try(ages)
}

// ordinaryTurn takes the next one out of an excess that is larger, and returns where it begins, given where the last one did.
//
// The first turn goes to the oldest. Each later one goes to those just before the last turn, and from the oldest round to
// the newest. Turns that moved towards the newest might never come round, if the excess grew as fast as they moved.
func (d *draw) ordinaryTurn(size, excess int, last intake.Ref) (began intake.Ref) {
	sinceFirst := 0
	if last != (intake.Ref{}) {
		sinceFirst = (excess + size - d.excessBefore(last)) % excess
	}
	for i := range d.cohorts {
		c := &d.cohorts[i]
		if c.excess == 0 || sinceFirst >= size && sinceFirst+c.excess <= excess {
			sinceFirst = (sinceFirst + c.excess) % excess
			continue
		}
		d.pick(c, func(ref intake.Ref, _ protocol.Date) bool {
			if sinceFirst == 0 {
				began = ref
			}
			picked := sinceFirst < size
			sinceFirst = (sinceFirst + 1) % excess
			return picked
		})
	}
	return began
}

// excessBefore counts the excess that comes before an obligation.
func (d *draw) excessBefore(end intake.Ref) (count int) {
	for i := range d.cohorts {
		if c := &d.cohorts[i]; c.cycle < end.Cycle {
			count += c.excess
		} else if c.cycle == end.Cycle {
			d.pick(c, func(ref intake.Ref, _ protocol.Date) bool {
				if ref.Compare(end) < 0 {
					count++
				}
				return false
			})
		}
	}
	return count
}

// claims yields those of a cohort's obligations that count against the room, in the order of their Refs.
func (d *draw) claims(c *cohort) iter.Seq2[intake.Ref, claim] {
	return func(yield func(intake.Ref, claim) bool) {
		var claims [protocol.PagePositions]claim
		carried := d.carriedByRef(c)
		lots := c.group.unpack(d.records)
		for len(carried)+len(lots) > 0 {
			var page intake.Ref
			if len(lots) == 0 || len(carried) > 0 && d.book.RefAt(int(carried[0])).Compare(lots[0].page) < 0 {
				page = d.book.RefAt(int(carried[0])).Page()
			} else {
				page = lots[0].page
			}
			var present pageSet
			note := func(r *Row) {
				present.add(offsetOf(r.Ref))
				claims[offsetOf(r.Ref)] = claim{buyer: r.Terms.Buyer, seller: r.Terms.Seller, venue: r.Venue, last: r.Last, age: r.Age}
			}
			for ; len(carried) > 0 && d.book.RefAt(int(carried[0])).Page() == page; carried = carried[1:] {
				if i := int(carried[0]); d.book.MayWait(i) {
					note(new(d.book.RowAt(i)))
				}
			}
			for ; len(lots) > 0 && lots[0].page == page; lots = lots[1:] {
				if l := &lots[0]; !l.fallsDue().After(d.cutoff) {
					for r := range l.rows(l.read(d.records)) {
						note(r)
					}
				}
			}
			for offset := range present.all() {
				if !yield(intake.Ref{Cycle: page.Cycle, Shard: page.Shard, Index: page.Index + offset}, claims[offset]) {
					return
				}
			}
		}
	}
}
