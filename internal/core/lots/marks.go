package lots

import (
	"slices"

	"korvane.example/korvane/protocol"
)

// A mark is what has become of an obligation in a lot: its conditions, or that it has left. So a
// modification or a cancellation costs two bytes, where writing the lot anew would cost ten thousand.
type mark uint8

const (
	gone     mark = 1 << 4
	markBits      = 5
)

func conditionsMark(heldBy, urgentBy protocol.Party) mark { return mark(heldBy<<2 | urgentBy) }

func (m mark) conditions() (heldBy, urgentBy protocol.Party) {
	return protocol.Party(m>>2) & protocol.BothParties, protocol.Party(m) & protocol.BothParties
}

// marks lists the marks that are not zero, each behind its obligation's offset in the page. A commit sorts them.
type marks []uint16

func placeMark(offset uint32, m mark) uint16 { return uint16(offset)<<markBits | uint16(m) }

func splitMark(placed uint16) (offset uint32, _ mark) {
	return uint32(placed >> markBits), mark(placed % (1 << markBits))
}

// A markTable has the marks by offset.
type markTable [protocol.PagePositions]mark

func (list marks) table() (table markTable) {
	for _, placed := range list {
		offset, m := splitMark(placed)
		table[offset] = m
	}
	return table
}

func (table *markTable) marks() marks {
	list := make(marks, 0, len(table))
	for offset, m := range table {
		if m != 0 {
			list = append(list, placeMark(uint32(offset), m))
		}
	}
	return slices.Concat(list)
}
