package replica

import (
	"context"
	"path/filepath"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
)

// closes begins the description of the checkpoint that is being taken, if the state machine's day has turned since the last one.
// A checkpoint is then due at once, so every replica has the same.
func (f *Follower[M, Out]) closes() *daily.Closing {
	cycle, turned := f.settled(), f.unsettledDay() > f.since.unsettled
	if shard, ok := any(f.stateMachine).(interface{ Open() uint64 }); ok && f.unsettledDay() == 0 {
		cycle = shard.Open() - 1
		turned = f.days().today > f.since.began.today
	}
	if !turned {
		return nil
	}
	return &daily.Closing{Name: auditlog.Name{Group: f.node.Group, StateMachine: f.name}, Cycle: cycle, Height: f.applied.Load(), Head: f.auditLog.Head()}
}

// ClosingStates returns the last that this process has taken of the state machine.
func (c *checkpoints) ClosingStates() daily.Keeper {
	return daily.Keeper(filepath.Join(filepath.Dir(c.dir), "closings"))
}

// keepIfClosing comes before the checkpoint is written, so that a restart makes up for a crash. The node can do without the copy.
func (c *checkpoints) keepIfClosing(next checkpoint) {
	if next.closes == nil {
		return
	}
	if err := c.ClosingStates().Keep(*next.closes, next.parts()...); err != nil {
		c.self.Log.Error("cannot keep the day's closing state, so this node will not sign it", "state_machine", c.name, "err", err)
	}
}

// Adopt has a state machine in a [Workshop] begin at a closing state, as it would at its peers' checkpoint. All that it needs at hand must be stored.
func (f *Follower[M, Out]) Adopt(ctx context.Context, state daily.State) error {
	saved, err := wire.Parse(state.Checkpoint, readCheckpoint)
	if err == nil {
		err = f.write(saved)
	}
	if err != nil {
		return err
	}
	return f.restore(ctx, saved)
}

// PutArchived stores blobs in the archive folder.
func (f *Fetcher) PutArchived(blobs ...[]byte) error {
	if f.coldStorage.chosen {
		return f.coldStorage.putIfMarked(blobs...)
	}
	return f.coldStorage.put(blobs...)
}
