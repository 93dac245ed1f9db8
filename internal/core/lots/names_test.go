package lots

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

func readPlain(r *wire.Reader) Set { return Read(r, nil, false) }

// The council's WorstMemory allows two bytes for each date of a page, and two for a state.
func TestNamesAreShortAndAreReadBack(t *testing.T) {
	const cycle, pages, dates = 1 << 30, 400, protocol.MaxDays + 1
	random := rand.New(rand.NewPCG(1, 2))
	for _, skipped := range []int{0, 25, 50, 90} {
		var lots []lot
		marked := 0
		for page := range uint32(pages) {
			for day := range dates {
				if random.IntN(100) < skipped {
					continue
				}
				l := lot{
					page: protocol.Position{Cycle: cycle, Shard: uint16(page / 100), Index: page % 100 * protocol.PagePositions},
					due:  protocol.Date(20271215).AddDays(day), count: uint16(1 + random.IntN(7)), written: cycle + uint64(page/7),
				}
				for range random.IntN(3) {
					l.rowStates = append(l.rowStates, placeState(random.Uint32N(protocol.PagePositions), rowState(1+random.IntN(int(gone)))))
					marked++
				}
				lots = append(lots, l)
			}
		}
		encoded := slices.Concat(Set{groups: []*group{newGroup(lots)}}.Parts(false)...)
		if most := 2*pages*dates + 2*marked; len(encoded) > most {
			t.Errorf("with %d%% of the dates skipped, the names take %d bytes, and not %d", skipped, len(encoded), most)
		}
		if read, err := wire.Parse(encoded, readPlain); err != nil || !reflect.DeepEqual(read.groups[0].unpack(nil), lots) {
			t.Errorf("with %d%% of the dates skipped, the names are not read back: %v", skipped, err)
		}
		if _, err := wire.Parse(encoded[:len(encoded)-1], readPlain); err == nil {
			t.Error("names that are cut short are read")
		}
	}
}
