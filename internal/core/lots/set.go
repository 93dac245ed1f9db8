package lots

import (
	"cmp"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A Set is all the lots. Its zero value is empty.
type Set struct {
	groups []*group // by cycle
	turns  turns
}

// A group is the lots of the obligations that were saved for one cycle. It never changes.
type group struct {
	cycle uint64
	// The lots are in order of page. They are in unwritten if any awaits its commit. Otherwise they are packed as in a snapshot.
	unwritten  []lot
	packed     []byte
	lots, size int
	// These let a cycle pass over the group without a look at its lots.
	firstDue     protocol.Date
	firstWritten uint64
	lastPages    []intake.Ref // of each stretch
}

// newGroup takes lots that are in order of their pages. It returns nil if they are all empty.
func newGroup(lots []lot) *group {
	lots = slices.DeleteFunc(lots, func(l lot) bool { return l.count == 0 })
	if len(lots) == 0 {
		return nil
	}
	g := &group{cycle: lots[0].page.Cycle, lots: len(lots), firstDue: lots[0].due, firstWritten: lots[0].written}
	for i, l := range lots {
		g.size += int(l.count)
		g.firstDue = min(g.firstDue, l.due)
		g.firstWritten = min(g.firstWritten, l.written)
		if i+1 == len(lots) || lots[i+1].page.Shard != l.page.Shard || lots[i+1].page.Index/intake.StretchRows != l.page.Index/intake.StretchRows {
			g.lastPages = append(g.lastPages, l.page)
		}
	}
	if slices.ContainsFunc(lots, func(l lot) bool { return l.data != nil }) {
		g.unwritten = lots
		return g
	}
	g.packed = packNames(lots)
	return g
}

// unpack returns a copy of the group's lots.
func (g *group) unpack() []lot {
	if g == nil {
		return nil
	}
	return unpackNames(wire.NewReader(g.packed), g.cycle, append(make([]lot, 0, g.lots), g.unwritten...))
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
func (s Set) change(wanted func(*group) bool, edit func(index int, lots []lot) []lot) Set {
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
		groups[i] = newGroup(edit(i, groups[i].unpack()))
	})
	s.groups = slices.DeleteFunc(groups, func(g *group) bool { return g == nil })
	return s
}

// with returns a set that has some more lots.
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
			own = append(rest[0].unpack(), own...)
			slices.SortStableFunc(own, func(a, b lot) int { return a.page.Compare(b.page) })
			rest = rest[1:]
		}
		groups = append(groups, newGroup(own))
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
	return s.change(func(g *group) bool { return len(ofCycle(modifications, refOf, g.cycle)) > 0 }, func(_ int, lots []lot) []lot {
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

// Among returns those of some sorted obligations that are in a lot.
func (s Set) Among(records machine.Records, refs []intake.Ref) (found []intake.Ref) {
	itself := func(ref intake.Ref) intake.Ref { return ref }
	for _, g := range s.groups {
		if len(ofCycle(refs, itself, g.cycle)) == 0 {
			continue
		}
		for _, l := range g.unpack() {
			wanted := onPage(refs, itself, l.page)
			if len(wanted) == 0 {
				continue
			}
			for r := range l.rows(l.read(records)) {
				if _, ok := slices.BinarySearchFunc(wanted, r.Ref, intake.Ref.Compare); ok {
					found = append(found, r.Ref)
				}
			}
		}
	}
	slices.SortFunc(found, intake.Ref.Compare)
	return found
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
	s = s.change(func(g *group) bool { return g.unwritten != nil || stale(g.firstWritten) }, func(index int, lots []lot) []lot {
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
