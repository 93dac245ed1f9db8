package netting

import (
	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/protocol"
)

// The search ranks by cash, so it would give up a free delivery before anything else. A value of its own would have to come
// from a price, which two members could set. It counts as marked urgent by its seller instead, which wins it no place that the seller could not give it.

// noteFree is given the obligations that are about to be added.
func (t *Tally) noteFree(obligations []Obligation) {
	for i := range obligations {
		if obligations[i].Cash == 0 {
			t.free = append(t.free, uint32(t.length+i))
		}
	}
}

// MarkFree adds, to some sorted marks, the seller's mark of each free delivery that is not struck.
func (t *Tally) MarkFree(urgent []Urgency, struck []uint32) (marked []Urgency) {
	for _, position := range sorted.Without(t.free, struck) {
		mark := Urgency{Position: position, By: protocol.SellerParty}
		for ; len(urgent) > 0 && urgent[0].Position <= position; urgent = urgent[1:] {
			if urgent[0].Position == position {
				mark.By |= urgent[0].By
			} else {
				marked = append(marked, urgent[0])
			}
		}
		marked = append(marked, mark)
	}
	return append(marked, urgent...)
}
