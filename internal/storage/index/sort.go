package index

import (
	"bytes"
	"math/bits"
	"slices"
)

// A Tag stands for a key while keys are sorted. It has no pointers.
type Tag struct {
	Prefix Prefix
	// Place tells its owner where the key is.
	Place uint64
}

// Sort puts tags in the order of their keys. It deals them out by the first bits in which their prefixes differ, so
// keys that end in a hash take two or three passes. It asks for keys only where prefixes are equal. It overwrites spare, which must be no shorter.
func Sort(tags, spare []Tag, keyAt func(place uint64) []byte) {
	var differ Prefix
	for i := range tags {
		differ.high |= tags[i].Prefix.high ^ tags[0].Prefix.high
		differ.low |= tags[i].Prefix.low ^ tags[0].Prefix.low
	}
	const few = 24
	if len(tags) <= few && insertByPrefix(tags) {
		return
	}
	if len(tags) <= few || differ == (Prefix{}) {
		slices.SortFunc(tags, func(a, b Tag) int {
			if order := a.Prefix.Compare(b.Prefix); order != 0 {
				return order
			}
			return bytes.Compare(keyAt(a.Place), keyAt(b.Place))
		})
		return
	}
	shared := uint(bits.LeadingZeros64(differ.high))
	if differ.high == 0 {
		shared += uint(bits.LeadingZeros64(differ.low))
	}
	var next [256]int
	for i := range tags {
		next[tags[i].Prefix.byteAfter(shared)]++
	}
	start := 0
	for digit, count := range next {
		next[digit] = start
		start += count
	}
	for _, tag := range tags {
		digit := tag.Prefix.byteAfter(shared)
		spare[next[digit]] = tag
		next[digit]++
	}
	copy(tags, spare)
	start = 0
	for _, end := range next {
		if end-start > 1 {
			Sort(tags[start:end], spare, keyAt)
		}
		start = end
	}
}

// insertByPrefix sorts a few tags by their prefixes, and reports whether those all differ.
func insertByPrefix(tags []Tag) (distinct bool) {
	distinct = true
	for i := 1; i < len(tags); i++ {
		tag, at := tags[i], i
		for ; at > 0 && tag.Prefix.less(tags[at-1].Prefix); at-- {
			tags[at] = tags[at-1]
		}
		tags[at] = tag
		distinct = distinct && (at == 0 || tags[at-1].Prefix != tag.Prefix)
	}
	return distinct
}

func (p Prefix) less(other Prefix) bool {
	_, borrow := bits.Sub64(p.low, other.low, 0)
	_, borrow = bits.Sub64(p.high, other.high, borrow)
	return borrow != 0
}

// byteAfter returns the eight bits that follow so many.
func (p Prefix) byteAfter(skipped uint) byte {
	if skipped >= 64 {
		return byte(p.low << (skipped - 64) >> 56)
	}
	return byte((p.high<<skipped | p.low>>(64-skipped)) >> 56)
}
