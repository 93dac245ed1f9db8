package intake

import (
	"container/heap"
	"iter"
	"slices"
	"sort"
)

// An expiryHeap has the side that expires first on top, and of several the oldest.
type expiryHeap struct {
	of    *unmatchedSides
	sides []handle
}

func (e *expiryHeap) Len() int { return len(e.sides) }

func (e *expiryHeap) Less(i, j int) bool {
	a, b := e.of.at(e.sides[i]), e.of.at(e.sides[j])
	return a.expiresMS < b.expiresMS || a.expiresMS == b.expiresMS && a.number < b.number
}

func (e *expiryHeap) Swap(i, j int) {
	e.sides[i], e.sides[j] = e.sides[j], e.sides[i]
	e.of.at(e.sides[i]).inHeap = uint32(i)
	e.of.at(e.sides[j]).inHeap = uint32(j)
}

// Push does nothing, since add has appended the side, and so spared an allocation.
func (e *expiryHeap) Push(any) {}

func (e *expiryHeap) Pop() any {
	e.sides = e.sides[:len(e.sides)-1]
	return nil
}

func (e *expiryHeap) add(h handle) {
	e.of.at(h).inHeap = uint32(len(e.sides))
	e.sides = append(e.sides, h)
	heap.Push(e, nil)
}

func (e *expiryHeap) remove(u *unmatchedSide) { heap.Remove(e, int(u.inHeap)) }

// A sideList is one sender's sides, in order of counterparty and then of age. It is kept in short
// pieces, so that a change moves little however long it is. Only a sole piece may be empty.
type sideList struct {
	pieces  []listPiece
	counted int64 // the sides that are not released
}

type listPiece struct {
	floor SideCursor // which is after all the sides of earlier pieces, and after none of this one's
	sides []handle
}

const pieceSides = 128

func (u *unmatchedSide) cursor() SideCursor {
	return SideCursor{Other: u.counterparty, Number: uint64(u.number)}
}

func (c SideCursor) before(d SideCursor) bool {
	return c.Other < d.Other || c.Other == d.Other && c.Number < d.Number
}

// seek returns where a side with this cursor is, or belongs. The list must have a piece.
func (l *sideList) seek(b *unmatchedSides, c SideCursor) (piece, index int) {
	piece = sort.Search(len(l.pieces)-1, func(i int) bool { return c.before(l.pieces[i+1].floor) })
	sides := l.pieces[piece].sides
	return piece, sort.Search(len(sides), func(i int) bool { return !b.at(sides[i]).cursor().before(c) })
}

func (l *sideList) add(b *unmatchedSides, h handle) {
	if l.pieces == nil {
		l.pieces = make([]listPiece, 1)
	}
	p, i := l.seek(b, b.at(h).cursor())
	sides := slices.Insert(l.pieces[p].sides, i, h)
	l.pieces[p].sides = sides
	if len(sides) == pieceSides {
		// Sides with one counterparty come in order, so the first half may never grow again, and keeps no room to.
		first, second := slices.Clone(sides[:pieceSides/2]), slices.Delete(sides, 0, pieceSides/2)
		l.pieces[p].sides = first
		l.pieces = slices.Insert(l.pieces, p+1, listPiece{floor: b.at(second[0]).cursor(), sides: second})
	}
}

func (l *sideList) remove(b *unmatchedSides, u *unmatchedSide) {
	p, i := l.seek(b, u.cursor())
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
		p, i := l.seek(b, c)
		for _, piece := range l.pieces[p:] {
			for _, h := range piece.sides[i:] {
				if !yield(b.at(h)) {
					return
				}
			}
			i = 0
		}
	}
}
