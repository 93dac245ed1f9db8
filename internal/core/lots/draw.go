package lots

import (
	"cmp"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
)

// A Book is where a cycle gathers, in order of age, what earlier cycles have left open for it to try.
// RowAt, Keep and Take are called from several goroutines at once.
type Book interface {
	// Carried counts the obligations that the last cycle left in memory. They are numbered in order of age.
	Carried() int
	// RefAt says where one of those was saved.
	RefAt(carried int) intake.Ref
	// MayWait reports whether one of those counts against the room, and so may have to take turns.
	MayWait(carried int) bool
	// RowAt returns one of those.
	RowAt(carried int) Row
	// Grow makes so many places. It is not called if the carried obligations are the whole book.
	Grow(places int)
	// Keep fills a place with a carried obligation.
	Keep(place, carried int)
	// Take fills a place with an obligation from a lot.
	Take(place int, r *Row)
}

// A cohort is the obligations that are due, of those that were saved for one cycle.
type cohort struct {
	cycle    uint64
	group    *group // nil unless some lot is due
	from, to int    // among the carried

	// ages has, sorted, those that the cycle tries, and first is the place in the book of the oldest.
	ages  []uint32
	first int
	// excess counts the others, and owed says that the last call has yet to reach some of them.
	excess int
	owed   bool
}

// place returns where an obligation goes in the book, if the cycle tries it.
func (c *cohort) place(age uint32) (_ int, tried bool) {
	rank, tried := slices.BinarySearch(c.ages, age)
	return c.first + rank, tried
}

// try adds to the ages.
func (c *cohort) try(ages []uint32) {
	c.ages = slices.Concat(c.ages, ages)
	slices.Sort(c.ages)
	if len(slices.Compact(c.ages)) < len(c.ages) {
		panic("two open obligations of one cycle have the same age")
	}
}

// A draw is one call of Draw.
type draw struct {
	records machine.Records
	book    Book
	cutoff  Moment
	cohorts []cohort
}

// Draw fills a cycle's book with all that is due at its cut-off, or with as much as there is room for. It returns what stays
// in lots, and how many of those are due. Its memory goes by what the cycle tries.
func (s Set) Draw(records machine.Records, cycle uint64, cutoff Moment, room Room, book Book) (rest Set, deferred int) {
	d := draw{records: records, book: book, cutoff: cutoff}
	fallen := d.gather(s)
	before := s.turns
	s.turns = turns{}
	if int64(fallen+book.Carried()) > room.Total {
		deferred, s.turns = d.takeTurns(cycle, room, before)
	}
	if fallen+deferred == 0 {
		return s, 0
	}
	if deferred == 0 {
		parallel.Each(len(d.cohorts), func(i int) { d.tryAll(&d.cohorts[i]) })
	}
	places, cycles := 0, make([]uint64, len(d.cohorts))
	for i := range d.cohorts {
		c := &d.cohorts[i]
		c.first = places
		places += len(c.ages)
		cycles[i] = c.cycle
	}
	book.Grow(places)
	return s.renew(cycles, func(i int, g *group) *group {
		c := &d.cohorts[i]
		put, kept := d.keep(c, cycle)
		if kept < len(c.ages) {
			g = g.edited(records, func(lots []lot) []lot { return d.take(c, lots) })
		}
		return g.with(put)
	}), deferred
}

// gather finds the cohorts, and counts the obligations in lots that are due.
func (d *draw) gather(s Set) (fallen int) {
	carried, next := d.book.Carried(), 0
	add := func(c cohort) {
		c.from = next
		next += sort.Search(carried-next, func(i int) bool { return d.book.RefAt(next+i).Cycle > c.cycle })
		c.to = next
		d.cohorts = append(d.cohorts, c)
	}
	for _, g := range s.groups {
		if g.firstDue.After(d.cutoff) {
			continue
		}
		for next < carried && d.book.RefAt(next).Cycle < g.cycle {
			add(cohort{cycle: d.book.RefAt(next).Cycle})
		}
		add(cohort{cycle: g.cycle, group: g})
		for _, l := range g.unpack(d.records) {
			if !l.fallsDue().After(d.cutoff) {
				fallen += int(l.count)
			}
		}
	}
	for next < carried {
		add(cohort{cycle: d.book.RefAt(next).Cycle})
	}
	return fallen
}

// carriedByRef lists a cohort's carried obligations in the order of their Refs.
func (d *draw) carriedByRef(c *cohort) []int32 {
	shards, order := make([]uint16, c.to-c.from), make([]int32, c.to-c.from)
	for i := range order {
		order[i] = int32(c.from + i)
		shards[i] = d.book.RefAt(c.from + i).Shard
	}
	slices.SortFunc(order, func(a, b int32) int {
		return cmp.Or(cmp.Compare(shards[int(a)-c.from], shards[int(b)-c.from]), cmp.Compare(a, b))
	})
	return order
}

// tryAll has the cycle try the whole of a cohort.
func (d *draw) tryAll(c *cohort) {
	var ages []uint32
	for carried := c.from; carried < c.to; carried++ {
		ages = append(ages, d.book.RowAt(carried).Age)
	}
	for _, l := range c.group.unpack(d.records) {
		if !l.fallsDue().After(d.cutoff) {
			for r := range l.rows(l.read(d.records)) {
				ages = append(ages, r.Age)
			}
		}
	}
	c.ages = nil
	c.try(ages)
}

// keep puts each of a cohort's carried obligations in the book, or else in a lot that a cycle is to write.
func (d *draw) keep(c *cohort, cycle uint64) (_ []lot, kept int) {
	deferred := Writer{Cycle: cycle}
	for _, carried := range d.carriedByRef(c) {
		r := d.book.RowAt(int(carried))
		if place, tried := c.place(r.Age); tried {
			d.book.Keep(place, int(carried))
			kept++
		} else {
			deferred.Add(&r)
		}
	}
	slices.SortStableFunc(deferred.lots, compareLots)
	return deferred.lots, kept
}

// take moves what the cycle tries from a cohort's lots to the book, and returns the lots without it.
func (d *draw) take(c *cohort, lots []lot) []lot {
	parallel.Stretches(len(lots), lotsPerCore, func(start, end int) {
		for i := start; i < end; i++ {
			l := &lots[i]
			if l.fallsDue().After(d.cutoff) {
				continue
			}
			l.remove(l.read(d.records), func(r *Row) bool {
				place, tried := c.place(r.Age)
				if tried {
					d.book.Take(place, r)
				}
				return tried
			})
		}
	})
	return lots
}

// lotsPerCore is the fewest lots that are worth waking another core for.
const lotsPerCore = 256
