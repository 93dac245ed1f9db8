package council

import (
	"math"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/protocol"
)

// Several passes over the failures lie between the cut-off and finality, and to unpack a carried obligation's note takes longer than
// any of them needs. So a tally reads all the notes before the cut, and keeps a byte of each.

// An expiry says which obligations have their last try in a cycle.
type expiry struct {
	cycle, carryCycles uint64
	next               lots.Moment
}

func (e expiry) reached(n *note, savedFor uint64) bool {
	if n.repo.OverAt(e.next) {
		return true
	}
	if n.dated() {
		return n.last < e.next.Day
	}
	return e.cycle-savedFor >= e.carryCycles+uint64(n.spared)
}

// tries is what an attempt must know of an obligation, should that fail. Its lowest bits have the party that is charged for its place.
type tries uint8

const (
	chargedBits = tries(protocol.BothParties)
	// lastTry says that it has reached an expiry, and beyondSparing that one more try would not help.
	lastTry tries = 1 << (iota + 1)
	beyondSparing
	// sparedMost says that its count of extra tries is full.
	sparedMost
	hasDates
	fromVenue
)

func (e expiry) triesOf(n note, savedFor uint64) tries {
	t := tries(n.charged)
	if n.dated() {
		t |= hasDates
	}
	if n.spared == math.MaxUint32 {
		t |= sparedMost
	}
	if !e.reached(&n, savedFor) {
		return t
	}
	n.spare()
	if e.reached(&n, savedFor) {
		t |= beyondSparing
	}
	return t | lastTry
}

// A triesTable has the tries of a tally's obligations under one expiry. Only the carried ones say whether they are from a venue.
type triesTable struct {
	expiry
	carried []tries
	dates   *dateTally
}

func (t *Tally) newTriesTable(e expiry) triesTable {
	table := triesTable{expiry: e, carried: make([]tries, t.carried.len()), dates: &t.dates}
	parallel.Stretches(t.carried.len(), leastStretch, func(start, end int) {
		for position := start; position < end; position++ {
			table.carried[position] = e.triesOf(t.noteAt(position), t.firstCycleAt(position))
			if t.carried.venue(position) != 0 {
				table.carried[position] |= fromVenue
			}
		}
	})
	return table
}

// triesUnder returns the tally's own table, unless the schedule has changed since that was made.
func (d *due) triesUnder(carry carrying) *triesTable {
	if e := d.expiry(carry); e != d.tries.expiry {
		return new(d.newTriesTable(e))
	}
	return &d.tries
}

func (t *triesTable) at(position int) tries {
	if position < len(t.carried) {
		return t.carried[position]
	}
	return t.ofNew(position)
}

func (t *triesTable) ofNew(position int) tries {
	timing := t.dates.timingAt(position)
	if timing.last == 0 && timing.repo == 0 && t.carryCycles > 0 {
		return 0
	}
	return t.triesOf(note{last: timing.last, repo: timing.repo}, t.cycle)
}

// ends reports whether the obligation at a position is rejected if it fails. Sparing does not save one whose tries an amendment has cut short.
func (t *triesTable) ends(position int, s *spared) bool {
	left := t.at(position)
	return left&lastTry != 0 && (left&beyondSparing != 0 || s.charged(position) == 0)
}
