package authority

import (
	"context"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/server/shards"
)

// While trades flow, no two authorities count at the same moment. But a call reaches them all between the same two round heights
// of the log, mostly. So those that count up to the next one agree, and all callers still share one count.

const (
	roundHeights = 8
	// A log that takes longer than this to a round height is slow enough for authorities to agree without.
	roundPatience = 300 * time.Millisecond
)

// awaitRoundHeight returns 0 if none is wanted, or none has come in time.
func (o *outlooks) awaitRoundHeight(ctx context.Context) uint64 {
	if !o.roundWanted.Swap(false) {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, roundPatience)
	defer cancel()
	height := (o.node.Orderer.Log().Height()/roundHeights + 1) * roundHeights
	if o.node.AwaitBlock(ctx, height) != nil {
		return 0
	}
	return height
}

// awaitShard gives a shard a moment to come to a height, unless that is 0.
func (o *outlooks) awaitShard(ctx context.Context, q shards.ChunkRequest, height uint64) {
	q.UpTo = height
	for pause := time.Millisecond; height > 0 && pause < shardPause; pause *= 2 {
		if data, err := o.scheduler.ownChunk(ctx, q); err != nil || len(data) > 0 || idle.For(ctx, pause) != nil {
			return
		}
	}
}
