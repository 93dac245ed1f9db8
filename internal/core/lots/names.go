package lots

import (
	"encoding/binary"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// Members that mix their dates can make hundreds of millions of lots. So a group names each by how it
// differs from the one before. That takes one byte for the next day's lot of the same page.

// A name begins with the lot's count, above these flags.
const (
	otherPage = 1 << iota
	otherDue  // than the next number, or another Repo
	otherWritten
	hasStates
	nameFlagBits = iota
)

// moreStates is set in each of a lot's states but the last.
const moreStates = 1 << 15

// packNames takes the lots of one cycle's obligations, in order of their pages.
func packNames(cycle uint64, lots []lot) []byte {
	b, before := make([]byte, 0, 8*len(lots)), firstName(cycle)
	for i := range lots {
		b = lots[i].appendAfter(b, &before)
		before = lots[i]
	}
	return slices.Clone(b) // It has room to spare, and may be kept for a month.
}

// unpackNames undoes packNames, and reads all that is left.
func unpackNames(r *wire.Reader, cycle uint64) (lots []lot) {
	for l := firstName(cycle); r.Len() > 0 && !r.Failed(); lots = append(lots, l) {
		l.readAfter(r)
	}
	return lots
}

// packLots is packNames for lots that have no records yet, with their data. There may be one for each obligation of a book.
func packLots(cycle uint64, lots []lot) []byte {
	b := wire.AppendBytes(nil, packNames(cycle, lots))
	for i := range lots {
		b = wire.AppendBytes(b, lots[i].data)
	}
	return slices.Clone(b)
}

// unpackLots undoes packLots.
func unpackLots(packed []byte, cycle uint64) []lot {
	r := wire.NewReader(packed)
	lots := unpackNames(wire.NewReader(r.Bytes()), cycle)
	for i := range lots {
		lots[i].data = slices.Clip(r.Bytes())
	}
	return lots
}

func firstName(cycle uint64) lot { return lot{page: protocol.Position{Cycle: cycle}, written: cycle} }

func flagIf(set bool, flag uint64) uint64 {
	if set {
		return flag
	}
	return 0
}

func (l *lot) appendAfter(b []byte, before *lot) []byte {
	flags := flagIf(l.page != before.page, otherPage) | flagIf(l.due != before.due+1 || l.repo != before.repo, otherDue) |
		flagIf(l.written != before.written, otherWritten) | flagIf(len(l.rowStates) > 0, hasStates)
	b = wire.AppendUint(b, uint64(l.count)<<nameFlagBits|flags)
	if flags&otherPage != 0 {
		b = wire.AppendInt(wire.AppendUint(b, l.page.Shard), (int64(l.page.Index)-int64(before.page.Index))/protocol.PagePositions)
	}
	if flags&otherDue != 0 {
		b = l.appendDue(b, before)
	}
	if flags&otherWritten != 0 {
		b = wire.AppendInt(b, int64(l.written-before.written))
	}
	for i, placed := range l.rowStates {
		b = binary.BigEndian.AppendUint16(b, placed|uint16(flagIf(i+1 < len(l.rowStates), moreStates)))
	}
	return b
}

// readAfter undoes appendAfter, and so turns a lot into the next.
func (l *lot) readAfter(r *wire.Reader) {
	head := r.UpTo((protocol.PagePositions+1)<<nameFlagBits - 1)
	l.count = uint16(head >> nameFlagBits)
	if head&otherPage != 0 {
		l.page.Shard = uint16(r.Uint32())
		l.page.Index += uint32(r.Int() * protocol.PagePositions)
	}
	if head&otherDue != 0 {
		l.readDue(r)
	} else {
		l.due++
	}
	if head&otherWritten != 0 {
		l.written += uint64(r.Int())
	}
	l.rowStates = nil
	for more := head&hasStates != 0; more; {
		high := r.Byte()
		placed := uint16(high)<<8 | uint16(r.Byte())
		r.Require(placed&^moreStates < protocol.PagePositions<<stateBits)
		l.rowStates = append(l.rowStates, placed&^moreStates)
		more = placed&moreStates != 0
	}
}
