package intake

import (
	"iter"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// StretchRows is the length of a stretch, which is so many consecutive obligations of one shard and first cycle.
const StretchRows = 1 << 18

// A LastingObligation is all that a feed tells of an obligation whose last day is distant. A feed reads any other from
// its batch, but this one may be open, or may end, long after its batch is archived.
type LastingObligation struct {
	// Row is the whole trade. If it was matched from sides, it has the later one's Side.
	Row
	Index uint32 // of the obligation, in its cycle and shard
	Part  int    // from zero
	// EarlierReference is that of the earlier side, if the trade was matched.
	EarlierReference string
	// These count the obligations of the buyer, the seller and the venue that come before it in its stretch.
	BuyersBefore, SellersBefore, VenuesBefore uint32
}

func (o *LastingObligation) append(b []byte) []byte {
	b = wire.AppendBytes(wire.AppendUint(wire.AppendUint(b, o.Index), o.Part), o.EarlierReference)
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, o.BuyersBefore), o.SellersBefore), o.VenuesBefore)
	return o.Row.append(wire.AppendUint(b, o.TradeDate), o.TradeDate)
}

func readLastingObligation(r *wire.Reader) LastingObligation {
	o := LastingObligation{
		Index:            r.Uint32(),
		Part:             int(r.Uint32()),
		EarlierReference: r.Text(),
		BuyersBefore:     r.Uint32(),
		SellersBefore:    r.Uint32(),
		VenuesBefore:     r.Uint32(),
	}
	date := protocol.Date(r.Uint32())
	newRowReader(r.Rest(), date).read(&o.Row)
	return o
}

func lastingObligationKey(cycle uint64, index, number uint32) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint([]byte{keyInStretch}, cycle), index/StretchRows), number)
}

// LastingIn returns the obligations with distant last days in the stretch that has an index, in order. It reads nothing that is ever archived.
func LastingIn(records machine.Records, cycle uint64, index uint32) iter.Seq[LastingObligation] {
	return func(yield func(LastingObligation) bool) {
		for number := uint32(0); ; number++ {
			o, ok := machine.Lookup(records, lastingObligationKey(cycle, index, number), readLastingObligation)
			if !ok || !yield(o) {
				return
			}
		}
	}
}

// stretchCounts counts the obligations in the stretch that is being filled.
type stretchCounts struct {
	byMember, byVenue counters
	lasting           uint32
}

type counters []uint32

// next returns a counter, and then raises it.
func (c *counters) next(i int) uint32 {
	if i >= len(*c) {
		*c = append(*c, make(counters, i+1-len(*c))...)
	}
	(*c)[i]++
	return (*c)[i] - 1
}

func (c *stretchCounts) append(b []byte) []byte {
	appendCount := func(count uint32, b []byte) []byte { return wire.AppendUint(b, count) }
	return wire.AppendUint(wire.AppendList(wire.AppendList(b, c.byMember, appendCount), c.byVenue, appendCount), c.lasting)
}

func readStretchCounts(r *wire.Reader) stretchCounts {
	return stretchCounts{
		byMember: wire.List(r, 1, (*wire.Reader).Uint32),
		byVenue:  wire.List(r, 1, (*wire.Reader).Uint32),
		lasting:  r.Uint32(),
	}
}

// countInStretch counts the part of a trade that is getting the next position, and records it if the trade is lasting.
func (s *Shard) countInStretch(row *Row, part int, lasting bool) {
	if s.saved%StretchRows == 0 {
		s.stretch = stretchCounts{}
	}
	buyers := s.stretch.byMember.next(int(row.Buyer))
	sellers := s.stretch.byMember.next(int(row.Seller))
	venues := s.stretch.byVenue.next(int(row.Venue))
	if !lasting {
		return
	}
	o := LastingObligation{Row: *row, Index: uint32(s.saved), Part: part, BuyersBefore: buyers, SellersBefore: sellers, VenuesBefore: venues}
	if row.OneSided() {
		o.EarlierReference = pairAt(s.records, Ref{Cycle: s.Open(), Index: uint32(s.saved - part)}, row).Reference
	}
	s.records.Put(lastingObligationKey(s.Open(), o.Index, s.stretch.lasting), o.append(nil))
	s.stretch.lasting++
}
