package council

import (
	"slices"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
)

// A Job is long work that the council needs, and leaves to its caller. Netting a cycle, staging a draft and concluding a commit
// each finish the block that called for them. After a Restore, a job reopens the book of the undecided attempt.
//
// A job works on a copy of the council, so the council itself may be read while it runs.
// The next block must wait for [Council.Resume]. That is why the log alone decides which
// instruction carries a lock, however long any authority takes to net.
type Job struct {
	copy Council
}

// Job returns the work that the council needs before its next block, or nil.
// Ask after Apply, Resume and Restore.
func (c *Council) Job() *Job {
	if !c.needsWork() {
		return nil
	}
	job := &Job{copy: Council{records: c.records, state: c.state}}
	if c.settling != nil {
		settling := *c.settling
		settling.attempts = slices.Clone(settling.attempts)
		job.copy.settling = &settling
	}
	return job
}

func (c *Council) needsWork() bool {
	return c.proposing || c.drafts.Staging || c.concluding != nil || c.settling.undecided() != nil && c.settling.due == nil
}

// NeedsTally reports whether [Job.Run] must be given the tally of the oldest cycle without a commit.
func (j *Job) NeedsTally() bool { return !j.NeedsDraft() && j.copy.settling.due == nil }

// NeedsDraft reports whether the job is done by [Job.Stage], in place of Run.
func (j *Job) NeedsDraft() bool { return j.copy.drafts.Staging }

// Stage takes the draft of the council's last mark.
func (j *Job) Stage(draft Draft) { j.copy.stageDraft(draft) }

// Issued returns the block's instructions, if the job cannot change them. They may be sent at once. Resume returns them too.
func (j *Job) Issued() []machine.Bulletin {
	if j.copy.concluding == nil {
		return nil
	}
	return j.copy.concluding.instructions
}

// An AttemptID names one attempt at one cycle.
type AttemptID struct {
	Cycle   uint64
	Attempt uint32
}

// Attempt returns the attempt that the job is to make, if it makes one. Ask before Run.
func (j *Job) Attempt() (AttemptID, bool) {
	return AttemptID{Cycle: j.copy.settled + 1, Attempt: uint32(len(j.copy.settling.attempts) + 1)}, j.copy.proposing
}

// SkipSearch has the job give up the search for value without trying it, as the caller once had to for this attempt.
func (j *Job) SkipSearch() { j.copy.withoutSearch = true }

// A Search is how the search for value fared in one attempt.
type Search struct {
	// Needed is true whenever the attempt called for the search.
	Needed, GivenUp bool
	Panic           string
}

// Search describes the attempt that Run has made.
func (j *Job) Search() Search {
	fit, refitted := &j.copy.settling.fit, j.copy.settling.sweep.budget > 0
	return Search{Needed: len(fit.Excluded) > 0 || refitted || fit.Unsearched, GivenUp: fit.Unsearched, Panic: fit.Panic}
}

// Run does the work. It takes the cycle's tally, which must be complete, if the job needs it.
func (j *Job) Run(tally *Tally) { j.run(tally, nil) }

func (j *Job) run(tally *Tally, chooser Chooser) {
	c := &j.copy
	c.tally = tally
	switch {
	case c.proposing:
		c.propose(chooser)
	case c.concluding != nil:
		c.decideOutcomes()
	default:
		c.reopen()
	}
}

// Resume takes the result of a job that has run. If a block called for the job, Resume
// finishes the block and returns the instructions that Apply held back.
func (c *Council) Resume(j *Job) (instructions []machine.Bulletin) {
	c.state = j.copy.state
	if c.concluding != nil {
		return c.conclude()
	}
	if !c.proposing && !c.drafts.Staging {
		return nil
	}
	c.proposing = false
	c.drafts.Staging = false
	return c.finishBlock()
}

// Inline is a council that runs its own jobs inside Apply. It suits a caller that
// has the shards at hand and no readers to serve, such as the audit or the simulator.
type Inline struct {
	*Council
	// Contributions returns each shard's contribution to a cycle in one chunk. Of an open cycle it returns all that has been saved.
	Contributions func(cycle uint64) []intake.Chunk
	// Fill, unless it is nil, is called in place of Contributions. It completes a tally, in chunks of any size.
	Fill func(*Tally)
	// Chooser, unless it is nil, takes the place of the search in the cycles whose choices are recorded.
	Chooser Chooser
	// RecordedDraft does the same for a draft. It and the Chooser must be set if Fill is, since drafts are then fitted only if Searches.
	RecordedDraft func() Draft
	// Searches, unless it is nil, reports whether the Chooser may repeat the search in the present block.
	Searches func() bool
	// Unsearched, unless it is nil, reports whether the nodes gave up the search for value in the present block.
	Unsearched func() bool
}

// Apply implements machine.StateMachine. It returns all of the block's instructions.
func (c Inline) Apply(height uint64, entries []machine.Entry) []machine.Bulletin {
	c.runJob() // A restore may have left one.
	instructions := c.Council.Apply(height, entries)
	return append(instructions, c.runJob()...)
}

func (c Inline) runJob() []machine.Bulletin {
	job := c.Job()
	if job == nil {
		return nil
	}
	if c.proposing && c.Unsearched != nil && c.Unsearched() {
		job.SkipSearch()
	}
	switch {
	case job.NeedsDraft() && c.RecordedDraft != nil:
		job.Stage(c.RecordedDraft())
	case job.NeedsDraft():
		_, draft := c.tallyAll().LastDraft()
		job.Stage(draft)
	case job.NeedsTally():
		job.run(c.tallyAll(), c.Chooser)
	default:
		job.run(nil, c.Chooser)
	}
	return c.Resume(job)
}

// tallyAll tallies all that there is of the oldest cycle without a commit, and fits its drafts.
func (c Inline) tallyAll() *Tally {
	tally := c.NewTally()
	if c.Fill == nil || c.Searches != nil && c.Searches() {
		tally.Heed(c.Marks())
	}
	if c.Fill != nil {
		c.Fill(tally)
	} else {
		for shard, contribution := range c.Contributions(tally.Cycle()) {
			tally.Add(shard, contribution)
			tally.Reached(shard, c.height)
		}
		var cycle uint64
		var contributions []intake.Chunk
		tally.SupplyFrom(func(shard int, n Lack) (intake.Chunk, bool) {
			if n.Cycle != cycle {
				cycle = n.Cycle
				contributions = c.Contributions(cycle)
			}
			return contributions[shard].SavedUpTo(n.UpTo).After(n.From), true
		})
	}
	for fit := tally.DraftDue(); fit != nil; fit = tally.DraftDue() {
		tally.PassMark(fit())
	}
	return tally
}
