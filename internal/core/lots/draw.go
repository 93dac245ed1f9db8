package lots

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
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
	index    int    // the group's in the set
	from, to int    // among the carried

	// ages has those that the cycle tries, and first is the place in the book of the oldest.
	ages  rankedSet
	first int
	// deferred takes the carried ones that it does not try.
	deferred Writer
}

// A draw is one call of Draw.
type draw struct {
	records machine.Records
	book    Book
	day     protocol.Date
	cohorts []cohort
	// deferred has the obligations that wait for a later turn.
	deferred Refs
}

// Draw fills a cycle's book with all that is due on its day, or with as much as there is room for. It returns what stays
// in lots, and how many of those are due. Its memory goes by what the cycle tries, and one bit for each other that is due.
func (s Set) Draw(records machine.Records, cycle uint64, day protocol.Date, room Room, book Book) (rest Set, deferred int) {
	d := draw{records: records, book: book, day: day}
	fallen := d.gather(s)
	before := s.turns
	s.turns = turns{}
	if int64(fallen+book.Carried()) > room.Total {
		d.deferred, s.turns = d.takeTurns(cycle, room, before)
	}
	deferred = d.deferred.len()
	if fallen+deferred == 0 {
		return s, 0
	}

	parallel.Each(len(d.cohorts), func(i int) { d.measure(&d.cohorts[i]) })
	places := 0
	for i := range d.cohorts {
		c := &d.cohorts[i]
		c.first = places
		c.deferred.Cycle = cycle
		places += c.ages.size
	}
	book.Grow(places)
	s.groups = slices.Clone(s.groups)
	parallel.Each(len(d.cohorts), func(i int) {
		c := &d.cohorts[i]
		d.keep(c)
		if c.group != nil && c.ages.size > 0 {
			s.groups[c.index] = c.group.edited(records, func(lots []lot) []lot { return d.take(c, lots) })
		}
	})
	s.groups = slices.DeleteFunc(s.groups, func(g *group) bool { return g == nil })
	var added []lot
	for i := range d.cohorts {
		added = append(added, d.cohorts[i].deferred.lots...)
	}
	return s.with(added), deferred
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
	for i, g := range s.groups {
		if g.firstDue > d.day {
			continue
		}
		for next < carried && d.book.RefAt(next).Cycle < g.cycle {
			add(cohort{cycle: d.book.RefAt(next).Cycle})
		}
		add(cohort{cycle: g.cycle, group: g, index: i})
		for _, l := range g.unpack(d.records) {
			if l.due <= d.day {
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

// measure finds the ages of what the cycle tries. An obligation's place then follows from its age, with no sorting.
func (d *draw) measure(c *cohort) {
	for carried := c.from; carried < c.to; carried++ {
		if r := d.book.RowAt(carried); !d.deferred.Has(r.Ref) {
			c.ages.add(r.Age)
		}
	}
	for _, l := range c.group.unpack(d.records) {
		if l.due > d.day {
			continue
		}
		deferred := d.deferred.on(l.page)
		for r := range l.rows(l.read(d.records)) {
			if !deferred.has(offsetOf(r.Ref)) {
				c.ages.add(r.Age)
			}
		}
	}
	c.ages.seal()
}

// keep puts each of a cohort's carried obligations in the book, or else in a lot.
func (d *draw) keep(c *cohort) {
	for _, carried := range d.carriedByRef(c) {
		if r := d.book.RowAt(int(carried)); d.deferred.Has(r.Ref) {
			c.deferred.Add(&r)
		} else {
			d.book.Keep(c.first+c.ages.rank(r.Age), int(carried))
		}
	}
	for i, l := range c.deferred.lots {
		c.deferred.lots[i].data = slices.Clone(l.data) // It has room to spare, and stays for the whole cycle.
	}
}

// take moves what the cycle tries from a cohort's lots to the book, and returns the lots without it.
func (d *draw) take(c *cohort, lots []lot) []lot {
	parallel.Stretches(len(lots), lotsPerCore, func(start, end int) {
		for i := start; i < end; i++ {
			l := &lots[i]
			if l.due > d.day {
				continue
			}
			deferred := d.deferred.on(l.page)
			l.remove(l.read(d.records), func(r *Row) bool {
				if deferred.has(offsetOf(r.Ref)) {
					return false
				}
				d.book.Take(c.first+c.ages.rank(r.Age), r)
				return true
			})
		}
	})
	return lots
}

// lotsPerCore is the fewest lots that are worth waking another core for.
const lotsPerCore = 256

// A rankedSet is a set of small numbers. Once it is sealed, it says at once how many are below any one.
type rankedSet struct {
	words []uint64
	below []uint32 // by word
	size  int
}

func (s *rankedSet) add(n uint32) {
	for int(n/64) >= len(s.words) {
		s.words = append(s.words, 0)
	}
	s.words[n/64] |= 1 << (n % 64)
	s.size++
}

func (s *rankedSet) seal() {
	s.below = make([]uint32, len(s.words))
	count := 0
	for i, word := range s.words {
		s.below[i] = uint32(count)
		count += bits.OnesCount64(word)
	}
	if count != s.size {
		panic("two open obligations of one cycle have the same age")
	}
}

func (s *rankedSet) rank(n uint32) int {
	return int(s.below[n/64]) + bits.OnesCount64(s.words[n/64]&(1<<(n%64)-1))
}
