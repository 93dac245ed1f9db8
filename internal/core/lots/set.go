package lots

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A Set is all the lots. Its zero value is empty.
type Set struct {
	groups []*group // by cycle
	turns  turns
}

// Len returns how many obligations the lots have.
func (s Set) Len() (size int) {
	for _, g := range s.groups {
		size += g.size
	}
	return size
}

// LastPages returns, for each stretch of [intake.StretchRows] obligations, the last page that has a lot.
func (s Set) LastPages() (pages []intake.Ref) {
	for _, g := range s.groups {
		pages = append(pages, g.lastPages...)
	}
	return pages
}

// change returns a set in which some groups are made anew, side by side. edit is given a copy of the lots of each.
func (s Set) change(records machine.Records, wanted func(*group) bool, edit func(index int, lots []lot) []lot) Set {
	var indexes []int
	for i, g := range s.groups {
		if wanted(g) {
			indexes = append(indexes, i)
		}
	}
	if len(indexes) == 0 {
		return s
	}
	groups := slices.Clone(s.groups)
	parallel.Each(len(indexes), func(n int) {
		i := indexes[n]
		groups[i] = groups[i].edited(records, func(lots []lot) []lot { return edit(i, lots) })
	})
	s.groups = slices.DeleteFunc(groups, func(g *group) bool { return g == nil })
	return s
}

// with returns a set that has some more lots, which await their commit.
func (s Set) with(added []lot) Set {
	slices.SortStableFunc(added, compareLots)
	groups, rest := make([]*group, 0, len(s.groups)+1), s.groups
	for len(added) > 0 {
		cycle := added[0].page.Cycle
		own := added[:sort.Search(len(added), func(i int) bool { return added[i].page.Cycle > cycle })]
		added = added[len(own):]
		at, found := slices.BinarySearchFunc(rest, cycle, func(g *group, cycle uint64) int { return cmp.Compare(g.cycle, cycle) })
		groups = append(groups, rest[:at]...)
		rest = rest[at:]
		if found {
			groups = append(groups, rest[0].with(own))
			rest = rest[1:]
		} else {
			groups = append(groups, newGroup(own))
		}
	}
	s.groups = append(groups, rest...)
	return s
}

// between returns the part of a sorted list that is from one position up to another.
func between[T any](list []T, refOf func(T) intake.Ref, from, to intake.Ref) []T {
	list = list[sort.Search(len(list), func(i int) bool { return refOf(list[i]).Compare(from) >= 0 }):]
	return list[:sort.Search(len(list), func(i int) bool { return refOf(list[i]).Compare(to) >= 0 })]
}

func ofCycle[T any](list []T, refOf func(T) intake.Ref, cycle uint64) []T {
	return between(list, refOf, intake.Ref{Cycle: cycle}, intake.Ref{Cycle: cycle + 1})
}

func onPage[T any](list []T, refOf func(T) intake.Ref, page intake.Ref) []T {
	return between(list, refOf, page, intake.Ref{Cycle: page.Cycle, Shard: page.Shard, Index: page.Index + protocol.PagePositions})
}

// Modify gives new conditions to obligations. The modifications are sorted, and one that names nothing in a lot has no effect.
func (s Set) Modify(records machine.Records, modifications []intake.Modification) Set {
	refOf := func(m intake.Modification) intake.Ref { return m.Ref }
	return s.change(records, func(g *group) bool { return len(ofCycle(modifications, refOf, g.cycle)) > 0 }, func(_ int, lots []lot) []lot {
		for i := range lots {
			l := &lots[i]
			own := onPage(modifications, refOf, l.page)
			if len(own) == 0 {
				continue
			}
			var present pageSet
			for r := range l.rows(l.read(records)) {
				present.add(offsetOf(r.Ref))
			}
			table := l.marks.table()
			for _, m := range own {
				if offset := offsetOf(m.Ref); present.has(offset) {
					table[offset] = conditionsMark(m.HeldBy, m.UrgentBy)
				}
			}
			l.marks = table.marks()
		}
		return lots
	})
}

// A Record is what a commit must put in the council's records.
type Record struct{ Key, Value []byte }

// Commit returns the set as a cycle's commit leaves it, with the lots of some writers. It can be read once the records have been put.
// A lot is written anew if the cycle that last wrote it is stale, so that none is ever in cold storage.
func (s Set) Commit(records machine.Records, cycle uint64, writers []Writer, stale func(written uint64) bool) (Set, []Record) {
	var added []lot
	for _, w := range writers {
		added = append(added, w.lots...)
	}
	s = s.with(added)
	written := make([][]Record, len(s.groups))
	s = s.change(records, func(g *group) bool { return g.unwritten != nil || stale(g.firstWritten) }, func(index int, lots []lot) []lot {
		for i := range lots {
			if l := &lots[i]; l.data == nil && stale(l.written) {
				*l = l.rewritten(l.read(records), cycle)
			}
		}
		lots = join(lots)
		for i := range lots {
			if l := &lots[i]; l.data != nil {
				written[index] = append(written[index], Record{Key: l.key(), Value: l.data})
				l.data = nil
				l.marks = slices.Sorted(slices.Values(l.marks))
			}
		}
		return lots
	})
	return s, slices.Concat(written...)
}

// DueBefore yields the obligations that are due before a day, in the order of their Refs. Each is valid only until the next.
func (s Set) DueBefore(records machine.Records, day protocol.Date) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		var rows [protocol.PagePositions]Row
		for _, g := range s.groups {
			if g.firstDue >= day {
				continue
			}
			for lots := slices.DeleteFunc(g.unpack(records), func(l lot) bool { return l.due >= day }); len(lots) > 0; {
				var present pageSet
				for page := lots[0].page; len(lots) > 0 && lots[0].page == page; lots = lots[1:] {
					for r := range lots[0].rows(lots[0].read(records)) {
						present.add(offsetOf(r.Ref))
						rows[offsetOf(r.Ref)] = *r
					}
				}
				for offset := range present.all() {
					if !yield(&rows[offset]) {
						return
					}
				}
			}
		}
	}
}
