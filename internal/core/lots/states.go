package lots

import (
	"slices"

	"korvane.example/korvane/protocol"
)

// A rowState is what has become of an obligation in a lot: its conditions, or that it has left. So a
// modification or a cancellation costs two bytes, where writing the lot anew would cost ten thousand.
type rowState uint8

const (
	gone      rowState = 1 << 4
	stateBits          = 5
)

func conditionsState(heldBy, urgentBy protocol.Party) rowState { return rowState(heldBy<<2 | urgentBy) }

func (m rowState) conditions() (heldBy, urgentBy protocol.Party) {
	return protocol.Party(m>>2) & protocol.BothParties, protocol.Party(m) & protocol.BothParties
}

// rowStates lists the states that are not zero, each behind its obligation's offset in the page. A commit sorts them.
type rowStates []uint16

func placeState(offset uint32, m rowState) uint16 { return uint16(offset)<<stateBits | uint16(m) }

func splitState(placed uint16) (offset uint32, _ rowState) {
	return uint32(placed >> stateBits), rowState(placed % (1 << stateBits))
}

// A stateTable has the states by offset.
type stateTable [protocol.PagePositions]rowState

func (list rowStates) table() (table stateTable) {
	for _, placed := range list {
		offset, m := splitState(placed)
		table[offset] = m
	}
	return table
}

func (table *stateTable) rowStates() rowStates {
	list := make(rowStates, 0, len(table))
	for offset, m := range table {
		if m != 0 {
			list = append(list, placeState(uint32(offset), m))
		}
	}
	return slices.Concat(list)
}
