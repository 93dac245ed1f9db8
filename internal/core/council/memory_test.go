package council

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// TestTheFullestBookOfTheDefaultRulesFitsItsHost shows that the estimate is true.
func TestTheDefaultRulesKeepTheCouncilWithinEightGigabytes(t *testing.T) {
	const host, sidesAndCaches = 8e9, 1.7e9
	net := defaultNetwork()
	if need := WorstMemory(net); need > host-sidesAndCaches {
		t.Errorf("with a book of %d, the council needs %.1f GB at the worst", fullestBook(net), float64(need)/1e9)
	}
}

func defaultNetwork() *protocol.Network {
	return cast.New(cast.WithSize(600, 1), cast.WithVenues, defaultRules).Net
}

func defaultRules(g *protocol.Genesis) {
	cast.DefaultLimits(g)
	defaults := protocol.DefaultGenesis("")
	g.CycleMS = defaults.CycleMS
	g.CarryCycles = defaults.CarryCycles
}
