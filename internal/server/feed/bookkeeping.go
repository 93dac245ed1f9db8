package feed

import (
	"cmp"
	"context"
	"slices"
	"time"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

const (
	// A book that is more than farCycles from a point is begun afresh, since it would read each of those cycles.
	farCycles = 1024
	// filingsPerStep is how many batches one step looks through for holds and cancellations.
	filingsPerStep = 4096
)

// A step does about a page of the work of bringing a book to its point, and reports whether no more of its kind is left.
type step func(ctx context.Context, f *Feed, b *book) (done bool, _ error)

// Sums are one member's funding in the shard.
type Sums struct {
	// Encoded is for [council.Funding.Merge]. It is nil if the count is to be asked for again.
	Encoded []byte
	// Visited is how many obligations have been read for it so far.
	Visited uint64
}

// Sums returns the sums of what [Feed.Unsettled] lists at a point, or else how far it has come with them by a time.
// The council must have committed the point's cycle.
func (f *Feed) Sums(ctx context.Context, member protocol.Member, at Point, by time.Time) (sums Sums, _ error) {
	return sums, f.withBook(ctx, member, func(b *book) error {
		arrived, err := f.bring(ctx, b, at, by)
		sums.Visited = b.visited
		if err != nil || !arrived {
			return err
		}
		return f.source.Turn(ctx, func() { sums.Encoded = b.sums.Append(nil) })
	})
}

// Keep brings a member's book towards a point until a time, so that its next question finds little to do. It reports whether the book
// has come so far, or further.
func (f *Feed) Keep(ctx context.Context, member protocol.Member, at Point, by time.Time) (arrived bool, _ error) {
	return arrived, f.withBook(ctx, member, func(b *book) (err error) {
		if b.sums != nil && (b.at.Cycle > at.Cycle || b.at.Batch > at.Batch) {
			at = b.at
		}
		arrived, err = f.bring(ctx, b, at, by)
		return err
	})
}

func (f *Feed) withBook(ctx context.Context, member protocol.Member, work func(*book) error) error {
	e := f.cache.books.take(bookKey{shard: f.source.Shard, member: member})
	defer e.release()
	return e.use(ctx, func(b *book) error {
		b.member = member
		return work(b)
	})
}

// bring takes a book's steps until it is at a point, or a time has come, unless that is zero. It takes one step at least.
func (f *Feed) bring(ctx context.Context, b *book, at Point, by time.Time) (arrived bool, _ error) {
	at, err := f.reached(at)
	if err != nil {
		return false, err
	}
	net := f.source.Network()
	for {
		if len(b.steps) == 0 && b.sums != nil && b.at == at && b.net.ConfigVersion >= net.ConfigVersion {
			return true, nil
		}
		if len(b.steps) == 0 {
			f.plan(b, net, at)
		}
		done, err := b.steps[0](ctx, f, b)
		if err != nil {
			return false, err
		}
		if done {
			b.steps = b.steps[1:]
		} else if !by.IsZero() && time.Now().After(by) {
			return false, nil
		}
	}
}

// plan gives a book a new point, and the steps that will make it true of that.
func (f *Feed) plan(b *book, net *protocol.Network, at Point) {
	from, older := b.at, min(b.at.Cycle, at.Cycle)
	changedAfter := min(from.Batch, at.Batch)
	if b.sums != nil && (from.Cycle != at.Cycle || b.net != net) { // Whether a hold or a cancellation is in time depends on those.
		changedAfter, _ = intake.Batches(f.source.Records, older)
	}
	if !b.passesTo(net, at.Cycle) {
		*b = book{member: b.member, net: net, at: at, sums: council.NewFunding(net, b.member, at.Cycle), newest: Cursor{Cycle: at.Cycle}, steps: []step{addOpen}}
		return
	}
	b.net = net
	b.at = at
	b.visited = 0
	b.stretches = slices.DeleteFunc(b.stretches, func(s *bookStretch) bool { return from.Cycle < s.first && s.first <= at.Cycle })
	if at.Cycle < from.Cycle || b.newest.First <= at.Cycle {
		b.newest = Cursor{First: at.Cycle + 1}
	}
	b.newest.Cycle = at.Cycle
	b.steps = []step{followCycles(older+1, max(from.Cycle, at.Cycle))}
	if at.Batch < from.Batch {
		b.steps = append(b.steps, dropUnsaved(from.Batch))
	}
	b.steps = append(b.steps, followBatches(changedAfter, max(from.Batch, at.Batch)), addOpen)
}

// passesTo moves the sums to a cycle, unless it is better or necessary to begin afresh.
func (b *book) passesTo(net *protocol.Network, cycle uint64) bool {
	if b.sums == nil || max(cycle, b.at.Cycle)-min(cycle, b.at.Cycle) > farCycles || net.ProtocolVersion() != b.net.ProtocolVersion() {
		return false
	}
	if due, all := b.sums.FallingDue(cycle); 2*due > all {
		return false
	}
	return b.sums.PassTo(net, cycle)
}

// addOpen enters the obligations from the book's newest on.
func addOpen(ctx context.Context, f *Feed, b *book) (done bool, _ error) {
	page, err := f.unsettled(ctx, Reader(b.member), b.newest, b.at, func(*Row) bool { return true })
	if err != nil {
		return false, err
	}
	if err := f.enterAll(ctx, b, page.Outcomes); err != nil {
		return false, err
	}
	done = page.Next.Cycle > b.at.Cycle
	if n := len(page.Outcomes); done && n > 0 {
		b.newest = Cursor{Cycle: b.at.Cycle, First: page.Outcomes[n-1].Ref.Cycle, Row: page.Outcomes[n-1].Position + 1}
	} else if !done {
		b.newest = page.Next
	}
	return done, nil
}

func (f *Feed) enterAll(ctx context.Context, b *book, outcomes []Outcome) error {
	if len(outcomes) == 0 {
		return nil
	}
	return f.source.Turn(ctx, func() {
		for i := range outcomes {
			f.enter(b, &outcomes[i].Row, flagsOf(outcomes[i].Status))
		}
	})
}

// followCycles enters what some cycles decided. If they come after the book's point, it undoes that instead.
func followCycles(first, last uint64) step {
	next := Cursor{Cycle: first}
	return func(ctx context.Context, f *Feed, b *book) (done bool, _ error) {
		if next.Cycle > last {
			return true, nil
		}
		page, err := f.Exceptions(ctx, Reader(b.member), next, last)
		if err == nil && first > b.at.Cycle {
			err = f.restate(ctx, b.at.Cycle, page.Outcomes, outcome.Rejected) // Those that are new again are entered afresh.
		}
		if err == nil {
			err = f.enterAll(ctx, b, page.Outcomes)
		}
		if err == nil {
			next = page.Next
		}
		return next.Cycle > last, err
	}
}

// restate gives obligations the statuses that they had after a cycle. Those of later first cycles are given a state.
func (f *Feed) restate(ctx context.Context, cycle uint64, outcomes []Outcome, later outcome.State) error {
	for _, dated := range []bool{false, true} {
		var refs []intake.Ref
		var places []int
		for i := range outcomes {
			if o := &outcomes[i]; o.Ref.Cycle > cycle {
				o.Status = outcome.Status{State: later}
			} else if o.Timing.Dated() == dated {
				refs = append(refs, o.Ref)
				places = append(places, i)
			}
		}
		if len(refs) == 0 {
			continue
		}
		statuses, err := f.source.Statuses(ctx, cycle, refs, dated)
		if err != nil {
			return err
		}
		for i, place := range places {
			outcomes[place].Status = statuses[i]
		}
	}
	return nil
}

// dropUnsaved takes out the obligations that were saved after the book's point, by a batch up to another.
func dropUnsaved(through uint64) step {
	return func(ctx context.Context, f *Feed, b *book) (done bool, _ error) {
		next, _ := intake.Filed(f.source.Records, b.at.Batch+1)
		var unsaved []intake.Ref
		for _, s := range b.stretches {
			if s.first < next.First.Cycle {
				continue
			}
			for _, l := range s.lines {
				if ref := f.refOf(s, l); l&lineOpen != 0 && ref.Compare(next.First) >= 0 {
					unsaved = append(unsaved, ref)
				}
			}
		}
		return true, f.rowsAt(ctx, b.member, Point{Cycle: b.at.Cycle, Batch: through}, unsaved, func(row *Row) bool {
			f.enter(b, row, 0)
			if cmp.Or(cmp.Compare(row.Ref.Cycle, b.newest.First), cmp.Compare(row.Position, b.newest.Row)) < 0 {
				b.newest = Cursor{Cycle: b.at.Cycle, First: row.Ref.Cycle, Row: row.Position}
			}
			return true
		})
	}
}

func (f *Feed) refOf(s *bookStretch, l bookLine) intake.Ref {
	return intake.Ref{Cycle: s.first, Shard: f.source.Shard, Index: s.start + l.offset()}
}

// followBatches enters again the obligations that the batches after one, up to another, have modified, cancelled or asked to cancel.
func followBatches(after, last uint64) step {
	return func(ctx context.Context, f *Feed, b *book) (done bool, _ error) {
		if after >= last || len(b.stretches) == 0 {
			return true, nil
		}
		through := min(after+filingsPerStep, last)
		var changed []intake.Ref
		if err := f.source.Turn(ctx, func() {
			for batch := after + 1; batch <= through; batch++ {
				for _, ref := range intake.ChangedBy(f.source.Records, batch) {
					if f.flags(b, ref) != 0 {
						changed = append(changed, ref)
					}
				}
			}
			slices.SortFunc(changed, intake.Ref.Compare)
		}); err != nil {
			return false, err
		}
		err := f.rowsAt(ctx, b.member, b.at, slices.Compact(changed), func(row *Row) bool {
			f.enter(b, row, f.flags(b, row.Ref)&(lineOpen|lineCarried|lineQueued))
			return true
		})
		if err == nil {
			after = through
		}
		return after >= last, err
	}
}

// rowsAt visits some of a member's obligations that are open at a point, in order, for as long as more are wanted.
func (f *Feed) rowsAt(ctx context.Context, member protocol.Member, at Point, refs []intake.Ref, visit func(*Row) (more bool)) error {
	for more := true; more && len(refs) > 0; {
		key := indexKey{shard: f.source.Shard, cycle: refs[0].Cycle, start: f.startOf(refs[0].Index), exceptional: refs[0].Cycle <= at.Cycle}
		var only []uint32
		for ; len(refs) > 0 && refs[0].Cycle == key.cycle && refs[0].Index < key.start+f.stretchRows; refs = refs[1:] {
			only = append(only, refs[0].Index)
		}
		through, closed := intake.Batches(f.source.Records, key.cycle)
		if !closed || through > at.Batch {
			through = at.Batch
		}
		var end uint32
		var err error
		if key.exceptional {
			key, end, _, err = f.olderIndex(ctx, key, through, slices.Values(only))
		} else {
			end, err = f.savedIn(key.cycle, through)
		}
		if err != nil {
			return err
		}
		if _, err := f.rowsOf(ctx, key, through, Reader(member), &scan{end: min(end, key.start+f.stretchRows), only: only, visit: func(row *Row) bool {
			more = visit(row)
			return more
		}}); err != nil {
			return err
		}
	}
	return nil
}
