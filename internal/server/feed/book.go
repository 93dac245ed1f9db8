package feed

import (
	"cmp"
	"slices"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// A Point is a committed cycle, and a batch of the shard that is not before that cycle's cut.
type Point struct{ Cycle, Batch uint64 }

// A book is what one member has open in the shard at a point: the sums of its funding, and four bytes for each obligation that say
// how it was counted. It passes from one point to another by what happened between them, forwards or back, so the work does not depend on how much stays open.
//
// A book is only a cache. What it says follows from its point and the log alone, and is what [Feed.Unsettled] lists there.
type book struct {
	member protocol.Member
	net    *protocol.Network
	at     Point
	sums   *council.Funding // nil in a new book
	// stretches has those with anything open, in order.
	stretches []*bookStretch
	// newest is where the obligations begin that were saved after all those in the book. Its cycle is the point's.
	newest Cursor
	// steps has what is yet to be done before the book is true of its point. A step that fails can be taken again.
	steps []step
	// visited counts the obligations that those steps have read so far.
	visited uint64
}

// A bookStretch has the member's obligations of one stretch.
type bookStretch struct {
	first uint64
	start uint32
	// lines is in order. That of an obligation which has ended stays, without flags.
	lines []bookLine
	open  int
	// earliest is no later than any of their settlement dates.
	earliest protocol.Date
}

// A bookLine is an obligation's distance from the start of its stretch, and below that its flags.
type bookLine uint32

const (
	// The lowest byte is a [council.Counted].
	lineOpen bookLine = 1 << (8 + iota)
	lineCarried
	lineQueued
	lineCancelled // Its cancellation is sure to win, so it is not counted.
	lineRequested // The counterparty has asked to cancel it.

	flagBits = 14
	allFlags = bookLine(1)<<flagBits - 1
)

func (l bookLine) offset() uint32           { return uint32(l >> flagBits) }
func (l bookLine) counted() council.Counted { return council.Counted(l & 0xff) }

// flagsOf returns the flags of an obligation that the council's word gives.
func flagsOf(s outcome.Status) bookLine {
	switch {
	case s.Final():
		return 0
	case s.Queued():
		return lineOpen | lineCarried | lineQueued
	case s.State == outcome.Carried:
		return lineOpen | lineCarried
	}
	return lineOpen
}

// A bookKey names a book.
type bookKey struct {
	shard  uint16
	member protocol.Member
}

func (b *book) weigh() (w weight) {
	if b.sums != nil {
		w.memory = int64(b.sums.Size())
	}
	for _, s := range b.stretches {
		w.memory += 80 + 4*int64(cap(s.lines))
	}
	return w
}

// stretchAt returns the place of a stretch, and whether the book has it.
func (b *book) stretchAt(first uint64, start uint32) (int, bool) {
	return slices.BinarySearchFunc(b.stretches, start, func(s *bookStretch, start uint32) int {
		return cmp.Or(cmp.Compare(s.first, first), cmp.Compare(s.start, start))
	})
}

func (s *bookStretch) lineAt(index uint32) (int, bool) {
	if n := len(s.lines); n == 0 || s.lines[n-1].offset() < index-s.start {
		return n, false
	}
	return slices.BinarySearchFunc(s.lines, index-s.start, func(l bookLine, offset uint32) int { return cmp.Compare(l.offset(), offset) })
}

// flags returns those of an obligation, which has none unless it is open.
func (f *Feed) flags(b *book, ref intake.Ref) bookLine {
	if i, found := b.stretchAt(ref.Cycle, f.startOf(ref.Index)); found {
		if j, found := b.stretches[i].lineAt(ref.Index); found {
			return b.stretches[i].lines[j] & allFlags
		}
	}
	return 0
}

func (f *Feed) startOf(index uint32) uint32 { return index - index%f.stretchRows }

// enter makes the book true of one obligation, given the flags of its status at the book's point.
func (f *Feed) enter(b *book, row *Row, flags bookLine) {
	b.visited++
	o := Outcome{Row: *row}
	if flags != 0 { // These may be cut short by a record that is archived, so they come before any change.
		o.Conditions = f.conditionsOf(b.net, row, b.at.Batch)
		if !f.stands(b.net, row, b.at) {
			flags |= lineCancelled
		} else if f.requested(b.net, row, b.member, b.at.Batch) {
			flags |= lineRequested
		}
	}
	if flags != 0 && row.Leg() == protocol.CloseLeg { // Its open has been entered before it.
		open := f.flags(b, row.firstPart())
		flags |= open & lineCancelled
		if open == 0 {
			o.Conditions = intake.TradeConditions{}
		}
	}
	i, found := b.stretchAt(row.Ref.Cycle, f.startOf(row.Ref.Index))
	if !found && flags == 0 {
		return
	} else if !found {
		b.stretches = slices.Insert(b.stretches, i, &bookStretch{first: row.Ref.Cycle, start: f.startOf(row.Ref.Index), earliest: row.Timing.SettlementDate})
	}
	s := b.stretches[i]
	j, found := s.lineAt(row.Ref.Index)
	if !found && flags == 0 {
		return
	} else if !found {
		s.lines = slices.Insert(s.lines, j, bookLine(row.Ref.Index-s.start)<<flagBits)
	}

	u := o.ForFunding()
	u.Queued = flags&lineQueued != 0
	if how := s.lines[j].counted(); how != 0 {
		b.sums.Remove(&u, how)
	}
	if s.lines[j]&lineOpen != 0 {
		s.open--
	}
	if flags != 0 {
		s.open++
		s.earliest = min(s.earliest, row.Timing.SettlementDate)
	}
	if flags != 0 && flags&lineCancelled == 0 {
		flags |= bookLine(b.sums.Add(&u)) // The book's configuration version has every name up to its batch.
	}
	s.lines[j] = s.lines[j]&^allFlags | flags
	if s.open == 0 {
		b.stretches = slices.Delete(b.stretches, i, i+1)
	}
}

// ForFunding returns what funding needs to know of an obligation that is open.
func (o *Outcome) ForFunding() council.Unsettled {
	var closeMS uint64
	if o.Leg() == protocol.CloseLeg {
		closeMS = o.Timing.CloseMS
	}
	return council.Unsettled{
		Terms: o.Terms, Venue: o.Venue, FirstCycle: o.Ref.Cycle, Dated: o.Timing.Dated(), SettlementDate: o.Timing.SettlementDate,
		HeldBy: o.Conditions.HeldBy, HeldSince: o.Conditions.HeldSince, Queued: o.Status.Queued(), CloseMS: closeMS,
	}
}
