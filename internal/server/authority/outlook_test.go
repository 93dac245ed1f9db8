package authority

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/server/shards"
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
			return outlook{}, o.readAtPeers(ctx, q, open+q.UpTo/3, func(_ uint64, p intake.Chunk) bool {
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
