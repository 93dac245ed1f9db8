package queues

import (
	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A trade that came from a queue, or got in while there could be one, might have been rejected without the outage, and may stay open for a month.
// So a new trade is queued, even outside a grace period, if it would have been within its mandates but for those. Any other is over as usual.

// A shadow is how a member's exposure would differ without the outage.
type shadow struct {
	// dequeued is the open trades that came from a queue, and joined the new ones that would have had their room.
	dequeued, joined exposure.Sums
}

func (x *Judge) editShadow(venue protocol.Venue, member protocol.Member, edit func(*shadow)) {
	if x.admission.shadows == nil {
		x.admission.shadows = map[exposure.ID]shadow{}
	}
	id := exposure.ID{Venue: venue, Member: member}
	s := x.admission.shadows[id]
	edit(&s)
	x.admission.shadows[id] = s
}

// beginShadows counts what came from a queue, and was open when the cycle opened.
func (x *Judge) beginShadows(b Backlog) {
	if x.admission.drains {
		return
	}
	for a := range b.Dequeued() {
		x.editShadow(a.Venue, a.Member, func(s *shadow) { s.dequeued.Add(a.Sums) })
	}
	for c := range b.All() {
		if c.WasQueued && !c.Queued {
			for member, amount := range x.Parts(&c.Terms) {
				x.editShadow(c.Venue, member, func(s *shadow) { s.dequeued.Add(amount) })
			}
		}
	}
}

// shadeLater counts later cycles' open trades in the same way, since they would not be open yet if settlement were on time.
func (x *Judge) shadeLater() {
	sums := x.Blank()
	countAll(sums, x.admission.later)
	for _, a := range sums.Amounts() {
		x.editShadow(a.Venue, a.Member, func(s *shadow) { s.dequeued.Add(a.Sums) })
	}
}

// MayHavePassedQueue reports whether the obligation at a position is a venue's new trade, and has come in a grace period or behind a queue.
func (r Reading) MayHavePassedQueue(position int) bool {
	if r.judge == nil || !r.judge.admission.inForce || r.judge.admission.drains || position < r.book.Carried() {
		return false
	}
	t := r.book.TradeAt(position)
	return t.Venue != 0 && (r.inGrace || r.isBehind(&t))
}

// mayJoin takes a new trade that is over by some figures, and notes it if only trades from a queue have made it so.
func (x *Judge) mayJoin(venue protocol.Venue, o *netting.Obligation, position uint32, figures func(protocol.Member) (exposure.Sums, protocol.Limits)) {
	a := &x.admission
	if len(a.shadows) == 0 && !x.lends() {
		return
	}
	buyerOver, sellerOver := x.Passes(o, func(member protocol.Member) (exposure.Sums, protocol.Limits) {
		open, limits := figures(member)
		s := a.shadows[exposure.ID{Venue: venue, Member: member}]
		open.Add(s.joined)
		open.Subtract(s.dequeued)
		return open, limits
	})
	if buyerOver || sellerOver {
		return
	}
	a.joining = append(a.joining, position)
	for member, amount := range x.Parts(o) {
		x.editShadow(venue, member, func(s *shadow) { s.joined.Add(amount) })
	}
}
