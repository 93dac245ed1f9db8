package council

import (
	"sort"

	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/council/queues"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// Exposures counts the members' open obligations from each venue against their mandates, in order of age.
type Exposures struct {
	counts *exposure.Counts
	// allows says that the cycle has allowances. frozen is nil if it has, and nothing is queued. Otherwise it judges, and has the same counts.
	allows bool
	frozen *queues.Judge
	// backlog is kept for as long as frozen needs it.
	backlog *queueBacklog
}

func (c *Council) newExposures() Exposures {
	counts := exposure.New(c.net.network(), c.settled+1, *c.governance.Mandates(), c.mandateLog())
	return Exposures{counts: counts, allows: c.rules.GrantsAllowances(), frozen: c.mandates.queues.NewJudge(counts, c.rules.network(), c.Day())}
}

// begin counts what was open when the cycle opened. Before version 3, it returns the positions of the queued obligations that still have no room.
func (x *Exposures) begin(c carried, w *waiting) (over []uint32) {
	shiftOpen(x.counts, &c, w, (*exposure.Sums).Add)
	if x.frozen == nil {
		return nil
	}
	x.backlog = &queueBacklog{carried: c, loads: w.loads}
	defer x.dropBacklog()
	return x.frozen.Begin(x.backlog)
}

// shiftOpen adds all that a commit leaves open to some counts, or subtracts it.
func shiftOpen(counts *exposure.Counts, c *carried, w *waiting, by func(*exposure.Sums, exposure.Sums)) {
	for venue, members := range w.loads {
		for member, l := range members {
			if venue != 0 && l.count > 0 {
				by(&counts.Of(protocol.Venue(venue))[member].Sums, l.sums)
			}
		}
	}
	for _, e := range c.fromVenues() {
		if !e.queued {
			counts.Shift(e.venue, &e.terms, by)
		}
	}
}

// judge is [exposure.Counts.Judge] by the cycle's rules.
func (x *Exposures) judge(cycle uint64, r intake.Run, terms []netting.Obligation, first int, over []uint32) []uint32 {
	if x.frozen != nil {
		return x.frozen.Judge(x.backlog, cycle, r, terms, first, over)
	}
	return x.counts.Judge(cycle, r, terms, first, over)
}

// clone returns a copy that can be counted on without changing the original.
func (x *Exposures) clone() *Exposures {
	if x.frozen == nil {
		return &Exposures{counts: x.counts.Clone(), allows: x.allows}
	}
	frozen := x.frozen.Clone()
	return &Exposures{counts: frozen.Counts, allows: x.allows, frozen: frozen, backlog: x.backlog}
}

// Open returns the sums that a member's mandate for a venue limits. A sum that passes 64 bits is given as 2^64-1. The zero value has nothing open.
func (x *Exposures) Open(venue protocol.Venue, member protocol.Member) (cash, face uint64) {
	if x.counts == nil {
		return 0, 0
	}
	sums := x.counts.Get(venue, member).Sums
	if x.frozen != nil {
		sums.Subtract(x.frozen.Yielded(venue, member))
	}
	return sums.Cash.Saturated(), sums.Face.Saturated()
}

// Undecided returns the same sums over the trades that an outlook finds over a limit, and that their cycles may yet accept. Before version 4 there are none.
func (x *Exposures) Undecided(venue protocol.Venue, member protocol.Member) (cash, face uint64) {
	if !x.allows {
		return 0, 0
	}
	a := x.counts.Get(venue, member)
	a.Refused.Add(a.Doubtful)
	return a.Refused.Cash.Saturated(), a.Refused.Face.Saturated()
}

// A venueTally is the part of a [Tally] that concerns venues.
type venueTally struct {
	exposures Exposures
	// over has the sorted positions of the obligations that are over a mandate's limit.
	over []uint32
	// stretches says from which venue each obligation came that is not carried. Those before the first came from none.
	stretches []venueStretch
	// scanned is nil unless the scan is under way, and then has what the shards saved for the cycle that it has come to.
	scan    queues.Scan
	scanned inflows
}

// A venueStretch lasts until the next one's position.
type venueStretch struct {
	position uint32
	venue    protocol.Venue
	// mandates is how many the log had taken when a venue's obligations were saved.
	mandates uint64
}

// add takes the next run of a cycle's obligations, which begins at this position.
func (v *venueTally) add(cycle uint64, r intake.Run, terms []netting.Obligation, position int) {
	var last venueStretch
	if len(v.stretches) > 0 {
		last = v.stretches[len(v.stretches)-1]
	}
	if r.Venue != last.venue || r.Venue != 0 && r.Mandates != last.mandates {
		v.stretches = append(v.stretches, venueStretch{position: uint32(position), venue: r.Venue, mandates: r.Mandates})
	}
	if r.Venue != 0 {
		v.over = v.exposures.judge(cycle, r, terms, position, v.over)
	}
}

// venueAt returns the venue in whose bundle the obligation at a position came, or zero.
func (t *Tally) venueAt(position int) protocol.Venue {
	if position < t.carried.len() {
		return t.carried.venue(position)
	}
	return t.venues.stretchAt(position).venue
}

// stretchAt returns the stretch of an obligation that is not carried, or zero.
func (v *venueTally) stretchAt(position int) venueStretch {
	later := sort.Search(len(v.stretches), func(i int) bool { return int(v.stretches[i].position) > position })
	if later == 0 {
		return venueStretch{}
	}
	return v.stretches[later-1]
}

// tradeAt returns the obligation at a position, as far as mandates concern it.
func (t *Tally) tradeAt(position int) exposure.Trade {
	trade := exposure.Trade{Terms: t.rows.Terms(position), Cycle: t.firstCycleAt(position)}
	if position < t.carried.len() {
		trade.Venue = t.carried.venue(position)
		return trade
	}
	stretch := t.venues.stretchAt(position)
	trade.Venue = stretch.venue
	trade.Mandates = stretch.mandates
	return trade
}

// Learn gives the tally the mandates that the council has taken since the tally was made. A shard may be
// ahead of the council, and its obligations then wait in the tally until their mandates have been learnt.
func (t *Tally) Learn(log MandateLog) {
	if t.venues.exposures.counts.Learn(log.log) {
		t.drain()
	}
}
