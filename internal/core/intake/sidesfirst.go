package intake

import (
	"cmp"
	"math"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// In version 1 a side has two records: a copy of its row when it is taken, and the answer that it has for good, once it is
// matched or withdrawn. A matched trade has a copy of its earlier side. Unmatched sides are whole in memory, and in each snapshot.

// wholeSides is what version 1 has of its unmatched sides, besides their table.
type wholeSides struct {
	signed  map[rowNumber][]byte
	numbers map[sideKey]rowNumber
}

func (w *wholeSides) add(key sideKey, number rowNumber, signed []byte) {
	w.signed[number] = signed
	w.numbers[key] = number
}

func (w *wholeSides) row(number rowNumber) Row { return readSigned(wire.NewReader(w.signed[number])) }

func (w *wholeSides) remove(net *protocol.Network, number rowNumber) {
	delete(w.numbers, sideKeyOf(net, new(w.row(number))))
	delete(w.signed, number)
}

func (w *wholeSides) append(to []byte, b *unmatchedSides) []byte {
	to = wire.AppendUint(to, b.len())
	for sender := range b.bySender {
		for u := range b.bySender[sender].from(b, SideCursor{}) {
			to = wire.AppendInt(wire.AppendUint(wire.AppendUint(to, u.number), u.signedIn), u.expiresMS)
			to = wire.AppendBytes(wire.AppendBool(to, u.marks&counterpartWithdrawn != 0), w.signed[u.number])
		}
	}
	return to
}

// listedBefore reports whether a snapshot has a side before another.
func (u *unmatchedSide) listedBefore(other *unmatchedSide) bool {
	return u.sender < other.sender || u.sender == other.sender && u.cursor().before(other.cursor())
}

func (w *wholeSides) read(r *wire.Reader, net *protocol.Network, b *unmatchedSides) {
	var sides []unmatchedSide
	for range r.Count(minRowSize) {
		number := rowNumber(r.Uint())
		signedIn := r.Uint32()
		expiresMS := r.Int()
		withdrawn := r.Bool()
		signed := r.Bytes()
		row, err := wire.Parse(signed, readSigned)
		if err != nil || !row.named(net) {
			r.Require(false)
			return
		}
		u := waitingAs(net, &row, slotOf(&row), signedIn)
		u.number = number
		u.expiresMS = expiresMS
		if withdrawn {
			u.marks = counterpartWithdrawn
		}
		r.Require(len(sides) == 0 || sides[len(sides)-1].listedBefore(&u))
		sides = append(sides, u)
		w.add(sideKeyOf(net, &row), number, slices.Clone(signed))
	}
	r.Require(len(w.signed) == len(sides) && len(w.numbers) == len(sides))
	slices.SortFunc(sides, func(a, b unmatchedSide) int { return cmp.Compare(a.number, b.number) })
	for _, u := range sides {
		b.add(u)
	}
}

// carrySidesOver follows the switch from version 1. The signatures in earlier batches cannot be read back, so each side that waits is copied to a record.
func (s *Shard) carrySidesOver() {
	m := &s.matching
	if m.whole == nil || !s.net.LeavesSidesInBatches() {
		return
	}
	carried := newUnmatchedSides() // Its pages are alike at every replica, whenever that last restarted.
	for _, u := range m.unmatched.pages.from(0) {
		row := m.whole.row(u.number)
		s.records.Put(numberKey(keyCarriedSide, uint64(u.number)), m.whole.signed[u.number])
		s.records.Put(sideKeyOf(s.net, &row).record(keySideRow), wire.AppendUint(nil, u.number))
		side := *u
		side.chained = 0
		carried.add(side)
	}
	carried.pages.write(s.records)
	m.unmatched = carried
	m.whole = nil
	_, m.copiedUntil = s.net.Window(s.Open())
	if s.net.Repairs > 0 {
		m.copiedUntil = math.MaxUint32 // The schedule has been further ahead.
	}
}
