package council

import (
	"iter"

	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A trade that came from a queue, or got in while there could be one, might have been rejected without the outage, and may stay open for a month.
// So a new trade is queued, even without credit, if it would have been within its mandates but for those. Any other is over as usual.

// A shadow is how a member's exposure would differ without the outage.
type shadow struct {
	// dequeued is the open trades that came from a queue, and joined the new ones that would have had their room.
	dequeued, joined exposure
}

func (x *Exposures) editShadow(venue protocol.Venue, member protocol.Member, edit func(*shadow)) {
	if x.admission.shadows == nil {
		x.admission.shadows = map[mandateID]shadow{}
	}
	id := mandateID{venue: venue, member: member}
	s := x.admission.shadows[id]
	edit(&s)
	x.admission.shadows[id] = s
}

// beginShadows counts what came from a queue, and was open when the cycle opened.
func (x *Exposures) beginShadows(c carried, w *waiting) {
	if x.admission.drains {
		return
	}
	for venue, members := range w.loads {
		for member, l := range members {
			if l.dequeued != (exposure{}) {
				x.editShadow(protocol.Venue(venue), protocol.Member(member), func(s *shadow) { s.dequeued.add(l.dequeued) })
			}
		}
	}
	for position := range c.len() {
		if venue := c.venue(position); venue != 0 && c.note(position).wasQueued && !c.note(position).queued {
			for member, amount := range x.parts(new(c.terms(position))) {
				x.editShadow(venue, member, func(s *shadow) { s.dequeued.add(amount) })
			}
		}
	}
}

// shadeLater counts later cycles' open trades in the same way, since they would not be open yet if settlement were on time.
func (x *Exposures) shadeLater() {
	sums := x.blank()
	sums.countAll(x.admission.later)
	for _, a := range sums.amounts() {
		x.editShadow(a.venue, a.member, func(s *shadow) { s.dequeued.add(a.exposure) })
	}
}

// mayHavePassedQueue reports whether the obligation at a position is a venue's new trade, and has come with credit or behind a queue.
func (d *due) mayHavePassedQueue(position int) bool {
	if !d.room.admission.inForce || d.room.admission.drains || position < d.carried.len() || d.venueAt(position) == 0 {
		return false
	}
	return d.hasCredit || d.room.isBehind(new(d.waiterAt(position)))
}

// parts yields what an obligation adds to each party's exposure.
func (x *Exposures) parts(o *netting.Obligation) iter.Seq2[protocol.Member, exposure] {
	return func(yield func(protocol.Member, exposure) bool) {
		cash := total{low: uint64(o.Cash)}
		_ = yield(o.Buyer, exposure{cash: cash}) && yield(o.Seller, exposure{cash: cash, face: x.face(o)})
	}
}

// mayJoin takes a new trade that is over by some figures, and notes it if only trades from a queue have made it so.
func (x *Exposures) mayJoin(venue protocol.Venue, o *netting.Obligation, position uint32, figures func(protocol.Member) (exposure, protocol.Limits)) {
	a := &x.admission
	if len(a.shadows) == 0 && !x.lends() {
		return
	}
	buyerOver, sellerOver := x.passes(o, func(member protocol.Member) (exposure, protocol.Limits) {
		open, limits := figures(member)
		s := a.shadows[mandateID{venue: venue, member: member}]
		open.add(s.joined)
		open.subtract(s.dequeued)
		return open, limits
	})
	if buyerOver || sellerOver {
		return
	}
	a.joining = append(a.joining, position)
	for member, amount := range x.parts(o) {
		x.editShadow(venue, member, func(s *shadow) { s.joined.add(amount) })
	}
}
