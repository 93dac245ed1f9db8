package council

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

func TestTheDefaultRulesKeepTheCouncilWithinEightGigabytes(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "worst-case-memory", `GB at the worst`, func(t *testing.T) {
		net := cast.New(cast.WithSize(600, 1), cast.WithVenues, cast.DefaultLimits, func(g *protocol.Genesis) {
			defaults := protocol.DefaultGenesis("")
			g.CycleMS = defaults.CycleMS
			g.CarryCycles = defaults.CarryCycles
		}).Net
		if need := WorstMemory(net); need > 8e9 {
			t.Errorf("with a book of %d, the council needs %.1f GB at the worst", fullestBook(net), float64(need)/1e9)
		}
	})
}
