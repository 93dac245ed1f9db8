// Package feed answers a member's questions about all its obligations in one shard: what
// each cycle did with them, and which have yet to settle.
//
// Intake keeps nothing by member, and this asks nothing of it. When somebody first asks
// about a cycle, its batches are read back and sorted by member into a scratch file,
// which serves everybody else. The files are only a cache.
//
// A page follows from the question and the log alone, whatever is cached. So honest
// authorities give equal pages, and a member may take the next one from any of them.
package feed

import (
	"context"
	"errors"
	"os"
	"sort"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// limits end a page when it has so many outcomes, or when so many rows have been looked
// at for it, or so many batches might have had to be read.
type limits struct {
	outcomes, rows int
	batches        uint64
}

// pageLimits are part of the protocol, since authorities must give equal pages.
var pageLimits = limits{outcomes: 4096, rows: 1 << 17, batches: 1024}

const (
	// cycleBatches is what a cycle counts for besides its batches.
	cycleBatches = 4
	// runBytes is how much of an index gathers in memory before it goes to the file.
	runBytes = 8 << 20
)

// ErrEarly says that the shard has not yet come to what was asked about.
var ErrEarly = errors.New("the shard has not come so far")

// A Source is where a feed finds a shard's history.
type Source struct {
	// Network returns the latest. Members and securities never change their numbers.
	Network func() *protocol.Network
	Records machine.Records
	Blob    func(context.Context, protocol.Hash) ([]byte, error)
	// Outcomes returns the exceptions of a committed cycle. It is called for every page.
	Outcomes func(ctx context.Context, cycle uint64) (council.Outcomes, error)
	// Turn runs a short piece of work when that is in nobody's way, unless ctx ends first.
	Turn func(ctx context.Context, work func()) error
}

// A Feed is safe for concurrent use.
type Feed struct {
	source   Source
	dir      string
	limits   limits
	runBytes int64
	indexes  cache
}

// Open returns a feed whose scratch files are in dir, which it empties.
func Open(source Source, dir string) (*Feed, error) {
	return &Feed{source: source, dir: dir, limits: pageLimits, runBytes: runBytes, indexes: cache{
		// A cycle's outcomes reach back as far as obligations are carried, and the open cycle is asked about too.
		least: func() int { return source.Network().CarryCycles + 3 },
		limit: weight{memory: 64 << 20, disk: 2 << 30}, entries: map[uint64]*entry{},
	}}, errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700))
}

// A Cursor is a place among one member's outcomes, which are in the order of its fields.
type Cursor struct {
	Cycle uint64 // that had the outcome
	First uint64 // the obligation's first cycle
	Row   uint32 // its position among the member's obligations of that first cycle
}

// An Outcome is what a cycle did with an obligation, or else that it is pending.
type Outcome struct {
	Row
	Status council.Status
}

// A Page is some outcomes, and where to go on.
type Page struct {
	Outcomes []Outcome
	Next     Cursor
}

// A reading fills a page.
type reading struct {
	*Feed
	member protocol.Member
	page   Page
	rows   int // that it has looked at
}

func (r *reading) full() bool {
	return len(r.page.Outcomes) >= r.limits.outcomes || r.rows >= r.limits.rows
}

// Outcomes returns a page of what cycles did with a member's obligations. The
// council must have committed the last cycle.
func (f *Feed) Outcomes(ctx context.Context, member protocol.Member, from Cursor, last uint64) (Page, error) {
	r := reading{Feed: f, member: member, page: Page{Next: from}}
	for batches := uint64(0); r.page.Next.Cycle <= last && batches < r.limits.batches; {
		cycle := r.page.Next.Cycle
		before, _ := intake.Batches(f.source.Records, cycle-1)
		through, closed := intake.Batches(f.source.Records, cycle)
		if !closed {
			return Page{}, ErrEarly
		}
		batches += cycleBatches + through - before
		if err := r.decided(ctx, func(*Row, council.Status) bool { return true }); err != nil || r.full() {
			return r.page, err
		}
		r.page.Next = Cursor{Cycle: cycle + 1}
	}
	return r.page, nil
}

// Unsettled returns a page of a member's obligations that were carried on from the
// cursor's cycle, or saved since by a batch up to the last. It leaves out those whose
// cancellation is sure to win. The council must have committed that cycle.
func (f *Feed) Unsettled(ctx context.Context, member protocol.Member, from Cursor, lastBatch uint64) (Page, error) {
	records, settled := f.source.Records, from.Cycle
	lastCycle := settled
	if lastBatch > 0 {
		filing, ok := intake.Filed(records, lastBatch)
		if !ok {
			return Page{}, ErrEarly
		}
		lastCycle = filing.First.Cycle
	}
	stands := func(row *Row) bool {
		c, cancelled := intake.CancellationOf(records, row.firstPart())
		return !cancelled || c.Batch > lastBatch || c.Cycle > max(row.Ref.Cycle, settled+1)
	}

	r := reading{Feed: f, member: member, page: Page{Next: from}}
	if settled > 0 {
		err := r.decided(ctx, func(row *Row, s council.Status) bool { return s.State == council.Carried && stands(row) })
		if err != nil || r.full() {
			return r.page, err
		}
	}
	for first, batches := max(from.First, settled+1), uint64(0); first <= lastCycle; first++ {
		if batches >= r.limits.batches {
			r.page.Next = Cursor{Cycle: settled, First: first}
			return r.page, nil
		}
		before, _ := intake.Batches(records, first-1)
		through, closed := intake.Batches(records, first)
		if first == lastCycle {
			through = lastBatch
		} else if !closed {
			return Page{}, ErrEarly
		}
		batches += cycleBatches + through - before
		err := r.visit(ctx, first, through, func(row *Row) (council.Status, bool) { return council.Status{State: council.Pending}, stands(row) })
		if err != nil || r.full() {
			return r.page, err
		}
	}
	r.page.Next = Cursor{Cycle: settled + 1}
	return r.page, nil
}

// decided adds the wanted outcomes of the cursor's cycle, from the cursor on.
func (r *reading) decided(ctx context.Context, wanted func(*Row, council.Status) bool) error {
	cycle := r.page.Next.Cycle
	if r.page.Next.First > cycle {
		return nil
	}
	rest, err := r.source.Outcomes(ctx, cycle)
	if err != nil {
		return err
	}
	for from := r.page.Next.First; from <= cycle && !r.full(); {
		// An older cycle matters only if something of it was still due, which would be an exception.
		rest = rest[sort.Search(len(rest), func(i int) bool { return rest[i].Ref.Cycle >= from }):]
		first := cycle
		if len(rest) > 0 {
			first = rest[0].Ref.Cycle
		}
		through, closed := intake.Batches(r.source.Records, first)
		if !closed {
			return ErrEarly
		}
		if err := r.visit(ctx, first, through, func(row *Row) (council.Status, bool) {
			status, exception := rest.Find(row.Ref)
			if !exception {
				status = council.Status{State: council.Settled, Cycle: cycle}
			}
			return status, (exception || first == cycle) && wanted(row, status)
		}); err != nil {
			return err
		}
		from = first + 1
	}
	return nil
}

// visit moves the cursor over the member's rows of one first cycle, as far as a batch,
// and adds those to which judge gives a status. It stops when the page is full.
func (r *reading) visit(ctx context.Context, first, through uint64, judge func(*Row) (council.Status, bool)) error {
	next := &r.page.Next
	if next.First != first {
		next.First = first
		next.Row = 0
	}
	return r.rowsOf(ctx, first, through, r.member, next.Row, func(row *Row) bool {
		if status, wanted := judge(row); wanted {
			r.page.Outcomes = append(r.page.Outcomes, Outcome{Row: *row, Status: status})
		}
		next.Row = row.Position + 1
		r.rows++
		return !r.full()
	})
}
