package lots

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// Parts encodes a set that a commit has left. It only names the lots, and shares the names with the set. Version 2 has no catalogues.
func (s Set) Parts(withCatalogues bool) [][]byte {
	head := wire.AppendList(s.turns.append(nil), s.groups, func(g *group, b []byte) []byte {
		b = wire.AppendUint(wire.AppendUint(b, g.cycle), len(g.packed))
		if withCatalogues {
			b = wire.AppendUint(b, g.catalogue.written)
		}
		return b
	})
	parts := append(make([][]byte, 0, 1+len(s.groups)), head)
	for _, g := range s.groups {
		parts = append(parts, g.packed)
	}
	return parts
}

// Read undoes Parts. It reads no records but the catalogues.
func Read(r *wire.Reader, records machine.Records, withCatalogues bool) Set {
	s := Set{turns: readTurns(r)}
	type head struct{ cycle, size, catalogued uint64 }
	heads := wire.List(r, 2, func(r *wire.Reader) (h head) {
		h.cycle = r.Uint()
		h.size = r.UpTo(uint64(r.Len()))
		if withCatalogues {
			h.catalogued = r.Uint()
		}
		return h
	})
	for _, h := range heads {
		read := func(packed []byte) []lot {
			names := wire.NewReader(packed)
			lots := unpackNames(names, h.cycle)
			r.Require(!names.Failed())
			return lots
		}
		c, listed := catalogue{written: h.catalogued}, []lot(nil)
		if c.written != 0 {
			record, found := records.Get(c.key(h.cycle))
			r.Require(found)
			c.size = len(record)
			listed = read(record)
		}
		packed := r.Take(int(h.size))
		lots := amended(listed, read(packed))
		r.Require(len(lots) > 0 && (len(s.groups) == 0 || s.groups[len(s.groups)-1].cycle < h.cycle))
		for i := 1; i < len(lots); i++ {
			r.Require(compareLots(lots[i-1], lots[i]) < 0)
		}
		if r.Failed() {
			return Set{}
		}
		g := c.groupOf(listed, lots)
		r.Require(slices.Equal(g.packed, packed))
		s.groups = append(s.groups, g)
	}
	return s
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

// AppendFirstVersion is Parts for protocol version 1, which lists the conditions apart, and has no other states, and no catalogues.
func (s Set) AppendFirstVersion(b []byte) []byte {
	b = s.appendCount(b)
	for _, g := range s.groups {
		for _, l := range g.unpack(nil) {
			b = l.appendName(b)
		}
	}
	return wire.AppendList(b, s.conditions(), intake.Modification.Append)
}

// conditions lists those of version 1, in order.
func (s Set) conditions() (modified []intake.Modification) {
	for _, g := range s.groups {
		for _, l := range g.unpack(nil) {
			for _, placed := range l.rowStates {
				offset, conditions := splitState(placed)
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
	s := readLots(r)
	modified := intake.ReadModifications(r)
	refOf := func(m intake.Modification) intake.Ref { return m.Ref }
	for _, g := range s.groups {
		for _, l := range g.unpack(nil) {
			if len(onPage(modified, refOf, l.page)) > 0 {
				_, found := records.Get(l.key())
				r.Require(found)
			}
		}
	}
	if r.Failed() {
		return Set{}
	}
	s = s.Modify(modified)
	for i, g := range s.groups {
		s.groups[i] = g.edited(records, func(lots []lot) []lot { return lots })
	}
	r.Require(slices.Equal(s.conditions(), modified))
	return s
}

func (s Set) appendCount(b []byte) []byte {
	count := 0
	for _, g := range s.groups {
		count += len(g.unpack(nil))
	}
	return wire.AppendUint(b, count)
}

func readLots(r *wire.Reader) (s Set) {
	var lots []lot
	for range r.Count(6) {
		l := readName(r)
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
