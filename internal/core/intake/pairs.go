package intake

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A pair is what the record of a matched trade adds to the later side's row. It is enough for everything but the trade's
// own proof, so whoever reads a batch need not read the thousands of batches that may have its earlier sides.
type pair struct {
	// Match is that of the later side's answer.
	protocol.Match
	// distance is how far the earlier side's number is below the later one's. It is 0 in version 1, which has a copy of that side instead, and no seal.
	distance rowNumber
	// laterCash is the later side's own.
	laterCash uint64
}

// append leaves out what the later side has too.
func (p *pair) append(b []byte, later *Row) []byte {
	cash, shared := p.Cash, 0
	if cash == later.Cash {
		cash = 0
	}
	for shared < min(len(p.Reference), len(later.Side.Reference)) && p.Reference[shared] == later.Side.Reference[shared] {
		shared++
	}
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(append(b, p.Seal[:]...), p.distance), cash), shared)
	return append(b, p.Reference[shared:]...)
}

func appendPairKey(b []byte, kind byte, first Ref) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(append(b, kind), first.Cycle), first.Index)
}

// pairAt returns the pair that a side completed, and that is saved at a position.
func pairAt(records machine.Records, first Ref, later *Row) pair {
	p, ok := machine.Lookup(records, appendPairKey(make([]byte, 0, 16), keyPair, first), func(r *wire.Reader) (p pair) {
		copy(p.Seal[:], r.Take(len(p.Seal)))
		p.distance = rowNumber(r.Uint())
		p.Cash = r.Uint()
		p.Reference = later.Side.Reference[:r.UpTo(uint64(len(later.Side.Reference)))]
		p.Reference += string(r.Rest())
		return p
	})
	if !ok {
		earlier := copiedEarlierSide(records, first)
		p.Reference = earlier.Side.Reference
		if earlier.Side.From == protocol.SellerParty {
			p.Cash = earlier.Cash
		}
	}
	p.laterCash = later.Cash
	p.Cash = cmp.Or(p.Cash, later.Cash)
	return p
}

func copiedEarlierSide(records machine.Records, first Ref) Row {
	side, ok := machine.Lookup(records, appendPairKey(nil, keyEarlierSide, first), readSigned)
	if !ok {
		panic(fmt.Sprintf("the matched trade at %v has no record of its earlier side", first))
	}
	return side
}

// complete turns a side into the trade that it makes with an earlier one. It keeps its own Side.
func (r *Row) complete(m protocol.Match) {
	r.TradeID = r.Side.SettledID(r.TradeID, m.Reference)
	r.Cash = m.Cash
}

// Complete turns the side that has saved a trade at a position into that trade, and returns the earlier side's reference. The row keeps its own Side.
func (r *Row) Complete(records machine.Records, first Ref) (earlierReference string) {
	return r.completeSaved(records, first).Reference
}

// completeSaved is Complete for any row that has saved a trade.
func (r *Row) completeSaved(records machine.Records, first Ref) (p pair) {
	if r.OneSided() {
		p = pairAt(records, first, r)
		r.complete(p.Match)
	}
	return p
}

// matchAt returns the match in the answer to the side that has saved a trade at a position.
func matchAt(net *protocol.Network, records machine.Records, first Ref, later *Row) protocol.Match {
	p := pairAt(records, first, later)
	if p.distance == 0 {
		p.Seal = new(new(copiedEarlierSide(records, first)).Obligation(net)).Seal()
	}
	return p.Match
}

// signedEarlierSide returns the signed side that was waiting when the row with a number completed the trade at a position.
func signedEarlierSide(records machine.Records, first Ref, later *Row, number rowNumber) (Row, error) {
	p := pairAt(records, first, later)
	if p.distance == 0 {
		return copiedEarlierSide(records, first), nil
	}
	number -= p.distance
	if row, ok := carriedSide(records, number); ok {
		return row, nil
	}
	l, err := loadLayout(records, int(first.Shard), number.batch())
	if err != nil {
		return Row{}, err
	}
	return l.side(records, number.row(), true), nil
}

// makeAPair is [protocol.Obligation.Matches] for rows.
func (s *Shard) makeAPair(a, b *Row) bool {
	return a.Kind == protocol.SideRow && b.Kind == protocol.SideRow && a.Side.From == b.Side.From.Other() && a.sameIdentity(b) && s.mismatch(a, b) == 0
}

// match ends two sides, saves their trade at the later one's place, and returns the later one's answer.
func (s *Shard) match(a *answering, i int, trail *sideTrail, ruling *sideRuling) protocol.Answer {
	m := &s.matching
	row, first := a.batch.row(i), &ruling.opposite.Row
	if !s.makeAPair(first, row) {
		panic(fmt.Sprintf("the side %q is matched with one that does not agree with it", row.Side.Reference))
	}
	answer := protocol.Answer{Cycle: s.Open(), Match: first.Side.MatchFor(row.Cash, first.Cash, ruling.opposite.seal(s.net))}
	earlierAnswer := protocol.Answer{Cycle: s.Open(), Match: row.Side.MatchFor(first.Cash, row.Cash, trail.seal)}
	ref := Ref{Cycle: s.Open(), Index: uint32(s.saved)}
	number, earlierNumber := s.numberOfRow(i), m.unmatched.at(ruling.opposite.handle).number
	if m.whole != nil {
		s.records.Put(appendPairKey(nil, keyEarlierSide, ref), first.appendSigned(nil))
	} else {
		key := appendPairKey(m.screened.scratch[:0], keyPair, ref)
		p := pair{Match: answer.Match, distance: number - earlierNumber}
		m.screened.scratch = p.append(key, row)
		s.records.Put(key, m.screened.scratch[len(key):])
	}

	trade := *row
	trade.complete(answer.Match)
	key := a.key(i)
	if row.TradeID == "" {
		key = new(s.shortKey(&trade))[:]
		ruling.earlier = s.search(&trade, key) // It finds nothing, but another identity may have the short key.
	}
	s.save(a, i, &trade, key, &ruling.earlier)
	for _, side := range [...]*Row{first, row} {
		if side.Side.Marked() {
			s.modify(side, &trade, Ref{Cycle: ref.Cycle, Shard: uint16(s.index), Index: ref.Index}, &a.filing)
		}
	}

	if m.whole != nil {
		s.take(trail, row, number)
		s.end(0, row, answer)
		s.end(ruling.opposite.handle, first, earlierAnswer)
		return answer
	}
	m.screened.relied = true
	s.drop(ruling.opposite.handle)
	if row.TradeID == "" {
		s.take(trail, row, number)
		s.records.Put(numberKey(keyCounterpart, uint64(number)), wire.AppendUint(nil, earlierNumber))
		s.records.Put(numberKey(keyCounterpart, uint64(earlierNumber)), wire.AppendUint(nil, number))
	}
	if _, lasting := s.lastDayIfLasting(row); lasting {
		s.keepSideIfLasting(sideKeyOf(s.net, row), row, answer)
		s.keepSideIfLasting(sideKeyOf(s.net, first), first, earlierAnswer)
	}
	return answer
}

// ReferenceIn returns the reference of one party's side of a matched trade, if that is remembered.
func (s *Shard) ReferenceIn(id *protocol.Identity, party protocol.Party) string {
	row, _ := rowOfIdentity(s.net, id)
	later := s.searchFor(&row).trade
	if later.Side.From == party {
		return later.Side.Reference
	}
	return later.pair.Reference
}
