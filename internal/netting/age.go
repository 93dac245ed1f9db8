package netting

import "math/bits"

// odd spreads a number over the high bits of their product.
const odd = 0x9e3779b97f4a7c15

// rivals lists, oldest first, every entry whose value equals that of one left
// out, and a few others. Age has no ties to break among the rest.
func (s *search) rivals() []int32 {
	left := s.leftOut()
	width := bits.Len(uint(len(left))) + 6
	seen := make([]uint64, 1<<width/64)
	hash := func(i int32) uint64 { return uint64(s.entries[i].value()) * odd >> (64 - width) }
	for _, i := range left {
		seen[hash(i)/64] |= 1 << (hash(i) % 64)
	}
	rivals := make([]int32, 0, 2*len(left))
	for i := range int32(len(s.entries)) {
		if h := hash(i); seen[h/64]>>(h%64)&1 != 0 {
			rivals = append(rivals, i)
		}
	}
	return rivals
}

// A likeness says which entries of equal value favourOlder compares.
type likeness int

const (
	sameBuyer  likeness = iota
	sameSeller          // and the same security
	sameTerms
)

// hash is equal for entries that are alike.
func (l likeness) hash(e *entry) uint64 {
	var shared uint64
	switch l {
	case sameBuyer:
		shared = uint64(e[payment].from)
	case sameSeller:
		shared = uint64(e[delivery].from)
	case sameTerms:
		shared = uint64(e[delivery].from)<<32 + uint64(e[delivery].to) + uint64(e[delivery].amount)*odd
	}
	h := shared*odd + uint64(e.value())
	return (h ^ h>>32) * odd
}

func (l likeness) alike(e, f *entry) bool {
	switch l {
	case sameBuyer:
		return e.value() == f.value() && e[payment].from == f[payment].from
	case sameSeller:
		return e.value() == f.value() && e[delivery].from == f[delivery].from
	}
	return *e == *f
}

// favourOlder swaps a left-out entry for a like and younger one that is kept,
// wherever the funds allow. It looks at a window of the youngest for each.
func (s *search) favourOlder(rivals []int32, l likeness) {
	// A hash table chains the kept entries, youngest first, but only in buckets
	// that a left-out entry has opened. Position 0 is a bucket that none has,
	// and position 1 ends every chain.
	type link struct{ entry, next int32 }
	left, links := s.leftOut(), []link{{}, {entry: -1}}
	width := bits.Len(uint(2*len(left))) + 1
	buckets := make([]int32, 1<<width)
	bucket := func(i int32) *int32 { return &buckets[l.hash(&s.entries[i])>>(64-width)] }
	for _, i := range left {
		*bucket(i) = 1
	}
	for _, j := range rivals {
		if s.out[j] {
			continue
		}
		if head := bucket(j); *head != 0 {
			links = append(links, link{j, *head})
			*head = int32(len(links) - 1)
		}
	}
	for _, i := range left {
		at := bucket(i)
		for n := 0; n < window && links[*at].entry > i; n++ {
			kept := &links[*at]
			if l.alike(&s.entries[i], &s.entries[kept.entry]) && s.swap(i, kept.entry) {
				*at = kept.next
				break
			}
			at = &kept.next
		}
	}
}

// swap puts back entry i and leaves out entry j, unless that makes an account short.
func (s *search) swap(i, j int32) bool {
	s.flip(i)
	s.flip(j)
	in, out := &s.entries[i], &s.entries[j]
	if s.short(in[payment].from) || s.short(in[delivery].from) || s.short(out[payment].to) || s.short(out[delivery].to) {
		s.flip(i)
		s.flip(j)
		return false
	}
	return true
}
