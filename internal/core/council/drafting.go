package council

import (
	"math"
	"sync/atomic"

	"korvane.example/korvane/internal/core/council/drafts"
	"korvane.example/korvane/internal/core/netting"
)

// drafting is a tally's part in the drafts. The tally stops at each mark until its caller has had the draft fitted.
type drafting struct {
	marks drafts.Marks
	rules *cycleRules
	// passed is how many marks have their drafts, and draft is the last of those.
	passed int
	draft  Draft
	// busy says that the next is being fitted.
	busy bool
	// stop ends that early, if the cut abandons it. fitted is how many obligations the last mark had.
	stop   *atomic.Bool
	fitted int
}

// horizon returns the last height whose obligations may be tallied for now.
func (d *drafting) horizon() uint64 { return d.marks.Horizon(d.passed) }

// Heed tells the tally of the council's marks. While its cycle may get more, it takes nothing from a later block than the council has seen.
// It must first be told before any chunk, and while a draft is being fitted it listens only for the end of that.
func (t *Tally) Heed(marks drafts.Marks) {
	d := &t.drafting
	if !d.busy {
		d.marks = marks
		t.goOn()
	} else if marks.Abandons() && d.passed+1 == marks.Len() {
		d.stop.Store(true)
		d.marks = marks
	}
}

// goOn takes back a draft that the cut has abandoned, which this host may have finished, and tallies what it can.
func (t *Tally) goOn() {
	if d := &t.drafting; d.marks.Abandons() && d.passed == d.marks.Len() {
		t.rows.AbandonDraft()
	}
	t.drain()
}

// Unfitted returns how many obligations the tally has been given since the last mark that it has passed.
func (t *Tally) Unfitted() int { return t.Given() - t.drafting.fitted }

// Awaits returns the height of the first of some marks up to which the tally is not known to have all that a shard saved, or zero.
func (t *Tally) Awaits(shard int, marks drafts.Marks) (height uint64) {
	for i := range marks.Len() {
		if m := marks.At(i); t.Lacks(shard, m.Height) {
			return m.Height
		}
	}
	return 0
}

// Lacks reports whether the tally may not have been given all that a shard saved up to a height.
func (t *Tally) Lacks(shard int, height uint64) bool { return t.shards[shard].whole() < height }

// Reached says that the tally has been given all that a shard saved up to a height.
func (t *Tally) Reached(shard int, height uint64) {
	t.shards[shard].reached = max(t.shards[shard].reached, height)
	t.drain()
}

// whole returns the height up to which the tally has been given all the shard's obligations.
func (in *inflow) whole() uint64 {
	// A contribution's cancellations and modifications come after all its obligations.
	if in.ended || len(in.cancelled)+len(in.modified) > 0 {
		return math.MaxUint64
	}
	return in.reached
}

// DraftEveryBook has the council net any book of version 2 as it does one of millions. Every replica must do the same from its first block on.
func (c *Council) DraftEveryBook() { c.draftsEveryBook = true }

// nettingLimits returns those of the oldest cycle without a commit. An audit repeats version 1's search, so that keeps the usual ones.
func (c *Council) nettingLimits() netting.Limits {
	limits := c.limits
	if c.draftsEveryBook && c.rules.DraftsBooks() {
		limits.Small = 0
		limits.Crowded = 0
	}
	return limits
}

// WorthDrafting reports whether the tally has been given so many obligations that its book will be a large one.
func (t *Tally) WorthDrafting() bool { return t.Given() >= t.limits.Small }

// Given returns how many obligations the tally has been given, with those that are carried.
func (t *Tally) Given() int {
	given := t.carried.len()
	for shard := range t.shards {
		given += int(t.shards[shard].tallied) + t.shards[shard].queued
	}
	return given
}

// AtMark reports whether the tally has taken all that comes before its next mark.
func (t *Tally) AtMark() bool {
	d := &t.drafting
	return d.passed < d.marks.Len() && t.HasAllUpTo(d.horizon())
}

// DraftDue returns nil, unless the tally has stopped at a mark. It then returns a function that fits the draft.
// That may take long, and meanwhile the tally may be used on another goroutine.
func (t *Tally) DraftDue() func() Draft {
	if !t.AtMark() {
		return nil
	}
	// The cycle's own cancellations and modifications come only with the cut, and so are left for the last repair.
	var held []uint32
	for position, c := range t.carriedConditions {
		if c.heldBy != 0 {
			held = append(held, uint32(position))
		}
	}
	d := &t.drafting
	d.busy = true
	fresh := t.rows.Len() - d.fitted
	d.fitted = t.rows.Len()
	m, members := d.marks.At(d.passed), len(d.rules.Members)
	struck, request := union(held, t.untried(t.venues.over)), requestUnder(d.rules, m.Funds)
	d.stop = new(atomic.Bool)
	d.stop.Store(d.marks.Abandons() && d.passed+1 == d.marks.Len())
	request.Stop = d.stop
	return func() Draft {
		if m.Mend {
			t.rows.Mend(struck, request, members)
			return Draft{Mend: true, Mended: fresh, Hurried: t.rows.Hurried()}
		}
		fit := t.rows.Draft(struck, request, members)
		return Draft{Legs: fit.Legs, Wanting: fit.Wanting, Whole: t.rows.MayAbandonDraft(), Hurried: t.rows.Hurried()}
	}
}

// untried returns the sorted positions of the obligations that their dates keep out, together with those that are over a mandate.
func (t *Tally) untried(over []uint32) []uint32 {
	if len(t.dates.early)+len(t.dates.overLimit) == 0 {
		return over
	}
	return union(union(over, t.dates.overLimit), t.dates.early)
}

// PassMark takes the draft that was due, and lets the tally go on.
func (t *Tally) PassMark(draft Draft) {
	t.drafting.busy = false
	t.drafting.passed++
	t.drafting.draft = draft
	t.goOn()
}

// LastDraft returns how many marks the tally has passed, and the draft of the last.
func (t *Tally) LastDraft() (marks int, _ Draft) { return t.drafting.passed, t.drafting.draft }
