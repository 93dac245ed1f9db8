package netting

import (
	"math/bits"
	"slices"
)

// favourOlder lets age break ties among the debits of each account that has
// been short: a left-out entry takes the place of a younger one of equal value,
// wherever the funds allow.
func (s *search) favourOlder() {
	t := tieBreaker{search: s}
	for a, wasShort := range s.wanting {
		if wasShort {
			t.breakTies(int32(a))
		}
	}
}

// favourOlderTwins makes sure that of entries with the very same terms, those
// kept are the oldest.
func (s *search) favourOlderTwins() {
	t := tieBreaker{search: s, twins: true}
	for a := s.members; int(a) < len(s.accounts); a++ {
		t.breakTies(a)
	}
}

// A tieBreaker holds the buffers that one account after another reuses.
type tieBreaker struct {
	*search
	twins bool // whether entries tie only on all their terms, and not on value alone
	left  []int32
	sieve []uint64
	links []link
}

// A link chains kept entries that tie, youngest first. Position 0 ends a chain.
type link struct{ entry, next int32 }

// key is equal for entries that tie.
func (t *tieBreaker) key(i int32) entry {
	if t.twins {
		return t.entries[i]
	}
	return entry{payment: {amount: t.entries[i].value()}}
}

// breakTies offers each of an account's left-out debits, oldest first, a window
// of the youngest kept debits that it ties with.
func (t *tieBreaker) breakTies(a int32) {
	debits, out := t.debits(a), int(t.standings[a].debitsOut)
	if out == 0 || out == len(debits) {
		return
	}
	// Few entries tie, so a sieve on value spares the map most of them.
	width := bits.Len(uint(out)) + 5
	t.sieve = append(t.sieve[:0], make([]uint64, 1<<width/64)...)
	hash := func(i int32) uint64 { return uint64(t.entries[i].value()) * 0x9e3779b97f4a7c15 >> (64 - width) }
	t.left, t.links = t.left[:0], append(t.links[:0], link{entry: -1})
	heads := map[entry]int32{}
	for _, i := range slices.Backward(debits) {
		h := hash(i)
		if t.out[i] {
			t.left = append(t.left, i)
			t.sieve[h/64] |= 1 << (h % 64)
		} else if t.sieve[h/64]>>(h%64)&1 != 0 {
			key := t.key(i)
			t.links = append(t.links, link{i, heads[key]})
			heads[key] = int32(len(t.links) - 1)
		}
	}
	for _, i := range t.left {
		key := t.key(i)
		before, at := int32(0), heads[key]
		for n := 0; n < window && at != 0 && t.older(i, t.links[at].entry); n++ {
			kept := t.links[at]
			if t.swap(i, kept.entry) {
				if before == 0 {
					heads[key] = kept.next
				} else {
					t.links[before].next = kept.next
				}
				break
			}
			before, at = at, kept.next
		}
	}
}

// swap puts back entry i and leaves out entry j, unless that makes an account
// short. They have one buyer or one seller, so no account loses by both changes.
func (s *search) swap(i, j int32) bool {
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
	s.flip(i)
	s.flip(j)
	return true
}
