package replica

import (
	"context"

	"korvane.example/korvane/internal/core/machine"
)

// FollowShard is Follow for a shard, which each authority may run in another of its processes.
func FollowShard[M machine.StateMachine[Out], Out any](n *Node, shard int, name string, build func(machine.Records) M) (*Follower[M, Out], error) {
	first := len(n.tasks)
	f, err := Follow(n, name, build)
	for i, task := range n.tasks[first:] {
		n.tasks[first+i] = func(ctx context.Context) error { return task(About(ctx, shard)) }
	}
	return f, err
}

// Rest stops the state machine at its next block, or lets it go on. The node does not wait for one
// that rests, and does not keep the log for it.
func (c *checkpoints) Rest(resting bool) { c.resting.Store(resting) }

// Applied returns the height of the last block that the state machine has taken.
func (c *checkpoints) Applied() uint64 { return c.applied.Load() }

// Floor returns the first block after the state machine's oldest checkpoint, or 0 until it has a full set of them.
func (c *checkpoints) Floor() uint64 {
	offers := c.offered()
	if len(offers) < keptCheckpoints {
		return 0
	}
	return offers[0].height + 1
}

// reach waits until the state machine has come to a height, or rests.
func (c *checkpoints) reach(ctx context.Context, height uint64) error {
	for ctx.Err() == nil && !c.resting.Load() && c.applied.Load() < height {
		moment, cancel := context.WithTimeout(ctx, RetryInterval)
		_ = c.applied.Await(moment, height) // the loop looks for itself
		cancel()
	}
	return ctx.Err()
}
