package shards

import (
	"context"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
)

// AskProcesses asks some of this authority's other processes for blobs, until accept likes a reply. Peers ask
// only a shard's holder, so a batch that was stored before the shard moved is found in no other way.
func AskProcesses(ctx context.Context, n *replica.Node, workers []int, request []byte, accept func(reply []byte) bool) {
	for _, worker := range workers {
		call, cancel := context.WithTimeout(ctx, replica.CallTimeout)
		reply, err := n.Links.Call(call, transport.At(int(n.ID), worker), replica.TopicOwnBlobs, request)
		cancel()
		if err == nil && accept(reply) {
			return
		}
	}
}

// bequeath must succeed before a worker vouches for a batch. The worker may stop at any moment after that, and a process
// that takes over its shard at once must be able to find the batch. Without such an heir the shard stops too, so no copy is made.
func (d *batcher) bequeath(ctx context.Context, batch []byte) error {
	if !d.hasHeir.Load() {
		return nil
	}
	return copyToCouncilProcess(ctx, d.node, batch)
}

// copyToCouncilProcess returns once that process has synced the batch.
func copyToCouncilProcess(ctx context.Context, n *replica.Node, batch []byte) error {
	ctx, cancel := context.WithTimeout(ctx, replica.CallTimeout)
	defer cancel()
	_, err := n.Links.Call(ctx, int(n.ID), replica.TopicKeepBlob, batch)
	return err
}

// heldBackAfter is how long a batch may stay unordered before a worker that stored it gives its council process a copy.
// An honest origin has its batch ordered in a small part of that, so the council process seldom gets any.
const heldBackAfter = 5 * time.Second

// copyHeldBack runs in a worker. A Byzantine origin can have a batch ordered minutes after it was stored, and by then
// the workers that stored it may have been stopped. An authority is up only while its council process is, so a copy there can be found.
func (w *batchVerifier) copyHeldBack(ctx context.Context) error {
	for idle.Beat(ctx, idle.RestPeriod) == nil {
		patience := heldBackAfter
		if slices.ContainsFunc(w.batchers, func(d *batcher) bool { return d != nil && d.hasHeir.Load() }) {
			patience = 0 // It may have come since the batch was vouched for.
		}
		w.copyTakenBefore(ctx, time.Now().Add(-patience))
	}
	return nil
}

// copyTakenBefore is one turn of copyHeldBack.
func (w *batchVerifier) copyTakenBefore(ctx context.Context, before time.Time) {
	n := w.node
	for _, batch := range w.storageQuota.uncopied(before) {
		data, err := n.Fetcher.Blobs.Get(batch)
		if apart, ok := n.Fetcher.Unordered.Get(batch); ok {
			data = apart
		} else if err != nil {
			continue // It is still being checked or written, and may yet be vouched for.
		}
		if copyToCouncilProcess(ctx, n, data) != nil {
			return // The next turn tries again.
		}
		w.storageQuota.markCopied(batch)
	}
}

// discardPeriod is how often a process looks for batches that have lapsed.
const discardPeriod = 5 * time.Second

// DiscardLapsed has the process delete the batches that it keeps apart, once they can no longer be ordered. Its argument returns
// a cycle that every shard has cut in some process of this authority, or 0. It must be called before the node runs.
func (set *Set) DiscardLapsed(storedCycle func() uint64) {
	set.node.Go(func(ctx context.Context) error {
		for idle.Beat(ctx, discardPeriod) == nil {
			if err := set.discardLapsed(storedCycle()); err != nil {
				set.node.Log.Error("cannot delete a batch that has lapsed", "err", err)
			}
		}
		return nil
	})
}

// discardLapsed goes by this authority's own shards, and not by the clock or the council. A shard that has
// cut the cycle with which a batch lapses has either put that batch among its blobs, or will never take it.
func (set *Set) discardLapsed(storedCycle uint64) error {
	councilClosed, _ := set.Cycles()
	storedCycle = min(storedCycle, councilClosed) // This process may not know the lengths of later cycles.
	return set.node.Fetcher.Unordered.Discard(func(shard int, cycle uint64) bool {
		closed := storedCycle
		if shard < len(set.batchers) && set.batchers[shard] != nil {
			closed = max(closed, set.batchers[shard].closed.Load())
		}
		return intake.Lapsed(set.node.Net(), cycle, closed)
	})
}
