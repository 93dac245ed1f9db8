//go:build long

package authority

import (
	"context"
	"math"
	"runtime"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// backlogChunk returns an encoded chunk that is one obligation short of full, in runs of a length whose timings take turns.
func backlogChunk(terms netting.Obligation, length int) []byte {
	var p intake.Chunk
	for i := range maxChunk - 1 {
		if i%length == 0 {
			p.Runs = append(p.Runs, intake.Run{Height: uint64(1 + i/4096), Timing: protocol.Timing{LastDay: protocol.Date(20_000 + len(p.Runs)%2)}})
		}
		p.Runs[len(p.Runs)-1].Count++
		p.Terms = append(p.Terms, terms)
	}
	return p.Encode()
}

// The council is four million dated obligations behind a shard that the authority lacks. The second outlook is as many cycles on, so the kept chunks are all stale.
func TestAnOutlookAndItsKeptChunksTake128MBAtMost(t *testing.T) {
	const cycles = 62 // 4,063,170 obligations
	ordinary := netting.Obligation{Buyer: 500, Seller: 501, Security: 4000, Quantity: 1_000_000, Cash: 100_000_000}
	largest := netting.Obligation{Buyer: 16_000, Seller: 16_001, Security: 16_000, Quantity: math.MaxInt64, Cash: math.MaxInt64}
	for name, chunk := range map[string][]byte{
		"long runs":                           backlogChunk(ordinary, 4096),
		"a run for each":                      backlogChunk(ordinary, 1),
		"a run for each, and largest amounts": backlogChunk(largest, 1),
	} {
		t.Run(name, func(t *testing.T) {
			w := story.New(t)
			o := &outlooks{asking: make(chan struct{}, peerChunksAtOnce)}
			o.fromPeers = func(context.Context, shards.ChunkRequest) []byte { return chunk }
			before := liveBytes()
			for _, first := range []uint64{1, 1 + cycles} {
				view := w.Council.NewTally().Outlook()
				fitted, err := o.fill(t.Context(), view, 1, func(ctx context.Context, _ shards.ChunkRequest, take chunkTaker) error {
					return o.readAtPeers(ctx, shards.ChunkRequest{Cycle: first, Count: maxChunk}, first+cycles-1, take)
				})
				held := liveBytes() - before
				t.Logf("from cycle %d: %d MB", first, held/1e6)
				if err != nil || !fitted || held > 128e6 {
					t.Errorf("the outlook holds %d MB, and says %t, %v", held/1e6, fitted, err)
				}
				runtime.KeepAlive(view)
				o.kept.endOutlook(false)
			}
		})
	}
}

// In a very long halt the chunks take less memory than their lists. The second outlook moves each kept one from one map to another.
func TestAnOutlookOfVeryManySmallChunksTakes128MBAtMost(t *testing.T) {
	const cycles = 600_000
	terms := netting.Obligation{Buyer: 1, Seller: 2, Security: 3, Quantity: 1_000_000, Cash: 100_000_000}
	chunk := intake.Chunk{Terms: []netting.Obligation{terms}, Runs: []intake.Run{{Height: 1, Venue: 1, Count: 1}}}.Encode()
	w := story.New(t)
	o := &outlooks{asking: make(chan struct{}, peerChunksAtOnce)}
	o.fromPeers = func(context.Context, shards.ChunkRequest) []byte { return chunk }
	before := liveBytes()
	for range 2 {
		view := w.Council.NewTally().Outlook()
		fitted, err := o.fill(t.Context(), view, 1, func(ctx context.Context, _ shards.ChunkRequest, take chunkTaker) error {
			return o.readAtPeers(ctx, shards.ChunkRequest{Cycle: 1, Count: maxChunk}, cycles, take)
		})
		held := liveBytes() - before
		t.Logf("%d chunks: %d MB", len(o.kept.used), held/1e6)
		if err != nil || fitted || held > 128e6 {
			t.Errorf("the outlook holds %d MB, and says %t, %v", held/1e6, fitted, err)
		}
		runtime.KeepAlive(view)
		o.kept.endOutlook(false)
	}
}
