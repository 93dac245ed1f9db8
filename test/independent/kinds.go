package main

// This file has the load of free deliveries and payments alone, their form by spec/kinds.md, and what is promised of them
// beyond a sale. Every rule for sales judges them too.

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

// kindsByNumber leaves the name of a sale empty, as nodes do.
var kindsByNumber = []string{"", freeKind, paymentKind}

// flagsAndKind encodes all of the timing that follows the time for acceptance.
func flagsAndKind(o *pb.Obligation) enc {
	e := enc{}.byte(flag01(o.MayHold) + 2*flag01(o.Kind != "") + 4*flag01(hasClose(o)))
	if o.Kind != "" {
		e = e.byte(slices.Index(kindsByNumber, o.Kind))
	}
	if hasClose(o) {
		e = e.uint(o.CloseMs).uint(uint64(o.CloseLastDay)).uint(o.CloseCash)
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
		o.CloseMs, o.CloseLastDay, o.CloseCash = d.uint(), uint32(d.uint()), d.uint()
	}
}

// encodeDiffers gives a second byte only to the answer to a row that has a kind or a close.
func encodeDiffers(o *pb.Obligation, a *pb.Answer) enc {
	if !hasLaterTerms(o) {
		return enc{}.byte(int(a.Differs))
	}
	return enc{}.byte(int(a.Differs % 256)).byte(int(a.Differs / 256))
}

func checkAmounts(o *pb.Obligation) string {
	amount := func(value uint64, lacked bool) string {
		if lacked {
			return unless(value == 0, "BAD_AMOUNT")
		}
		return checkAmount(value)
	}
	return cmp.Or(unless(!hasLaterTerms(o) || o.Venue == "" && slices.Contains(kindsByNumber, o.Kind), "BAD_KIND"),
		amount(o.Quantity, o.Kind == paymentKind), amount(o.Cash, o.Kind == freeKind))
}

// checkKindInForce comes after the other checks of the terms, since the load sends an earlier version no row with two faults.
func (n *network) checkKindInForce(ed *configVersion, o *pb.Obligation) string {
	return unless(!hasLaterTerms(o) || n.protocolVersion(ed.since) >= 4, "KIND_NOT_IN_FORCE")
}

// movedSecurity returns the asset whose delisting bars an obligation. For a payment that is cash, which cannot be delisted.
func movedSecurity(o *pb.Obligation) string {
	if o.Kind == paymentKind {
		return cash
	}
	return o.Isin
}

// kindTwists counts the ways in which tradeOneWay can go.
const kindTwists = 6

func (r *run) startKinds(ctx context.Context) {
	for twist := range kindTwists {
		r.every(ctx, &r.writers, fmt.Sprint("kinds", twist), r.paced(cycle/4), func(dice *rand.Rand) { r.tradeOneWay(dice, twist) })
	}
}

// oneWay returns a sale as a free delivery of its units, or as a payment of its cash.
func (r *run) oneWay(sale *pb.Obligation, kind string) *pb.Obligation {
	return r.timed(sale, func(o *pb.Obligation) {
		o.Kind = kind
		if kind == freeKind {
			o.Cash = 0
		} else {
			o.Quantity, o.Shape = 0, 0
		}
	})
}

// tradeOneWay plays a free delivery or a payment alone.
func (r *run) tradeOneWay(dice *rand.Rand, twist int) {
	parties, isin := some(dice, []string{rich[1], rich[3], thin[0], thin[1]}, 2), skewed(dice, securities)
	switch twist {
	case 3: // They send each other no other sides.
		parties = []string{rich[3], rich[1]}
	case 4: // The ward is suspended now and then, and its bond delisted. Many are short, and so are carried into that.
		parties, isin = some(dice, []string{pick(dice, wards), rich[1], thin[1]}, 2), pick(dice, []string{wardBond, wardBond, securities[0]})
	case 5:
		parties = []string{rich[1], pick(dice, thin[:2])}
	}
	sale := r.timed(r.obligation(parties[0], parties[1], isin, 8+dice.Uint64N(60), 500+dice.Uint64N(5000)), func(o *pb.Obligation) {
		o.Shape, o.MayHold = pick(dice, []uint32{0, 0, 3}), twist == 2
	})
	kinds := some(dice, kindsByNumber[1:], 2)
	o := r.oneWay(sale, kinds[0])
	send := func(rows ...*pb.Obligation) func() { return func() { r.submit(rich[1], rows...) } }
	if r.latestVersion() < 4 {
		send(o, r.side(o, buyer))()
		return
	}
	switch twist {
	case 0: // Its signatures are good for no other kind, no zero is good without its kind, and other kinds conflict with it.
		forged := r.oneWay(sale, kinds[1])
		forged.BuyerSignature, forged.SellerSignature = o.BuyerSignature, o.SellerSignature
		unmarked := r.timed(o, func(o *pb.Obligation) { o.Kind = "" })
		mislabelled := r.timed(sale, func(o *pb.Obligation) { o.Kind = pick(dice, append(kinds, "gift")) })
		race(send(o), send(forged, unmarked, mislabelled, pick(dice, []*pb.Obligation{o, sale, r.oneWay(sale, kinds[1])})))
		send(sale, o)()
	case 1:
		race(send(o), func() {
			sleep(r.ctx, upTo(dice, 2*cycle))
			send(r.cancellation(o))()
		})
	case 2:
		holder := pick(dice, []pb.Party{buyer, seller})
		hold := r.modification(o, holder, 0, true)
		send(o, hold)()
		send(hold)()
		if sleep(r.ctx, upTo(dice, 2*cycle)) && dice.IntN(3) > 0 {
			send(r.modification(o, holder, 1, false))()
		}
	case 3:
		r.matchOneWay(dice, o)
	case 4:
		send(o)()
	case 5: // It competes for a thin firm's bonds with sales that are worth more.
		send(r.oneWay(sale, freeKind), r.obligation(rich[2], o.Seller, isin, sale.Quantity/2, 9000), r.obligation(rich[2], o.Seller, isin, sale.Quantity, 9000))()
	}
}

// matchOneWay has each party send its side, and one of them then try to withdraw it.
func (r *run) matchOneWay(dice *rand.Rand, o *pb.Obligation) {
	o = proto.CloneOf(o)
	o.Shape = 0
	o.TradeId = pick(dice, []string{o.TradeId, ""})
	bid, ask := r.side(o, buyer), r.side(o, seller)
	race(func() { r.submit(o.Buyer, bid) }, func() { r.submit(o.Seller, ask) })
	r.submit(o.Buyer, bid, ask, r.withdrawal(pick(dice, []*pb.Obligation{bid, ask})))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sides = append(r.sides, sideIDOf(bid), sideIDOf(ask))
}

// freeFirst looks for a free delivery that was left out, and could certainly have taken the place of a sale from the same account.
func (j *judge) freeFirst(number uint64, exchangeFits func(in, out *pb.Obligation) bool) {
	c := j.cycles[number]
	for _, left := range c.leftOut {
		for i := 0; left.saved.Kind == freeKind && i < len(c.settled); i++ {
			if o, kept := left.saved, c.settled[i].saved; kept.Kind == "" && kept.Seller == o.Seller && kept.Isin == o.Isin {
				j.hold(excludedFairly, "a free delivery is not left out where it could take the place of a sale", !exchangeFits(o, kept),
					"cycle", number, identityOf(o), debitsOf(o), "for", identityOf(kept), debitsOf(kept))
			}
		}
	}
}

// kindEndings counts the ways in which each kind ended, so that a report shows what was mixed.
func (j *judge) kindEndings() {
	for _, t := range j.obligations() {
		if o := t.saved; o.Kind != "" {
			j.saw(savedOnce, fmt.Sprintf("the kind %s ended as %s", o.Kind, cmp.Or(t.final.Refusal.GetReason(), "settled")), true)
			j.saw(ownConfigVersion, "a payment settled while its security was delisted", t.final.Refusal == nil && j.net.configVersionOf(t.final.Cycle).barred[o.Isin])
		}
	}
}
