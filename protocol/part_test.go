package protocol

import (
	"bytes"
	"testing"
)

// Encode works in pieces of 65,536 legs.
func TestALargePartIsEncodedAsASmallOneIs(t *testing.T) {
	legs := make([]Leg, 2<<16+1)
	for i := range legs {
		legs[i] = Leg{Account: AccountOf(Member(i%600), Asset(i/600)), Amount: int64(i*i) - 1e9}
	}
	for _, count := range []int{0, 1, 1 << 16, 1<<16 + 1, len(legs)} {
		part := Part{Legs: legs[:count], Cover: legs[count:]}
		if !bytes.Equal(part.Encode(), part.Append(nil)) {
			t.Errorf("a part of %d legs has two encodings", count)
		}
	}
}
