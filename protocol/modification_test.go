package protocol

import (
	"testing"

	"korvane.example/korvane/internal/base/wire"
)

func modificationSamples() []sample[Obligation] {
	by := func(signer string, o Obligation) Obligation {
		*o.Signature(o.Side.From) = sign(signer, market.ObligationDigest(&o))
		return o
	}
	id := Identity{TradeDate: 20270104, Buyer: "alice", Seller: "bob", TradeID: "T1"}
	pair := id
	pair.TradeID = PairID("A-1", "B-1")
	hold := id.Modification(SellerParty, "B-2", Conditions{Hold: true})
	withTerms := hold
	withTerms.Cash = 1
	heldSide := sideSamples()[0].value
	heldSide.Side.Hold = true
	return []sample[Obligation]{
		{"a first hold", by("bob", hold), OK},
		{"its release", by("bob", id.Modification(SellerParty, "B-3", Conditions{Version: 1})), OK},
		{"an urgent mark on a pair", by("alice", pair.Modification(BuyerParty, "A-2", Conditions{Version: 300, Urgent: true})), OK},
		{"with terms", by("bob", withTerms), BadModification},
		{"a side with hold", by("bob", heldSide), BadModification},
		{"signed by the other party", by("alice", hold), BadSignature},
	}
}

func TestModificationsAreCheckedAndEncoded(t *testing.T) {
	for _, s := range modificationSamples() {
		if got := market.CheckObligations([]Obligation{s.value})[0]; got != s.want {
			t.Errorf("%s gets %q, and should get %q", s.name, got, s.want)
		}
		if read, err := wire.Parse(s.value.Append(nil), ReadObligation); err != nil || read != s.value {
			t.Errorf("%s is read back as %+v: %v", s.name, read, err)
		}
	}
}

func modificationVectors() []object {
	return each(modificationSamples(), func(s sample[Obligation]) object {
		return object{"name": s.name, "reason": s.want, "digest": hexHash(market.ObligationDigest(&s.value)), "encoding": hexOf(s.value.Append(nil))}
	})
}
