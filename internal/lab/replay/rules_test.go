package replay

import (
	"testing"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

// Each workload has one cycle, and one member is a party to all of it.
func TestTheRulesOfAReplayHaveRoomForEveryTier(t *testing.T) {
	for _, rows := range []int64{40_000, 3_000_000, 30_000_000, 300_000_000} {
		g := protocol.DefaultGenesis("tier")
		SetRules(&g, workload.Spec{}, rows)
		if common := protocol.Divide(g.ObligationTotal, 1, 1).Common; min(common, g.ObligationLimit) < rows*3/2 {
			t.Errorf("%d rows have a limit of %d, and a common half of %d", rows, g.ObligationLimit, common)
		}
	}
}

// The busiest member must have a quarter of its limit to spare, since its rows fall unevenly among the shards.
func TestTheDefaultRulesHaveRoomForAGeneratedCycle(t *testing.T) {
	options := generate.Defaults(generate.Brief)
	options.Cycles = 1
	w, err := generate.Workload(options)
	if err != nil {
		t.Fatal(err)
	}
	g := protocol.DefaultGenesis("defaults")
	if common := protocol.Divide(g.ObligationTotal, len(w.Members), 1).Common; int64(len(w.Trades)) > common {
		t.Errorf("%d rows have a common half of %d", len(w.Trades), common)
	}
	byMember := make([]int64, len(w.Members))
	for _, trade := range w.Trades {
		byMember[trade.Buyer]++
		byMember[trade.Seller]++
	}
	for member, count := range byMember {
		if count > g.ObligationLimit*3/4 {
			t.Errorf("%s is a party to %d, and its limit is %d", w.Members[member], count, g.ObligationLimit)
		}
	}
}
