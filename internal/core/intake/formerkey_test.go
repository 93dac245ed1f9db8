package intake_test

import (
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// signedWithNewKey signs ada's part of a row with her second key, and bob's with his only one.
func signedWithNewKey(w *story.World, o protocol.Obligation) protocol.Obligation {
	digest := w.Net.ObligationDigest(&o)
	if o.Side.From != seller {
		o.BuyerSignature = w.SignAs("ada's second", digest)
	}
	if o.Side.From != buyer {
		o.SellerSignature = w.SignAs("bob", digest)
	}
	return o
}

// Any member may submit any signed row. So a row that only a replaced key has signed, and that is no retry,
// must get an answer that says nothing of what the key's owner has done since (promise 15, and P4).
func TestAReplacedKeyLearnsNothingOfItsOwnersLaterBusiness(t *testing.T) {
	w := story.New(t)
	w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("ada's second")})
	plain, matched, waiting := bargain("PLAIN", 987_654), bargain("MATCHED", 123_456), bargain("WAITING", 555_000)
	adasWaiting := waiting.AsSide(buyer, "A2")
	adasWaiting.Side.Tolerance = 40
	story.Want(t, "what ada does with her new key", reasonsOf(w.Submit(
		signedWithNewKey(w, plain), signedWithNewKey(w, matched.AsSide(buyer, "A1")), signedWithNewKey(w, matched.AsSide(seller, "B1")),
		signedWithNewKey(w, adasWaiting), signedWithNewKey(w, plain.Modification(buyer, "M1", protocol.Conditions{Urgent: true})),
	)), "[ UNMATCHED  UNMATCHED ]")

	withdrawn, cancelled := w.Side(bargain("GONE", 1), buyer, "A3", 0), bargain("CANCELLED", 1)
	story.Want(t, "what she undoes", reasonsOf(w.Submit(
		signedWithNewKey(w, new(withdrawn.SideID()).Withdrawal()), signedWithNewKey(w, cancelled),
		signedWithNewKey(w, cancelled.CancellationRequest(buyer, 2)), signedWithNewKey(w, cancelled.CancellationRequest(seller, 2)),
	)), "[  CANCELLATION_REQUESTED ]")

	// The cast signs with ada's first key, which is the stolen one.
	for _, probe := range []struct {
		what string
		row  protocol.Obligation
	}{
		{"a guess at the cash of a trade", w.Side(bargain("PLAIN", 900_000), buyer, "X1", protocol.MaxTolerance)},
		{"a withdrawal of a matched side", w.Withdrawal(matched.AsSide(buyer, "A1"))},
		{"a guess at the tolerance of an unmatched side", w.Side(waiting, buyer, "A2", 39)},
		{"a request to cancel a trade that does not exist", w.OneSided(new(bargain("NONE", 1)).CancellationRequest(buyer, 2))},
		{"a right guess at a matched side", w.Side(matched, buyer, "A1", 0)},
		{"a right guess at an unmatched side", w.Side(waiting, buyer, "A2", 40)},
		{"a right guess at a mark", w.OneSided(plain.Modification(buyer, "M1", protocol.Conditions{Urgent: true}))},
		{"a guess at whether a trade can be held", w.OneSided(plain.Modification(buyer, "X3", protocol.Conditions{Version: 1, Hold: true}))},
		{"a side that ada has withdrawn", withdrawn},
		{"its withdrawal", w.Withdrawal(withdrawn)},
		{"a request to cancel a trade that is cancelled", w.OneSided(cancelled.CancellationRequest(buyer, 2))},
		{"a guess at whether ada has marked a trade", w.OneSided(plain.Modification(buyer, "X2", protocol.Conditions{}))},
	} {
		if answer := w.Submit(probe.row)[0]; answer != (protocol.Answer{Reason: protocol.KeyReplaced}) {
			t.Errorf("%s, signed by the replaced key alone, is answered %s: differs in %q, cycle %d, cash %d, other side %q",
				probe.what, answer.Reason, answer.Differs, answer.Cycle, answer.Match.Cash, answer.Match.Reference)
		}
	}
}

func TestWhatAReplacedKeyHadSavedKeepsItsAnswer(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = (12 * time.Hour).Milliseconds() })
	forward, plain := bargain("FORWARD", 100), w.Trade("ada", "bob", "GILT", 1, 1)
	forward.SettlementDate = cast.Today.AddDays(20)
	matched, mark := w.Side(forward, buyer, "A1", 0), w.OneSided(forward.Modification(buyer, "M1", protocol.Conditions{Urgent: true}))
	withdrawn, waiting := w.Side(bargain("", 1), buyer, "A2", 0), w.Side(bargain("", 2), buyer, "A3", 0)
	w.Submit(w.Side(forward, seller, "B1", 0), withdrawn, waiting, w.OneSided(plain.CancellationRequest(seller, 1)))
	saved := []protocol.Obligation{matched, mark, w.Withdrawal(withdrawn), withdrawn, w.OneSided(plain.CancellationRequest(buyer, 1))}
	answers := w.Submit(saved...)
	story.Want(t, "the answers", reasonsOf(answers), "[   SIDE_WITHDRAWN ]")

	w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("ada's second")})
	w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("ada's third")})
	story.Want(t, "the retries", w.Submit(saved...), answers)
	story.Want(t, "a side that was waiting", reasonsOf(w.Submit(waiting)), "[SIDE_EXPIRED]")

	// A probe must not tell a trade that is still remembered from one that never was.
	w.SettleUntil(cast.Today.AddDays(w.Net.TradeDays + 4))
	story.Want(t, "the retries for the open trade", w.Submit(matched, mark), answers[:2])
	story.Want(t, "a retry that is forgotten, and probes", reasonsOf(w.Submit(
		withdrawn, w.Withdrawal(matched), w.OneSided(forward.CancellationRequest(buyer, 1)), w.OneSided(forward.Modification(buyer, "X", protocol.Conditions{})),
	)), "[FORGOTTEN FORGOTTEN FORGOTTEN FORGOTTEN]")
}

// A stolen venue key can find the terms of the venue's trades by trial only "until the key is stopped".
func TestAReplacedVenueKeyLearnsNothingOfTheVenuesLaterTrades(t *testing.T) {
	w := mandated(t)
	old := w.VenueTrade("XAMS", "ada", "bob", "GILT", 4, 100)
	w.Enact(protocol.ReplaceVenueKey{Venue: "XAMS", Key: cast.Key("XAMS again")})
	net := w.Council.Network()
	trade := w.NewVenueTrade("XAMS", "ada", "bob", "GILT", 4, 100)
	bundle, _ := w.Bundle("XAMS again", 1, []protocol.Obligation{trade})
	batch := intake.Batch{Header: intake.Header{Cycle: w.Council.Closed() + 1, ConfigVersion: net.ConfigVersion}}
	batch.Add(net, &bundle, trade)
	story.Want(t, "the batch of the new key", batch.Check(net), protocol.OK)
	w.Block(protocol.Council, w.Store(&batch))
	story.Want(t, "the trade is saved", w.Answered[len(w.Answered)-1].Saved, []bool{true})

	guess := trade
	guess.Cash++
	refused := protocol.Answer{Reason: protocol.KeyReplaced}
	story.Want(t, "a wrong guess, a right one, and a retry", w.SubmitBundle(guess, trade, old), []protocol.Answer{refused, refused, {Cycle: 1}})
}

// One thief may have had the keys of two members. Once both are replaced, they must tell it nothing of what those two do next.
func TestTwoReplacedKeysLearnNothingOfTheirOwnersLaterTrades(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = (12 * time.Hour).Milliseconds() })
	withNewKeys := func(o protocol.Obligation) protocol.Obligation {
		o = signedWithNewKey(w, o)
		o.SellerSignature = w.SignAs("bob's second", w.Net.ObligationDigest(&o))
		return o
	}
	early, between, late := bargain("EARLY", 100), bargain("BETWEEN", 100), bargain("LATE", 100)
	late.SettlementDate = cast.Today.AddDays(20)
	retries := []protocol.Obligation{w.Obligation(early), w.Obligation(bargain("EARLY", 99))}
	answers := w.Submit(retries...)
	w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("ada's second")})
	retries = append(retries, w.Obligation(between), w.Obligation(bargain("BETWEEN", 99)))
	w.Submit(signedWithNewKey(w, between))
	answers = append(answers, w.Submit(retries[2:]...)...)
	story.Want(t, "the answers while bob has his first key", reasonsOf(answers), "[ CONFLICT  CONFLICT]")

	w.Enact(protocol.ReplaceKey{Member: "bob", Key: cast.Key("bob's second")})
	story.Want(t, "what they do with their new keys", reasonsOf(w.Submit(withNewKeys(late), withNewKeys(early.Cancellation()))), "[ ]")
	story.Want(t, "the retries", w.Submit(retries...), answers)

	story.Want(t, "a probe of whether an earlier trade is cancelled", reasonsOf(w.Submit(w.Obligation(early.Cancellation()))), "[KEY_REPLACED]")
	probes := []protocol.Obligation{w.Obligation(bargain("NONE", 1)), w.Obligation(bargain("LATE", 99)), w.Obligation(late), w.Obligation(late.Cancellation())}
	all := func(reason protocol.Reason) []protocol.Answer {
		return slices.Repeat([]protocol.Answer{{Reason: reason}}, len(probes))
	}
	story.Want(t, "the probes of a later trade", w.Submit(probes...), all(protocol.KeyReplaced))
	w.SettleUntil(cast.Today.AddDays(w.Net.TradeDays + 4))
	story.Want(t, "the probes, once their date is forgotten", w.Submit(probes...), all(protocol.Forgotten))
}
