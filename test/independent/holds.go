package main

// This file is the load of firms that hold and release trades, and the judging of it.

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

func (r *run) modification(o *pb.Obligation, sender pb.Party, replaces uint64, hold bool) *pb.Obligation {
	return r.signSide(&pb.Obligation{
		TradeDate: o.TradeDate, Buyer: o.Buyer, Seller: o.Seller, TradeId: o.TradeId,
		Sender: sender, Reference: r.newID("M"), Modify: true, Replaces: replaces, Hold: hold,
	})
}

// holdTwists counts the ways in which holdTrade can go.
const holdTwists = 4

func (r *run) startHolding(ctx context.Context) {
	for twist := range r.twists("holds", holdTwists) {
		dice := r.dice(fmt.Sprint("holds", twist))
		r.writers.Go(func() {
			r.holdTrade(dice, twist)
			for sleep(ctx, upTo(dice, r.paced(cycle/2))) {
				r.holdTrade(dice, twist)
			}
		})
	}
}

// holdTrade holds a trade between two firms that are never short, so that only a hold keeps it from settling.
func (r *run) holdTrade(dice *rand.Rand, twist int) {
	o := r.obligation(rich[1], rich[2], skewed(dice, securities), 1+dice.Uint64N(50), 500)
	o.MayHold = twist != 3
	o.Shape = pick(dice, []uint32{0, 0, 2}) * uint32(min(1, o.Quantity-1))
	holder := pick(dice, []pb.Party{buyer, seller})
	hold := r.modification(o, holder, 0, true)
	send := func(rows ...*pb.Obligation) func() { return func() { r.submit(o.Buyer, rows...) } }
	// A hold in the trade's own batch is sure to be in time. It is sent again in case the two were parted.
	send(r.signObligation(o), hold)()
	send(hold)()
	switch twist {
	case 0: // It is never released, for all that the other party, a forger and a jump ahead can do.
		forged := r.modification(o, holder, 1, false)
		forged.BuyerSignature, forged.SellerSignature = hold.BuyerSignature, hold.SellerSignature
		send(r.modification(o, buyer+seller-holder, 0, false), forged, r.modification(o, holder, 1<<20, false), r.modification(o, holder, 0, false))()
	case 1: // The release races a cut, and the old hold is replayed.
		n := r.known()
		sleep(r.ctx, until(n.cutoff(n.open(now())))-cycle/8+upTo(dice, cycle/4))
		release := r.modification(o, holder, 1, false)
		if r.world != nil && dice.IntN(2) == 0 { // Nobody here is short, so the mark must change nothing.
			release.Urgent = true
			r.signSide(release)
		}
		send(release)()
		send(hold)()
	case 2: // A release races another hold for one version.
		sleep(r.ctx, upTo(dice, cycle))
		race(send(r.modification(o, holder, 1, false)), send(r.modification(o, holder, 1, true)))
	}
}

// A version names the conditions that one party's modification of a trade replaces.
type version struct {
	requestID
	replaces uint64
}

// modificationAnswer takes the proved answer to a modification.
func (j *judge) modificationAnswer(e *entry, o *pb.Obligation, a *pb.Answer) {
	t, reason := j.trades[identityOf(o)], reasonOf(a)
	v := version{requestID: requestID{identity: identityOf(o), sender: o.Sender}, replaces: o.Replaces}
	if reason == "" {
		first := cmp.Or(j.modified[v], acknowledgement{terms: o, cycle: a.Cycle})
		j.modified[v] = first
		j.hold(oneVersion, "one row replaces a version, and a replay has its first answer", proto.Equal(first.terms, o) && first.cycle == a.Cycle, e, o, a.Cycle, "after", first)
		j.hold(cutoffCounts, "a modification acknowledged before a cut-off counts for that cycle", a.Cycle >= 1 && a.Cycle <= j.net.open(e.Got), e, o, a.Cycle)
	}
	j.sideChecks = append(j.sideChecks, func() {
		before := v
		before.replaces--
		hasTurn, winner := o.Replaces == 0 || j.modified[before].terms != nil, j.modified[v].terms
		allowed := !o.Hold || t.paired || t.saved.GetMayHold()
		j.hold(heldByConsent, "a hold is refused exactly if the trade does not allow it", allowed == (reason != "NOT_HOLDABLE"), e, o, reason)
		j.hold(oneVersion, "a modification is saved only in its turn, and is refused only out of it", reason == "NOT_HOLDABLE" ||
			reason == "" && hasTurn || reason == "FUTURE_VERSION" && !hasTurn || reason == "STALE_VERSION" && winner != nil && !proto.Equal(winner, o), e, o, reason)
	})
}

// heldBy returns who holds an obligation at a cycle's cut.
func (j *judge) heldBy(t *trade, cycle uint64) (holders pb.Party) {
	for _, party := range []pb.Party{buyer, seller} {
		v, holds := version{requestID: requestID{identity: identityOf(t.saved), sender: party}}, false
		for j.modified[v].terms != nil && j.modified[v].cycle <= cycle {
			holds = j.modified[v].terms.Hold
			v.replaces++
		}
		if holds {
			holders += party
		}
	}
	return holders
}

// heldStatus checks what a cycle did with an obligation against who held it then. That a released one is tried follows from promise 11.
func (j *judge) heldStatus(e *entry, t *trade, s *pb.Status) {
	holders := j.heldBy(t, s.Cycle)
	decided := slices.Contains([]pb.Status_State{pb.Status_STATE_CARRIED, pb.Status_STATE_SETTLED, pb.Status_STATE_REJECTED}, s.State)
	reason := s.Refusal.GetReason()
	if !decided || struck(s) || isQueued(s) {
		return
	}
	if holders != 0 || s.HeldBy != 0 || reason == "HELD" {
		j.hold(heldStays, "a cycle carries what is held at its cut, or rejects it as HELD, and says who held it",
			holders != 0 && s.HeldBy == holders && (s.State == pb.Status_STATE_CARRIED || reason == "HELD"), e, t.saved, s, "held by", holders)
		j.saw(heldStays, "rejected as HELD", reason == "HELD")
	} else {
		j.saw(heldStays, "settled after a release", s.State == pb.Status_STATE_SETTLED && j.heldBy(t, s.Cycle-1) != 0)
	}
}
