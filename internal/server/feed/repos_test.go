package feed

import (
	"errors"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// Both parties cancel the repo after it has opened. Its close must still be funded, and is told long after its batch was archived.
func TestACloseIsToldWithItsPartiesTurnedAndWithoutItsBatch(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.TradeDays = (24 * time.Hour).Milliseconds(), 1 })
	w.Deposit("ada", "CASH", 1000)
	w.Deposit("bob", "GILT", 1000)
	w.Trade("ada", "bob", "GILT", 1, 1)
	w.Trade("ada", "dee", "GILT", 1, 1)
	closes := w.Today().AddDays(6)
	repo := w.NewDatedTrade(protocol.Timing{CloseMS: uint64(closes.Midnight().UnixMilli()), CloseCash: 91}, "ada", "bob", "GILT", 9, 90)
	w.Submit(w.Side(repo, protocol.SellerParty, "B1", 0), w.Side(repo, protocol.BuyerParty, "A1", 0))
	w.Settle()
	w.Submit(w.Obligation(repo.Cancellation()))

	closesIn := func(page Page, err error) (rows []Row) {
		story.Want(t, "error", err, nil)
		for _, o := range page.Outcomes {
			if o.Leg() == protocol.CloseLeg {
				rows = append(rows, o.Row)
			}
		}
		return rows
	}
	fromBatches, atHand := open(t, w), open(t, w)
	atHand.source.Records = withoutSerials{Records: fromBatches.source.Records, t: t, serials: w.Shards[0].Serials()}
	atHand.source.IndexTurn = indexFrom(atHand.source.Records, func(protocol.Hash) ([]byte, error) { return nil, errors.New("the batch is archived") })
	w.SettleUntil(closes)
	before := w.Council.Settled()
	w.Settle()
	for _, reader := range []Reader{0, 1, Operator} {
		want := closesIn(fromBatches.Exceptions(t.Context(), reader, Cursor{Cycle: 1}, 1))
		story.Want(t, "closes", len(want), 1)
		closing := want[0]
		story.Want(t, "who pays what, when, and under which reference",
			[]any{closing.Terms.Buyer, closing.Terms.Cash, closing.Timing.SettlementDate, closing.BuyerReference}, []any{protocol.Member(1), int64(91), closes, "B1"})
		story.Want(t, "what is to be funded", closesIn(atHand.Unsettled(t.Context(), reader, Cursor{Cycle: before}, w.Shards[0].LastBatch())), want)
		story.Want(t, "what settled", closesIn(atHand.Exceptions(t.Context(), reader, Cursor{Cycle: before + 1}, before+1)), want)
	}
}

// wantFunding holds both the lender's list and its kept sums against the cash that is to go out and come in, in all.
func wantFunding(t *testing.T, w *story.World, f *Feed, when string, out, in int64) {
	t.Helper()
	net, at := w.Shards[0].Network(), Point{Cycle: w.Council.Settled(), Batch: w.Shards[0].LastBatch()}
	listed, kept := council.NewFunding(net, 0, at.Cycle), council.NewFunding(net, 0, at.Cycle)
	list, _ := outcomesOf(t, at.Cycle, func(from Cursor) (Page, error) { return f.Unsettled(t.Context(), 0, from, at.Batch) })
	for i := range list {
		listed.Add(new(list[i].ForFunding()))
	}
	sums, err := f.Sums(t.Context(), 0, at, time.Time{})
	story.Want(t, "error", err, nil)
	_, err = kept.Merge(sums.Encoded)
	story.Want(t, "error", err, nil)
	for _, funding := range []*council.Funding{listed, kept} {
		var got [2]int64
		for _, day := range funding.Needs(w.Today(), 0, council.Doubts{Outlook: new(council.Outlook)}).Days {
			if len(day.Assets) > 0 && day.Assets[0].Asset == protocol.Cash {
				got = [2]int64{day.Assets[0].Out.Int64(), day.Assets[0].In.Int64()}
			}
		}
		story.Want(t, "cash out and in "+when, got, [2]int64{out, in})
	}
}

func weekRepo(w *story.World, opens protocol.Date) protocol.Obligation {
	closes := uint64(w.Today().AddDays(7).Midnight().UnixMilli())
	return w.DatedTrade(protocol.Timing{SettlementDate: opens, MayHold: true, CloseMS: closes, CloseCash: 91}, "ada", "bob", "GILT", 9, 90)
}

func TestFundingDropsACloseTogetherWithItsCancelledOpen(t *testing.T) {
	for name, days := range map[string]int{"that is failing": 0, "that waits for its date": 2} {
		t.Run(name, func(t *testing.T) {
			w := story.New(t)
			f, repo := open(t, w), weekRepo(w, w.Today().AddDays(days))
			w.Settle()
			wantFunding(t, w, f, "at first", 90, 91)
			w.Submit(w.Obligation(repo.Cancellation()))
			wantFunding(t, w, f, "after the cancellation", 0, 0)
		})
	}
}

func TestAHoldOrACancellationThatMissesTheOpenChangesNoFunding(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", "CASH", 90)
	w.Deposit("bob", "GILT", 9)
	f, repo := open(t, w), weekRepo(w, 0)
	w.Settle()
	wantFunding(t, w, f, "once it has opened", 0, 91)
	w.Modify(repo, protocol.SellerParty, protocol.Conditions{Hold: true})
	wantFunding(t, w, f, "after the borrower's hold", 0, 91)
	w.Submit(w.Obligation(repo.Cancellation()))
	wantFunding(t, w, f, "after the cancellation", 0, 91)
	w.Settle()
	wantFunding(t, w, f, "a cycle later", 0, 91)
}

func TestAMotionEndsTheSamePartysHoldOnBothLegs(t *testing.T) {
	for released, want := range map[string][2]int64{"bob": {90, 91}, "ada": {90, 0}} {
		w := story.New(t)
		f, repo := open(t, w), weekRepo(w, w.Today().AddDays(2))
		w.Modify(repo, protocol.SellerParty, protocol.Conditions{Hold: true})
		w.Enact(protocol.ReleaseHolds{Member: released})
		w.Settle()
		wantFunding(t, w, f, "after the end of the holds of "+released, want[0], want[1])
	}
}

func TestFundingDropsACloseThatIsGivenUpAndCountsOnNoneOfADefaulters(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", "CASH", 180)
	w.Deposit("bob", "GILT", 18)
	f, repo := open(t, w), weekRepo(w, 0)
	weekRepo(w, 0)
	w.Settle()
	w.Submit(w.OneSided(repo.RequestToGiveUp(protocol.BuyerParty, 1)))
	wantFunding(t, w, f, "after one request", 0, 182)
	w.Submit(w.OneSided(repo.RequestToGiveUp(protocol.SellerParty, 1)))
	wantFunding(t, w, f, "after both", 0, 91)
	w.Enact(protocol.Halt{}, protocol.Suspend{Member: "bob"}, protocol.DeclareDefault{Member: "bob"}, protocol.Reinstate{Member: "bob"})
	wantFunding(t, w, f, "while a default waits for its commit", 0, 0)
}
