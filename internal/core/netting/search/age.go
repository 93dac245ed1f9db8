package search

import "slices"

// favourOlder lets age break ties among the payments of each member that has
// been short of cash: a left-out entry takes the place of a younger one of equal value,
// wherever the funds allow.
func (s *solver) favourOlder() {
	t := tieBreaker{solver: s}
	s.look(int(s.members))
	for a, wasShort := range s.wanting[:s.members] {
		if wasShort {
			t.breakTies(int32(a))
		}
	}
}

// A tieBreaker holds the buffers that one account after another reuses.
type tieBreaker struct {
	*solver
	left  []int32
	links []link
}

// A link chains kept entries that tie, youngest first. Position 0 ends a chain.
type link struct{ entry, next int32 }

// breakTies offers each of an account's left-out debits, oldest first, a window
// of the youngest kept debits that it ties with.
func (t *tieBreaker) breakTies(a int32) {
	debits, out := t.debits(a), int(t.standings[a].debitsOut)
	if out == 0 || out == len(debits) {
		return
	}
	// Few entries tie, so a sieve on value spares the map most of them.
	values := newSieve(out)
	t.look(2 * len(debits))
	t.left = t.left[:0]
	t.links = append(t.links[:0], link{entry: -1})
	heads := map[int64]int32{}
	for _, i := range slices.Backward(debits) {
		value := t.entries[i].value()
		if t.out[i] {
			t.left = append(t.left, i)
			values.add(uint64(value))
		} else if values.has(uint64(value)) {
			t.links = append(t.links, link{entry: i, next: heads[value]})
			heads[value] = int32(len(t.links) - 1)
		}
	}
	t.step(len(t.left) + len(t.links))
	for _, i := range t.left {
		key := t.entries[i].value()
		before, at := int32(0), heads[key]
		for n := 0; n < window && at != 0 && t.older(i, t.links[at].entry); n++ {
			kept := t.links[at]
			t.look(4)
			if t.canSwap(i, kept.entry) {
				t.flip(i)
				t.flip(kept.entry)
				if before == 0 {
					heads[key] = kept.next
				} else {
					t.links[before].next = kept.next
				}
				break
			}
			before = at
			at = kept.next
		}
	}
}

// canSwap reports whether entry i can be put back and entry j left out, with no account short.
// They have one buyer or one seller, so no account loses by both changes.
func (s *solver) canSwap(i, j int32) bool {
	for side, in := range &s.entries[i] {
		out := s.entries[j][side]
		paid, lost := in.amount, out.amount
		if in.from == out.from {
			paid -= out.amount
		}
		if in.to == out.to {
			lost -= in.amount
		}
		if s.standings[in.from].level < paid || s.standings[out.to].level < lost {
			return false
		}
	}
	return true
}
