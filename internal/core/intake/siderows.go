package intake

import (
	"encoding/binary"
	"hash/crc32"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
)

// A signaturePage says where the signatures of a page of rows begin in their batch.
type signaturePage struct{ offset, sum uint32 }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (p signaturePage) append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(wire.AppendUint(b, p.offset), p.sum)
}

func readSignaturePage(r *wire.Reader) signaturePage {
	var sum [crc32.Size]byte
	offset := r.Uint32()
	copy(sum[:], r.Take(len(sum)))
	return signaturePage{offset: offset, sum: binary.BigEndian.Uint32(sum[:])}
}

// fileSides ends a batch's work on sides, and returns as much of the batch as must stay readable.
// If it is the only copy of some side, that is all of it, and its layout is told where the signatures are.
func (s *Shard) fileSides(batch *Prepared, data []byte, l *layout) (readable []byte) {
	s.writeSidePages()
	if !s.matching.screened.relied {
		return data[:l.pages[len(l.pages)-1].offset]
	}
	l.signatures = make([]signaturePage, len(l.pages))
	start, end := len(data), len(data)
	l.signatures[len(l.pages)-1].offset = uint32(end)
	for i := batch.Len() - 1; i >= 0; i-- {
		start -= batch.signatureSize(i)
		if i%pageRows == 0 {
			l.signatures[i/pageRows] = signaturePage{offset: uint32(start), sum: crc32.Checksum(data[start:end], castagnoli)}
			end = start
		}
	}
	return data
}

// side reads a one-sided row, and its signature too if that is wanted.
func (l *layout) side(records machine.Records, number int, signed bool) (row Row) {
	at, before := number/pageRows, 0
	rows := l.rows(records, at, at+1, true)
	for range number % pageRows {
		rows.read(&row)
		before += len(row.signatureBytes())
	}
	rows.read(&row)
	if signed {
		p := l.signatures[at]
		intact := func(data []byte) bool { return crc32.Checksum(data, castagnoli) == p.sum }
		e := machine.Excerpt{Blob: l.blob, Offset: int(p.offset), Size: int(l.signatures[at+1].offset - p.offset), Intact: intact, Recurring: true}
		row.Signatures = signedBy(row.Side.From, records.Read(e)[before:][:len(row.signatureBytes())])
	}
	return row
}

// carriedSide returns a side that has a copy outside its batch: a forward one that was kept, or one that was waiting at the switch from version 1.
func carriedSide(records machine.Records, number rowNumber) (Row, bool) {
	if row, forward := machine.Lookup(records, numberKey(keyForwardRow, uint64(number)), readSigned); forward {
		return row, true
	}
	return machine.Lookup(records, numberKey(keyCarriedSide, uint64(number)), readSigned)
}

// sideInBatch returns the one-sided row with a number, and the cycle for which it was ordered.
func (s *Shard) sideInBatch(number rowNumber, signed bool) (_ Row, cycle uint64) {
	if number.batch() > s.open.last {
		return *s.answering.batch.row(number.row()), s.Open()
	}
	l := s.layouts.get(s.records, s.index, number.batch())
	var w waitingSide
	if !signed && s.matching.recall(s.matching.unmatched.pages.find(number), &w) {
		return w.Row, l.cycle
	}
	return l.side(s.records, number.row(), signed), l.cycle
}

// readWaiting makes w an unmatched side, but for its handle.
func (s *Shard) readWaiting(h handle, w *waitingSide) {
	m := &s.matching
	number := m.unmatched.at(h).number
	if m.whole != nil {
		w.Row = m.whole.row(number)
		return
	}
	if m.recall(h, w) {
		return
	}
	row, ok := carriedSide(s.records, number)
	if !ok {
		row, _ = s.sideInBatch(number, true)
	}
	w.Row = row
}
