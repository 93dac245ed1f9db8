package council

import (
	"sort"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// An obligation with a settlement date or a last day is dated, and may stay open for two months. Until its date comes it
// waits on disk (waiting.go), where a cycle does not look at it. Then it is carried like any other, but up to its last
// day. A cycle makes it an exception only if its state, its holders or its short account change, and adds that to a trail (trail.go).

// A note is what the council keeps of an open obligation, besides its terms and its venue.
type note struct {
	// age is how many of its first cycle's obligations are older.
	age uint32
	// due and last are the first and the last day that try it. Both are zero unless it is dated, and due may be even then.
	due, last protocol.Date
	mayHold   bool
	conditions
	// told, toldHeldBy and short are the state, the holders and the short account of its last exception, if it is dated.
	// anyShort says whether it had a short account at all, since the first member's cash has the number zero.
	told       outcome.State
	toldHeldBy protocol.Party
	anyShort   bool
	// queued says that it waits for room under a mandate (package queues). From version 3, wasQueued says that it has, or may have passed a queue.
	queued, wasQueued bool
	// spared is how many cycles have not counted among its tries. Once a late one has not, it holds a place of the charged party (late.go).
	// While it is queued none has, and spared is how many have not counted towards its wait.
	charged protocol.Party
	spared  uint32
	short   protocol.Account
	// repo is set for a leg of a repo (repos.go).
	repo lots.Repo
}

func (n *note) dated() bool { return n.last != 0 }

func (n *note) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendBool(wire.AppendUint(b, n.age), n.mayHold), n.last)
	b = append(b, byte(n.heldBy), byte(n.urgentBy))
	if n.dated() {
		b = wire.AppendUint(append(wire.AppendUint(b, n.due), byte(n.told), byte(n.toldHeldBy)), n.short)
		b = wire.AppendBool(b, n.anyShort)
	}
	return b
}

func readNote(r *wire.Reader) (n note) {
	n.age = r.Uint32()
	n.mayHold = r.Bool()
	n.last = protocol.Date(r.Uint32())
	n.heldBy = protocol.Party(r.Byte())
	n.urgentBy = protocol.Party(r.Byte())
	if n.dated() {
		n.due = protocol.Date(r.Uint32())
		n.told = outcome.State(r.Byte())
		n.toldHeldBy = protocol.Party(r.Byte())
		n.short = protocol.Account(r.Uint())
		n.anyShort = r.Bool()
	}
	return n
}

// A dateTally is the part of a [Tally] that concerns dated obligations.
type dateTally struct {
	dateCounts
	// day and cutoff are when the cycle is due to close.
	day    protocol.Date
	cutoff lots.Moment
	// waiting leaves out what the cycle tries, once the tally has begun.
	waiting waiting
	// early and overLimit are sorted positions: of obligations whose date has not come, and of those that were not admitted.
	early, overLimit []uint32
	// paused has the sorted positions of the closes that are due, and that the cycle's own rules bar.
	paused []uint32
	// anyLeg says that a leg of some repo is in the book.
	anyLeg bool
	// stretches has the timing of each obligation that is not carried. Those before the first have none.
	stretches []timingStretch
}

// A dateCounts value holds the open dated obligations against their limits.
type dateCounts struct {
	// rules is the configuration version of the cycle.
	rules *cycleRules
	// open counts the dated obligations that earlier cycles left open, and those that have been admitted since.
	open exposure.ByVenue[int64]
	// openInAll counts the same obligations by venue alone.
	openInAll [protocol.MaxVenues + 1]int64
	// fromVenues is the sum of openInAll over the venues, without what members have signed.
	fromVenues int64
	// lastOver has the last cycle in which the member's limit, or a total, had no room for one of its obligations. Only outlooks read it.
	lastOver exposure.ByVenue[uint64]
}

// A timingStretch lasts until the next one's position.
type timingStretch struct {
	position  uint32
	due, last protocol.Date
	mayHold   bool
	repo      lots.Repo
}

// Day returns the day of the oldest cycle without a commit. A repair of the schedule may change
// that while the cycle is open, and the cycle then needs a new tally.
func (c *Council) Day() protocol.Date { return c.rules.Day(c.settled + 1) }

// Cutoff is Day with the time.
func (c *Council) Cutoff() lots.Moment { return lots.MomentOf(c.rules.Cutoff(c.settled + 1)) }

// nextCutoff returns the cut-off of the cycle after the one that is being settled. That follows from the
// log at the cut, and leaves out a later repair of the schedule, so all attempts have the same.
func (c *Council) nextCutoff() lots.Moment {
	length := time.Duration(c.net.rulesOf(c.settled+2, c.rules).CycleMS) * time.Millisecond
	return lots.MomentOf(c.rules.Cutoff(c.settled + 1).Add(length))
}

// beginDates counts the dated obligations that are open.
func (t *Tally) beginDates() {
	d := &t.dates
	for position := range t.carried.len() {
		n := t.carried.note(position)
		if n.repo != 0 {
			t.beginLeg(position, &n)
		}
		if n.earlyAt(d.cutoff) { // It fell due in a cycle that was cut early, and the schedule has been repaired since.
			d.early = append(d.early, uint32(position))
		}
	}
	d.begin(t.carried, &d.waiting)
}

// limited reports whether the council holds dated obligations to limits. Otherwise the shards have done so, before they saved them.
func (d *dateCounts) limited() bool { return d.rules != nil && !d.rules.HoldsTheMarket() }

// begin counts what was open when the cycle opened.
func (d *dateCounts) begin(c carried, w *waiting) {
	if !d.limited() {
		return
	}
	for _, e := range c.all() {
		if e.dated() {
			*d.open.At(e.venue, e.terms.Buyer)++
			*d.open.At(e.venue, e.terms.Seller)++
		}
	}
	for venue, members := range w.loads {
		for member, l := range members {
			*d.open.At(protocol.Venue(venue), protocol.Member(member)) += l.count
		}
	}
	for venue, members := range d.open {
		for _, count := range members {
			d.openInAll[venue] += count
		}
		d.openInAll[venue] /= 2 // Each has two parties.
		if venue != 0 {
			d.fromVenues += d.openInAll[venue]
		}
	}
}

// add takes the next run of a cycle's obligations, which begins at a position. The positions in refused are over a mandate.
func (d *dateTally) add(cycle uint64, r intake.Run, terms []netting.Obligation, position int, refused []uint32) {
	s := timingStretch{due: r.Timing.SettlementDate, mayHold: r.Timing.MayHold, repo: lots.RepoOf(r.Leg, r.Timing.CloseMS)}
	d.anyLeg = d.anyLeg || r.Leg != protocol.NoLeg
	if r.Timing.Dated() {
		s.last = d.rules.LastDayOf(r.Timing, d.day)
	}
	if s != d.timingAt(position) {
		s.position = uint32(position)
		d.stretches = append(d.stretches, s)
	}
	if s.last == 0 || r.Cancelled {
		return
	}
	limited := d.limited()
	for i := range terms {
		o, at := &terms[i], uint32(position+i)
		switch {
		case len(refused) > 0 && refused[0] == at:
			refused = refused[1:]
		case limited && !d.judge(cycle, r.Venue, o):
			d.overLimit = append(d.overLimit, at)
		default:
			if limited {
				d.count(r.Venue, o)
			}
			if s.repo.FallsDue(s.due).After(d.cutoff) {
				d.early = append(d.early, at)
			}
		}
	}
}

// count adds an obligation that has been judged.
func (d *dateCounts) count(venue protocol.Venue, o *netting.Obligation) {
	d.openInAll[venue]++
	if venue != 0 {
		d.fromVenues++
	}
	d.open[venue][o.Buyer]++
	d.open[venue][o.Seller]++
}

// judge reports whether one more dated obligation of a cycle is within its parties' limits and the total. If not, it notes whom that concerns.
func (d *dateCounts) judge(cycle uint64, venue protocol.Venue, o *netting.Obligation) (room bool) {
	buyer, seller := *d.open.At(venue, o.Buyer), *d.open.At(venue, o.Seller)
	full := !d.totalHasRoom(venue, min(buyer, seller))
	buyerOver, sellerOver := full || buyer >= d.rules.DatedLimit, full || seller >= d.rules.DatedLimit
	if buyerOver {
		*d.lastOver.At(venue, o.Buyer) = cycle
	}
	if sellerOver {
		*d.lastOver.At(venue, o.Seller) = cycle
	}
	return !buyerOver && !sellerOver
}

// totalHasRoom reports whether the totals allow one more obligation, given the lower of its parties' counts.
// The venues have a total of their own, so they cannot keep out what members sign.
func (d *dateCounts) totalHasRoom(venue protocol.Venue, fewer int64) bool {
	if venue == 0 {
		return protocol.Divide(d.rules.DatedTotal, len(d.rules.Members), 1).Room(d.openInAll[0], fewer) > 0
	}
	own := d.openInAll[venue]
	return own < d.rules.network().VenueDatedLimit(venue) && protocol.Divide(d.rules.DatedTotal, len(d.rules.Venues), 1).Room(d.fromVenues, own) > 0
}

// timingAt returns the stretch of an obligation that is not carried, without the stretch's position.
func (d *dateTally) timingAt(position int) timingStretch {
	later := len(d.stretches)
	if later > 0 && int(d.stretches[later-1].position) > position {
		later = sort.Search(later, func(i int) bool { return int(d.stretches[i].position) > position })
	}
	if later == 0 {
		return timingStretch{}
	}
	s := d.stretches[later-1]
	s.position = 0
	return s
}

// noteAt returns the note of the obligation at a position, as it is if the cycle tries it.
func (t *Tally) noteAt(position int) note {
	if position < t.carried.len() {
		n := t.carried.note(position)
		if n.queued {
			n.wasQueued = t.backlog.rules.MeasuresOutages()
			n.spared = 0
			if !n.dated() {
				n.spared = uint32(t.cycle - t.carried.ref(position).Cycle)
			}
		}
		return n
	}
	s := t.dates.timingAt(position)
	return note{age: uint32(position - t.carried.len()), due: s.due, last: s.last, mayHold: s.mayHold, repo: s.repo}
}
