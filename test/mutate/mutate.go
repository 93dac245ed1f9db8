// Package mutate damages messages, for tests that send them to real nodes.
package mutate

import (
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
