// Package hashes works out the SHA-256 of many short messages at once, in the processor's vector lanes if it
// has them. It allocates nothing. From 16 messages of under 500 bytes on, that is several times as fast.
package hashes

import "korvane.example/korvane/internal/base/lanes"

// SumEach hashes len(sums) messages of one size, which lie back to back in packed.
func SumEach(sums [][32]byte, packed []byte, size int) {
	Sum(sums, nil, func(i int) []byte { return packed[i*size : (i+1)*size] })
}

// SumAll sets sums[i] to the hash of messages[i].
func SumAll(sums [][32]byte, messages [][]byte) {
	Sum(sums[:len(messages)], nil, func(i int) []byte { return messages[i] })
}

// Sum sets sums[i] to the hash of the prefix followed by message(i). It asks for each
// message once and in order, and is done with it before the next, so all may use one buffer.
func Sum(sums [][32]byte, prefix []byte, message func(i int) []byte) {
	Build(sums, prefix, func(_ []byte, i int) []byte { return message(i) })
}

// Build is Sum for messages that have yet to be put together. Each is appended to an empty slice, in the place from which it is hashed.
func Build(sums [][32]byte, prefix []byte, appendMessage func(b []byte, i int) []byte) {
	lanes.BestHashing().Sum256(sums, prefix, appendMessage)
}
