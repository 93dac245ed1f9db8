package feed

import (
	"errors"
	"testing"
	"time"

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
