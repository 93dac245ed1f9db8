package intake

import (
	"iter"
	"slices"
	"sort"

	"korvane.example/korvane/protocol"
)

// An expiryHeap has the side that expires first on top, and of several the oldest.
type expiryHeap struct {
	of    *unmatchedSides
	sides []handle
}

// heapWidth is how many children each side has. The oldest sides are matched first, so a gap mostly sinks all the way. A level's sides are fetched from memory together.
const heapWidth = 8

func (e *expiryHeap) Len() int { return len(e.sides) }

func (u *unmatchedSide) expiresBefore(other *unmatchedSide) bool {
	return u.expiresMS < other.expiresMS || u.expiresMS == other.expiresMS && u.number < other.number
}

func (e *expiryHeap) set(i int, h handle) {
	e.sides[i] = h
	e.of.at(h).inHeap = uint32(i)
}

// rise puts a side in a gap, or as far above it as it belongs.
func (e *expiryHeap) rise(gap int, h handle) {
	for u := e.of.at(h); gap > 0 && u.expiresBefore(e.of.at(e.sides[(gap-1)/heapWidth])); gap = (gap - 1) / heapWidth {
		e.set(gap, e.sides[(gap-1)/heapWidth])
	}
	e.set(gap, h)
}

func (e *expiryHeap) add(h handle) {
	e.sides = append(e.sides, h)
	e.rise(len(e.sides)-1, h)
}

func (e *expiryHeap) remove(u *unmatchedSide) {
	gap, last := int(u.inHeap), e.sides[len(e.sides)-1]
	e.sides = e.sides[:len(e.sides)-1]
	if gap == len(e.sides) {
		return
	}
	for first := heapWidth*gap + 1; first < len(e.sides); first = heapWidth*gap + 1 {
		child, soonest := first, e.of.at(e.sides[first])
		for i := first + 1; i < min(first+heapWidth, len(e.sides)); i++ {
			if other := e.of.at(e.sides[i]); other.expiresBefore(soonest) {
				child = i
				soonest = other
			}
		}
		e.set(gap, e.sides[child])
		gap = child
	}
	e.rise(gap, last)
}

// A sideList is one sender's sides, in order of counterparty and then of age. It is kept in short
// pieces, so that a change moves little however long it is. Only a sole piece may be empty.
type sideList struct {
	pieces  []listPiece
	counted int64 // the sides that are not released
}

type listPiece struct {
	floor SideCursor // which is after all the sides of earlier pieces, and after none of this one's
	sides []listedSide
}

// A listedSide repeats its counterparty, so that a search need not fetch the sides that it passes.
type listedSide struct {
	counterparty protocol.Member
	handle       handle
}

const pieceSides = 128

func (u *unmatchedSide) cursor() SideCursor {
	return SideCursor{Other: u.counterparty, Number: uint64(u.number)}
}

func (c SideCursor) before(d SideCursor) bool {
	return c.Other < d.Other || c.Other == d.Other && c.Number < d.Number
}

// seek returns the piece for a cursor, and where the sides with later counterparties begin in that. The list must have a piece.
func (l *sideList) seek(c SideCursor) (piece, end int) {
	piece = sort.Search(len(l.pieces)-1, func(i int) bool { return c.before(l.pieces[i+1].floor) })
	sides := l.pieces[piece].sides
	return piece, sort.Search(len(sides), func(i int) bool { return sides[i].counterparty > c.Other })
}

// add takes a side that is younger than all others.
func (l *sideList) add(b *unmatchedSides, h handle) {
	if l.pieces == nil {
		l.pieces = make([]listPiece, 1)
	}
	u := b.at(h)
	p, i := l.seek(u.cursor())
	sides := slices.Insert(l.pieces[p].sides, i, listedSide{counterparty: u.counterparty, handle: h})
	l.pieces[p].sides = sides
	if len(sides) == pieceSides {
		// Sides with one counterparty come in order, so the first half may never grow again, and keeps no room to.
		first, second := slices.Clone(sides[:pieceSides/2]), slices.Delete(sides, 0, pieceSides/2)
		l.pieces[p].sides = first
		l.pieces = slices.Insert(l.pieces, p+1, listPiece{floor: b.at(second[0].handle).cursor(), sides: second})
	}
}

func (l *sideList) remove(b *unmatchedSides, h handle) {
	u := b.at(h)
	p, end := l.seek(u.cursor())
	i := end - 1
	for l.pieces[p].sides[i].handle != h {
		i--
	}
	l.pieces[p].sides = slices.Delete(l.pieces[p].sides, i, i+1)
	for p := max(p-1, 0); p+1 < len(l.pieces) && !u.cursor().before(l.pieces[p].floor); p++ {
		first, second := l.pieces[p].sides, l.pieces[p+1].sides
		if len(first)+len(second) <= pieceSides*3/4 || min(len(first), len(second)) == 0 {
			l.pieces[p].sides = slices.Concat(first, second)
			l.pieces = slices.Delete(l.pieces, p+1, p+2)
			return
		}
	}
}

// from yields the sides at a cursor and after it.
func (l *sideList) from(b *unmatchedSides, c SideCursor) iter.Seq[*unmatchedSide] {
	return func(yield func(*unmatchedSide) bool) {
		if l.pieces == nil {
			return
		}
		p, end := l.seek(c)
		i := sort.Search(end, func(i int) bool { return !b.at(l.pieces[p].sides[i].handle).cursor().before(c) })
		for _, piece := range l.pieces[p:] {
			for _, listed := range piece.sides[i:] {
				if !yield(b.at(listed.handle)) {
					return
				}
			}
			i = 0
		}
	}
}
