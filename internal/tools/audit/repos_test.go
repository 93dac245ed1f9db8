package audit_test

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// A repoWorld has four cycles in a day. In its repos, ada lends 100 against 10 of bob's bonds, and gets 101 back.
type repoWorld struct {
	*story.World
	t *testing.T
}

func newRepoWorld(t *testing.T, edits ...func(*protocol.Genesis)) repoWorld {
	w := story.New(t, append(edits, func(g *protocol.Genesis) {
		g.CycleMS = (6 * time.Hour).Milliseconds()
		g.CarryCycles = 1
	})...)
	w.Deposit("ada", "CASH", 100)
	w.Deposit("bob", "CASH", 1)
	w.Deposit("bob", "GILT", 10)
	return repoWorld{World: w, t: t}
}

// closeOn returns a close at the start of a day, so many days ahead.
func (w repoWorld) closeOn(days int) protocol.Timing {
	return protocol.Timing{CloseMS: uint64(w.Today().AddDays(days).Midnight().UnixMilli()), CloseCash: 101}
}

// closeIn returns a close at the cut-off of the cycle that comes so many after the open one.
func (w repoWorld) closeIn(cycles uint64) protocol.Timing {
	return protocol.Timing{CloseMS: uint64(w.Council.Network().Cutoff(w.Council.Closed() + 1 + cycles).UnixMilli()), CloseCash: 101}
}

func (w repoWorld) repo(isin string, timing protocol.Timing) protocol.Obligation {
	w.t.Helper()
	o := w.NewDatedTrade(timing, "ada", "bob", isin, 10, 100)
	story.Want(w.t, "the repo's fault", w.Council.Network().CheckObligations([]protocol.Obligation{o})[0], protocol.OK)
	story.Want(w.t, "its answer", w.Submit(o)[0].Reason, protocol.OK)
	return o
}

var stateNames = map[outcome.State]string{outcome.Pending: "pending", outcome.Carried: "carried", outcome.Settled: "settled", outcome.Rejected: "rejected", outcome.Waiting: "waiting"}

func (w repoWorld) wantLegs(o protocol.Obligation, want ...string) {
	w.t.Helper()
	var got []string
	for _, s := range w.PartStatuses(o) {
		got = append(got, stateNames[s.State])
		if s.Reason != protocol.OK {
			got[len(got)-1] += " " + string(s.Reason)
		}
	}
	story.Want(w.t, "the open and the close", got, want)
}

func (w repoWorld) wantDone() {
	w.t.Helper()
	story.Want(w.t, "what still waits", w.Council.Overview().Waiting, 0)
	mustPassAudit(w.t, w.World)
}

func TestACloseSettlesInTheFirstCycleAtItsTime(t *testing.T) {
	w := newRepoWorld(t)
	lastMinute := w.closeOn(2)
	lastMinute.CloseMS -= 120_000
	lastMinute.CloseLastDay = lastMinute.CloseDay().AddDays(1)
	for _, timing := range []func() protocol.Timing{func() protocol.Timing { return lastMinute }, func() protocol.Timing { return w.closeIn(1) }, func() protocol.Timing { return w.closeOn(1) }, func() protocol.Timing { return w.closeOn(45) }} {
		o := w.repo("GILT", timing())
		for w.Net.Cutoff(w.Council.Closed() + 1).Before(o.CloseTime()) {
			w.Settle()
			w.wantLegs(o, "settled", "waiting")
			w.Holds("ada", "GILT", 10, 0)
		}
		w.Settle()
		w.wantLegs(o, "settled", "settled")
		w.Holds("bob", "GILT", 10, 0)
		w.Holds("bob", "CASH", 0, 0)
		w.Place(w.NewTransaction(protocol.Transfer, "ada", "bob", "CASH", 1))
	}
	w.wantDone()
}

func TestASecondRepoRollsTheFirstWithNoMovementButTheInterest(t *testing.T) {
	w := newRepoWorld(t)
	first := w.repo("GILT", w.closeIn(1))
	w.Settle()
	story.Want(t, "bob spends the loan", w.Withdraw("bob", "CASH", 100), protocol.OK)
	second := w.repo("GILT", w.closeIn(1))
	w.Settle()
	w.wantLegs(first, "settled", "settled")
	w.wantLegs(second, "settled", "waiting")
	w.Holds("ada", "GILT", 10, 0)
	w.Holds("ada", "CASH", 1, 0)
	mustPassAudit(t, w.World)
}

func TestBondsAndCashAreLentByTheSameMeans(t *testing.T) {
	w := newRepoWorld(t)
	ofBonds, ofCash := w.closeIn(1), w.closeIn(2)
	ofBonds.Kind = protocol.FreeDelivery
	ofBonds.CloseCash = 0
	ofCash.Kind = protocol.PaymentAlone
	bonds, cash := w.DatedTrade(ofBonds, "cyd", "bob", "GILT", 10, 0), w.DatedTrade(ofCash, "ada", "bob", "OAT", 0, 100)
	w.Settle()
	w.Holds("cyd", "GILT", 10, 0)
	w.Holds("bob", "CASH", 101, 0)
	w.Enact(protocol.Delist{ISIN: "OAT"}) // That bars no payment.
	w.Run()
	w.Settle()
	w.wantLegs(bonds, "settled", "settled")
	w.wantLegs(cash, "settled", "settled")
	w.Holds("bob", "GILT", 10, 0)
	w.Holds("ada", "CASH", 101, 0)
	w.wantDone()
}

func TestACloseEndsInTheCommitThatRejectsItsOpen(t *testing.T) {
	w := newRepoWorld(t)
	soon, inAYear, forward := w.repo("OAT", w.closeIn(1)), w.repo("OAT", w.closeOn(protocol.MaxRepoDays)), w.closeOn(40)
	forward.SettlementDate = w.Today().AddDays(9)
	later, barred := w.repo("GILT", forward), w.repo("BUND", forward)
	unsent := w.NewDatedTrade(forward, "ada", "bob", "GILT", 10, 100)
	w.Submit(w.Obligation(unsent.Cancellation()))
	w.Settle()
	w.wantLegs(soon, "rejected SHORTFALL", "rejected OPEN_REJECTED")
	w.wantLegs(unsent, "rejected CANCELLED", "rejected CANCELLED")
	w.wantLegs(inAYear, "carried", "waiting")
	w.Submit(w.Obligation(later.Cancellation()))
	w.Settle()
	w.wantLegs(inAYear, "rejected SHORTFALL", "rejected OPEN_REJECTED")
	w.wantLegs(later, "rejected CANCELLED", "rejected CANCELLED")
	w.Enact(protocol.Delist{ISIN: "BUND"})
	w.Run()
	w.wantLegs(barred, "rejected SECURITY_DELISTED", "rejected OPEN_REJECTED")
	w.wantDone()
}

// Otherwise the lender could hold it for the whole term, and be paid that term's interest for one cycle.
func TestNoOpenOutlivesItsTerm(t *testing.T) {
	w := newRepoWorld(t)
	timing := w.closeOn(1)
	timing.SettlementDate = w.Today()
	timing.MayHold = true
	held := w.repo("GILT", timing)
	w.Modify(held, protocol.BuyerParty, protocol.Conditions{Hold: true})
	w.SettleUntil(timing.CloseDay())
	w.Modify(held, protocol.BuyerParty, protocol.Conditions{Version: 1})
	w.Settle()
	w.wantLegs(held, "rejected HELD", "rejected OPEN_REJECTED")
	w.Holds("ada", "CASH", 100, 0)
	w.wantDone()
}

func TestAnOpenEndsIfNoCycleComesBetweenItsDateAndItsClose(t *testing.T) {
	w := newRepoWorld(t, func(g *protocol.Genesis) { g.Origin += time.Hour.Milliseconds() })
	timing := w.closeOn(2)
	timing.SettlementDate = timing.CloseDay()
	timing.CloseMS++
	early := w.repo("GILT", timing)
	for w.Net.Day(w.Council.Closed()+2) < timing.SettlementDate {
		w.Settle()
		w.wantLegs(early, "waiting", "waiting")
	}
	late := w.repo("GILT", timing)
	w.Settle()
	w.wantLegs(early, "rejected TERM_OVER", "rejected OPEN_REJECTED")
	w.wantLegs(late, "rejected TERM_OVER", "rejected OPEN_REJECTED")
	w.wantDone()
}

func TestNoHoldOrCancellationReachesAClose(t *testing.T) {
	w := newRepoWorld(t)
	timing := w.closeOn(1)
	timing.MayHold = true
	o := w.repo("GILT", timing)
	w.Settle()
	w.Modify(o, protocol.BuyerParty, protocol.Conditions{Hold: true})
	w.Modify(o, protocol.SellerParty, protocol.Conditions{Hold: true})
	w.Submit(w.Obligation(o.Cancellation()))
	w.SettleUntil(timing.CloseDay())
	w.Settle()
	w.wantLegs(o, "settled", "settled")
	w.wantDone()
}

func TestALenderThatPartsWithTheCollateralOwesItForThirtyDays(t *testing.T) {
	w := newRepoWorld(t)
	o := w.repo("GILT", w.closeOn(1))
	w.Settle()
	w.Place(w.NewTransaction(protocol.Transfer, "ada", "cyd", "GILT", 1))
	w.SettleUntil(o.CloseDay().AddDays(protocol.MaxDays))
	w.wantLegs(o, "settled", "carried")
	w.SettleUntil(o.CloseDay().AddDays(protocol.MaxDays + 1))
	w.wantLegs(o, "settled", "rejected CLOSE_FAILED")
	story.Want(t, "who was short", w.PartStatuses(o)[1].ShortfallAmount, protocol.Leg{Account: w.Account("ada", "GILT"), Amount: 1})
	w.wantDone()
}

func TestABarPausesACloseAndNeverMovesItsLastDay(t *testing.T) {
	w := newRepoWorld(t)
	w.Deposit("ada", "CASH", 100)
	w.Deposit("bob", "BUND", 10)
	short := w.closeOn(1)
	short.CloseLastDay = short.CloseDay().AddDays(3)
	lifted, never := w.repo("GILT", w.closeOn(1)), w.repo("BUND", short)
	w.Settle()
	w.Enact(protocol.Suspend{Member: "bob"})
	w.Run()
	w.SettleUntil(short.CloseDay().AddDays(1))
	w.wantLegs(lifted, "settled", "carried MEMBER_SUSPENDED")
	w.Enact(protocol.Reinstate{Member: "bob"}, protocol.Delist{ISIN: "BUND"})
	w.Run()
	w.Settle()
	w.wantLegs(lifted, "settled", "settled")
	w.wantLegs(never, "settled", "carried SECURITY_DELISTED")
	w.SettleUntil(short.CloseLastDay.AddDays(1))
	w.wantLegs(never, "settled", "rejected CLOSE_FAILED")
	story.Want(t, "the day of that", w.Net.Day(w.PartStatuses(never)[1].Cycle), short.CloseLastDay)
	w.wantDone()
}

func TestSidesOfARepoMatchOnlyEachOther(t *testing.T) {
	w := newRepoWorld(t)
	repo := w.NewDatedTrade(w.closeOn(1), "ada", "bob", "GILT", 10, 100)
	sale, dearer := repo, repo
	sale.Timing = protocol.Timing{}
	dearer.CloseCash++
	lent := w.Side(repo, protocol.BuyerParty, "A", 5)
	w.Submit(lent)
	for reference, c := range map[string]struct {
		terms   protocol.Obligation
		differs protocol.TermSet
	}{"sale": {terms: sale, differs: protocol.TermShape}, "dearer": {terms: dearer, differs: protocol.TermCloseCash}} {
		side := w.Side(c.terms, protocol.SellerParty, reference, 0)
		story.Want(t, reference, w.Submit(side, w.Obligation(new(side.SideID()).Withdrawal()))[0], protocol.Answer{Reason: protocol.Unmatched, Differs: c.differs})
	}
	story.Want(t, "the match", w.Submit(w.Side(repo, protocol.SellerParty, "B", 0))[0].Reason, protocol.OK)
	story.Want(t, "a sale with its identity", w.Submit(w.Obligation(sale))[0], protocol.Answer{Reason: protocol.Conflict, Differs: protocol.TermShape})
	w.SettleUntil(repo.CloseDay().AddDays(1))
	w.wantLegs(repo, "settled", "settled")
	w.wantDone()
}

func TestABadRepoIsRefusedWithItsReason(t *testing.T) {
	w := newRepoWorld(t, cast.WithVenues)
	today := w.Today()
	for name, c := range map[string]struct {
		edit func(*protocol.Obligation)
		want protocol.Reason
	}{
		"no time":             {edit: func(o *protocol.Obligation) { o.CloseMS = 0 }, want: protocol.BadCloseTime},
		"a date for a time":   {edit: func(o *protocol.Obligation) { o.CloseMS = uint64(today) }, want: protocol.BadCloseTime},
		"the end of time":     {edit: func(o *protocol.Obligation) { o.CloseMS = 1<<64 - 1 }, want: protocol.BadCloseTime},
		"over a year":         {edit: func(o *protocol.Obligation) { o.Timing = w.closeOn(protocol.MaxRepoDays + 1) }, want: protocol.BadCloseTime},
		"not after its open":  {edit: func(o *protocol.Obligation) { o.SettlementDate = o.CloseDay() }, want: protocol.BadCloseTime},
		"no day to spare":     {edit: func(o *protocol.Obligation) { o.CloseLastDay = o.CloseDay() }, want: protocol.BadCloseLastDay},
		"a distant last day":  {edit: func(o *protocol.Obligation) { o.CloseLastDay = o.CloseDay().AddDays(31) }, want: protocol.BadCloseLastDay},
		"nothing to repay":    {edit: func(o *protocol.Obligation) { o.CloseCash = 0 }, want: protocol.BadCloseCash},
		"too much to repay":   {edit: func(o *protocol.Obligation) { o.CloseCash = 1 << 63 }, want: protocol.BadCloseCash},
		"a free loan at cost": {edit: func(o *protocol.Obligation) { o.Kind, o.Cash = protocol.FreeDelivery, 0 }, want: protocol.BadCloseCash},
		"a shape":             {edit: func(o *protocol.Obligation) { o.Shape = 2 }, want: protocol.BadShape},
		"a venue":             {edit: func(o *protocol.Obligation) { o.Venue = cast.Venues[0] }, want: protocol.BadKind},
	} {
		o := w.NewDatedTrade(w.closeOn(1), "ada", "bob", "GILT", 10, 100)
		c.edit(&o)
		story.Want(t, name, w.Net.CheckObligations([]protocol.Obligation{o})[0], c.want)
	}
	story.Want(t, "a close in the open cycle", w.Submit(w.NewDatedTrade(w.closeIn(0), "ada", "bob", "GILT", 10, 100))[0].Reason, protocol.TooLate)

	old := newRepoWorld(t, func(g *protocol.Genesis) { g.Version = 3 })
	story.Want(t, "version 3", old.Net.CheckObligations([]protocol.Obligation{old.NewDatedTrade(old.closeOn(1), "ada", "bob", "GILT", 10, 100)})[0], protocol.KindNotInForce)
}

// Forty closes share a book of 4, so most have no turn in the last cycle of their last day. All are funded by then.
func TestADaysLastSweepSettlesNoBarredClose(t *testing.T) {
	w := newRepoWorld(t, func(g *protocol.Genesis) { g.BookTotal = 4 })
	timing := w.closeOn(1)
	timing.CloseLastDay = timing.CloseDay().AddDays(1)
	timing.CloseCash = 100
	w.Deposit("ada", "CASH", 40)
	var repos []protocol.Obligation
	for i := range 40 {
		borrower := []string{"cyd", "dee"}[i%2]
		w.Deposit(borrower, "BUND", 1)
		repos = append(repos, w.DatedTrade(timing, "ada", borrower, "BUND", 1, 1))
	}
	for w.Net.Day(w.Council.Closed()+2) <= timing.CloseLastDay {
		w.Settle()
	}
	w.Deposit("cyd", "CASH", 2000)
	w.Deposit("dee", "CASH", 2000)
	w.Enact(protocol.Suspend{Member: "dee"})
	w.Run()
	for i, o := range repos {
		w.wantLegs(o, "settled", []string{"settled", "rejected CLOSE_FAILED"}[i%2])
	}
	w.wantDone()
}

// The shards hear of no outcome, and would keep a place for each close until its last day.
func TestAReposPlaceComesFreeOnceItsOpenIsRejected(t *testing.T) {
	w := newRepoWorld(t, func(g *protocol.Genesis) {
		g.Shards = 1
		g.DatedLimit = 2
	})
	next := func(isin string) protocol.Reason {
		return w.Submit(w.NewDatedTrade(w.closeOn(300), "ada", "bob", isin, 10, 100))[0].Reason
	}
	story.Want(t, "three repos", []protocol.Reason{next("GILT"), next("OAT"), next("OAT")}, []protocol.Reason{protocol.OK, protocol.OK, protocol.ObligationLimit})
	w.Settle()
	story.Want(t, "while both closes wait", next("OAT"), protocol.ObligationLimit)
	w.Settle()
	story.Want(t, "once one is rejected", []protocol.Reason{next("OAT"), next("OAT")}, []protocol.Reason{protocol.OK, protocol.ObligationLimit})
	mustPassAudit(t, w.World)
}

// TestBugsThatAllNodesShareAreCaught plants bugs in this history, so it leaves every finding to the audit.
func TestAHistoryWithReposPasses(t *testing.T) {
	w := newRepoWorld(t)
	w.Deposit("cyd", "CASH", 100)
	w.Deposit("dee", "BUND", 10)
	w.Deposit("dee", "CASH", 1)
	held := w.closeIn(2)
	held.SettlementDate = w.Today()
	held.MayHold = true
	w.Modify(w.DatedTrade(held, "ada", "bob", "OAT", 1, 1), protocol.BuyerParty, protocol.Conditions{Hold: true})
	w.DatedTrade(w.closeOn(9), "ada", "bob", "OAT", 1, 1) // never opens
	w.DatedTrade(w.closeIn(1), "ada", "bob", "GILT", 10, 100)
	w.DatedTrade(w.closeIn(3), "cyd", "dee", "BUND", 10, 100)
	w.Settle()
	w.Settle()
	w.Enact(protocol.Suspend{Member: "dee"})
	w.Run()
	w.Settle()
	w.Enact(protocol.Reinstate{Member: "dee"})
	w.Run()
	w.Settle()
	report := exportOf(t, w.World).audit()
	if !report.Passed {
		t.Fatalf("FAILED: %v", report.Finding)
	}
	story.Want(t, "settled, rejected and open", []uint64{report.Figures.Settled, report.Figures.Rejected, report.Figures.Open}, []uint64{4, 4, 0})
}
