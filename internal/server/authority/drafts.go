package authority

import (
	"context"
	"runtime"
	"sync"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/drafts"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting/timetable"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

// A drafter fits the open cycle's drafts in the background, and tells the clock when to vote for their steps.
type drafter struct {
	node     *replica.Node
	gatherer *gatherer
	// nudge has the clock look at its votes now.
	nudge func()

	mu    sync.Mutex
	step  drafts.Step
	times timetable.Timetable
	// lead is what the clock last said of the balance check, and saidMend its last vote for a mend.
	lead     time.Duration
	saidMend protocol.Claim
	// whole says that the last mark's draft was no repair.
	whole bool
}

// observe takes the council's next step.
func (d *drafter) observe(step drafts.Step) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if step != d.step && step.Marks > 0 {
		d.nudge()
	}
	d.step = step
}

// spent reports whether the step with this slot is past.
func (d *drafter) spent(s protocol.Slot) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s.Kind == protocol.Mend {
		return s.Number < d.step.EarliestMend
	}
	return s.Number < d.step.Earliest
}

// votes returns the votes that are due. It is given how long before the cut-off the balance check comes.
func (d *drafter) votes(lead time.Duration) (due []protocol.Claim) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lead = lead
	if d.step.Vote.Kind == 0 && d.step.Mend.Kind == 0 {
		return nil
	}
	g := d.gatherer.current.Load()
	if g == nil || g.cycle != d.step.Cycle {
		return nil
	}
	if d.draftDue(g) {
		due = append(due, d.step.Vote)
	}
	if d.mendDue(g) {
		if d.saidMend.Slot != d.step.Mend.Slot {
			d.times.NoteCall(d.left(d.step.Cycle))
		}
		d.saidMend = d.step.Mend
		due = append(due, d.step.Mend)
	}
	return due
}

func (d *drafter) left(cycle uint64) time.Duration {
	return d.node.Net().Cutoff(cycle).Sub(d.node.Now())
}

// joins reports whether three others have voted, of whom one is honest. Hosts differ in speed, so one whose own time has passed still joins those.
func (d *drafter) joins(vote protocol.Claim) bool {
	return d.node.Attester.Heard(vote) > protocol.Council.Faults()
}

func (d *drafter) draftDue(g *gathering) bool {
	step, net := d.step, d.node.Net()
	fitted := int(g.drafted.Load()) >= step.Marks
	switch {
	case step.Vote.Kind == 0 || !fitted && net.NetsPromptly():
		return false
	case step.Reports:
		return fitted
	}
	cycle := time.Duration(net.CycleMS) * time.Millisecond
	opens, closes := d.times.Window(step.Drafts, int(g.unfitted.Load()), cycle, d.lead)
	if d.node.DraftsEveryBook {
		opens = cycle * 3 / 4
		closes = 0
	}
	left := d.left(step.Cycle)
	return g.large.Load() && left <= opens && (left > closes || d.joins(step.Vote))
}

func (d *drafter) mendDue(g *gathering) bool {
	step, unfitted := d.step, int(g.unfitted.Load())
	switch {
	case step.Mend.Kind == 0 || int(g.drafted.Load()) < step.Marks:
		return false
	case step.Confirms && d.whole || d.joins(step.Mend):
		return true
	case d.node.DraftsEveryBook:
		return unfitted > 0
	}
	return d.times.MendDue(unfitted, d.left(step.Cycle), d.lead)
}

// nudgeForMend wakes the clock for a mend that has just become due, since the clock's own beat is too slow for the last second.
func (d *drafter) nudgeForMend(g *gathering) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if g.cycle == d.step.Cycle && d.saidMend != d.step.Mend && d.mendDue(g) {
		d.nudge()
	}
}

// serve keeps one tally told of the council's marks, and fits the draft at each.
func (d *drafter) serve(ctx context.Context, g *gathering, tidy *tidier) {
	defer tidy.plan(d.left(g.cycle), g.given.Load)()
	for {
		select {
		case <-g.stirred:
		case <-g.replaced:
			return
		case <-ctx.Done():
			return
		}
		var fit func() council.Draft
		g.change(func(t *council.Tally) { fit = t.DraftDue() })
		if fit == nil {
			d.nudgeForMend(g)
			continue
		}
		began, left := time.Now(), d.left(g.cycle)
		draft := fit()
		took, earlier := time.Since(began), int(g.drafted.Load())
		d.mu.Lock()
		d.whole = draft.Whole
		if draft.Mend {
			d.node.Log.Debug("mended a draft", "cycle", g.cycle, "mark", earlier+1, "rows", draft.Mended, "before_cutoff", left, "took", took)
			d.times.NoteMend(left, took, draft.Mended)
		} else {
			d.node.Log.Info("fitted a draft", "cycle", g.cycle, "mark", earlier+1, "legs", len(draft.Legs), "before_cutoff", left, "took", took)
			d.times.Note(earlier, left, took)
		}
		if draft.Hurried {
			d.times.ExpectWhole()
		}
		d.mu.Unlock()
		g.change(func(t *council.Tally) { t.PassMark(draft) })
		d.nudge()
	}
}

// run serves each cycle's tally in turn.
func (d *drafter) run(ctx context.Context) error {
	tidy := &tidier{collect: runtime.GC}
	for {
		select {
		case <-d.gatherer.begins:
			d.serve(ctx, d.gatherer.current.Load(), tidy)
		case <-ctx.Done():
			return nil
		}
	}
}

// awaitDraft returns the draft of the council's last mark.
func (g *gatherer) awaitDraft(ctx context.Context, c *council.Council) (council.Draft, error) {
	current := g.follow(c)
	for {
		current.mu.Lock()
		marks, draft := current.tally.LastDraft()
		added := current.added
		current.mu.Unlock()
		if marks == c.Marks().Len() {
			return draft, nil
		}
		select {
		case <-added:
		case <-ctx.Done():
			return draft, ctx.Err()
		}
	}
}

// awaits is [council.Tally.Awaits].
func (g *gathering) awaits(shard int) uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	mark := g.tally.Awaits(shard, *g.marks.Load())
	if wanted := g.wanted.Load(); mark == 0 && g.tally.Lacks(shard, wanted) {
		return wanted
	}
	return mark
}

// collectUpTo gives a tally the next chunk of what the shard saved up to a mark, however short that is, and returns its length.
func (c *collector) collectUpTo(ctx context.Context, g *gathering, q shards.ChunkRequest) (taken int, _ error) {
	err := c.fetchUpTo(ctx, g, q, func(t *council.Tally, p intake.Chunk) {
		taken = p.Len()
		t.Add(c.shard, p)
		if taken < q.Count {
			t.Reached(c.shard, q.UpTo)
		}
	})
	return taken, err
}

// fetchUpTo asks for a chunk of what the shard saved up to a height until it has one to give the tally, or the council has moved on.
func (c *collector) fetchUpTo(ctx context.Context, g *gathering, q shards.ChunkRequest, give func(*council.Tally, intake.Chunk)) error {
	own := q
	own.Wait = true
	for since := time.Now(); ctx.Err() == nil && g.awaitRoom(ctx, c.shard); {
		data, err := c.ownChunk(ctx, own)
		pause := chunkRetry
		if len(data) == 0 && (err != nil || !c.caughtUp(since)) {
			data = c.fromPeers(ctx, q)
			pause = replica.RetryInterval
		}
		if len(data) == 0 {
			c.pause(ctx, pause)
			continue
		}
		p, err := wire.Parse(data, intake.ReadChunk)
		if err != nil {
			return err
		}
		g.onceBegun(ctx, func(t *council.Tally) { give(t, p) })
		return nil
	}
	return nil
}
