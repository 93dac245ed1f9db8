//go:build long

package faults

import (
	"fmt"
	"slices"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// wantModified checks that one trade's modification is acknowledged for a cycle, as a version.
func (s *story) wantModified(cycle, version uint64) func([]client.Modified, error) {
	return func(results []client.Modified, err error) {
		s.must(err)
		if r := results[0]; !r.Saved() || r.Cycle != cycle || r.Conditions.Version != version {
			s.failf("version %d for cycle %d is answered with %+v", version, cycle, r)
		}
	}
}

// TestHoldsOutliveRestartsRebuildsAndRetention has one cycle a day. Two firms match trades for a later day. They
// hold one and mark another, which must still count once the trade date is forgotten and three authorities are rebuilt.
func TestHoldsOutliveRestartsRebuildsAndRetention(t *testing.T) {
	t.Parallel()
	g := protocol.DefaultGenesis("holds")
	g.TradeDays, g.Shards = 1, 2
	tellOverDays(t, g, 1, 0, func(s *story) {
		buyer, seller := outsider(1), outsider(2)
		s.issue(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "bonds", Postings: []protocol.Posting{{Member: seller, Asset: "GILT", Amount: 100}}})
		s.issue(protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: "cash", Postings: []protocol.Posting{{Member: buyer, Asset: protocol.CashName, Amount: 100}}})
		match := func(id string, cash uint64) protocol.Obligation {
			trade := s.datedTrade(id, cash, protocol.Timing{SettlementDate: s.Network.Day(8), LastDay: s.Network.Day(10)})
			for _, party := range []*client.Handle{s.as(buyer), s.as(seller)} {
				_, err := party.SendSides(s.ctx, trade.AsSide(0, id))
				s.must(err)
			}
			return trade
		}
		// The buyer cannot pay for both of the first two, and without a mark the dearer would settle.
		dear, urgent, held, abandoned := match("dear", 90), match("urgent", 20), match("held", 30), match("abandoned", 1)
		oldHold := held.Modification(protocol.SellerParty, "first", protocol.Conditions{Hold: true})
		s.must(s.as(seller).SignObligation(&oldHold))
		s.wantAnswer(oldHold, protocol.Answer{Cycle: 1}, client.Pending)

		s.skipTo(2)
		s.wantModified(3, 1)(s.as(buyer).SetUrgent(s.ctx, true, urgent.Identity))
		s.skipTo(7)
		s.wantModified(8, 1)(s.as(buyer).Hold(s.ctx, abandoned.Identity))
		// Only a checkpoint after the retention cut-off has an archived day.
		s.awaitState(s.trade("never sent", s.Network.Day(1), 1), client.Forgotten)
		s.prune()
		for _, id := range authorities[:3] { // No quorum is without one of them.
			s.rebuildWithArchive(nodes{id})
		}
		funding, err := s.as(buyer).Funding(s.ctx, nil)
		s.must(err)
		if funding.OnHold != 2 || funding.Needs[0].Out.Int64() != 90+20+30 {
			s.failf("the forecast is %+v, with %+v", funding, funding.Needs)
		}

		s.skipTo(8)
		s.wantModified(9, 2)(s.as(seller).Release(s.ctx, held.Identity))
		s.wantAnswer(oldHold, protocol.Answer{Cycle: 1}, client.Carried)
		s.skipTo(10)
		var outcomes []string
		for page, err := range s.as(seller).Outcomes(s.ctx, client.Cursor{Cycle: 2}, 10) {
			s.must(err)
			for _, o := range page.Outcomes {
				if slices.Contains([]protocol.Identity{dear.Identity, urgent.Identity, held.Identity, abandoned.Identity}, o.Identity) {
					outcomes = append(outcomes, fmt.Sprintf("%s %d %s %s/%s", o.TradeID, o.Cycle, o.State, o.Reason, o.HeldBy))
				}
			}
		}
		slices.Sort(outcomes)
		want := []string{
			"abandoned 10 rejected HELD/buyer", "abandoned 8 carried /buyer", "dear 10 rejected SHORTFALL/", "dear 8 carried /",
			"held 8 carried /seller", "held 9 settled /", "urgent 8 settled /",
		}
		if !slices.Equal(outcomes, want) {
			s.failf("the feed has %q", outcomes)
		}
	})
}
