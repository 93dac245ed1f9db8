package intake

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
)

func TestATradeThatSpansTwoStretchesIsCountedInEach(t *testing.T) {
	s := &Shard{records: machine.Memory{}, saved: StretchRows - 3}
	save := func(row Row, part int, lasting bool) {
		s.countInStretch(&row, part, lasting)
		s.saved++
		s.stretch = readStretchCounts(wire.NewReader(s.stretch.append(nil))) // as after a restart
	}
	save(Row{Buyer: 1, Seller: 3}, 0, false)
	for part := range 3 {
		save(Row{Buyer: 1, Seller: 2, TradeID: "T", Shape: 3}, part, true)
	}
	for start, want := range map[uint32][][3]uint32{0: {{0, 1, 0}, {1, 2, 1}}, StretchRows: {{2, 0, 0}}} {
		var got [][3]uint32
		for o := range LastingIn(s.records, 1, start) {
			got = append(got, [3]uint32{uint32(o.Part), o.BuyersBefore, o.SellersBefore})
		}
		if !slices.Equal(got, want) {
			t.Errorf("from %d, the parts and the counts before them are %v, and should be %v", start, got, want)
		}
	}
}
