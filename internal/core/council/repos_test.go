package council_test

import (
	"testing"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestARepoThatClosesOnTheSameDayStillNeedsFunding(t *testing.T) {
	for _, day := range []protocol.Date{cast.Today, cast.Today + 2} {
		f := council.NewFunding(cast.New().Net, 0, 0)
		f.Add(&council.Unsettled{Terms: netting.Obligation{Seller: 1, Security: 1, Quantity: 10, Cash: 100}, FirstCycle: 1, SettlementDate: day, Kind: protocol.RepoOpen})
		f.Add(&council.Unsettled{Terms: netting.Obligation{Buyer: 1, Security: 1, Quantity: 10, Cash: 101}, FirstCycle: 1, SettlementDate: day, Kind: protocol.RepoClose})
		days := f.Needs(cast.Today, 0, council.Doubts{}).Days
		if needs := days[len(days)-1]; needs.Day != day || needs.Assets[0].Needed.Int64() != 100 || needs.Assets[1].Needed.Int64() != 0 {
			t.Errorf("on %d the lender needs %+v", day, needs)
		}
	}
}
