package audit

import (
	"math/bits"

	"korvane.example/korvane/protocol"
)

// A tally is a sum for each account, in 128 bits, which no history can overflow.
type tally map[protocol.Account][2]uint64

func (t tally) add(a protocol.Account, amount int64) {
	sum := t[a]
	low, carry := bits.Add64(sum[0], uint64(amount), 0)
	t[a] = [2]uint64{low, sum[1] + uint64(amount>>63) + carry}
}

// uneven returns the lowest account whose sum is not zero, if there is one.
func (t tally) uneven() (lowest protocol.Account, found bool) {
	for a, sum := range t {
		if sum != [2]uint64{} && (!found || a < lowest) {
			lowest = a
			found = true
		}
	}
	return lowest, found
}
