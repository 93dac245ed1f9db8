package lots

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// Append encodes a set that a commit has left. It only names the lots.
func (s Set) Append(b []byte) []byte {
	b = s.appendCount(s.turns.append(b))
	for _, g := range s.groups {
		b = append(b, g.packed...)
	}
	return b
}

// Read undoes Append. It reads no record.
func Read(r *wire.Reader) Set {
	return Set{turns: readTurns(r)}.readLots(r, readLot)
}

func (t turns) append(b []byte) []byte {
	return t.call.upTo.Append(wire.AppendUint(wire.AppendUint(t.began.Append(b), t.call.day), t.call.cycle))
}

func readTurns(r *wire.Reader) (t turns) {
	t.began = protocol.ReadPosition(r)
	t.call.day = protocol.Date(r.Uint32())
	t.call.cycle = r.Uint()
	t.call.upTo = protocol.ReadPosition(r)
	return t
}

// AppendFirstVersion is Append for protocol version 1, which lists the conditions apart, and has no other marks.
func (s Set) AppendFirstVersion(b []byte) []byte {
	b = s.appendCount(b)
	for _, g := range s.groups {
		for _, l := range g.unpack() {
			b = l.appendName(b)
		}
	}
	return wire.AppendList(b, s.conditions(), intake.Modification.Append)
}

// conditions lists those of version 1, in order.
func (s Set) conditions() (modified []intake.Modification) {
	for _, g := range s.groups {
		for _, l := range g.unpack() {
			for _, placed := range l.marks {
				offset, conditions := splitMark(placed)
				m := intake.Modification{Ref: l.page, SettlementDate: l.due}
				m.Ref.Index += offset
				m.HeldBy, m.UrgentBy = conditions.conditions()
				modified = append(modified, m)
			}
		}
	}
	slices.SortFunc(modified, func(a, b intake.Modification) int { return a.Ref.Compare(b.Ref) })
	return modified
}

// ReadFirstVersion undoes AppendFirstVersion. It reads the lots that have conditions.
func ReadFirstVersion(r *wire.Reader, records machine.Records) Set {
	s := Set{}.readLots(r, readName)
	modified := intake.ReadModifications(r)
	refOf := func(m intake.Modification) intake.Ref { return m.Ref }
	for _, g := range s.groups {
		for _, l := range g.unpack() {
			if len(onPage(modified, refOf, l.page)) > 0 {
				_, found := records.Get(l.key())
				r.Require(found)
			}
		}
	}
	if r.Failed() {
		return Set{}
	}
	s = s.Modify(records, modified)
	r.Require(slices.Equal(s.conditions(), modified))
	return s
}

func (s Set) appendCount(b []byte) []byte {
	count := 0
	for _, g := range s.groups {
		count += g.lots
	}
	return wire.AppendUint(b, count)
}

func (s Set) readLots(r *wire.Reader, each func(*wire.Reader) lot) Set {
	var lots []lot
	for range r.Count(6) {
		l := each(r)
		r.Require(len(lots) == 0 || compareLots(lots[len(lots)-1], l) < 0)
		if r.Failed() {
			return Set{}
		}
		if len(lots) > 0 && lots[0].page.Cycle < l.page.Cycle {
			s.groups = append(s.groups, newGroup(lots))
			lots = nil
		}
		lots = append(lots, l)
	}
	if len(lots) > 0 {
		s.groups = append(s.groups, newGroup(lots))
	}
	return s
}

func (l *lot) append(b []byte) []byte {
	return wire.AppendList(l.appendName(b), l.marks, func(placed uint16, b []byte) []byte { return wire.AppendUint(b, placed) })
}

func readLot(r *wire.Reader) lot {
	l := readName(r)
	l.marks = wire.List(r, 1, func(r *wire.Reader) uint16 { return uint16(r.UpTo(protocol.PagePositions<<markBits - 1)) })
	return l
}

func (l *lot) appendName(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(l.page.Append(b), l.due), l.count), l.written)
}

func readName(r *wire.Reader) lot {
	l := lot{
		page:    protocol.ReadPosition(r),
		due:     protocol.Date(r.Uint32()),
		count:   uint16(r.UpTo(protocol.PagePositions)),
		written: r.Uint(),
	}
	r.Require(l.count > 0)
	return l
}
