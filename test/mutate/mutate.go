// Package mutate damages messages, for tests that give them to decoders or send them to real nodes.
package mutate

import (
	"iter"
	"math/rand/v2"
	"slices"

	"korvane.example/korvane/internal/base/wire"
)

// Bytes returns a copy of a message that is damaged in a few places.
func Bytes(random *rand.Rand, b []byte) []byte {
	b = slices.Clone(b)
	for range 1 + random.IntN(3) {
		// The start of a message has most of its structure.
		at := random.IntN(1 + min(len(b), 1<<random.IntN(12)))
		switch way := random.IntN(6); {
		case way == 0:
			b = b[:at]
		case way == 1:
			b = slices.Insert(b, at, wire.AppendUint(nil, ^uint64(0)>>random.IntN(64))...)
		case at == len(b):
			b = append(b, byte(random.Uint32()))
		case way == 2:
			b = slices.Delete(b, at, at+1)
		case way == 3:
			b[at] = []byte{0, 1, 0x7f, 0x80, 0xff}[random.IntN(5)]
		default:
			b[at] ^= 1 << random.IntN(8)
		}
	}
	return b
}

// Each yields every beginning of a message, and every copy in which one byte is a little off, or is at an end of its range.
func Each(b []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for at, was := range b {
			if !yield(slices.Clone(b[:at])) {
				return
			}
			for _, now := range [...]byte{0, was - 1, was + 1, 0x7f, 0xff} {
				damaged := slices.Clone(b)
				damaged[at] = now
				if now != was && !yield(damaged) {
					return
				}
			}
		}
	}
}
