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

// change returns a set in which some groups have one more edit.
func (s Set) change(wanted func(index int, g *group) bool, e edit) Set {
	s.groups = slices.Clone(s.groups)
	for i, g := range s.groups {
		if wanted(i, g) {
			s.groups[i] = new(*g)
			s.groups[i].edits = append(slices.Clip(g.edits), e)
		}
	}
	return s
}

// find returns the group of a cycle, or nil.
func (s Set) find(cycle uint64) *group {
	if at, found := slices.BinarySearchFunc(s.groups, cycle, func(g *group, cycle uint64) int { return cmp.Compare(g.cycle, cycle) }); found {
		return s.groups[at]
	}
	return nil
}

// renew returns a set in which the groups of some sorted cycles are made anew, side by side. Before or after, a group may be nil.
func (s Set) renew(cycles []uint64, anew func(index int, g *group) *group) Set {
	groups := make([]*group, len(cycles), len(cycles)+len(s.groups))
	parallel.Each(len(cycles), func(i int) { groups[i] = anew(i, s.find(cycles[i])) })
	for _, g := range s.groups {
		if _, renewed := slices.BinarySearch(cycles, g.cycle); !renewed {
			groups = append(groups, g)
		}
	}
	s.groups = slices.DeleteFunc(groups, func(g *group) bool { return g == nil })
	slices.SortFunc(s.groups, func(a, b *group) int { return cmp.Compare(a.cycle, b.cycle) })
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
func (s Set) Modify(modifications []intake.Modification) Set {
	return s.change(func(_ int, g *group) bool { return len(ofCycle(modifications, modifiedRef, g.cycle)) > 0 }, edit{modifications: modifications})
}

func modifiedRef(m intake.Modification) intake.Ref { return m.Ref }

func modify(records machine.Records, lots []lot, modifications []intake.Modification) {
	for i := range lots {
		l := &lots[i]
		own := onPage(modifications, modifiedRef, l.page)
		if len(own) == 0 {
			continue
		}
		var present pageSet
		for r := range l.rows(l.read(records)) {
			present.add(offsetOf(r.Ref))
		}
		table := l.rowStates.table()
		for _, m := range own {
			if offset := offsetOf(m.Ref); present.has(offset) {
				table[offset] = conditionsState(m.HeldBy, m.UrgentBy)
			}
		}
		l.rowStates = table.rowStates()
	}
}

// A Commit is what one cycle writes.
type Commit struct {
	Cycle uint64
	// Added has the obligations of its book that are to wait for their dates.
	Added []Writer
	// A record is written anew if the cycle that last wrote it is Stale, so that none is ever in cold storage.
	Stale      func(written uint64) bool
	Catalogues bool
}

// Commit returns the set as a cycle's commit leaves it. It puts each group's records as it goes, from several goroutines at once.
func (s Set) Commit(records machine.Records, c Commit) Set {
	var added []lot
	for _, w := range c.Added {
		added = append(added, w.lots...)
	}
	slices.SortStableFunc(added, compareLots)
	var firstCycles []uint64
	for i := range added {
		firstCycles = append(firstCycles, added[i].page.Cycle)
	}
	firstCycles = slices.Compact(firstCycles)
	s = s.renew(firstCycles, func(i int, g *group) *group {
		return g.with(ofCycle(added, func(l lot) intake.Ref { return l.page }, firstCycles[i]))
	})
	var changed []uint64
	for _, g := range s.groups {
		if len(g.unwritten)+len(g.edits) > 0 || c.Stale(g.firstWritten) {
			changed = append(changed, g.cycle)
		}
	}
	s = s.renew(changed, func(_ int, g *group) *group {
		g = g.edited(records, func(lots []lot) []lot { return c.write(records, lots) })
		if c.Catalogues && g != nil && len(g.packed) > 2*g.catalogue.mostChanged() {
			return g.catalogued(records, c.Cycle)
		}
		return g
	})
	if c.Catalogues {
		s.renewCatalogues(records, c)
	}
	return s
}

// write puts the records of a group's lots that are new or stale.
func (c Commit) write(records machine.Records, lots []lot) []lot {
	for i := range lots {
		if l := &lots[i]; l.data == nil && c.Stale(l.written) {
			*l = l.rewritten(l.read(records), c.Cycle)
		}
	}
	lots = join(lots)
	for i := range lots {
		if l := &lots[i]; l.data != nil {
			records.Put(l.key(), l.data)
			l.data = nil
			l.rowStates = slices.Sorted(slices.Values(l.rowStates))
		}
	}
	return lots
}

// DueBefore yields the obligations that are due before a day, in the order of their Refs. Each is valid only until the next.
func (s Set) DueBefore(records machine.Records, day protocol.Date) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		var rows [protocol.PagePositions]Row
		for _, g := range s.groups {
			if g.firstDue.Day >= day {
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
