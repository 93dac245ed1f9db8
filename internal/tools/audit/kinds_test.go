package audit_test

import (
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

var (
	freeDelivery = protocol.Timing{Kind: protocol.FreeDelivery}
	paymentAlone = protocol.Timing{Kind: protocol.PaymentAlone}
)

func mustPassAudit(t *testing.T, w *story.World) {
	t.Helper()
	if report := exportOf(t, w).audit(); !report.Passed {
		t.Fatalf("FAILED: %v", report.Finding)
	}
}

func statesOf(w *story.World, trades ...protocol.Obligation) (states []outcome.State) {
	for _, o := range trades {
		states = append(states, w.Status(o).State)
	}
	return states
}

func TestAPaymentFundsAPurchaseAndAFreeDeliveryASaleInTheSameCycle(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", "GILT", 10)
	w.Deposit("cyd", "CASH", 900)
	w.Deposit("dee", "BUND", 9)
	w.Deposit("eve", "CASH", 40)
	w.Trade("bob", "dee", "BUND", 9, 900)
	w.Trade("eve", "bob", "GILT", 4, 40)
	w.DatedTrade(freeDelivery, "bob", "ada", "GILT", 10, 0)
	w.DatedTrade(paymentAlone, "cyd", "bob", "OAT", 0, 900)
	unfunded := w.DatedTrade(paymentAlone, "cyd", "ada", "OAT", 0, 5)
	w.Settle()
	w.Holds("bob", "GILT", 6, 0)
	w.Holds("bob", "BUND", 9, 0)
	w.Holds("bob", "CASH", 40, 0)
	w.Holds("ada", "CASH", 0, 0)
	story.Want(t, "what the last payment lacks", w.Status(unfunded).ShortfallAmount, protocol.Leg{Account: w.Account("cyd", "CASH"), Amount: 5})
	w.Deposit("cyd", "CASH", 5)
	w.Settle()
	w.Holds("ada", "CASH", 5, 0)
	mustPassAudit(t, w)
}

func TestSidesOfAFreeDeliveryMatchAndAreAnsweredAgain(t *testing.T) {
	for _, tradeID := range []string{"", "T"} {
		w := story.New(t)
		w.Deposit("bob", "GILT", 3)
		gift := w.NewDatedTrade(freeDelivery, "cyd", "bob", "GILT", 4, 0)
		gift.TradeID = tradeID
		gift.Shape = 2
		given, taken := w.Side(gift, protocol.SellerParty, "B", 0), w.Side(gift, protocol.BuyerParty, "C", 0)
		want := []protocol.Answer{{Cycle: 1, Match: taken.MatchWith(&given)}, {Cycle: 1, Match: given.MatchWith(&taken)}}
		story.Want(t, "the later side", w.Submit(given, taken)[1], want[0])
		story.Want(t, "a retry of each side", w.Submit(taken, given), want)
		want[1].Reason = protocol.AlreadyMatched
		story.Want(t, "a withdrawal", w.Submit(w.Obligation(new(given.SideID()).Withdrawal()))[0], want[1])
		w.Settle()
		w.Holds("cyd", "GILT", 2, 0)
		mustPassAudit(t, w)
	}
}

// The buyer of the sale would accept any cash from 0 to 10.
func TestNoToleranceReachesFromASaleToAFreeDelivery(t *testing.T) {
	for tradeID, differs := range map[string][2]protocol.TermSet{"": {}, "T": {protocol.TermCash | protocol.TermKind, protocol.TermCash}} {
		w := story.New(t)
		gift := w.NewDatedTrade(freeDelivery, "cyd", "bob", "GILT", 4, 0)
		gift.TradeID = tradeID
		sale := gift
		sale.Kind = protocol.Sale
		sale.Cash = 5
		bid := w.Side(sale, protocol.BuyerParty, "C", 5)
		story.Want(t, "the answers", w.Submit(bid, w.Side(gift, protocol.SellerParty, "B", 0), bid)[1:],
			[]protocol.Answer{{Reason: protocol.Unmatched, Differs: differs[0]}, {Reason: protocol.Unmatched, Differs: differs[1]}})
		w.Settle()
		mustPassAudit(t, w)
	}
}

func TestOnlyItsKindLetsAnAmountBeZero(t *testing.T) {
	w := story.New(t, cast.WithVenues)
	gift := w.NewDatedTrade(freeDelivery, "ada", "bob", "GILT", 4, 0)
	relabelled, fromVenue := gift, w.NewVenueTrade(cast.Venues[0], "ada", "bob", "GILT", 4, 0)
	relabelled.Terms = protocol.Terms{ISIN: "GILT", Cash: 4, Timing: paymentAlone}
	fromVenue.Timing = freeDelivery
	for name, c := range map[string]struct {
		row  protocol.Obligation
		want protocol.Reason
	}{
		"a free delivery":           {row: gift},
		"a sale without cash":       {row: w.NewTrade("ada", "bob", "GILT", 4, 0), want: protocol.BadAmount},
		"a sale without units":      {row: w.NewTrade("ada", "bob", "GILT", 0, 4), want: protocol.BadAmount},
		"a free delivery with cash": {row: w.NewDatedTrade(freeDelivery, "ada", "bob", "GILT", 4, 1), want: protocol.BadAmount},
		"a delivery of nothing":     {row: w.NewDatedTrade(freeDelivery, "ada", "bob", "GILT", 0, 0), want: protocol.BadAmount},
		"a payment with units":      {row: w.NewDatedTrade(paymentAlone, "ada", "bob", "GILT", 1, 1), want: protocol.BadAmount},
		"a payment of nothing":      {row: w.NewDatedTrade(paymentAlone, "ada", "bob", "GILT", 0, 0), want: protocol.BadAmount},
		"a payment that names cash": {row: w.NewDatedTrade(paymentAlone, "ada", "bob", "CASH", 0, 1), want: protocol.BadISIN},
		"another kind":              {row: w.NewDatedTrade(protocol.Timing{Kind: 3}, "ada", "bob", "GILT", 1, 1), want: protocol.BadKind},
		"a shaped payment":          {row: w.Reshape(w.NewDatedTrade(paymentAlone, "ada", "bob", "GILT", 0, 9), 2), want: protocol.BadShape},
		"a tolerance without cash":  {row: w.Side(gift, protocol.BuyerParty, "A", 1), want: protocol.BadTolerance},
		"another kind's signatures": {row: relabelled, want: protocol.BadSignature},
		"a venue's free delivery":   {row: fromVenue, want: protocol.BadKind},
	} {
		story.Want(t, name+", from a client", w.Net.CheckObligations([]protocol.Obligation{c.row})[0], c.want)
		story.Want(t, name+", in a peer's batch", intake.CheckRows(w.Net, 0, intake.SignedRows(w.Net, c.row))[0], c.want)
	}
}

func TestKindsAreTakenFromTheFirstCycleOfVersionFour(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Version = 3 })
	w.Deposit("bob", "GILT", 4)
	gift := w.NewDatedTrade(freeDelivery, "ada", "bob", "GILT", 4, 0)
	payment := w.NewDatedTrade(paymentAlone, "ada", "bob", "GILT", 0, 4)
	rows := []protocol.Obligation{
		gift, w.Obligation(payment.Cancellation()), w.Side(payment, protocol.BuyerParty, "A", 0), w.Obligation(payment.WithProviso(protocol.Veto, protocol.BuyerParty, "V", 0)),
	}
	for _, row := range rows {
		story.Want(t, "from a client", w.Net.CheckObligations([]protocol.Obligation{row})[0], protocol.KindNotInForce)
		story.Want(t, "in a peer's batch", intake.CheckRows(w.Net, 0, intake.SignedRows(w.Net, row))[0], protocol.KindNotInForce)
		story.Want(t, "at a shard that has not switched", w.Submit(row)[0].Reason, protocol.ObligationLimit)
	}
	w = story.New(t, func(g *protocol.Genesis) { g.Version = 3 })
	w.Deposit("bob", "GILT", 4)
	w.Enact(protocol.SetVersion{Version: 4})
	w.Run()
	w.Settle()
	story.Want(t, "after the switch", w.Submit(gift)[0].Reason, protocol.OK)
	w.Settle()
	w.Holds("ada", "GILT", 4, 0)
	mustPassAudit(t, w)
}

func TestAnOlderFreeDeliveryDoesNotLoseToNewerSales(t *testing.T) {
	for _, drafted := range []bool{false, true} {
		w := story.New(t, func(g *protocol.Genesis) { g.Shards = 1 })
		w.Deposit("ada", "CASH", 100)
		w.Deposit("bob", "GILT", 10)
		trades := []protocol.Obligation{w.DatedTrade(freeDelivery, "cyd", "bob", "GILT", 10, 0), w.Trade("ada", "bob", "GILT", 5, 1), w.Trade("ada", "bob", "GILT", 5, 1)}
		if drafted {
			w.DraftEveryBook()
			w.CheckBalances()
			w.Run()
			w.Draft()
		}
		w.Settle()
		story.Want(t, "the states", statesOf(w, trades...), []outcome.State{outcome.Settled, outcome.Carried, outcome.Carried})
		if !drafted {
			mustPassAudit(t, w)
		}
	}
}

func TestTheAuditFindsAFreeDeliveryThatWasPassedOver(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Shards = 1 })
	w.Deposit("ada", "CASH", 100)
	w.Deposit("bob", "GILT", 10)
	w.DatedTrade(freeDelivery, "cyd", "bob", "GILT", 10, 0)
	w.Trade("ada", "bob", "GILT", 5, 1)
	w.Trade("ada", "bob", "GILT", 5, 1)
	attempt(w, otherSearch{excludes: []int{0}})
	if report := exportOf(t, w).audit(); report.Passed || !strings.Contains(report.Finding.What, "is owed the places of 2 newer debits") {
		t.Error(report)
	}
}

// One of each kind is due at once and one waits for its date, when the motion comes.
func TestADelistingSparesPaymentsAndASuspensionDoesNot(t *testing.T) {
	for motion, want := range map[protocol.Change][2]protocol.Reason{
		protocol.Delist{ISIN: "GILT"}:   {protocol.SecurityDelisted, protocol.OK},
		protocol.Suspend{Member: "bob"}: {protocol.MemberSuspended, protocol.MemberSuspended},
	} {
		w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = (6 * time.Hour).Milliseconds() })
		tomorrow := w.Today().AddDays(1)
		var gifts, payments []protocol.Obligation
		for _, due := range []protocol.Date{w.Today(), tomorrow} {
			gifts = append(gifts, w.DatedTrade(protocol.Timing{Kind: protocol.FreeDelivery, SettlementDate: due}, "ada", "bob", "GILT", 1, 0))
			payments = append(payments, w.DatedTrade(protocol.Timing{Kind: protocol.PaymentAlone, SettlementDate: due}, "ada", "bob", "GILT", 0, 5))
		}
		w.Settle()
		w.Enact(motion)
		w.Run()
		w.Settle()
		w.Deposit("ada", "CASH", 15)
		later := w.Submit(w.NewDatedTrade(freeDelivery, "ada", "bob", "GILT", 1, 0), w.NewDatedTrade(paymentAlone, "ada", "bob", "GILT", 0, 5))
		story.Want(t, "new rows", [2]protocol.Reason{later[0].Reason, later[1].Reason}, want)
		w.SettleUntil(tomorrow.AddDays(1))
		for i := range gifts {
			story.Want(t, "saved rows", [2]protocol.Reason{w.Status(gifts[i]).Reason, w.Status(payments[i]).Reason}, want)
		}
		if want[1] == protocol.OK {
			w.Holds("bob", "CASH", 15, 0)
		}
		mustPassAudit(t, w)
	}
}

// Most have no turn in their last cycle. The accounts that their zeros would touch are short in the book.
func TestASweepSettlesEveryKindWhateverTheAccountsThatItLeavesAlone(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.BookTotal = (6 * time.Hour).Milliseconds(), 10 })
	lastDay := cast.Today.AddDays(1)
	for range 20 {
		w.DatedTrade(protocol.Timing{Kind: protocol.FreeDelivery, LastDay: lastDay}, "cyd", "dee", "GILT", 1, 0)
		w.DatedTrade(protocol.Timing{Kind: protocol.PaymentAlone, LastDay: lastDay}, "bob", "ada", "BUND", 0, 1)
	}
	for w.Net.Day(w.Council.Closed()+2) <= lastDay {
		w.Settle()
	}
	w.Deposit("eve", "GILT", 20)
	w.Deposit("eve", "CASH", 1020)
	w.Deposit("eve", "OAT", 2)
	w.DatedTrade(freeDelivery, "dee", "eve", "GILT", 20, 0)
	w.DatedTrade(paymentAlone, "eve", "bob", "GILT", 0, 20)
	w.Trade("dee", "eve", "OAT", 1, 1000)
	w.Trade("cyd", "eve", "OAT", 1, 1000)
	w.Trade("eve", "bob", "BUND", 1, 1)
	w.Trade("eve", "ada", "BUND", 1, 1)
	w.Settle()
	w.Holds("cyd", "GILT", 20, 0)
	w.Holds("ada", "CASH", 20, 0)
	mustPassAudit(t, w)
}
