package audit_test

import (
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

var (
	free         = protocol.Timing{Kind: protocol.FreeDelivery}
	paymentAlone = protocol.Timing{Kind: protocol.PaymentAlone}
)

func wantPassed(t *testing.T, w *story.World) {
	t.Helper()
	if report := exportOf(t, w).audit(); !report.Passed {
		t.Fatalf("FAILED: %v", report.Finding)
	}
}

func TestFreeDeliveriesAndPaymentsSettleLikeSales(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", "CASH", 1000)
	w.Deposit("bob", "GILT", 10)
	sale := w.Trade("ada", "bob", "GILT", 9, 900)
	gift := w.NewDatedTrade(free, "cyd", "bob", "GILT", 4, 0)
	gift.TradeID = ""
	gift.Shape = 2
	given, taken := w.Side(gift, protocol.SellerParty, "B", 0), w.Side(gift, protocol.BuyerParty, "C", 0)
	matched := w.Submit(given, taken)[1]
	story.Want(t, "a retry of each side", w.Submit(taken, given), []protocol.Answer{matched, {Cycle: 1, Match: given.MatchWith(&taken)}})
	w.DatedTrade(paymentAlone, "ada", "dee", "OAT", 0, 70)
	unfunded := w.DatedTrade(paymentAlone, "eve", "dee", "OAT", 0, 5)
	w.Settle()
	w.Holds("cyd", "GILT", 4, 0)
	w.Holds("dee", "CASH", 70, 0)
	story.Want(t, "the sale and the unfunded payment", []outcome.State{w.Status(sale).State, w.Status(unfunded).State}, []outcome.State{outcome.Carried, outcome.Carried})
	w.Deposit("eve", "CASH", 5)
	w.Settle()
	w.Holds("dee", "CASH", 75, 0)
	wantPassed(t, w)
}

func TestOnlyItsKindLetsAnAmountBeZero(t *testing.T) {
	w := story.New(t, cast.WithVenues)
	gift := w.NewDatedTrade(free, "ada", "bob", "GILT", 4, 0)
	relabelled, fromVenue := gift, w.NewVenueTrade(cast.Venues[0], "ada", "bob", "GILT", 4, 0)
	relabelled.Terms = protocol.Terms{ISIN: "GILT", Cash: 4, Timing: paymentAlone}
	fromVenue.Timing = free
	for _, c := range []struct {
		row  protocol.Obligation
		want protocol.Reason
	}{
		{row: gift},
		{row: w.NewTrade("ada", "bob", "GILT", 4, 0), want: protocol.BadAmount},
		{row: w.NewDatedTrade(free, "ada", "bob", "GILT", 4, 1), want: protocol.BadAmount},
		{row: w.NewDatedTrade(free, "ada", "bob", "GILT", 0, 0), want: protocol.BadAmount},
		{row: w.NewDatedTrade(paymentAlone, "ada", "bob", "GILT", 1, 1), want: protocol.BadAmount},
		{row: w.NewDatedTrade(protocol.Timing{Kind: 99}, "ada", "bob", "GILT", 1, 1), want: protocol.BadKind},
		{row: w.Reshape(w.NewDatedTrade(paymentAlone, "ada", "bob", "GILT", 0, 9), 2), want: protocol.BadShape},
		{row: w.Side(gift, protocol.BuyerParty, "A", 1), want: protocol.BadTolerance},
		{row: relabelled, want: protocol.BadSignature},
		{row: fromVenue, want: protocol.BadKind},
	} {
		story.Want(t, "at the door", w.Net.CheckObligations([]protocol.Obligation{c.row})[0], c.want)
		story.Want(t, "in a peer's batch", intake.CheckRows(w.Net, 0, intake.SignedRows(w.Net, c.row))[0], c.want)
	}
	old := story.New(t, func(g *protocol.Genesis) { g.Version = protocol.FirstVersion })
	gift = old.NewDatedTrade(free, "ada", "bob", "GILT", 4, 0)
	story.Want(t, "in version 1", intake.CheckRows(old.Net, 0, intake.SignedRows(old.Net, gift))[0], protocol.NotYetInForce)
	story.Want(t, "at a shard of version 1", old.Submit(gift)[0].Reason, protocol.NotYetInForce)
}
