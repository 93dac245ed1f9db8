//go:build long

package faults

import (
	"context"
	"strings"
	"time"

	"korvane.example/korvane/protocol"
)

// resendPutOff begins a cycle's business. A trade that was put off is held to the same rule as a new one, unless its own time has passed.
func (a *almanac) resendPutOff() {
	if a.open() == a.lastVenueCycle {
		return
	}
	queue := a.putOff
	a.putOff = nil
	for _, o := range queue {
		if a.acceptable(&o) {
			a.note("sent again after it was put off", o.Identity)
			a.sendFromVenue(o)
		} else if got := a.send(a.venue(), o); got.Reason == protocol.OK {
			a.failf("%+v was put off until its time had passed, and then got %+v", o.Identity, got.Answer)
		}
	}
}

// sendFromVenue sends a venue's trade, which must be acknowledged unless its mandate's pace may put it off. That needs missed
// cycles, and an earlier trade of a party in this cycle with which it passes a shard's part of three quarters of the mandate.
func (a *almanac) sendFromVenue(o protocol.Obligation) {
	open, pace := a.open(), uint64(almanacMandate*3/4/a.Network.Shards)
	if open > a.lastVenueCycle+1 {
		a.pacedUntil = open + 2
	}
	a.lastVenueCycle = open
	var buyers, sellers uint64
	for _, t := range a.trades {
		if t.Venue == "" || t.first != open || a.Network.Shard(&t.Identity) != a.Network.Shard(&o.Identity) {
			continue
		}
		if t.PartyOf(o.Buyer) != 0 {
			buyers += t.Cash
		}
		if t.PartyOf(o.Seller) != 0 {
			sellers += t.Cash
		}
	}
	used, paced := max(buyers, sellers), open <= a.pacedUntil
	if paced && 2*(used+o.Cash) > pace {
		a.pacedUntil = max(a.pacedUntil, open+1)
	}
	if !paced || used == 0 || used+o.Cash <= pace {
		a.enter(o, a.send(a.venue(), o))
		return
	}
	for patience := time.Second; ; patience *= 2 {
		ctx, cancel := context.WithTimeout(a.ctx, patience)
		answers, err := a.venue().Submit(ctx, o)
		cancel()
		switch {
		case err == nil:
			a.enter(o, answers[0])
			return
		case strings.Contains(err.Error(), string(protocol.VenueLimit)):
			a.note("put off by a mandate's pace", o.Identity)
			a.putOff = append(a.putOff, o)
			return // The books show it if the trade is saved all the same.
		}
		a.must(a.ctx.Err())
	}
}
