package shards

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestACopyOfABatchThatIsOrderedFirstMakesNoRetries(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Shards = 1 })
	shard := w.Shards[0]
	old := w.NewTrade("ada", "bob", "GILT", 1, 1)
	copied := w.NewTrade("ada", "bob", "GILT", 1, 1)
	doubled := w.NewTrade("ada", "bob", "GILT", 1, 1)
	fresh := w.NewTrade("ada", "bob", "GILT", 1, 1)
	conflicting := copied
	conflicting.Quantity++
	conflicting = w.Obligation(conflicting)
	w.Submit(old)

	var r races
	first, second := protocol.Hash{1}, protocol.Hash{2}
	r.begin(first)
	r.begin(second)
	order := func(ours protocol.Hash, rows ...protocol.Obligation) []int {
		defer r.end(ours)
		w.Submit(rows...)
		a := w.Answered[len(w.Answered)-1]
		a.Batch = ours
		return r.overtaken(shard, a, func(protocol.Hash) ([]byte, error) {
			return (&intake.Batch{Rows: intake.SignedRows(shard.Network(), rows...)}).Encode(), nil
		})
	}
	w.Submit(copied, old)
	r.lose(w.Answered[len(w.Answered)-1])

	overtaken := order(first, old, conflicting, copied, copied, doubled, fresh)
	if !slices.Equal(overtaken, []int{2}) {
		t.Errorf("in the batch that was copied, rows %v are excused", overtaken)
	}
	story.Want(t, "rows that this authority had sent already", len(order(second, copied, doubled)), 0)
	story.Want(t, "what is remembered afterwards", len(r.obligations.excused)+len(r.obligations.savedElsewhere)+len(r.rivals), 0)

	b := &batch{ordered: make(chan struct{}), overtaken: overtaken}
	close(b.ordered)
	story.Want(t, "the call before it", parcel{batch: b, rows: upTo(2)}.overtaken(), 0)
	story.Want(t, "the call that sent it", parcel{batch: b, first: 2, rows: upTo(4)}.overtaken(), 1)
}

// A member must send a side again to learn its acknowledgement, so a Byzantine authority must not be able to spend its allowance.
func TestACopyOfASideThatIsOrderedFirstMakesNoRetry(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Shards = 1 })
	side := func() protocol.Obligation {
		return w.Side(w.NewTrade("ada", "bob", "GILT", 1, 1), protocol.BuyerParty, "A", 0)
	}
	old, copied := side(), side()
	w.Submit(old)

	story.Want(t, "the rows that are excused", excusedBehind(w, []protocol.Obligation{copied, old}, []protocol.Obligation{old, copied, copied, side()}), []int{1})
}

func TestNoCopyOfAOneSidedRowMakesARetry(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Shards = 1 })
	trade := func() protocol.Obligation { return w.NewTrade("ada", "bob", "GILT", 1, 1) }
	paired, saved, withdrawn := trade(), trade(), w.Side(trade(), protocol.BuyerParty, "W", 0)
	w.Submit(saved)
	rows := []protocol.Obligation{
		w.Side(paired, protocol.BuyerParty, "A", 0), w.Side(paired, protocol.SellerParty, "B", 0), w.Side(saved, protocol.BuyerParty, "L", 0),
		withdrawn, w.Withdrawal(withdrawn), w.Proviso(trade(), protocol.Veto, protocol.BuyerParty, 0),
	}
	story.Want(t, "the rows that are excused", excusedBehind(w, rows, slices.Concat(rows, rows)), []int{0, 1, 2, 3, 4, 5})
}

func TestACopyOfACancellationThatIsOrderedFirstMakesNoRetry(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Shards = 1 })
	trade := w.NewTrade("ada", "bob", "GILT", 1, 1)
	cancellation := w.Obligation(trade.Cancellation())
	w.Submit(trade)

	theirs := []protocol.Obligation{cancellation, w.NewTrade("ada", "bob", "GILT", 1, 1)}
	story.Want(t, "the rows that are excused", excusedBehind(w, theirs, []protocol.Obligation{trade, cancellation, cancellation}), []int{1})
}

func TestALeaguesOldCancellationTakesNoOtherMembersExcuse(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Shards = 1 })
	leagues, honest := w.NewTrade("cyd", "dee", "GILT", 1, 1), w.NewTrade("ada", "bob", "GILT", 1, 1)
	old, copied := w.Obligation(leagues.Cancellation()), w.Obligation(honest.Cancellation())
	w.Submit(leagues, honest, old)
	story.Want(t, "the rows that are excused", excusedBehind(w, []protocol.Obligation{copied}, []protocol.Obligation{old, copied}), []int{1})
}

// excusedBehind has another authority's batch ordered while one of ours is on its way, and returns our rows that are excused.
func excusedBehind(w *story.World, theirs, ours []protocol.Obligation) []int {
	batches := [][]protocol.Obligation{theirs, ours}
	order := func(number byte) intake.Answered {
		w.Submit(batches[number]...)
		a := w.Answered[len(w.Answered)-1]
		a.Batch = protocol.Hash{number}
		return a
	}
	var r races
	r.begin(protocol.Hash{1})
	r.lose(order(0))
	return r.overtaken(w.Shards[0], order(1), func(batch protocol.Hash) ([]byte, error) {
		return (&intake.Batch{Rows: intake.SignedRows(w.Net, batches[batch[0]]...)}).Encode(), nil
	})
}
