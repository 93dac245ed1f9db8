package search

import (
	"slices"
)

// closeRings puts back rings of left-out entries that pass one quantity of one
// security round, if the cash allows. Such a ring needs no bonds, though none of
// it fits alone. One depth-first walk finds rings of any length, and uses each
// entry once.
func (s *solver) closeRings() {
	left, rings := s.excluded(), make([][][]int32, len(s.lanes))
	work := make([]meter, len(s.lanes))
	s.each(len(s.lanes), func(l int) {
		first, _ := slices.BinarySearch(left, s.lanes[l].entries.start)
		end, _ := slices.BinarySearch(left, s.lanes[l].entries.end)
		if !s.swamped(end - first) {
			rings[l] = s.findRings(left[first:end], &work[l])
		}
	})
	s.add(work)
	for _, ring := range slices.Concat(rings...) {
		s.tryRing(ring)
	}
}

func (s *solver) findRings(left []int32, work *meter) (rings [][]int32) {
	work.step(len(left))
	// Few deliveries go on where another ends, so sieves spare the map most of them.
	left = slices.DeleteFunc(slices.Clone(left), func(i int32) bool {
		t := s.entries[i][delivery]
		return s.standings[t.from].creditsOut == 0 || s.standings[t.to].debitsOut == 0
	})
	arrivals, departures := newSieve(len(left)), newSieve(len(left))
	place := func(account int32, quantity int64) uint64 { return uint64(account)<<32 + uint64(quantity) }
	for _, i := range left {
		t := s.entries[i][delivery]
		departures.add(place(t.from, t.amount))
		arrivals.add(place(t.to, t.amount))
	}

	type stop struct {
		account  int32
		quantity int64
	}
	var starts []stop
	onward := map[stop][]int32{} // the deliveries not yet walked, oldest first
	for _, i := range left {
		if t := s.entries[i][delivery]; arrivals.has(place(t.from, t.amount)) && departures.has(place(t.to, t.amount)) {
			from := stop{account: t.from, quantity: t.amount}
			starts = append(starts, from)
			onward[from] = append(onward[from], i)
		}
	}
	work.step(12 * len(starts)) // The walk goes up and down each delivery once, through two maps.
	var path []int32
	depth := map[int32]int{} // by account on the path: where its delivery is
	for _, at := range starts {
		for len(onward[at]) > 0 || len(path) > 0 {
			back := len(path) - 1 // from a dead end
			if next := onward[at]; len(next) > 0 {
				onward[at] = next[1:]
				depth[at.account] = len(path)
				path = append(path, next[0])
				at.account = s.entries[next[0]][delivery].to
				var closed bool
				back, closed = depth[at.account]
				if !closed {
					continue
				}
				rings = append(rings, slices.Clone(path[back:]))
			}
			for _, i := range path[back:] {
				delete(depth, s.entries[i][delivery].from)
			}
			at.account = s.entries[path[back]][delivery].from
			path = path[:back]
		}
	}
	return rings
}

// tryRing puts back a whole ring, unless that leaves a buyer short of cash.
func (s *solver) tryRing(ring []int32) {
	for _, i := range ring {
		s.flip(i)
	}
	if slices.ContainsFunc(ring, func(i int32) bool { return s.short(s.entries[i][payment].from) }) {
		for _, i := range ring {
			s.flip(i)
		}
	}
}
