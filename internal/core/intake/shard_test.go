package intake_test

import (
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func wantSaved(t *testing.T, w *story.World, cycle uint64, want int) {
	t.Helper()
	saved := 0
	for _, contribution := range w.Intake(cycle) {
		saved += len(contribution.Terms)
	}
	story.Want(t, "obligations saved", saved, want)
}

func TestARetryGetsTheSameAnswer(t *testing.T) {
	w := story.New(t)
	o := w.NewTrade("ada", "bob", "GILT", 10, 100)
	story.Want(t, "twice in one batch", w.Submit(o, o), []protocol.Answer{{Cycle: 1}, {Cycle: 1}})
	w.Cut()
	story.Want(t, "in the next cycle", w.Submit(o), []protocol.Answer{{Cycle: 1}})
	w.Cut()
	wantSaved(t, w, 1, 1)
	wantSaved(t, w, 2, 0)
}

func TestAConflictIsToldWhichTermsDiffer(t *testing.T) {
	w := story.New(t)
	saved := w.Trade("ada", "bob", "GILT", 10, 100)
	for want, edit := range map[protocol.TermSet]func(*protocol.Obligation){
		protocol.TermISIN:                         func(o *protocol.Obligation) { o.ISIN = "BUND" },
		protocol.TermQuantity:                     func(o *protocol.Obligation) { o.Quantity++ },
		protocol.TermQuantity | protocol.TermCash: func(o *protocol.Obligation) { o.Quantity, o.Cash = 100, 10 },
	} {
		o := saved
		edit(&o)
		story.Want(t, "answers", w.Submit(w.Obligation(o), saved), []protocol.Answer{{Reason: protocol.Conflict, Differs: want}, {Cycle: 1}})
	}

	// The same trade id on another day, or between other parties, is another trade.
	yesterday, reversed := saved, saved
	yesterday.TradeDate--
	reversed.Buyer, reversed.Seller = "bob", "ada"
	w.Submit(w.Obligation(yesterday), w.Obligation(reversed))
	w.Cut()
	wantSaved(t, w, 1, 3)
}

func TestTheWindowOfTradeDates(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = 86_400_000 })
	// Cycle 1 closes tomorrow, and the window runs from five days before that to one after.
	dated := func(days int) protocol.Obligation {
		o := w.NewTrade("ada", "bob", "GILT", 1, 1)
		o.TradeDate = protocol.Date(int(cast.Today) + 1 + days)
		return w.Obligation(o)
	}
	oldest := dated(-5)
	story.Want(t, "answers", w.Submit(dated(-6), oldest, dated(1), dated(2)),
		[]protocol.Answer{{Reason: protocol.StaleTradeDate}, {Cycle: 1}, {Cycle: 1}, {Reason: protocol.FutureTradeDate}})

	// A day later that date is stale for a new trade, but a retry is still acknowledged.
	w.Cut()
	story.Want(t, "answers", w.Submit(dated(-5), oldest), []protocol.Answer{{Reason: protocol.StaleTradeDate}, {Cycle: 1}})
}

func TestADateIsForgottenOnlyOnceAllItsTradesAreOver(t *testing.T) {
	forgetsADate(t, 2, 0)
	forgetsADate(t, protocol.Version, 1)
}

// forgetsADate wants it remembered for so many days after its last trade has ended.
func forgetsADate(t *testing.T, version, daysMore int) {
	w := story.New(t, func(g *protocol.Genesis) {
		g.Version, g.CycleMS, g.TradeDays, g.CarryCycles = version, 86_400_000, 1, 5
	})
	// The authorities order the retention cut-off whenever the council says that it may move.
	moveRetentionCutoff := func() {
		if ordered, due := w.Council.RetentionCutoff(); due > ordered {
			w.Block(protocol.Council, w.ClockVote(protocol.RetentionCutoff, uint64(due)))
		}
	}
	unfunded, unsent := w.Trade("ada", "bob", "GILT", 1, 1), w.NewTrade("ada", "bob", "GILT", 2, 2)
	remembered := []protocol.Answer{{Cycle: 1}, {Reason: protocol.StaleTradeDate}}

	// It is pending while the ledgers are out of reach, and then it is carried.
	for range 4 {
		w.Cut()
		moveRetentionCutoff()
	}
	story.Want(t, "while pending", w.Submit(unfunded, unsent), remembered)
	// The five cycles that waited were late, so all its six tries are still to come.
	for range 1 + 5 {
		w.Settle()
		moveRetentionCutoff()
		story.Want(t, "its state", w.Status(unfunded).State, outcome.Carried)
		story.Want(t, "while carried", w.Submit(unfunded, unsent), remembered)
	}

	w.Settle()
	story.Want(t, "its state", w.Status(unfunded).State, outcome.Rejected)
	moveRetentionCutoff()
	for range daysMore {
		story.Want(t, "once it has ended", w.Submit(unfunded, unsent), remembered)
		w.Settle()
		moveRetentionCutoff()
	}
	forgotten := protocol.Answer{Reason: protocol.Forgotten}
	story.Want(t, "afterwards", w.Submit(unfunded, unsent, w.Obligation(unfunded.Cancellation())), []protocol.Answer{forgotten, forgotten, forgotten})

	// An old retention cut-off that is ordered again brings nothing back.
	w.Block(protocol.Council, w.ClockVote(protocol.RetentionCutoff, uint64(cast.Today-1)))
	story.Want(t, "after a replay", w.Submit(unfunded), []protocol.Answer{forgotten})
}

func TestABatchIsAnsweredOnce(t *testing.T) {
	w := story.New(t)
	batch := w.Batch(w.NewTrade("ada", "bob", "GILT", 1, 1))
	w.Block(protocol.Council, batch, batch)
	w.Block(protocol.Council, batch)
	story.Want(t, "batches answered", len(w.Answered), 1)
}

func TestTheLogSaysOnWhichSideOfTheCutABatchFalls(t *testing.T) {
	w := story.New(t)
	batch := func() []byte { return w.Batch(w.NewTrade("ada", "bob", "GILT", 1, 1)) }
	w.Block(protocol.Council, batch(), w.Entry(cast.Cut(1)), batch(), w.Entry(cast.Cut(1)), batch(), w.Entry(cast.Cut(5)), batch())
	// The oldest of these have left memory, and come from the records.
	for cycle, want := range []int{1, 2, 0, 0, 0} {
		wantSaved(t, w, uint64(cycle+1), want)
	}
	if _, closed := w.Shards[0].Closed(6); closed {
		t.Error("the open cycle is given out as closed")
	}
}

func TestAnAcknowledgementProvesItself(t *testing.T) {
	w := story.New(t)
	rows := []protocol.Obligation{w.NewTrade("ada", "bob", "GILT", 1, 1), w.NewTrade("cyd", "bob", "OAT", 2, 2), w.NewTrade("dee", "bob", "OAT", 3, 3)}
	w.Submit(rows...)
	a := w.Answered[0]
	for i := range rows {
		proof := protocol.Proof{Attestation: w.Attest(a.Claim), Index: uint32(i), Path: a.Tree.Path(i)}
		story.Want(t, "the true answer", w.Net.VerifyAnswer(&rows[i], a.Answers[i], &proof), nil)
		story.Want(t, "a false refusal", w.Net.VerifyAnswer(&rows[i], protocol.Answer{Reason: protocol.Conflict}, &proof), protocol.ErrBadPath)
	}
}

func TestAnObligationCannotEnterTwoShards(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Shards = 4 })
	o := w.Trade("ada", "bob", "GILT", 1, 1)
	for shard := range 5 {
		_, err := intake.ParseBatch(w.Net, (&intake.Batch{Header: intake.Header{Shard: shard}, Rows: intake.SignedRows(w.Net, o)}).Encode())
		story.Want(t, "whether the shard takes it", err == nil, shard == w.Net.Shard(&o.Identity))
	}
	w.Cut()
	wantSaved(t, w, 1, 1)
}

func TestRestoreRefusesASnapshotAheadOfItsRecords(t *testing.T) {
	w := story.New(t)
	w.Trade("ada", "bob", "GILT", 1, 1)
	if intake.NewShard(w.Net, 0, machine.Memory{}).Restore(w.Shards[0].Snapshot()) == nil {
		t.Error("it took a snapshot whose batches it has no record of")
	}
}
