package lots

import (
	"iter"
	"math/bits"

	"korvane.example/korvane/protocol"
)

// A pageSet is a set of offsets in a page.
type pageSet [protocol.PagePositions / 64]uint64

func (s *pageSet) has(offset uint32) bool { return s[offset/64]>>(offset%64)&1 != 0 }
func (s *pageSet) add(offset uint32)      { s[offset/64] |= 1 << (offset % 64) }

// all yields the offsets in order.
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
