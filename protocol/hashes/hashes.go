// Package hashes works out the SHA-256 of many short messages at once.
package hashes

import "crypto/sha256"

// SumEach hashes len(sums) messages of one size, which lie back to back in packed.
func SumEach(sums [][32]byte, packed []byte, size int) {
	for i := range sums {
		sums[i] = sha256.Sum256(packed[i*size : (i+1)*size])
	}
}

// SumAll sets sums[i] to the hash of messages[i].
func SumAll(sums [][32]byte, messages [][]byte) {
	for i, message := range messages {
		sums[i] = sha256.Sum256(message)
	}
}
