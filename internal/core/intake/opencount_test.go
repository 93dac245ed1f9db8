package intake_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestADatedTradeThatHasSettledGivesUpItsPlace(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.DatedLimit = 1 })
	w.Deposit("ada", protocol.CashName, 1)
	w.Deposit("bob", "GILT", 1)
	trades := dated(w, protocol.Timing{LastDay: w.Today().AddDays(4)}, "ada", "bob", 2)
	w.Submit(trades[0])
	w.Settle()
	story.Want(t, "the first", w.Status(trades[0]).State, outcome.Settled)
	w.Settle()
	story.Want(t, "the answer to the next", w.Submit(trades[1])[0].Reason, protocol.OK)
}

// Trades are for various days, and only some are funded.
func TestPlacesAreFreedJustAsTradesEnd(t *testing.T) {
	const limit = 6
	for seed := range uint64(12) {
		r, shards := rand.New(rand.NewPCG(seed, 0)), 1+int(seed%3)
		w := story.New(t, twiceADay, func(g *protocol.Genesis) { g.DatedLimit, g.Shards = limit, shards })
		w.Deposit("ada", protocol.CashName, 1000)
		var saved []protocol.Obligation
		open := func() int {
			return len(slices.DeleteFunc(slices.Clone(saved), func(o protocol.Obligation) bool { return w.Status(o).Final() }))
		}
		for range 12 {
			for range limit + 1 {
				timing := protocol.Timing{SettlementDate: w.Today().AddDays(r.IntN(2)), LastDay: w.Today().AddDays(4 + r.IntN(2))}
				if o := dated(w, timing, "ada", "bob", 1)[0]; w.Submit(o)[0].Reason == protocol.OK {
					saved = append(saved, o)
				}
			}
			if got := open(); got > limit || shards == 1 && got < limit {
				t.Fatalf("seed %d: Ada has %d open in cycle %d", seed, got, w.Council.Closed()+1)
			}
			w.Deposit("bob", "GILT", 1+r.Uint64N(3))
			w.Settle()
			restart(t, w)
		}
		if len(saved) < 2*limit+1 {
			t.Errorf("seed %d: only %d were saved", seed, len(saved))
		}
	}
}

func TestALongCountListsOnlyTheLargestHolders(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.DatedLimit, g.Shards = 9, 1 })
	timing := protocol.Timing{LastDay: w.Today().AddDays(4)}
	w.Submit(slices.Concat(dated(w, timing, "ada", "bob", 9), dated(w, timing, "cyd", "dee", 9))...)
	w.Cut()
	open := map[intake.Holder]int64{{Member: 0}: 5}
	for i := range 5000 {
		open[intake.Holder{Shard: uint16(1 + i)}] = 2
	}
	count := intake.CountOpen(1, w.Today(), open).Bulletin()
	w.Block(protocol.Council, w.Entry(count))
	story.Want(t, "whether it is short", len(count.Items[0]) < 20, true)
	story.Want(t, "Ada's, who is listed", countOf(w.Submit(dated(w, timing, "ada", "bob", 9)...), protocol.OK), 4)
	story.Want(t, "Cyd's, who has the floor", countOf(w.Submit(dated(w, timing, "cyd", "dee", 9)...), protocol.OK), 7)
}
