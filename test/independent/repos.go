package main

// This file is the load of repos, and the judging of them by the section "Repos" of docs/PROTOCOL.md.

import (
	"cmp"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

const repoKind, openKind, closeKind = "repo", "repo-open", "repo-close"

func hasClose(o *pb.Obligation) bool {
	return o.CloseTime|o.CloseDate|o.CloseLastDay != 0 || o.CloseCash != 0
}

// partsOf returns 0 for a trade that is one obligation.
func partsOf(o *pb.Obligation) uint32 {
	if o.Kind == repoKind {
		return 2
	}
	return o.Shape
}

func dueAt(o *pb.Obligation) time.Time {
	return timeOf(o.SettlementDate).Add(time.Duration(o.CloseTime/100)*time.Hour + time.Duration(o.CloseTime%100)*time.Minute)
}

// checkClose knows only the flaws that the load makes.
func checkClose(o *pb.Obligation) string {
	opens := cmp.Or(o.SettlementDate, o.TradeDate)
	whole := checkAmount(o.CloseCash) == "" && opens <= o.CloseDate && o.CloseDate <= daysAfter(opens, 370) && o.CloseTime < 2400
	return unless(o.Kind == repoKind && whole || o.Kind != repoKind && !hasClose(o), "BAD_CLOSE")
}

// repoTwists counts the ways in which repo can go.
const repoTwists = 5

// repo plays one that is sure to end during the run. Either its parties are never short, or it cannot open.
func (r *run) repo(dice *rand.Rand, twist int) {
	parties, quantity := some(dice, []string{rich[1], rich[2], rich[3]}, 2), 1+dice.Uint64N(50)
	sale := r.obligation(parties[0], parties[1], skewed(dice, securities), quantity, quantity*100)
	o := r.timed(sale, func(o *pb.Obligation) {
		hour, minute, _ := clock().UTC().Clock()
		o.Kind, o.CloseCash, o.CloseDate, o.MayHold = repoKind, o.Cash+1, r.day(0), true
		o.SettlementDate, o.CloseTime = pick(dice, []uint32{0, r.day(0)}), uint32(dice.IntN(2)*(100*hour+minute))
		switch twist {
		case 3:
			o.Buyer, o.Cash, o.SettlementDate, o.CloseDate = thin[0], 1<<40, 0, r.day(pick(dice, []int{0, 2, 366}))
		case 4:
			o.SettlementDate, o.CloseDate = r.day(2), r.day(pick(dice, []int{2, 90}))
		}
	})
	send := func(rows ...*pb.Obligation) { r.submit(o.Buyer, rows...) }
	switch twist {
	case 0: // Neither leg can be had without the other.
		outright := proto.CloneOf(sale)
		outright.BuyerSignature, outright.SellerSignature = o.BuyerSignature, o.SellerSignature
		send(o)
		send(outright, sale, o, r.timed(o, pick(dice, []func(*pb.Obligation){
			func(o *pb.Obligation) { o.Kind = pick(dice, []string{"", openKind, closeKind}) },
			func(o *pb.Obligation) { o.CloseDate = r.day(pick(dice, []int{-1, 1, 371})) },
			func(o *pb.Obligation) { o.CloseCash = 0 },
			func(o *pb.Obligation) { o.CloseTime = 2400 },
		})))
	case 2: // A hold keeps the close back only by keeping the open back.
		holder := pick(dice, []pb.Party{buyer, seller})
		hold := r.modification(o, holder, 0, true)
		send(o)
		sleep(r.ctx, upTo(dice, cycle/2))
		send(hold)
		sleep(r.ctx, upTo(dice, 3*cycle))
		send(r.modification(o, holder, 1, false))
	case 3:
		send(o)
	default:
		send(o)
		sleep(r.ctx, upTo(dice, 2*cycle))
		send(r.cancellation(o))
	}
}

// legs returns the obligations of a saved repo.
func (t *trade) legs() []*trade {
	o, opening, closing := t.saved, *t, *t
	opening.saved = &pb.Obligation{
		TradeDate: o.TradeDate, Buyer: o.Buyer, Seller: o.Seller, TradeId: o.TradeId, Isin: o.Isin, Quantity: o.Quantity, Cash: o.Cash,
		SettlementDate: o.SettlementDate, LastDay: o.LastDay, AcceptByMs: o.AcceptByMs, MayHold: o.MayHold, Kind: openKind,
	}
	closing.saved = &pb.Obligation{
		TradeDate: o.TradeDate, Buyer: o.Seller, Seller: o.Buyer, TradeId: o.TradeId, Isin: o.Isin, Quantity: o.Quantity, Cash: o.CloseCash,
		SettlementDate: o.CloseDate, LastDay: o.CloseLastDay, CloseTime: o.CloseTime, Kind: closeKind,
	}
	opening.partOf = &pb.PartOf{Part: 1, Parts: 2, TradeQuantity: o.Quantity, TradeCash: o.Cash}
	closing.partOf = &pb.PartOf{Part: 2, Parts: 2, TradeQuantity: o.Quantity, TradeCash: o.Cash}
	closing.open = &opening
	return []*trade{&opening, &closing}
}

// awaitsOpen reports whether an obligation is a close whose open had not ended before a cycle.
func (t *trade) awaitsOpen(cycle uint64) bool {
	return t.open != nil && t.open.final.GetCycle() >= cycle
}

// closeEnding holds the outcome of a close against that of its open.
func (j *judge) closeEnding(t *trade) {
	reason := t.final.Refusal.GetReason()
	if t.open == nil {
		j.hold(savedOnce, "only a close is rejected with its open", reason != "OPEN_REJECTED", t.saved, t.final)
		return
	}
	open, want := t.open.final, "OPEN_REJECTED"
	if open.GetRefusal().GetReason() == "CANCELLED" {
		want = "CANCELLED"
	} else {
		t.cancelled = acknowledgement{} // It came too late for the open, and so for the close.
	}
	if open.GetState() == pb.Status_STATE_SETTLED {
		j.hold(shapesHold, "a funded close settles after its open, whatever is held or cancelled", reason == "" && t.final.Cycle > open.Cycle, t.saved, open, t.final)
	} else {
		j.hold(shapesHold, "a close is rejected in the cycle that rejects its open", reason == want && t.final.Cycle == open.GetCycle(), t.saved, open, t.final)
	}
}
