package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/watermark"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// A checkpoint is due after so many blocks, bytes in them, bytes of records, or settled cycles, or so
// much effort in those cycles, which a restart has to net or to book again, and on a new day. These
// bound the log and the time of a restart. They are part of the protocol, because a rebuilt
// node trusts a checkpoint only if several peers have the very same.
const (
	checkpointBlocks   = 2048
	checkpointLogBytes = 16 << 20
	checkpointBytes    = 8 << 20
	checkpointCycles   = 16
	checkpointEffort   = 1 << 18
	maxOpenBytes       = 512 << 20
)

// snapshotDelay is how long a [machine.Settler] with no block to apply puts off a snapshot. A checkpoint
// is often due at a commit, and the cores should first go to signing the receipt and telling members.
const snapshotDelay = 250 * time.Millisecond

// skipAfter is how long a block or a checkpoint of a day that may be archived can take before the follower looks for a later checkpoint.
const skipAfter = 2 * ArchivePatience

// A stretch measures the log since a checkpoint.
type stretch struct {
	blocks  uint64
	bytes   int
	settled uint64 // at its start
	effort  uint64 // likewise
	began   days
	// unsettled is the day of the cycle that was next to be settled at its start.
	unsettled protocol.Date
}

// days is what a machine.Dated says of the date.
type days struct{ today, retentionCutoff protocol.Date }

// A Setup says how to run one state machine.
type Setup[M machine.StateMachine[Out], Out any] struct {
	// Name is the state machine's folder, and how peers know it.
	Name  string
	Build func(machine.Records) M
	// Applied, unless nil, is called after each block, before anybody else can read the state machine.
	Applied func(M)
	// Emit is called after each block, and with no output after a checkpoint is restored. It may read the state machine.
	Emit func(m M, out Out, restored bool)
	// Work, unless nil, is for a state machine that leaves long jobs to its caller. It does the job that the
	// state machine needs, if there is one, while others may read the state machine. It returns a function that
	// hands the result back, or nil.
	Work func(ctx context.Context, m M) (resume func() Out, err error)
	// Context, unless nil, derives the context under which the follower calls other nodes.
	Context func(context.Context) context.Context
}

// A Follower runs one state machine behind the log. The state machine's state lives in memory: after a
// crash it is its last checkpoint and the blocks since.
type Follower[M machine.StateMachine[Out], Out any] struct {
	*checkpoints
	node  *Node
	setup Setup[M, Out]

	since    stretch
	auditLog *auditlog.Log
	recorded watermark.Height // the last block whose effects are in the audit log
	stalled  time.Time        // since when it has looked for a checkpoint without saying so, or zero

	restoring restoreLock // A read of history holds this, and so holds up no block.

	mu           restoreLock
	stateMachine M
	given        uint64 // the last block whose entries the state machine has taken, though a job may have yet to finish it
	resumed      uint64 // the last block after which a job has ended
}

// Follow adds a state machine to the node.
func Follow[M machine.StateMachine[Out], Out any](n *Node, setup Setup[M, Out]) (*Follower[M, Out], error) {
	c, err := openCheckpoints(n.Self, n.Fetcher, n.Followers, setup.Name)
	if err != nil {
		return nil, err
	}
	f := &Follower[M, Out]{checkpoints: c, node: n, setup: setup, stateMachine: setup.Build(c.records()), auditLog: auditlog.New(setup.Name, c.records())}
	c.archive.Series = auditlog.Series(f.stateMachine)
	if _, settles := any(f.stateMachine).(machine.Settler); settles && n.history != nil {
		n.history.books = f
	}
	if setup.Context != nil {
		c.about = setup.Context
	}
	for _, task := range []func(context.Context) error{c.scrub, c.scrubArchived, f.run} {
		n.Go(func(ctx context.Context) error { return task(c.about(ctx)) })
	}
	return f, nil
}

// Records returns the state machine's history.
func (f *Follower[M, Out]) Records() machine.Records { return f.records() }

// AuditLog returns all that the state machine has been given.
func (f *Follower[M, Out]) AuditLog() *auditlog.Log { return f.auditLog }

// History is Records for a reader to whom a missing record means something. While a checkpoint
// is being restored some are missing for a moment, and it waits that out.
func (f *Follower[M, Out]) History() machine.Records {
	return records{Archive: f.archive, of: f.checkpoints, restoring: &f.restoring}
}

// Consult lets another state machine of this node read this one's records of a day. If one is damaged, the work waits for its repair for as long as
// that day is within this state machine's retention. After that the archive folders may all be away, so it is cut short as by [Recall].
func (f *Follower[M, Out]) Consult(day protocol.Date, work func(machine.Records)) error {
	history := f.History()
	if AtHand(history, work) == nil {
		return nil
	}
	isPast := func(M) bool { return day < f.days().retentionCutoff }
	var past bool
	f.View(func(m M) { past = isPast(m) })
	if past {
		return Recall(context.Background(), ArchivePatience, history, work)
	}
	retained, stop := context.WithCancel(context.Background())
	defer stop()
	go func() {
		defer stop()
		_ = f.Await(retained, isPast) // It fails only once the work has ended.
	}()
	return repair(retained, history, work)
}

// View reads the state machine between two blocks, or while one of its jobs runs. The next block waits, so be brief.
func (f *Follower[M, Out]) View(read func(M)) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	read(f.stateMachine)
}

// Await views the state machine after each block until done is satisfied.
func (f *Follower[M, Out]) Await(ctx context.Context, done func(M) bool) error {
	for {
		seen, satisfied := f.applied.Load(), false
		f.View(func(m M) { satisfied = done(m) })
		if satisfied {
			return nil
		}
		if err := f.applied.Await(ctx, seen+1); err != nil {
			return err
		}
	}
}

// Reach waits until the state machine has applied the block of this height.
func (f *Follower[M, Out]) Reach(ctx context.Context, height uint64) error {
	return f.applied.Await(ctx, height)
}

// AwaitCaughtUp waits until the state machine has applied all that its node's log held when it
// was called. Any process of the node may have signed that much, so only then is it safe to say
// that something is not there.
func (f *Follower[M, Out]) AwaitCaughtUp(ctx context.Context) error {
	return f.awaitEndOfLog(ctx, &f.applied)
}

// AwaitRecorded is AwaitCaughtUp for the audit log, which takes each block a moment after the state machine.
func (f *Follower[M, Out]) AwaitRecorded(ctx context.Context) error {
	return f.awaitEndOfLog(ctx, &f.recorded)
}

func (f *Follower[M, Out]) awaitEndOfLog(ctx context.Context, reached *watermark.Height) error {
	if f.node.mirror == nil {
		return reached.Await(ctx, f.node.Orderer.log.Height())
	}
	height, err := f.node.mirror.Head(ctx)
	if err != nil {
		return err
	}
	return reached.Await(ctx, height)
}

func (f *Follower[M, Out]) run(ctx context.Context) error {
	saved, err := f.newest()
	if err != nil {
		return err
	}
	if err := f.restore(ctx, saved); err != nil {
		return err
	}
	for {
		for f.resting.Load() && idle.For(ctx, RetryInterval) == nil {
		}
		block, err := f.node.Orderer.log.Read(ctx, f.applied.Load()+1)
		if pruned, ok := errors.AsType[consensus.PrunedError](err); ok {
			err = f.stateSync(ctx, pruned.Base-1)
		} else if err == nil {
			err = f.applyOrSkip(ctx, block)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}

		if f.due() {
			f.delaySnapshot(ctx)
			f.takeCheckpoint(ctx)
		}
	}
}

func (f *Follower[M, Out]) takeCheckpoint(ctx context.Context) {
	f.take(ctx, checkpoint{height: f.applied.Load(), snapshot: f.auditLog.Head().Append(nil), more: machine.SnapshotParts(f.stateMachine), closes: f.closes()}, f.days())
	f.since = f.stretch()
}

// due reports whether to take a checkpoint now. A busy state machine may put it off until it is twice due, and
// for longer if the cause is records or effort: one long lock makes many records, and one large cycle is much effort.
// It never puts off the one after a day's last cycle. The shards will soon archive that day's terms, and a restart must not need them.
func (f *Follower[M, Out]) due() bool {
	if f.unsettledDay() != f.since.unsettled {
		return true
	}
	blocks, records := cmp.Or(f.node.CheckpointBlocks, checkpointBlocks), f.archive.OpenSize()
	times := max(int(f.since.blocks/blocks), f.since.bytes/checkpointLogBytes, int(f.settled()-f.since.settled)/checkpointCycles)
	if f.stateMachine.Busy() {
		return times > 1 || records >= maxOpenBytes
	}
	effort, finished := f.effort()
	if finished && effort-f.since.effort >= checkpointEffort {
		return true
	}
	return times > 0 || records >= checkpointBytes || f.days() != f.since.began
}

// delaySnapshot waits for snapshotDelay, or until there is another block. The state machine does not change
// meanwhile, so the checkpoint is the same however long this takes.
func (f *Follower[M, Out]) delaySnapshot(ctx context.Context) {
	if _, ok := any(f.stateMachine).(machine.Settler); !ok {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, snapshotDelay)
	defer cancel()
	_, _ = f.node.Orderer.log.Read(ctx, f.applied.Load()+1) // The follower meets any other error when it reads the block again.
}

// stretch returns one that begins now.
func (f *Follower[M, Out]) stretch() stretch {
	effort, _ := f.effort()
	return stretch{settled: f.settled(), effort: effort, began: f.days(), unsettled: f.unsettledDay()}
}

// settled returns the last cycle that the state machine has settled, if it is one that does.
func (f *Follower[M, Out]) settled() uint64 {
	if settles, ok := any(f.stateMachine).(machine.Settler); ok {
		return settles.Settled()
	}
	return 0
}

// unsettledDay returns the day of the next cycle that the state machine will settle, or 0 if it settles none.
func (f *Follower[M, Out]) unsettledDay() protocol.Date {
	settles, ok := any(f.stateMachine).(interface {
		machine.Settler
		Network() *protocol.Network
	})
	if !ok {
		return 0
	}
	return settles.Network().Day(settles.Settled() + 1)
}

func (f *Follower[M, Out]) effort() (total uint64, finished bool) {
	if settles, ok := any(f.stateMachine).(machine.Settler); ok {
		return settles.Effort()
	}
	return 0, false
}

func (f *Follower[M, Out]) days() (d days) {
	if dated, ok := any(f.stateMachine).(machine.Dated); ok {
		d.today, d.retentionCutoff = dated.Days()
	}
	return d
}

// stateSync restores the peers' checkpoint, if they have one of at least this height. If not, it
// pauses, and the log is worth reading again.
func (f *Follower[M, Out]) stateSync(ctx context.Context, height uint64) error {
	c, err := f.obtain(ctx, height)
	if errors.Is(err, errNoCheckpoint) {
		f.noteStalled(height)
		idle.For(ctx, RetryInterval)
		return ctx.Err()
	} else if err != nil {
		return err
	}
	f.stalled = time.Time{}
	defer f.scrubArchivedSoon() // A checkpoint from the peers comes without the archived days.
	return f.restore(ctx, c)
}

func (f *Follower[M, Out]) noteStalled(height uint64) {
	switch {
	case f.stalled.IsZero():
		f.stalled = time.Now()
	case time.Since(f.stalled) >= stalledAfter:
		f.stalled = time.Now()
		f.node.Log.Warn("cannot catch up yet: the next block is pruned, and too few peers give the same checkpoint",
			"state_machine", f.name, "applied", f.applied.Load(), "checkpoint_from", height, "peers_needed", f.node.Group.Faults()+1)
	}
}

// applyOrSkip applies a block. A quiet log keeps its blocks for longer than the data folders keep what those name, and the archive folders may
// all be away. So if a block of such a day takes long, and the peers agree on a later checkpoint, it restores that instead.
func (f *Follower[M, Out]) applyOrSkip(ctx context.Context, block consensus.Block) error {
	// A repair of the schedule takes the state machine's day back, but not that of its checkpoints.
	contents := f.loaded()
	day := max(f.days().today, protocol.Date(contents.Today.Date))
	// After a halt, the cycle to be settled may be many days older than the open one.
	oldest := max(cmp.Or(f.unsettledDay(), day), protocol.Date(contents.From))
	replaying, done := f.untilOutdated(ctx, day, oldest, block.Height)
	defer done()
	if err := f.apply(replaying, block); !errors.Is(err, context.Canceled) || replaying.Err() == nil {
		return err
	}
	// The state machine may have taken a part of the block, so only a checkpoint can follow.
	for ctx.Err() == nil && f.applied.Load() <= block.Height {
		if err := f.stateSync(ctx, block.Height+1); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (f *Follower[M, Out]) apply(ctx context.Context, block consensus.Block) error {
	n := f.node
	f.stalled = time.Time{}
	if err := n.Registrar.awaitEpoch(ctx, block.Epoch); err != nil {
		return err
	}
	lookedAhead := false
	loaded, err := machine.Load(n.Net(), n.Group, block.Epoch, block.Entries, f.stateMachine, func(hash protocol.Hash) ([]byte, error) {
		if data, err := n.Fetcher.Blobs.Get(hash); err == nil {
			return data, nil
		}
		defer time.AfterFunc(stalledAfter, func() {
			n.Log.Warn("still waiting for the peers to give what a block names", "state_machine", f.name, "height", block.Height, "blob", fmt.Sprintf("%x", hash[:]))
		}).Stop()
		if !lookedAhead {
			lookedAhead = true
			if err := f.fetchAhead(ctx, block.Height); err != nil {
				return nil, err
			}
		}
		return n.Fetcher.Blob(ctx, hash)
	})
	if err != nil {
		return err
	}
	entries := loaded.Entries
	for i, e := range entries {
		n.Attester.trace("ordered", e.Claim.Slot, "state_machine", f.name)
		n.Orderer.arrived(e.Claim.Slot)
		if inbox := n.Attester.inboxes[streamOf(e.Claim.Slot)]; inbox != nil {
			entries[i].Prepared = inbox.takePrepared(e.Claim)
		}
	}
	var out Out
	if err := f.work(ctx, &out); err != nil { // A restored state machine may need a job before its first block.
		return err
	}
	f.mu.Lock()
	out = f.stateMachine.Apply(block.Height, entries)
	f.given = block.Height
	f.learn()
	if f.setup.Applied != nil {
		f.setup.Applied(f.stateMachine)
	}
	f.mu.Unlock()
	if err := f.work(ctx, &out); err != nil { // This job finishes the block.
		return err
	}
	f.since.blocks++
	f.since.bytes += size(block.Entries)
	f.applied.Raise(block.Height)
	f.setup.Emit(f.stateMachine, out, false)
	for _, inbox := range n.Attester.inboxes {
		inbox.applied(&loaded)
	}
	// No cycle waits for what follows.
	for _, key := range loaded.Taken() {
		n.Orderer.log.Withdraw(key)
	}
	for _, key := range loaded.Postponed() {
		n.Orderer.log.Requeue(key)
	}
	effective, blobs := loaded.Effective()
	f.auditLog.Record(block.Height, block.Epoch, effective, blobs, machine.ChoiceOf(f.stateMachine)...)
	f.recorded.Raise(block.Height)
	n.forwarders.repay(effective)
	n.Orderer.callers.noteBlock(entries, effective)
	n.forwarders.noteBlock(entries, effective)
	n.Proposers.judgeMaker(block, loaded.Junk(), len(loaded.Unwanted)+len(entries)-len(effective))
	if wasted := loaded.Wasted(); wasted > 0 && block.Maker != consensus.NoMaker && !f.standby.Load() { // The holder reports the same.
		n.Orderer.log.Blame(block.Height, block.Maker, wasted)
	}
	return f.work(ctx, &out) // This job prepares for the next block, and has no output.
}

// work does the job that the state machine needs, if any, and replaces out with the job's output. It
// takes the lock only to hand the result back.
func (f *Follower[M, Out]) work(ctx context.Context, out *Out) error {
	if f.setup.Work == nil {
		return nil
	}
	resume, err := f.setup.Work(ctx, f.stateMachine)
	if resume == nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	*out = resume()
	f.resumed = f.given
	return nil
}

// learn tells the node of the state machine's configuration version before anybody can read the state
// machine, so that whoever then asks the node finds a name for every account that was read.
func (f *Follower[M, Out]) learn() {
	if governed, ok := any(f.stateMachine).(interface{ Network() *protocol.Network }); ok {
		f.node.LearnConfigVersion(governed.Network())
	}
}

// fetchAhead gets the blobs of the next many blocks together, if the state machine is behind. One at a
// time, each with its own round trip and sync, it would hardly gain on a busy log.
func (f *Follower[M, Out]) fetchAhead(ctx context.Context, from uint64) error {
	const behind, blocks, perCall = 16, 256, 32
	n := f.node
	last := min(n.Orderer.log.Height(), from+blocks)
	if last < from+behind {
		return nil
	}
	hashes := map[protocol.Hash]bool{} // A Byzantine proposer may put the same entry in many blocks.
	for height := from; height <= last; height++ {
		block, err := n.Orderer.log.Read(ctx, height)
		if err != nil {
			break // The state machine meets the same error when it gets there.
		}
		_, _ = machine.Load(n.Net(), n.Group, block.Epoch, block.Entries, f.stateMachine, func(hash protocol.Hash) ([]byte, error) {
			hashes[hash] = true
			return nil, nil
		})
		if slices.ContainsFunc(block.Entries, machine.IsCut) {
			break // What follows may have lapsed by then, and be nowhere.
		}
	}
	return n.Fetcher.gather(ctx, slices.Collect(maps.Keys(hashes)), perCall)
}

// restore brings the records and the state machine to a checkpoint that is on this disk.
func (f *Follower[M, Out]) restore(ctx context.Context, c checkpoint) error {
	unlockHistory := f.restoring.lockForRestore()
	unlock := f.mu.lockForRestore()
	f.archive.DropUnindexed()
	err := f.load(ctx, c.contents)
	if err == nil && c.height > 0 {
		r := wire.NewReader(c.snapshot)
		f.auditLog.Restore(auditlog.ReadHead(r))
		if unread := f.stateMachine.Restore(r.Rest()); unread != nil {
			err = fmt.Errorf("%w (%w)", disk.UnknownFormat(f.path(c.height)), unread)
		}
	}
	if err != nil {
		// The lock is kept, for nobody may read a state machine that does not match its records.
		return fmt.Errorf("restoring height %d: %w", c.height, err)
	}
	f.given = c.height
	f.resumed = c.height
	f.learn()
	unlock()
	unlockHistory()
	f.since = f.stretch()
	f.applied.Raise(c.height)
	f.recorded.Raise(c.height)
	var nothing Out
	f.setup.Emit(f.stateMachine, nothing, true)
	return nil
}
