package protocol

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/base/wire"
)

func repoSamples() []sample[Obligation] {
	signed := func(edit func(*Obligation)) Obligation {
		o := Obligation{
			Identity: Identity{TradeDate: 20270104, Buyer: "alice", Seller: "bob", TradeID: "R1"},
			Terms:    Terms{ISIN: bond, Quantity: 100, Cash: 995_000, Timing: Timing{CloseMS: uint64(Date(20270105).Midnight().UnixMilli()), CloseCash: 995_083}},
		}
		edit(&o)
		o.BuyerSignature = sign(o.Buyer, kindsMarket.ObligationDigest(&o))
		o.SellerSignature = sign(o.Seller, kindsMarket.ObligationDigest(&o))
		return o
	}
	return []sample[Obligation]{
		{"an overnight repo", signed(func(*Obligation) {}), OK},
		{"one within the day", signed(func(o *Obligation) { o.CloseMS -= uint64(9 * time.Hour.Milliseconds()) }), OK},
		{"one with a last day for its close", signed(func(o *Obligation) { o.CloseLastDay = 20270108 }), OK},
		{"a loan of bonds", signed(func(o *Obligation) { o.Kind, o.Cash, o.CloseCash = FreeDelivery, 0, 0 }), OK},
		{"a loan of cash", signed(func(o *Obligation) { o.Kind, o.Quantity = PaymentAlone, 0 }), OK},
		{"a repo that closes as its date begins", signed(func(o *Obligation) { o.SettlementDate = 20270105 }), BadCloseTime},
		{"one whose close has no day to spare", signed(func(o *Obligation) { o.CloseLastDay = 20270105 }), BadCloseLastDay},
		{"one that repays nothing", signed(func(o *Obligation) { o.CloseCash = 0 }), BadCloseCash},
		{"a shaped one", signed(func(o *Obligation) { o.Shape = 2 }), BadShape},
	}
}

func repoVectors() object {
	samples := repoSamples()
	repo, sale := &samples[0].value, samples[0].value
	sale.Timing = Timing{}
	return object{
		"rows": each(samples, func(s sample[Obligation]) object {
			return object{"name": s.name, "reason": s.want, "digest": hexHash(kindsMarket.ObligationDigest(&s.value)), "encoding": hexOf(s.value.Append(nil))}
		}),
		"conflict": hexOf(AppendAnswer(nil, repo, Answer{Reason: Conflict, Differs: Differences(repo.Terms, sale.Terms)})),
	}
}

func TestReposAreCheckedAndEncoded(t *testing.T) {
	for _, s := range repoSamples() {
		if got := kindsMarket.CheckObligations([]Obligation{s.value})[0]; got != s.want {
			t.Errorf("%s gets %q, and not %q", s.name, got, s.want)
		}
		if read, err := wire.Parse(s.value.Append(nil), ReadObligation); err != nil || read != s.value {
			t.Errorf("%s is read back as %+v: %v", s.name, read, err)
		}
	}
	if timing, err := wire.Parse([]byte("\x00\x00\x00\x04\x00\x00\x00"), ReadTiming); err == nil {
		t.Errorf("a close of zeros is read as %+v", timing)
	}
}

func TestNoSignatureOnARepoIsGoodForASale(t *testing.T) {
	stripped := repoSamples()[0].value
	stripped.Timing = Timing{}
	if got := kindsMarket.CheckObligations([]Obligation{stripped})[0]; got != BadSignature {
		t.Errorf("it gets %q", got)
	}
}
