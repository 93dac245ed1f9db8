package search

import (
	"cmp"
	"math/bits"
	"slices"
)

// favourOlderTwins makes sure that of entries with the very same terms, those kept
// are the oldest. That moves no balance, so every lane can see to its own.
func (s *solver) favourOlderTwins() {
	work := make([]meter, len(s.lanes))
	s.each(len(s.lanes), func(l int) {
		suspects := s.mayBeTwins(s.lanes[l].entries)
		work[l].step(int(s.lanes[l].entries.len()))
		work[l].sort(len(suspects))
		// Within a security, the book's order is that of age.
		slices.SortFunc(suspects, func(i, j int32) int {
			a, b := &s.entries[i], &s.entries[j]
			if *a == *b {
				return cmp.Compare(i, j)
			}
			return cmp.Or(cmp.Compare(a.value(), b.value()), cmp.Compare(a[delivery].from, b[delivery].from),
				cmp.Compare(a[delivery].to, b[delivery].to), cmp.Compare(a[delivery].amount, b[delivery].amount))
		})
		for len(suspects) > 0 {
			twins, kept := 0, 0
			for ; twins < len(suspects) && s.entries[suspects[twins]] == s.entries[suspects[0]]; twins++ {
				if !s.out[suspects[twins]] {
					kept++
				}
			}
			for k, i := range suspects[:twins] {
				s.out[i] = k >= kept
			}
			suspects = suspects[twins:]
		}
	})
	s.add(work)
	s.left = nil
}

// mayBeTwins returns every entry that has a twin with the other fate, and a few more.
func (s *solver) mayBeTwins(entries span) []int32 {
	hash := func(i int32) uint64 {
		e := &s.entries[i]
		return uint64(e.value()) + uint64(e[delivery].from)<<40 + uint64(e[delivery].to)<<20
	}
	left := s.appendExcluded(nil, entries)
	if len(left) == 0 {
		return nil
	}
	ofLeft := newSieve(len(left))
	for _, i := range left {
		ofLeft.add(hash(i))
	}
	var kept []int32
	for i := entries.start; i < entries.end; i++ {
		if ofLeft.has(hash(i)) && !s.out[i] {
			kept = append(kept, i)
		}
	}
	// Other hashes for the way back, or the same accidents would happen again.
	ofKept, again := newSieve(len(kept)), func(i int32) uint64 { return bits.RotateLeft64(hash(i), 23) }
	for _, i := range kept {
		ofKept.add(again(i))
	}
	left = slices.DeleteFunc(left, func(i int32) bool { return !ofKept.has(again(i)) })
	ofLeft = newSieve(8 * len(left))
	for _, i := range left {
		ofLeft.add(again(i))
	}
	return append(left, slices.DeleteFunc(kept, func(i int32) bool { return !ofLeft.has(again(i)) })...)
}

// A sieve is a set that may be wrong in saying that it has a number, about once in 50 times.
type sieve struct {
	words []uint64
	shift int
}

func newSieve(size int) (s sieve) {
	s.reset(size)
	return s
}

// reset empties the sieve, and makes it the right size for so many numbers.
func (s *sieve) reset(size int) {
	width := bits.Len(uint(size)) + 6
	s.words = append(s.words[:0], make([]uint64, 1<<width/64)...)
	s.shift = 64 - width
}

func (s sieve) place(n uint64) (word *uint64, bit uint64) {
	h := n * 0x9e3779b97f4a7c15 >> s.shift
	return &s.words[h/64], 1 << (h % 64)
}

func (s sieve) add(n uint64) {
	word, bit := s.place(n)
	*word |= bit
}

func (s sieve) has(n uint64) bool {
	word, bit := s.place(n)
	return *word&bit != 0
}
