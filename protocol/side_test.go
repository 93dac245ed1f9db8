package protocol

import (
	"reflect"
	"slices"
	"testing"

	"korvane.example/korvane/internal/base/wire"
)

// sideSamples returns one-sided rows, of which the first two match.
func sideSamples() []sample[Obligation] {
	by := func(signer string, o Obligation) Obligation {
		*o.Signature(o.Side.From) = sign(signer, market.ObligationDigest(&o))
		return o
	}
	trade := Obligation{Identity: Identity{TradeDate: 20270104, Buyer: "alice", Seller: "bob"}, Terms: Terms{ISIN: bond, Quantity: 100, Cash: 995_000}}
	sellers, buyers := trade.AsSide(SellerParty, "B-1"), trade.AsSide(BuyerParty, "A-1")
	buyers.Cash -= 150
	buyers.Side.Tolerance = 200
	dated, tolerant := sellers, buyers
	dated.TradeID = "T1"
	dated.SettlementDate = 20270105
	dated.Shape = 2
	tolerant.Side.Tolerance = MaxTolerance + 1
	pair := buyers.Trade(buyers.MatchWith(&sellers))
	return []sample[Obligation]{
		{"a seller's side", by("bob", sellers), OK},
		{"a buyer's side", by("alice", buyers), OK},
		{"with a trade id, a date and a shape", by("bob", dated), OK},
		{"a withdrawal", by("bob", new(sellers.SideID()).Withdrawal()), OK},
		{"a request to cancel the pair", by("alice", pair.CancellationRequest(BuyerParty, 300)), OK},
		{"a request without a first cycle", by("alice", pair.CancellationRequest(BuyerParty, 0)), BadSide},
		{"too wide a tolerance", by("alice", tolerant), BadTolerance},
		{"signed by the other party", by("alice", sellers), BadSignature},
		{"not signed", sellers, MissingSignature},
	}
}

func TestOneSidedRowsAreCheckedAndEncoded(t *testing.T) {
	for _, s := range sideSamples() {
		if got := market.CheckObligations([]Obligation{s.value})[0]; got != s.want {
			t.Errorf("%s gets %q, and should get %q", s.name, got, s.want)
		}
		if read, err := wire.Parse(s.value.Append(nil), ReadObligation); err != nil || read != s.value {
			t.Errorf("%s is read back as %+v: %v", s.name, read, err)
		}
	}
}

func sideVectors() object {
	samples := sideSamples()
	earlier, later := &samples[0].value, &samples[1].value
	match := later.MatchWith(earlier)
	return object{
		"rows": each(samples, func(s sample[Obligation]) object {
			o := &s.value
			return object{"name": s.name, "reason": s.want, "shard": market.Shard(&o.Identity), "digest": hexHash(market.ObligationDigest(o)), "encoding": hexOf(o.Append(nil))}
		}),
		"pair_id": later.Trade(match).TradeID, "acknowledgement": hexOf(AppendAnswer(nil, later, Answer{Cycle: 1, Match: match})),
	}
}

// A row that is refused for good must not become a good one when somebody who has seen it clears a field.
func TestEveryFieldOfAOneSidedRowIsSigned(t *testing.T) {
	for _, s := range slices.Concat(sideSamples(), modificationSamples()) {
		for field := range reflect.TypeFor[Side]().Fields() {
			if field.Name == "From" {
				continue // It also picks the signature.
			}
			changed := s.value
			switch value := reflect.ValueOf(&changed.Side).Elem().FieldByIndex(field.Index); {
			case value.CanUint():
				value.SetUint(value.Uint() + 1)
			case value.Kind() == reflect.Bool:
				value.SetBool(!value.Bool())
			default:
				value.SetString(value.String() + "x")
			}
			if market.ObligationDigest(&changed) == market.ObligationDigest(&s.value) {
				t.Errorf("%s has the same digest with another %s", s.name, field.Name)
			}
			if read, err := wire.Parse(changed.Append(nil), ReadObligation); err != nil || read != changed {
				t.Errorf("%s with another %s is read back as %+v: %v", s.name, field.Name, read.Side, err)
			}
		}
	}
}
