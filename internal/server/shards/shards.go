// Package shards runs the shards of intake that one process of an authority is set up for. A council
// process and a worker both use it, and differ only in the [Process] that they give it.
//
// Each shard has a batcher, which takes members' obligations through to their answers. Each other authority
// has a batch verifier, which checks and stores its batches. A [Service] answers the calls about obligations.
package shards

import (
	"slices"

	"connectrpc.com/connect/v2"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/placement"
	"korvane.example/korvane/protocol"
)

// A Process is what a [Set] needs from the process that runs it.
type Process interface {
	// Trusted reports whether the process can be sure that its shards have not been given to another.
	Trusted() bool
	// Outcomes returns some exceptions of a settled cycle. It goes on even if
	// the member who asked has gone, since others will ask the same.
	// It fails with [replica.ErrArchived] if it needs the archive folder, unless it may recall.
	Outcomes(q outcome.Query, mayRecall bool) (outcome.Outcomes, error)
	// Elsewhere returns the process to which to pass on a call about a shard that is not held here, or nil.
	Elsewhere(shard int) *connect.Client
	// OrderedElsewhere reports whether another process of the authority has said that the log ordered a batch.
	OrderedElsewhere(batch protocol.Hash) bool
}

// A Follower runs one shard behind the log.
type Follower = replica.Follower[*intake.Shard, []intake.Answered]

// A Set is the shards that one process is set up to run.
type Set struct {
	// Scheduler is that of the whole process.
	Scheduler *apiserver.Scheduler

	node     *replica.Node
	process  Process
	batchers []*batcher // by shard; nil where this process is not set up to run it
	verdicts *verdicts
	relays   *apiserver.Queue // for calls about one shard that another process holds
	// checkers verify obligations, whether members or peers send them.
	checkers    *apiserver.Cores
	chunkCores  *apiserver.Cores
	archiveCore *apiserver.Cores
	// recallCore reads archived batches for members, and may wait for the archive folder.
	recallCore *apiserver.Cores
}

// Open adds to a node the shards that its configuration lists. It calls no method of the process before the node runs.
func Open(n *replica.Node, process Process) (*Set, error) {
	verdicts := newVerdicts(process, n.Net)
	vouched, err := openVouchedMark(n.Config.DataDir, n.Ready, verdicts.closedCycle.Load, n.Log)
	if err != nil {
		return nil, err
	}
	scheduler := apiserver.NewScheduler(n)
	set := &Set{
		Scheduler:   scheduler,
		node:        n,
		process:     process,
		batchers:    make([]*batcher, n.Net().Shards),
		verdicts:    verdicts,
		relays:      scheduler.Queue(apiserver.Relays),
		checkers:    scheduler.Cores(apiserver.Checking),
		chunkCores:  scheduler.Cores(apiserver.ServingTerms),
		archiveCore: scheduler.Cores(apiserver.RecallingTerms),
		recallCore:  scheduler.Cores(apiserver.Recalling),
	}
	for _, shard := range n.Config.Shards {
		d, err := newBatcher(n, shard, vouched)
		if err != nil {
			return nil, err
		}
		set.batchers[shard] = d
	}
	set.verifyBatches()
	n.Monitor.Intake.MeasureFill(set.fills)
	n.Monitor.ExportIntake()
	return set, nil
}

// ownBatchers returns the batchers that this process has.
func (set *Set) ownBatchers() []*batcher {
	return slices.DeleteFunc(slices.Clone(set.batchers), func(d *batcher) bool { return d == nil })
}

// Holds reports whether this process speaks for the authority about a shard.
func (set *Set) Holds(shard int) bool {
	d := set.batchers[shard]
	return d != nil && d.lease.Load() != nil
}

// Served returns the shards for which this process answers members.
func (set *Set) Served() (shards replica.ShardSet) {
	for shard, d := range set.batchers {
		if d != nil && set.process.Trusted() && d.serving() {
			shards.Add(shard)
		}
	}
	return shards
}

// Ordered reports whether the log is known to have taken a batch.
func (set *Set) Ordered(shard int, batch protocol.Hash) bool {
	if shard >= len(set.batchers) {
		return false
	}
	d := set.batchers[shard]
	return d != nil && intake.Ordered(d.shard.Records(), batch) || set.process.OrderedElsewhere(batch)
}

// LearnCycles takes the last cycles that the council has cut and settled, and reports whether the
// second is news. It must have one caller at a time.
func (set *Set) LearnCycles(closed, settled uint64) bool { return set.verdicts.learn(closed, settled) }

// LearnOfCommit takes a cycle whose commit is about to be signed. No status is given until it has its outcomes.
func (set *Set) LearnOfCommit(cycle uint64) { set.verdicts.certifiedCycle.Store(cycle) }

// Certified returns what LearnOfCommit was last given.
func (set *Set) Certified() uint64 { return set.verdicts.certifiedCycle.Load() }

// Cycles returns the last cycles that are known to be cut and settled.
func (set *Set) Cycles() (closed, settled uint64) { return set.verdicts.cycles() }

// Obey has this process run what its authority's routes give it. Height is how far the log had come by then.
func (set *Set) Obey(own placement.Routes, height uint64) {
	for _, d := range set.ownBatchers() {
		if d.index < len(own.Posts) {
			d.obey(own.Posts[d.index], height)
		}
	}
}

// Doubt is for a process that may have been taken for dead. Its shards answer no member until they have reached this height.
func (set *Set) Doubt(height uint64) {
	for _, d := range set.ownBatchers() {
		d.doubt(height)
	}
}

// Progress says how far this process is with each of its shards.
func (set *Set) Progress() (progress []placement.ShardProgress) {
	for _, d := range set.ownBatchers() {
		progress = append(progress, d.progress())
	}
	return progress
}

// DrainOrdered returns the batches that a worker's shards have taken since the last call.
func (set *Set) DrainOrdered() (batches []protocol.Hash) {
	for _, d := range set.ownBatchers() {
		batches = append(batches, d.drainTaken()...)
	}
	return batches
}
