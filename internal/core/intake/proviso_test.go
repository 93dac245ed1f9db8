package intake_test

import (
	"fmt"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func wantReasons(t *testing.T, what string, answers []protocol.Answer, want ...protocol.Reason) {
	t.Helper()
	var got []protocol.Reason
	for _, a := range answers {
		got = append(got, a.Reason)
	}
	story.Want(t, what, got, want)
}

func TestAVetoKeepsOutJustTheTradeThatItNames(t *testing.T) {
	const ok = protocol.OK
	w := story.New(t)
	trade, other := w.Obligation(bargain("T", 100)), w.Obligation(bargain("U", 100))
	veto, lift := w.Proviso(trade, protocol.Veto, buyer, 0), w.Proviso(trade, protocol.LetIn, buyer, 1)
	wantReasons(t, "in one batch", w.Submit(lift, veto, veto, trade, other), protocol.FutureVersion, ok, ok, protocol.NotSaved, ok)
	wantReasons(t, "the counterparty's word", w.Submit(w.Proviso(trade, protocol.LetIn, seller, 0), trade), ok, protocol.NotSaved)
	w.Settle()
	wantReasons(t, "in a later cycle", w.Submit(trade), protocol.NotSaved)
	wantReasons(t, "a replay", w.Submit(lift, w.Proviso(trade, protocol.Veto, buyer, 2), lift, trade), ok, ok, protocol.StaleVersion, protocol.NotSaved)
	wantReasons(t, "once it is let in", w.Submit(w.Proviso(trade, protocol.LetIn, buyer, 3), veto, trade), ok, protocol.StaleVersion, ok)
	wantReasons(t, "once it is saved", w.Submit(w.Proviso(trade, protocol.Veto, buyer, 4), trade), protocol.AlreadySaved, ok)

	mistake, corrected := w.Obligation(bargain("V", 100)), w.Obligation(bargain("V", 101))
	veto = w.Proviso(mistake, protocol.Veto, seller, 0)
	wantReasons(t, "a correction", w.Submit(veto, corrected, mistake, veto), ok, ok, protocol.Conflict, protocol.Conflict)
}

func TestATradeCanBeHeldBeforeItIsSaved(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", protocol.CashName, 1000)
	w.Deposit("bob", "GILT", 40)
	terms := bargain("T", 100)
	terms.MayHold = true
	trade := w.Obligation(terms)
	w.Submit(w.Proviso(trade, protocol.HoldOnArrival, seller, 0))
	w.Settle()
	w.Submit(trade)
	w.Settle()
	w.Holds("bob", protocol.CashName, 0, 0)
	w.Submit(w.OneSided(trade.Modification(seller, "R", protocol.Conditions{Version: 1})))
	w.Settle()
	story.Want(t, "after its release", w.Status(trade).State, outcome.Settled)
}

func TestAHoldOnArrivalOutlastsAVeto(t *testing.T) {
	const ok = protocol.OK
	for place := range 3 {
		w, terms := story.New(t), bargain("T", 100)
		terms.MayHold = true
		trade := w.Obligation(terms)
		hold, lift := w.Proviso(trade, protocol.HoldOnArrival, seller, 0), w.Proviso(trade, protocol.LetIn, seller, 1)
		rows := slices.Insert([]protocol.Obligation{w.Proviso(trade, protocol.Veto, seller, 0), lift, trade}, place, hold)
		wantReasons(t, "the answers", w.Submit(rows...), ok, ok, ok, ok)
		w.Settle()
		story.Want(t, "who holds it", w.Status(trade).HeldBy, seller)
		wantReasons(t, "retries, and a hold that is too late", w.Submit(hold, lift, w.Proviso(trade, protocol.HoldOnArrival, buyer, 0)), ok, ok, protocol.AlreadySaved)
	}
}

func TestOnlyASignerOfATradeHasAProviso(t *testing.T) {
	w := story.New(t, cast.WithVenues)
	own, brokered := w.Obligation(bargain("T", 100)), bargain("T", 100)
	brokered.Venue = "XAMS"
	forged := w.Proviso(brokered, protocol.Veto, protocol.BothParties, 0)
	forged.SellerSignature = w.SignAs("bob", w.Net.ObligationDigest(&forged))
	bent := w.Proviso(own, protocol.Veto, buyer, 0)
	bent.Side.Proviso = protocol.LetIn
	story.Want(t, "the faults", w.Net.CheckObligations([]protocol.Obligation{
		w.Proviso(brokered, protocol.Veto, protocol.BothParties, 0), forged, bent, w.Proviso(brokered, protocol.Veto, buyer, 0),
		own.WithProviso(protocol.Veto, protocol.BothParties, "R", 0), w.Proviso(own, protocol.HoldOnArrival, buyer, 0),
	}), []protocol.Reason{protocol.OK, protocol.BadSignature, protocol.BadSignature, protocol.BadSide, protocol.BadSide, protocol.BadModification})

	old := story.New(t, func(g *protocol.Genesis) { g.Version = 2 })
	story.Want(t, "in version 2", old.Net.CheckOneSided(new(old.Proviso(own, protocol.Veto, buyer, 0))), protocol.BadModification)
}

func TestProvisosHaveALimitThatKeepsOutNoHoldAndNobodyElse(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.ObligationTotal = 80 })
	terms := bargain("T", 100)
	terms.MayHold = true
	var flood []protocol.Obligation
	for i := range 200 {
		flood = append(flood, w.Proviso(bargain(fmt.Sprint(i), 1), protocol.Veto, buyer, 0))
	}
	story.Want(t, "the last of a flood", w.Submit(flood...)[199].Reason, protocol.ModificationLimit)
	wantReasons(t, "beside it", w.Submit(w.Obligation(terms), w.OneSided(terms.Modification(buyer, "H", protocol.Conditions{Hold: true})),
		w.Proviso(bargain("U", 1), protocol.Veto, seller, 0)), protocol.OK, protocol.OK, protocol.OK)
	w.Settle()
	wantReasons(t, "after the cut-off", w.Submit(flood[199]), protocol.OK)
}

func TestAVetoEndsWithItsKey(t *testing.T) {
	w := story.New(t)
	veto := w.Proviso(bargain("T", 100), protocol.Veto, buyer, 0)
	w.Submit(veto)
	w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("ada's second")})
	wantReasons(t, "afterwards", w.Submit(signedWithNewKey(w, bargain("T", 100))), protocol.OK)
	wantReasons(t, "a probe with the former key", w.Submit(veto), protocol.KeyReplaced)
}

func TestAVenueVetoesItsOwnTrade(t *testing.T) {
	w := mandated(t)
	trade := w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 1)
	wantReasons(t, "the veto", w.Submit(w.Proviso(trade, protocol.Veto, protocol.BothParties, 0)), protocol.OK)
	wantReasons(t, "the bundle", w.SubmitBundle(trade, w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 1)), protocol.NotSaved, protocol.OK)
}

func TestAModificationIsFoundByItsSenderAndReference(t *testing.T) {
	w, terms := story.New(t), bargain("T", 100)
	terms.MayHold = true
	w.Submit(w.Obligation(terms))
	for version := range uint64(3) {
		w.Submit(w.OneSided(terms.Modification(buyer, fmt.Sprint("R", version), protocol.Conditions{Version: version, Hold: version != 1})))
	}
	find := func(from protocol.Party, reference string) protocol.FoundModification {
		return w.Shards[w.Net.Shard(&terms.Identity)].FindModification(&terms.Identity, protocol.Side{From: from, Reference: reference, Replaces: 3})
	}
	story.Want(t, "what is found", []protocol.FoundModification{find(buyer, "R1"), find(buyer, "R3"), find(seller, "R1")}, []protocol.FoundModification{{Replaces: 1, Cycle: 1}, {}, {}})
}
