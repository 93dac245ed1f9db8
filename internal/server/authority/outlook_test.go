package authority

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

// Settlement has been halted for a day, the authority lacks its shard, and a chunk takes two round trips of 30 ms.
func TestAMemberWhoKeepsAskingCannotHoldUpOthersOpenAmountsInALongHalt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const open, roundTrips = 289, 60 * time.Millisecond
		// Each cycle has one trade for each height at which it was open. The open one is cut at the third outlook.
		var height, counted atomic.Uint64
		o := &outlooks{wake: make(chan struct{}, 1), asking: make(chan struct{}, peerChunksAtOnce)}
		o.fromPeers = func(_ context.Context, q shards.ChunkRequest) []byte {
			time.Sleep(roundTrips)
			trades := 1
			if q.Cycle == open {
				trades = int(min(q.UpTo, 3))
			}
			return intake.Chunk{Terms: make([]netting.Obligation, trades), Runs: []intake.Run{{Count: trades}}}.Encode()
		}
		go o.run(t.Context(), func(ctx context.Context) (outlook, error) {
			counted.Store(0)
			q := shards.ChunkRequest{Cycle: 1, Count: maxChunk, UpTo: height.Add(1)}
			return outlook{}, o.readAtPeers(ctx, q, open+q.UpTo/3, func(_ uint64, p council.PackedChunk) bool {
				counted.Add(uint64(p.Len()))
				return true
			})
		})
		for i, want := range []uint64{open, open + 1, open + 3, open + 3} {
			began := time.Now()
			if _, err := o.next(t.Context()); err != nil || counted.Load() != want {
				t.Fatalf("outlook %d has %d of %d trades, and the error %v", i, counted.Load(), want, err)
			}
			if waited := time.Since(began); i > 0 && waited > time.Second {
				t.Errorf("a caller who came just after another has waited %v", waited)
			}
		}
	})
}

// One shard's failure ends an outlook before it has come to the others.
func TestAnOutlookThatFailsLosesNoKeptChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fetched atomic.Int64
		var fails atomic.Bool
		o := &outlooks{wake: make(chan struct{}, 1), asking: make(chan struct{}, peerChunksAtOnce)}
		o.fromPeers = func(context.Context, shards.ChunkRequest) []byte {
			fetched.Add(1)
			return intake.Chunk{}.Encode()
		}
		go o.run(t.Context(), func(ctx context.Context) (outlook, error) {
			if fails.Load() {
				return outlook{}, shards.ErrNotHeld
			}
			return outlook{}, o.readAtPeers(ctx, shards.ChunkRequest{Cycle: 1, Count: maxChunk}, 289, func(uint64, council.PackedChunk) bool { return true })
		})
		for _, failing := range []bool{false, true, false} {
			fails.Store(failing)
			fetched.Store(0)
			if _, err := o.next(t.Context()); (err != nil) != failing {
				t.Fatal(err)
			}
		}
		if fetched.Load() != 1 {
			t.Errorf("%d chunks were fetched, though only that of the open cycle can have changed", fetched.Load())
		}
	})
}

// A countingView counts the obligations that it is given.
type countingView struct{ rows int }

func (*countingView) Next(int) (cycle uint64, from int)            { return 1, 0 }
func (v *countingView) Add(_ int, _ uint64, p council.PackedChunk) { v.rows += p.Len() }

func TestAnOutlookIsBoundedHoweverManyShardsThereAre(t *testing.T) {
	var view countingView
	var fetched atomic.Int64
	whole := council.Pack(intake.Chunk{Terms: make([]netting.Obligation, maxChunk)})
	fitted, err := new(outlooks).fill(t.Context(), &view, protocol.MaxShards, func(_ context.Context, q shards.ChunkRequest, take chunkTaker) error {
		fetched.Add(maxChunk)
		take(q.Cycle, whole)
		return nil
	})
	if fitted || err != nil || view.rows != outlookRows || fetched.Load() > outlookRows+8*maxChunk {
		t.Errorf("it fetched %d obligations and holds %d; it says %t, %v", fetched.Load(), view.rows, fitted, err)
	}
}

// Outlooks that fail leave their chunks behind. Each of these finds more than it has room for, in bytes though not in obligations.
func TestTheKeptChunksAreBoundedThoughEveryOutlookFails(t *testing.T) {
	var o outlooks
	widest := netting.Obligation{Buyer: 1 << 30, Seller: 1 << 30, Quantity: 1 << 62, Cash: 1 << 62}
	whole := council.Pack(intake.Chunk{Terms: slices.Repeat([]netting.Obligation{widest}, maxChunk), Runs: []intake.Run{{Venue: 1, Count: maxChunk}}})
	for cycle := range uint64(3) {
		fitted, err := o.fill(t.Context(), new(countingView), outlookRows/maxChunk, func(_ context.Context, q shards.ChunkRequest, take chunkTaker) error {
			if take(cycle, whole) {
				o.kept.add(chunkPlace{shard: q.Shard, cycle: cycle}, whole, 0)
			}
			return nil
		})
		o.kept.endOutlook(true)
		if bytes := len(o.kept.unused) * whole.Size(); fitted || err != nil || bytes > outlookBytes {
			t.Fatalf("%d bytes are kept, and the outlook says %t, %v", bytes, fitted, err)
		}
	}
	if !slices.ContainsFunc(slices.Collect(maps.Keys(o.kept.unused)), func(p chunkPlace) bool { return p.cycle == 2 }) {
		t.Error("the chunks of past cycles leave no room for new ones")
	}
}
