package audit

import (
	"errors"
	"slices"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// A turnBook is what the turns of one cycle mean for the next. It is zero if all had a turn.
type turnBook struct {
	// began is where the last ordinary turn did.
	began intake.Ref
	// Some have had no turn in each cycle of this day, from this one on.
	day   protocol.Date
	since uint64
	// called is the last obligation that went first in those cycles, because that is its last day.
	called intake.Ref
}

// dealTurns works out, by the audit's own books, which of the obligations that earlier cycles
// left open have no turn in this one, and notes that in them. They are in the order of their Refs.
func (b *dateBook) dealTurns(open []due) {
	room, last := council.RoomOf(b.rules), b.turns
	b.turns = turnBook{}
	used := map[datedParty]int64{}
	left := func(party datedParty) int64 {
		if party.venue == 0 {
			return room.Signed[party.member] - used[party]
		}
		return room.FromVenue[party.member] - used[party]
	}
	places := room.Total
	var excess []*due
	for i := range open {
		d := &open[i]
		if !d.timing.Dated() || b.early(d) || d.queued {
			continue
		}
		d.deferred = false
		if int64(len(open)) <= room.Total {
			continue
		}
		party := datedParty{member: b.rules.Firm(d.buyer), venue: d.venue}
		if seller := (datedParty{member: b.rules.Firm(d.seller), venue: d.venue}); left(seller) > left(party) {
			party = seller
		}
		if left(party) > 0 {
			used[party]++
			places--
		} else {
			excess = append(excess, d)
		}
	}
	if int64(len(excess)) <= places {
		return
	}
	b.turns = last
	if last.day != b.day {
		b.turns = turnBook{began: last.began, day: b.day, since: b.cycle}
	}
	excess = slices.DeleteFunc(excess, func(d *due) bool {
		goesFirst := places > 0 && d.lastDay <= b.day && d.ref.Cycle < b.turns.since && d.ref.Compare(b.turns.called) > 0
		if goesFirst {
			b.turns.called = d.ref
			places--
		}
		return goesFirst
	})
	// The other turns end where the last cycle's began, and the first begin with the oldest.
	end := int(places)
	if last.began != (intake.Ref{}) {
		end, _ = slices.BinarySearchFunc(excess, last.began, func(d *due, ref intake.Ref) int { return d.ref.Compare(ref) })
	}
	without := len(excess) - int(places)
	for i := range without {
		excess[(end+i)%len(excess)].deferred = true
	}
	if places > 0 {
		b.turns.began = excess[(end+without)%len(excess)].ref
	}
}

// checkTurn holds a cycle to leaving alone what has no turn in it, but for a cancellation, a bar or the end of its last day.
// An error completes a sentence about the obligation.
func (b *dateBook) checkTurn(d *due, status outcome.Status, changed bool) error {
	if !d.deferred && status.Reason == protocol.LastDayOver {
		return errors.New("is ended untried, though it has a turn in this cycle")
	}
	if swept := status.State == outcome.Settled && d.lastDay < b.nextDay && b.rules.SweepsLastTurns(); !d.deferred || !changed || swept {
		return nil
	}
	switch status.Reason {
	case protocol.Cancelled, protocol.MemberSuspended, protocol.SecurityDelisted, protocol.VenueSuspended, protocol.LastDayOver, protocol.TermOver, protocol.OpenRejected:
		return nil
	}
	return errors.New("is tried or ended, though it has no turn in this cycle")
}
