package lots

import (
	"iter"
	"math/bits"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// A pageSet is a set of offsets in a page.
type pageSet [protocol.PagePositions / 64]uint64

func (s *pageSet) has(offset uint32) bool { return s[offset/64]>>(offset%64)&1 != 0 }
func (s *pageSet) add(offset uint32)      { s[offset/64] |= 1 << (offset % 64) }
func (s *pageSet) remove(offset uint32)   { s[offset/64] &^= 1 << (offset % 64) }

// all yields the offsets in order. The one that it has just yielded may be removed.
func (s *pageSet) all() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(64*i + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// Refs is a set of obligations, sorted by page.
type Refs []placedPageSet

type placedPageSet struct {
	page intake.Ref
	pageSet
}

// Add takes an obligation.
func (s *Refs) Add(ref intake.Ref) {
	i := len(*s) - 1
	found := i >= 0 && (*s)[i].page == ref.Page()
	if !found {
		i, found = s.find(ref.Page())
	}
	if !found {
		*s = slices.Insert(*s, i, placedPageSet{page: ref.Page()})
	}
	(*s)[i].add(offsetOf(ref))
}

func (s Refs) find(page intake.Ref) (index int, found bool) {
	return slices.BinarySearchFunc(s, page, func(p placedPageSet, page intake.Ref) int { return p.page.Compare(page) })
}

func (s Refs) on(page intake.Ref) (set pageSet) {
	if i, found := s.find(page); found {
		set = s[i].pageSet
	}
	return set
}

func (s Refs) remove(ref intake.Ref) {
	if i, found := s.find(ref.Page()); found {
		s[i].remove(offsetOf(ref))
	}
}

// all yields the obligations in order. The one that it has just yielded may be removed.
func (s Refs) all() iter.Seq[intake.Ref] {
	return func(yield func(intake.Ref) bool) {
		for i := range s {
			for offset := range s[i].all() {
				ref := s[i].page
				ref.Index += offset
				if !yield(ref) {
					return
				}
			}
		}
	}
}

// Has reports whether an obligation is in the set.
func (s Refs) Has(ref intake.Ref) bool {
	set := s.on(ref.Page())
	return set.has(offsetOf(ref))
}

func (s Refs) len() (count int) {
	for i := range s {
		for _, word := range s[i].pageSet {
			count += bits.OnesCount64(word)
		}
	}
	return count
}

// Append appends the set's encoding.
func (s Refs) Append(b []byte) []byte {
	return wire.AppendList(b, s, func(p placedPageSet, b []byte) []byte {
		b = p.page.Append(b)
		for _, word := range p.pageSet {
			b = wire.AppendUint(b, word)
		}
		return b
	})
}

// ReadRefs undoes Append.
func ReadRefs(r *wire.Reader) Refs {
	return wire.List(r, len(pageSet{}), func(r *wire.Reader) (p placedPageSet) {
		p.page = protocol.ReadPosition(r)
		for i := range p.pageSet {
			p.pageSet[i] = r.Uint()
		}
		return p
	})
}
