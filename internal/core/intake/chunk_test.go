package intake_test

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// Authorities compare chunks by hash, whether each takes them from the open cycle, from memory or from its records.
func TestAChunkIsTheSameWheneverItIsTaken(t *testing.T) {
	w := story.New(t)
	var rows []protocol.Obligation
	for i := range uint64(7) {
		rows = append(rows, w.NewTrade("ada", "bob", "GILT", i+1, 1))
	}
	cancel := func(o protocol.Obligation) protocol.Obligation {
		o.Cancel = true
		return w.Obligation(o)
	}
	w.Submit(rows[:3]...)
	w.Submit(rows[0]) // These two batches save no obligation.
	w.Submit(cancel(rows[1]), cancel(rows[2]))
	w.Submit(rows[3:]...)
	w.Submit(rows[4])

	shard, first := w.Shards[0], map[[2]int]string{}
	chunk := func(cycle uint64, from, count int) (intake.Chunk, bool) {
		return shard.Contribution(cycle).Chunk(shard.Records(), from, count)
	}
	for cuts := range 5 {
		whole, closed := shard.Closed(1)
		for count := 1; count < 12; count++ {
			for from := range 11 {
				p, ok := chunk(1, from, count)
				story.Want(t, "whether there is a chunk", ok, closed || from+count <= len(rows))
				if before, seen := first[[2]int{from, count}]; ok && seen && before != string(p.Encode()) {
					t.Fatalf("after %d cuts, the %d from %d are %+v", cuts, count, from, p)
				} else if ok {
					first[[2]int{from, count}] = string(p.Encode())
				}
			}
			var joined intake.Chunk
			for from, last := 0, !closed; !last; from += count {
				p, _ := chunk(1, from, count)
				p, err := wire.Parse(p.Encode(), intake.ReadChunk)
				story.Want(t, "the error", err, nil)
				joined.Terms = append(joined.Terms, p.Terms...)
				joined.Runs = append(joined.Runs, p.Runs...)
				joined.Cancelled = append(joined.Cancelled, p.Cancelled...)
				joined.Leaf = p.Leaf
				last = p.Last
			}
			story.Want(t, "the obligations", joined.Terms, whole.Terms)
			story.Want(t, "the blocks that saved them", heights(joined), heights(whole))
			story.Want(t, "the cancellations", joined.Cancelled, whole.Cancelled)
			story.Want(t, "the leaf", joined.Leaf, whole.Leaf)
		}
		w.Cut()
	}
	if _, ok := chunk(7, 0, 1); ok {
		t.Error("there is a chunk of a cycle that has not begun")
	}
}

// An authority that lacks a shard compares what its peers have saved up to a height, though each has gone on by a different number of blocks.
func TestWhatWasSavedUpToAHeightIsTheSameWheneverItIsTaken(t *testing.T) {
	w := story.New(t)
	shard, cancelled := w.Shards[0], w.NewTrade("ada", "bob", "GILT", 1, 1)
	w.Submit(cancelled, w.NewTrade("ada", "bob", "GILT", 2, 1))
	cancelled.Cancel = true
	w.Submit(w.Obligation(cancelled))
	w.Submit(w.NewTrade("ada", "bob", "GILT", 3, 1))
	height := w.Height(protocol.Council)
	saved := func(from, count int) intake.Chunk {
		contribution := shard.Contribution(1)
		p, _ := contribution.Chunk(shard.Records(), from, contribution.SoFar(from, count))
		return p.SavedUpTo(height)
	}
	first := map[[2]int]string{}
	for step := range 6 {
		for count := 1; count < 7; count++ {
			for from := range 7 {
				p, key := saved(from, count), [2]int{from, count}
				story.Want(t, "how many were saved", p.Len(), max(0, min(count, 3-from)))
				if step == 0 {
					first[key] = string(p.Encode())
				} else if first[key] != string(p.Encode()) {
					t.Fatalf("after %d steps, the %d from %d are %+v", step, count, from, p)
				}
			}
		}
		w.Submit(w.NewTrade("ada", "bob", "GILT", 4, 1))
		if step > 0 {
			w.Cut()
		}
	}
}

// heights returns the height of the block that saved each of a chunk's obligations.
func heights(p intake.Chunk) (list []uint64) {
	for _, run := range p.Runs {
		list = append(list, slices.Repeat([]uint64{run.Height}, run.Count)...)
	}
	return list
}

func TestAShardKeepsOnlyTheEndOfALongCycleInMemory(t *testing.T) {
	intake.CheckLongCycle(t, story.New(t).Net)
}
