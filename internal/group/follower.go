package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"korvane.example/korvane/internal/group/ordering"
	"korvane.example/korvane/internal/machine"
	"korvane.example/korvane/protocol"
)

// A checkpoint is due after so many blocks, or so many bytes of records. These
// bound the time of a restart. They are part of the protocol, because a rebuilt
// node trusts a checkpoint only if several peers have the very same.
const (
	checkpointBlocks = 2048
	checkpointBytes  = 8 << 20
)

// A Follower runs one machine behind the log. The machine's state lives in
// memory: after a crash it is its last checkpoint and the blocks since.
type Follower[M machine.Machine[Out], Out any] struct {
	*checkpoints
	// Emit is called after each block, and with no output after a checkpoint is
	// restored. It may read the machine. Set it before the node runs.
	Emit func(m M, out Out, restored bool)

	mu      sync.RWMutex
	machine M
}

// Follow adds a machine to the node. Its name is its folder, and how peers know it.
func Follow[M machine.Machine[Out], Out any](n *Node, name string, build func(machine.Records) M) (*Follower[M, Out], error) {
	c, err := openCheckpoints(n, name)
	if err != nil {
		return nil, err
	}
	f := &Follower[M, Out]{checkpoints: c, machine: build(c.archive)}
	n.Go(f.run)
	return f, nil
}

// Records returns the machine's history.
func (f *Follower[M, Out]) Records() machine.Records { return f.archive }

// View reads the machine between two blocks. The next block waits, so be brief.
func (f *Follower[M, Out]) View(read func(M)) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	read(f.machine)
}

// Await views the machine after each block until done is satisfied.
func (f *Follower[M, Out]) Await(ctx context.Context, done func(M) bool) error {
	for {
		seen, satisfied := f.applied.Load(), false
		if f.View(func(m M) { satisfied = done(m) }); satisfied {
			return nil
		}
		if err := f.applied.Await(ctx, seen+1); err != nil {
			return err
		}
	}
}

func (f *Follower[M, Out]) run(ctx context.Context) error {
	last := f.newest()
	if err := f.restore(ctx, last); err != nil {
		return err
	}
	for {
		block, err := f.node.log.Read(ctx, f.applied.Load()+1)
		if pruned, ok := errors.AsType[ordering.PrunedError](err); ok {
			if last, err = f.obtain(ctx, pruned.Base-1); err == nil {
				err = f.restore(ctx, last)
			}
		} else if err == nil {
			err = f.apply(ctx, block)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}

		height := f.applied.Load()
		due := max(int((height-last.height)/cmp.Or(f.node.CheckpointBlocks, checkpointBlocks)), f.archive.OpenSize()/checkpointBytes)
		if due > 1 || due == 1 && !f.machine.Busy() {
			last = checkpoint{height: height, snapshot: f.machine.Snapshot()}
			f.take(last)
		}
	}
}

func (f *Follower[M, Out]) apply(ctx context.Context, block ordering.Block) error {
	n := f.node
	entries, err := machine.Load(n.Net, n.Group, block.Entries, f.machine.Reads, func(hash protocol.Hash) ([]byte, error) {
		return n.Blob(ctx, hash)
	})
	if err != nil {
		return err
	}
	f.mu.Lock()
	out := f.machine.Apply(block.Height, entries)
	f.mu.Unlock()
	f.applied.raise(block.Height)
	f.Emit(f.machine, out, false)
	for _, inbox := range n.inboxes {
		inbox.applied(entries)
	}
	return nil
}

// restore brings the records and the machine to a checkpoint that is on this disk.
func (f *Follower[M, Out]) restore(ctx context.Context, c checkpoint) error {
	f.mu.Lock()
	err := f.index(ctx, c.volumes)
	if err == nil && c.height > 0 {
		err = f.machine.Restore(c.snapshot)
	}
	if err != nil {
		// The lock is kept, for nobody may read a machine that does not match its records.
		return fmt.Errorf("restoring height %d: %w", c.height, err)
	}
	f.mu.Unlock()
	f.applied.raise(c.height)
	var nothing Out
	f.Emit(f.machine, nothing, true)
	return nil
}
