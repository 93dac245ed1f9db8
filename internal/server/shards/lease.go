package shards

import (
	"context"

	"korvane.example/korvane/internal/server/placement"
	"korvane.example/korvane/protocol"
)

const (
	// caughtUpBlocks is how close to the end of the log a shard must come to take over. Until then no
	// batches are sent to it, and fetching each keeps it a little behind.
	caughtUpBlocks = 32
	// maxTaken bounds the batches that one report lists for a shard.
	maxTaken = 4096
)

// A lease is one spell in which a batcher holds its shard, and so speaks for the authority.
type lease struct {
	// ctx ends with it. Shares then go to the next holder, so batches under way are given up.
	ctx context.Context
	end context.CancelFunc
	// from is how far the last holder may have come. Before that this one answers no
	// member, or the authority could call unknown what it has acknowledged.
	from uint64
}

func (d *batcher) obey(post placement.Post, height uint64) {
	self := d.node.Config.Worker
	d.shard.Rest(!post.Runs(self))
	d.shard.StandBy(post.StandsBy(self))
	d.runs.Store(post.Runs(self))
	d.hasHeir.Store(self != 0 && (post.Standby != self || post.Successor != self))
	if post.StandsBy(self) {
		d.standsInFor.Store(int64(post.Holder))
	} else {
		d.standsInFor.Store(0)
	}
	switch t := d.lease.Load(); {
	case t == nil && post.Holder == self:
		ctx, end := context.WithCancel(context.Background())
		d.lease.Store(&lease{ctx: ctx, end: end, from: height})
	case t != nil && post.Holder != self:
		d.lease.Store(nil)
		t.end()
	}
}

// askHolder lets a council process that stands by get its batches from its own worker, so that they cross the authority's
// link only once. It is brief, since that worker may have hung. A worker has no link to another, and so asks its peers.
func (d *batcher) askHolder(ctx context.Context, request []byte, accept func(reply []byte) bool) {
	holder := int(d.standsInFor.Load())
	if holder == 0 || d.node.Config.Worker != 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, placement.SilentAfter)
	defer cancel()
	AskProcesses(ctx, d.node, []int{holder}, request, accept)
}

// doubt is for a worker that may have been taken for dead. Another may have held the
// shard meanwhile, as far as this height, so it has to catch up like a newcomer.
func (d *batcher) doubt(height uint64) {
	d.caughtUp.Store(false)
	if t := d.lease.Load(); t != nil {
		d.lease.Store(&lease{ctx: t.ctx, end: t.end, from: max(t.from, height)})
	}
}

// serving reports whether members may be answered from this batcher.
func (d *batcher) serving() bool {
	t := d.lease.Load()
	return t != nil && d.shard.Applied() >= t.from
}

func (d *batcher) progress() placement.ShardProgress {
	height, _, _ := d.node.Followers.Progress()
	applied := d.shard.Applied()
	switch {
	case !d.runs.Load():
		d.caughtUp.Store(false)
	case d.node.Ready() && applied+caughtUpBlocks >= height:
		d.caughtUp.Store(true)
	case d.standsInFor.Load() != 0:
		d.caughtUp.Store(false) // Nothing waits for a standby, so it may fall far behind.
	}
	return placement.ShardProgress{
		Shard: d.index, CaughtUp: d.caughtUp.Load(), Applied: applied, Floor: d.shard.Floor(),
		Closed: d.closed.Load(), MissingDays: d.shard.MissingDays(),
	}
}

// drainTaken returns the batches that the shard has taken since the last call.
func (d *batcher) drainTaken() (batches []protocol.Hash) {
	d.mu.Lock()
	defer d.mu.Unlock()
	batches = d.taken
	d.taken = nil
	return batches
}
