package main

// This file is the load of free deliveries and payments alone, and their form by the section "Kinds" of docs/PROTOCOL.md.
// Every rule for sales then judges them.

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

const freeKind, paymentKind = "free", "payment"

// kindsByNumber leaves the name of a sale empty, as the API does.
var kindsByNumber = []string{"", freeKind, paymentKind, repoKind, openKind, closeKind}

// flagsAndKind encodes all of the timing that follows the time for acceptance.
func flagsAndKind(o *pb.Obligation) enc {
	e := enc{}.byte(flag01(o.MayHold) + 2*flag01(o.Kind != "") + 4*flag01(hasClose(o)))
	if o.Kind != "" {
		e = e.byte(slices.Index(kindsByNumber, o.Kind))
	}
	if hasClose(o) {
		e = e.uint(uint64(o.CloseTime)).uint(uint64(o.CloseDate)).uint(uint64(o.CloseLastDay)).uint(o.CloseCash)
	}
	return e
}

func (d *dec) flagsAndKind(o *pb.Obligation) {
	flags := d.byte()
	o.MayHold = flags&1 != 0
	if flags&2 != 0 {
		o.Kind = kindsByNumber[d.byte()%len(kindsByNumber)]
	}
	if flags&4 != 0 {
		o.CloseTime, o.CloseDate, o.CloseLastDay, o.CloseCash = uint32(d.uint()), uint32(d.uint()), uint32(d.uint()), d.uint()
	}
}

// laterTerms ends the item of an answer that names terms beyond the first eight.
func laterTerms(a *pb.Answer, before enc) enc {
	if a.Differs < 256 {
		return nil
	}
	return before.byte(int(a.Differs / 256))
}

func checkKind(o *pb.Obligation) string {
	amount := func(value uint64, zero bool) string {
		if zero {
			return unless(value == 0, "BAD_AMOUNT")
		}
		return checkAmount(value)
	}
	return cmp.Or(unless(o.Kind == "" || o.Venue == "" && slices.Contains(kindsByNumber[:4], o.Kind), "BAD_KIND"),
		amount(o.Quantity, o.Kind == paymentKind), amount(o.Cash, o.Kind == freeKind))
}

// kindTwists counts the ways in which tradeOneWay can go.
const kindTwists = 4

func (r *run) startKinds(ctx context.Context) {
	if r.firstVersion {
		return
	}
	for twist := range kindTwists {
		r.every(ctx, &r.writers, fmt.Sprint("kinds", twist), r.paced(cycle/4), func(dice *rand.Rand) { r.tradeOneWay(dice, twist) })
	}
	for twist := range repoTwists {
		r.every(ctx, &r.writers, fmt.Sprint("repos", twist), r.paced(cycle/4), func(dice *rand.Rand) { r.repo(dice, twist) })
	}
}

// tradeOneWay plays a free delivery or a payment alone.
func (r *run) tradeOneWay(dice *rand.Rand, twist int) {
	parties := some(dice, []string{rich[1], rich[3], thin[0], thin[1]}, 2)
	if twist >= 2 {
		parties = []string{rich[3], rich[1]} // They are never short, and send each other no other sides.
	}
	sale := r.obligation(parties[0], parties[1], skewed(dice, securities), 8+dice.Uint64N(60), 500+dice.Uint64N(5000))
	o := r.timed(sale, func(o *pb.Obligation) {
		o.Kind, o.Cash, o.Shape, o.MayHold = freeKind, 0, pick(dice, []uint32{0, 0, 3}), twist == 2
		if dice.IntN(2) == 0 {
			o.Kind, o.Quantity, o.Cash, o.Shape = paymentKind, 0, sale.Cash, 0
		}
	})
	send := func(rows ...*pb.Obligation) func() { return func() { r.submit(o.Buyer, rows...) } }
	switch twist {
	case 0: // Its signatures are good for no other kind, and no kind for other amounts.
		swapped := proto.CloneOf(o)
		swapped.Kind, swapped.Quantity, swapped.Cash, swapped.Shape = kindsByNumber[3-slices.Index(kindsByNumber, o.Kind)], o.Cash, o.Quantity, 0
		send(o)()
		send(swapped, sale, r.timed(o, func(o *pb.Obligation) { o.Kind = "" }), r.timed(sale, func(sale *pb.Obligation) { sale.Kind = pick(dice, []string{o.Kind, "gift"}) }), o)()
	case 1:
		send(o)()
		sleep(r.ctx, upTo(dice, 2*cycle))
		send(r.cancellation(o))()
	case 2:
		holder := pick(dice, []pb.Party{buyer, seller})
		hold := r.modification(o, holder, 0, true)
		send(o)()
		send(hold)()
		sleep(r.ctx, upTo(dice, 2*cycle))
		send(r.modification(o, holder, 1, false))()
	default:
		bid, ask := r.side(o, buyer), r.side(o, seller)
		race(send(bid), send(ask))
		send(bid, ask)()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.sides = append(r.sides, sideIDOf(bid), sideIDOf(ask))
	}
}
