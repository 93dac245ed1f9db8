package lots

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
)

// Members that mix their dates, and hold all that waits, can make gigabytes of names and states. So from version 3 a group with many
// has them in a record, which is its catalogue. Memory and snapshots have only what has changed since, and when that is much, a new one is written.

const (
	// A group may keep keptBytes in memory, and one part in changedDivisor of its catalogue's size besides. There is a group
	// for each cycle of two months, and a commit may hold three versions of each.
	keptBytes      = 256
	changedDivisor = 16
	// cataloguedBytes is about the most that one commit writes of those that can wait, so that members cannot have all of them written at once.
	cataloguedBytes = 128 << 20
)

// A catalogue names such a record. It is zero if the group has none.
type catalogue struct {
	written uint64 // the cycle whose commit put it
	size    int
}

// key is that of a lot of the same cycles, cut short.
func (c catalogue) key(group uint64) []byte {
	return wire.AppendUint(binary.BigEndian.AppendUint64([]byte{Key}, c.written), group)
}

// read returns the lots that the catalogue of a cycle's group lists.
func (c catalogue) read(records machine.Records, group uint64) []lot {
	if c.written == 0 {
		return nil
	}
	record, found := records.Get(c.key(group))
	if !found {
		panic(fmt.Sprintf("catalogue %x has no record", c.key(group)))
	}
	return unpackNames(wire.NewReader(record), group)
}

// differences returns the lots in which one sorted list differs from another, each with only the states that differ. A lot that is gone has a count of zero.
func differences(before, after []lot) (changes []lot) {
	if len(before) == 0 {
		return after
	}
	pairUp(before, after, func(old, now *lot) {
		switch {
		case old == nil:
			changes = append(changes, *now)
		case now == nil:
			changes = append(changes, lot{page: old.page, due: old.due, repo: old.repo, written: old.written})
		case old.count != now.count || !slices.Equal(old.rowStates, now.rowStates):
			change, were := *now, old.rowStates.table()
			change.rowStates = nil
			for offset, m := range now.rowStates.table() {
				if m != were[offset] {
					change.rowStates = append(change.rowStates, placeState(uint32(offset), m))
				}
			}
			changes = append(changes, change)
		}
	})
	return changes
}

// amended undoes differences. It may use the memory of the changes.
func amended(before, changes []lot) []lot {
	after := changes
	if len(before) > 0 {
		after = make([]lot, 0, len(before)+len(changes))
		pairUp(before, changes, func(old, change *lot) {
			l := *cmp.Or(change, old)
			if old != nil && change != nil && l.count > 0 {
				l.rowStates = new(slices.Concat(old.rowStates, change.rowStates).table()).rowStates()
			}
			after = append(after, l)
		})
	}
	return slices.DeleteFunc(after, func(l lot) bool { return l.count == 0 })
}

// pairUp visits, in order, the lots of two sorted lists. Where only one has a lot, the other's is nil.
func pairUp(a, b []lot, visit func(a, b *lot)) {
	for len(a)+len(b) > 0 {
		switch {
		case len(b) == 0 || len(a) > 0 && compareLots(a[0], b[0]) < 0:
			visit(&a[0], nil)
			a = a[1:]
		case len(a) == 0 || compareLots(a[0], b[0]) > 0:
			visit(nil, &b[0])
			b = b[1:]
		default:
			visit(&a[0], &b[0])
			a = a[1:]
			b = b[1:]
		}
	}
}

// mostChanged returns how many bytes of changes make a group due for a new catalogue. With twice as many it gets one at once.
func (c catalogue) mostChanged() int { return keptBytes + c.size/changedDivisor }

// renewCatalogues renews, in place, those that are stale, and then those that have changed most.
func (s Set) renewCatalogues(records machine.Records, c Commit) {
	var chosen, changed []int
	for i, g := range s.groups {
		if g.catalogue.written != 0 && c.Stale(g.catalogue.written) {
			chosen = append(chosen, i)
		} else if len(g.packed) > g.catalogue.mostChanged() {
			changed = append(changed, i)
		}
	}
	slices.SortStableFunc(changed, func(i, j int) int {
		a, b := s.groups[i], s.groups[j]
		return cmp.Compare(int64(a.catalogue.size)*int64(len(b.packed)), int64(b.catalogue.size)*int64(len(a.packed)))
	})
	for room := cataloguedBytes; room > 0 && len(changed) > 0; changed = changed[1:] {
		g := s.groups[changed[0]]
		room -= g.catalogue.size + len(g.packed)
		chosen = append(chosen, changed[0])
	}
	parallel.Each(len(chosen), func(n int) { s.groups[chosen[n]] = s.groups[chosen[n]].catalogued(records, c.Cycle) })
}

// catalogued returns the group with a new catalogue, which it puts.
func (g group) catalogued(records machine.Records, cycle uint64) *group {
	names := packNames(g.cycle, g.unpack(records))
	g.catalogue = catalogue{written: cycle, size: len(names)}
	g.packed = nil
	records.Put(g.catalogue.key(g.cycle), names)
	return &g
}
