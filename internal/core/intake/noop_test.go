package intake_test

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestRowsThatSaveNothingSpendTheirOriginsBudget(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Shards = 1 })
	shard := w.Shards[0]
	full := shard.NoOpRowsLeft(0)
	row := w.NewTrade("ada", "bob", "GILT", 1, 1)

	w.Submit(row, row)
	story.Want(t, "after a new row and its retry", shard.NoOpRowsLeft(0), full)
	for range 2 {
		w.Submit(slices.Repeat([]protocol.Obligation{row}, 4000)...)
	}
	story.Want(t, "after two batches of retries", shard.NoOpRowsLeft(0), full-8000)
	story.Want(t, "at another origin", shard.NoOpRowsLeft(1), full)
	w.Trade("ada", "bob", "GILT", 1, 1)
	story.Want(t, "after another new row", shard.NoOpRowsLeft(0), full-7999)
	w.Cut()
	story.Want(t, "five minutes later", shard.NoOpRowsLeft(0), full-1999)
	w.Cut()
	story.Want(t, "ten minutes later", shard.NoOpRowsLeft(0), full)
}
