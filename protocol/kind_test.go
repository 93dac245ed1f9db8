package protocol

import (
	"bytes"
	"slices"
	"testing"

	"korvane.example/korvane/internal/base/wire"
)

var kindsMarket = networkWith(func(g *Genesis) {
	withVenues(g)
	g.Version = 4
})

func kindSamples() []sample[Obligation] {
	signed := func(kind TradeKind, quantity, cash uint64, edit func(*Obligation)) Obligation {
		o := Obligation{
			Identity: Identity{TradeDate: 20270104, Buyer: "alice", Seller: "bob", TradeID: "T1"},
			Terms:    Terms{ISIN: bond, Quantity: quantity, Cash: cash, Timing: Timing{Kind: kind}},
		}
		edit(&o)
		for _, party := range []Party{BuyerParty, SellerParty} {
			if o.Side.From != party.Other() {
				*o.Signature(party) = sign(o.Name(party), kindsMarket.ObligationDigest(&o))
			}
		}
		return o
	}
	asItIs := func(*Obligation) {}
	return []sample[Obligation]{
		{"the seller's side of a free delivery", signed(FreeDelivery, 100, 0, func(o *Obligation) { o.Side = Side{From: SellerParty, Reference: "B-1"} }), OK},
		{"the buyer's side of it", signed(FreeDelivery, 100, 0, func(o *Obligation) { o.Side = Side{From: BuyerParty, Reference: "A-1"} }), OK},
		{"a payment alone", signed(PaymentAlone, 0, 1250, asItIs), OK},
		{"a free delivery", signed(FreeDelivery, 100, 0, asItIs), OK},
		{"a shaped one", signed(FreeDelivery, 100, 0, func(o *Obligation) { o.Shape = 3 }), OK},
		{"one that may be held", signed(FreeDelivery, 100, 0, func(o *Obligation) { o.MayHold = true }), OK},
		{"one with cash", signed(FreeDelivery, 100, 1, asItIs), BadAmount},
		{"a sale without cash", signed(Sale, 100, 0, asItIs), BadAmount},
		{"a shaped payment", signed(PaymentAlone, 0, 1250, func(o *Obligation) { o.Shape = 2 }), BadShape},
		{"kind 200", signed(200, 100, 1250, asItIs), BadKind},
	}
}

func kindVectors() object {
	samples := kindSamples()
	earlier, later, payment := &samples[0].value, &samples[1].value, &samples[2].value
	return object{
		"genesis": kindsMarket.Genesis,
		"rows": each(samples, func(s sample[Obligation]) object {
			return object{"name": s.name, "reason": s.want, "digest": hexHash(kindsMarket.ObligationDigest(&s.value)), "encoding": hexOf(s.value.Append(nil))}
		}),
		"acknowledgement": hexOf(AppendAnswer(nil, later, Answer{Cycle: 1, Match: later.MatchWith(earlier)})),
		"conflict":        hexOf(AppendAnswer(nil, payment, Answer{Reason: Conflict, Differs: Differences(payment.Terms, later.Terms)})),
	}
}

func TestKindsAreCheckedAndEncoded(t *testing.T) {
	for _, s := range kindSamples() {
		if got := kindsMarket.CheckObligations([]Obligation{s.value})[0]; got != s.want {
			t.Errorf("%s gets %q, and not %q", s.name, got, s.want)
		}
		if read, err := wire.Parse(s.value.Append(nil), ReadObligation); err != nil || read != s.value {
			t.Errorf("%s is read back as %+v: %v", s.name, read, err)
		}
	}
}

func TestATimingHasOneEncoding(t *testing.T) {
	for encoding, good := range map[string]bool{
		"\x00\x00\x00\x01": true, "\x00\x00\x00\x02\x01": true, "\x00\x00\x00\x03\x02": true,
		"\x00\x00\x00\x02\x00": false, "\x00\x00\x00\x02": false, "\x00\x00\x00\x04": false,
	} {
		timing, err := wire.Parse([]byte(encoding), ReadTiming)
		if (err == nil) != good || good && !bytes.Equal(timing.AppendTiming(nil), []byte(encoding)) {
			t.Errorf("%x is read as %+v: %v", encoding, timing, err)
		}
	}
}

func TestAFreeDeliveryIsShapedByItsUnits(t *testing.T) {
	var quantities []uint64
	for _, part := range (Terms{Quantity: 5, Timing: Timing{Kind: FreeDelivery}}).Shaped(MaxParts).Parts() {
		if part.Cash != 0 || part.Kind != FreeDelivery {
			t.Errorf("a part is %+v", part)
		}
		quantities = append(quantities, part.Quantity)
	}
	if !slices.Equal(quantities, []uint64{2, 1, 1, 1}) {
		t.Errorf("the parts have %v", quantities)
	}
}
