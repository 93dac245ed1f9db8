// Package feed answers a member's questions about all its obligations in one shard: what
// each cycle did with them, and which have yet to settle.
//
// Intake keeps no list by member. A shard's part of a cycle is divided into
// stretches of 262,144 obligations. When somebody first asks about a stretch, its batches are read back and
// sorted by member into a scratch file, which serves everybody else. A page covers only a few stretches, so the
// first comes as soon in a large cycle as in a small one. The files are only a cache.
//
// A stretch has a second index, with only the obligations that did not settle in their first cycle. That one is
// small. It serves every later cycle into which they are carried, and readers who ask for exceptions only.
//
// An obligation with a distant last day may outlive its batch's stay in the data folder. The shard keeps those in lasting records, from
// which a stretch has a third index. It serves each later cycle that concerns no other obligation of the stretch.
//
// A member's funding, and its lists of trades that are held or failing, come from a [book] that is kept as trades come and go.
//
// A page follows from the question and the log alone, whatever is cached. So honest
// authorities give equal pages, and a member may take the next one from any of them.
package feed

import (
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"sort"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// limits end a page when it has so many outcomes, or when so many rows have been looked at for
// it, or when so many batches or obligations might have had to be indexed.
type limits struct {
	outcomes, rows int
	batches        uint64
	// covered counts anybody's obligations. A page that begins a cycle has the lower limit, so that it comes sooner.
	covered, coveredAtFirst uint32
}

// pageLimits are part of the protocol, since authorities must give equal pages. So is stretchRows.
var pageLimits = limits{outcomes: 4096, rows: 1 << 17, batches: 1024, covered: 8 * stretchRows, coveredAtFirst: stretchRows}

const (
	// stretchRows is how many obligations of one cycle and shard are indexed together.
	stretchRows = outcome.StretchRows
	// cycleBatches is what a cycle counts for besides its batches.
	cycleBatches = 4
	// olderDiscount divides what an older cycle's obligations count for. Their index is usually still there.
	olderDiscount = 4
	// olderStretches is how many stretches of older cycles count for a whole one, however short they are. A cycle may settle some of thousands.
	olderStretches = 64
)

// ErrEarly says that the shard has not yet come to what was asked about.
var ErrEarly = errors.New("the shard has not come so far")

// A Reader is somebody who has a feed. A member's is its number.
type Reader uint32

// Operator reads everybody's exceptions, and nothing else.
const Operator Reader = math.MaxUint32

// VenueReader returns the reader of a venue's exceptions. A venue has no other feed, since that would make every index half as large again.
func VenueReader(v protocol.Venue) Reader { return Operator - Reader(v) }

// A Source is where a feed finds a shard's history.
type Source struct {
	Shard uint16
	// Network returns the latest. Members and securities never change their numbers.
	Network func() *protocol.Network
	Records machine.Records
	// Outcomes returns a committed cycle's exceptions in an obligation's stretch, or else in the
	// shard's next stretch that has any. It is called for every stretch of every page.
	Outcomes func(ctx context.Context, cycle uint64, from intake.Ref) (outcome.Outcomes, error)
	// Unsettled is Outcomes for the obligations that a committed cycle left carried or waiting, whether or not it changed them.
	Unsettled func(ctx context.Context, cycle uint64, from intake.Ref) (outcome.Outcomes, error)
	// Statuses says what had become, by a committed cycle, of some obligations that are all dated or all not.
	Statuses func(ctx context.Context, cycle uint64, refs []intake.Ref, dated bool) ([]outcome.Status, error)
	// Turn runs a short piece of work when that is in nobody's way, unless ctx ends first.
	Turn func(ctx context.Context, work func()) error
	// IndexTurn runs the indexing of a stretch, unless ctx ends first. It bounds how many are in memory at once. The work reads
	// only what it is given. Such a read may panic to cut the work short, and IndexTurn may then run the work again.
	IndexTurn func(ctx context.Context, work func(machine.Records, Batches)) error
}

// Batches returns a batch. It is called before each piece of indexing, and may wait until that is in nobody's way.
type Batches func(protocol.Hash) ([]byte, error)

// A Feed is safe for concurrent use.
type Feed struct {
	source      Source
	cache       *Cache
	limits      limits
	stretchRows uint32
	eventLimits eventLimits
}

// New returns a shard's feed.
func New(source Source, cache *Cache) *Feed {
	return &Feed{source: source, cache: cache, limits: pageLimits, stretchRows: stretchRows, eventLimits: eventPageLimits}
}

// A Cursor is a place among one reader's outcomes, which are in the order of its fields.
type Cursor struct {
	Cycle uint64 // that had the outcome
	First uint64 // the obligation's first cycle
	Row   uint32 // its [Row.Position]
}

// An Outcome is what a cycle did with an obligation, or else that it is pending.
type Outcome struct {
	Row
	Status outcome.Status
	// Conditions is set by [Feed.Unsettled].
	Conditions intake.TradeConditions
	// Requested says that the counterparty has asked to cancel it. Only [Feed.Sift] sets it, if its sieve is for that.
	Requested bool
}

// A Page is some outcomes, and where to go on.
type Page struct {
	Outcomes []Outcome
	// Unlisted is set by [Feed.Exceptions]. It counts the reader's obligations that settled in
	// their first cycle, in the stretches that the page began.
	Unlisted uint64
	Next     Cursor
}

// A reading fills a page.
type reading struct {
	*Feed
	reader    Reader
	page      Page
	rows      int    // that it has looked at
	allowance uint32 // how many more obligations it may cover
	ended     bool
	// unsettled says that it goes through all that its cycle left open, and not through the exceptions.
	unsettled bool
}

func (f *Feed) newReading(reader Reader, from Cursor) *reading {
	r := &reading{Feed: f, reader: reader, page: Page{Next: from}, allowance: f.limits.covered}
	if from.First == 0 {
		r.allowance = f.limits.coveredAtFirst
	}
	return r
}

func always(*Row, outcome.Status) bool { return true }

// Outcomes returns a page of what cycles did with a member's obligations. The
// council must have committed the last cycle.
func (f *Feed) Outcomes(ctx context.Context, reader Reader, from Cursor, last uint64) (Page, error) {
	r := f.newReading(reader, from)
	for batches := uint64(0); r.page.Next.Cycle <= last && batches < r.limits.batches; {
		cycle := r.page.Next.Cycle
		through, closed := intake.Batches(f.source.Records, cycle)
		if !closed {
			return Page{}, ErrEarly
		}
		before, _ := intake.Batches(f.source.Records, cycle-1) // Only now is it sure to be cut.
		batches += cycleBatches + through - before
		if err := r.decided(ctx, false, always); err != nil || r.ended {
			return r.page, err
		}
		r.page.Next = Cursor{Cycle: cycle + 1}
	}
	return r.page, nil
}

// Exceptions is Outcomes without the obligations that settled in their first cycle, which it
// only counts. Its page ends with the cursor's cycle, so that a count is of one cycle.
func (f *Feed) Exceptions(ctx context.Context, reader Reader, from Cursor, last uint64) (Page, error) {
	return f.newReading(reader, from).readExceptions(ctx, last, always)
}

// Failures is Exceptions without the obligations that are only put by for their dates, or settle in the first cycle that tries them. It counts the latter too.
func (f *Feed) Failures(ctx context.Context, reader Reader, from Cursor, last uint64) (Page, error) {
	if _, closed := intake.Batches(f.source.Records, from.Cycle); !closed && from.Cycle <= last {
		return Page{}, ErrEarly // The schedule is known only so far.
	}
	r, net := f.newReading(reader, from), f.source.Network()
	return r.readExceptions(ctx, last, func(row *Row, s outcome.Status) bool {
		if s.State == outcome.Settled && s.Cycle == firstTry(net, row) {
			r.page.Unlisted++
			return false
		}
		return s.State != outcome.Waiting || s.Cycle != row.Ref.Cycle
	})
}

// firstTry returns the first cycle in which an obligation is due.
func firstTry(net *protocol.Network, row *Row) uint64 {
	cycle := net.FirstCycleFrom(row.Ref.Cycle, row.Timing.SettlementDate)
	if row.Leg() == protocol.CloseLeg {
		return net.FirstCycleAt(cycle, row.Timing.CloseTime())
	}
	return cycle
}

func (r *reading) readExceptions(ctx context.Context, last uint64, wanted func(*Row, outcome.Status) bool) (Page, error) {
	cycle := r.page.Next.Cycle
	if cycle > last {
		return r.page, nil
	}
	if err := r.decided(ctx, true, wanted); err != nil || r.ended {
		return r.page, err
	}
	r.page.Next = Cursor{Cycle: cycle + 1}
	return r.page, nil
}

// Unsettled returns a page of a member's obligations that were carried or waiting after the
// cursor's cycle, or saved since by a batch up to the last. It leaves out those whose
// cancellation is sure to win. The council must have committed that cycle.
//
// A last batch from before that cycle's cut stands for the cut. Otherwise the page would mix the cycle's obligations with older holds.
func (f *Feed) Unsettled(ctx context.Context, reader Reader, from Cursor, lastBatch uint64) (Page, error) {
	at, err := f.reached(Point{Cycle: from.Cycle, Batch: lastBatch})
	if err != nil {
		return Page{}, err
	}
	net := f.source.Network()
	page, err := f.unsettled(ctx, reader, from, at, func(row *Row) bool { return f.stands(net, row, at) })
	if err != nil {
		return page, err
	}
	return f.withConditions(ctx, net, reader, page, at)
}

// reached returns a point whose batch is not before its cycle's cut, or [ErrEarly].
func (f *Feed) reached(at Point) (Point, error) {
	committed, closed := intake.Batches(f.source.Records, at.Cycle)
	if !closed {
		return at, ErrEarly
	}
	if at.Batch <= committed { // The last batch of a quiet shard may be archived.
		return Point{Cycle: at.Cycle, Batch: committed}, nil
	}
	if _, filed := intake.Filed(f.source.Records, at.Batch); !filed {
		return at, ErrEarly
	}
	return at, nil
}

// withConditions gives a page of open obligations their conditions, and makes each close follow its open.
func (f *Feed) withConditions(ctx context.Context, net *protocol.Network, reader Reader, page Page, at Point) (Page, error) {
	if len(page.Outcomes) == 0 {
		return page, nil
	}
	var changed []changedClose
	err := f.source.Turn(ctx, func() {
		for i := range page.Outcomes {
			o := &page.Outcomes[i]
			o.Conditions = f.conditionsOf(net, &o.Row, at.Batch)
			if o.Leg() != protocol.CloseLeg {
				continue
			}
			c, cancelled := intake.CancellationOf(f.source.Records, o.firstPart())
			if undecided := cancelled && c.Batch <= at.Batch && c.Cycle > at.Cycle; undecided || o.Conditions.HeldBy != 0 {
				changed = append(changed, changedClose{Outcome: o, cancelled: undecided})
			}
		}
	})
	if err != nil || changed == nil {
		return page, err
	}
	gone, err := f.followOpens(ctx, net, reader, changed, at)
	page.Outcomes = slices.DeleteFunc(page.Outcomes, func(o Outcome) bool { return o.Leg() == protocol.CloseLeg && gone[o.firstPart()] })
	return page, err
}

func (f *Feed) conditionsOf(net *protocol.Network, row *Row, batch uint64) intake.TradeConditions {
	buyer, seller := row.Terms.Buyer, row.Terms.Seller
	if row.Leg() == protocol.CloseLeg { // Conditions name the parties as the open does.
		buyer, seller = seller, buyer
	}
	return intake.ConditionsOf(f.source.Records, row.firstPart(), batch).Heeding(net, buyer, seller)
}

// stands reports whether an open obligation has no cancellation at a point that is sure to win.
// A cancellation can lose only to an earlier cycle that will try the obligation. Those are closed, so all authorities agree on their days.
func (f *Feed) stands(net *protocol.Network, row *Row, at Point) bool {
	if row.Leg() == protocol.CloseLeg { // It has a cancellation of its own only if both parties have given it up.
		c, givenUp := intake.CancellationOf(f.source.Records, row.Ref)
		return !givenUp || c.Batch > at.Batch || c.Cycle > max(firstTry(net, row), at.Cycle+1)
	}
	c, cancelled := intake.CancellationOf(f.source.Records, row.firstPart())
	return !cancelled || c.Batch > at.Batch || c.Cycle > net.FirstCycleFrom(max(row.Ref.Cycle, at.Cycle+1), row.Timing.SettlementDate)
}

// unsettled returns a page of the wanted obligations among those that are open at a point which the shard has reached.
func (f *Feed) unsettled(ctx context.Context, reader Reader, from Cursor, at Point, stands func(*Row) bool) (Page, error) {
	records, settled := f.source.Records, at.Cycle
	lastBatch := at.Batch
	lastCycle := settled
	if committed, _ := intake.Batches(records, settled); lastBatch > committed {
		filing, _ := intake.Filed(records, lastBatch)
		lastCycle = filing.First.Cycle
	}

	r := f.newReading(reader, from)
	r.unsettled = true
	if settled > 0 {
		err := r.decided(ctx, true, func(row *Row, s outcome.Status) bool { return !s.Final() && stands(row) })
		if err != nil || r.ended {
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
		err := r.visit(ctx, walk{first: first, through: through, wanted: func(row *Row, _ outcome.Status) bool { return stands(row) }})
		if err != nil || r.ended {
			return r.page, err
		}
	}
	r.page.Next = Cursor{Cycle: settled + 1}
	return r.page, nil
}

// decided adds the wanted outcomes of the cursor's cycle, from the cursor on.
func (r *reading) decided(ctx context.Context, exceptionsOnly bool, wanted func(*Row, outcome.Status) bool) error {
	cycle := r.page.Next.Cycle
	// Even a page of older obligations may name a security that the shard does not know until it has cut this cycle.
	if _, closed := intake.Batches(r.source.Records, cycle); !closed {
		return ErrEarly
	}
	for from := r.page.Next.First; from <= cycle && !r.ended; {
		// An older cycle matters only if something of it was still due, which would be an exception.
		first := cycle
		if from < cycle {
			ahead, err := r.ahead(ctx, from, 0)
			if err != nil {
				return err
			}
			if len(ahead) > 0 {
				first = ahead[0].Ref.Cycle
			}
		}
		through, closed := intake.Batches(r.source.Records, first)
		if !closed {
			return ErrEarly
		}
		if err := r.visit(ctx, walk{first: first, through: through, exceptional: exceptionsOnly || first < cycle, wanted: wanted}); err != nil {
			return err
		}
		from = first + 1
	}
	return nil
}

// ahead is exceptions for the cursor's cycle, or else the same for all that the cycle left open.
func (r *reading) ahead(ctx context.Context, first uint64, start uint32) (outcome.Outcomes, error) {
	if !r.unsettled {
		return r.exceptions(ctx, r.page.Next.Cycle, first, start)
	}
	list, err := r.source.Unsettled(ctx, r.page.Next.Cycle, intake.Ref{Cycle: first, Shard: r.source.Shard, Index: start})
	return since(list, first, start), err
}

// exceptions returns a cycle's exceptions from the start of a stretch, as far as the end of the first stretch that has any.
func (f *Feed) exceptions(ctx context.Context, cycle, first uint64, start uint32) (outcome.Outcomes, error) {
	list, err := f.source.Outcomes(ctx, cycle, intake.Ref{Cycle: first, Shard: f.source.Shard, Index: start})
	return since(list, first, start), err
}

// since returns one shard's exceptions from an obligation on.
func since(list outcome.Outcomes, cycle uint64, index uint32) outcome.Outcomes {
	return list[sort.Search(len(list), func(i int) bool {
		ref := list[i].Ref
		return ref.Cycle > cycle || ref.Cycle == cycle && ref.Index >= index
	}):]
}

// skipTo is since for a list in which the obligation is likely to be near the front.
func skipTo(list outcome.Outcomes, ref intake.Ref) outcome.Outcomes {
	if len(list) == 0 || list[0].Ref.Compare(ref) >= 0 {
		return list
	}
	// Indexes differ, so the one that is wanted cannot be further off than this.
	within := min(len(list), int(ref.Index-list[0].Ref.Index))
	return list[sort.Search(within, func(i int) bool { return list[i].Ref.Compare(ref) >= 0 }):]
}

// A walk goes through a reader's rows of one first cycle, as far as a batch.
type walk struct {
	first, through uint64
	// exceptional leaves out the rows that settled in their first cycle.
	exceptional bool
	// wanted says whether a row goes on the page.
	wanted func(*Row, outcome.Status) bool
}

// visit moves the cursor along a walk, until that is over or the page has ended.
func (r *reading) visit(ctx context.Context, w walk) error {
	next := &r.page.Next
	if next.First != w.first {
		next.First = w.first
		next.Row = 0
	}
	older := w.first < next.Cycle
	// An older cycle's exceptions say where its walk ends, and its count may be archived.
	var err error
	saved := uint32(math.MaxUint32)
	if !older {
		saved, err = r.savedIn(w.first, w.through)
	}
	if err != nil {
		return err
	}
	for next.Row < saved {
		start := next.Row - next.Row%r.stretchRows
		var ahead outcome.Outcomes
		if w.first <= next.Cycle {
			ahead, err = r.ahead(ctx, w.first, start)
			if err != nil {
				return err
			}
		}
		if older {
			if len(ahead) == 0 || ahead[0].Ref.Cycle != w.first {
				return nil
			}
			start = ahead[0].Ref.Index - ahead[0].Ref.Index%r.stretchRows
			next.Row = max(next.Row, start)
		}
		if r.allowance == 0 {
			r.ended = true
			return nil
		}
		key := indexKey{shard: r.source.Shard, cycle: w.first, start: start, exceptional: w.exceptional}
		end := min(start+r.stretchRows, saved)
		covered := end - start
		if older {
			key, end, covered, err = r.olderIndex(ctx, key, w.through, indexesOf(ahead))
		}
		if err != nil {
			return err
		}
		begins := next.Row == start
		omitted, err := r.rowsOf(ctx, key, w.through, r.reader, &scan{from: next.Row, end: end, visit: func(row *Row) bool {
			ahead = skipTo(ahead, row.Ref)
			return r.take(row, ahead, w)
		}})
		if begins && !older {
			r.page.Unlisted += uint64(omitted)
		}
		if err != nil || r.ended {
			return err
		}
		next.Row = start + r.stretchRows
		r.allowance -= min(r.allowance, covered)
	}
	return nil
}

func indexesOf(list outcome.Outcomes) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i := 0; i < len(list) && yield(list[i].Ref.Index); i++ {
		}
	}
}

// olderIndex picks the index of an older cycle's stretch that has these obligations. It says where that ends, and what it counts for.
// The choice follows from the log alone, as a page must.
func (f *Feed) olderIndex(ctx context.Context, key indexKey, through uint64, wanted iter.Seq[uint32]) (_ indexKey, end, covered uint32, err error) {
	counts := func(rows uint32) uint32 { return max(rows/olderDiscount, f.stretchRows/olderStretches) }
	if f.stretchRows == intake.StretchRows { // The shard's records know no other length.
		lasting := key
		lasting.lasting = true
		if rows, hasAll, err := f.holdsAll(ctx, lasting, wanted); hasAll || err != nil {
			return lasting, key.start + f.stretchRows, counts(rows), err
		}
	}
	saved, err := f.savedIn(key.cycle, through)
	end = min(key.start+f.stretchRows, saved)
	return key, end, counts(end - key.start), err
}

// take moves the cursor past a row, given the cursor's cycle's exceptions from there on. It reports whether the page has room for more.
func (r *reading) take(row *Row, ahead outcome.Outcomes, w walk) bool {
	var status outcome.Status // It stays empty for an older row of which this cycle says nothing.
	switch cycle := r.page.Next.Cycle; {
	case len(ahead) > 0 && ahead[0].Ref == row.Ref:
		status = ahead[0].Status
	case w.first == cycle:
		status = outcome.Status{State: outcome.Settled, Cycle: cycle}
	case w.first > cycle:
		status.State = outcome.Pending
	}
	if status.State != 0 && w.wanted(row, status) {
		r.page.Outcomes = append(r.page.Outcomes, Outcome{Row: *row, Status: status})
	}
	r.page.Next.Row = row.Position + 1
	r.rows++
	r.ended = len(r.page.Outcomes) >= r.limits.outcomes || r.rows >= r.limits.rows
	return !r.ended
}

// savedIn returns how many obligations the shard had saved for a cycle, once it had answered a batch.
func (f *Feed) savedIn(cycle, through uint64) (uint32, error) {
	before, closed := intake.Batches(f.source.Records, cycle-1)
	if closed && through <= before {
		return 0, nil
	}
	filing, filed := intake.Filed(f.source.Records, through)
	if !closed || !filed {
		return 0, ErrEarly
	}
	return filing.First.Index + filing.Count, nil
}
