// Package scatter spreads keys over a table in memory. Members choose keys, and could crowd one
// bucket if they knew the hash. So it is secret and differs in each process, and no answer may depend on it.
package scatter

import "hash/maphash"

var seed = maphash.MakeSeed()

// Hash returns a key's hash in this process.
func Hash(key []byte) uint64 { return maphash.Bytes(seed, key) }
