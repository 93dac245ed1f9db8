//go:build long

package faults

import (
	"fmt"
	"slices"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

func (s *story) datedTrade(id string, cash uint64, timing protocol.Timing) protocol.Obligation {
	o := s.trade(id, s.Network.Day(1), cash)
	o.Timing = timing
	s.must(s.as(o.Buyer).SignObligation(&o))
	s.must(s.as(o.Seller).SignObligation(&o))
	return o
}

// TestDatedTradesOutliveRestartsRebuildsAndRetention has one cycle a day. Its trades wait, or fail, for longer than their trade date is remembered.
func TestDatedTradesOutliveRestartsRebuildsAndRetention(t *testing.T) {
	t.Parallel()
	g := protocol.DefaultGenesis("dates")
	g.TradeDays, g.Shards = 1, 2
	tellOverDays(t, g, 1, 0, func(s *story) {
		const crowd = 1200
		buyer := outsider(1)
		s.issue(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "bonds", Postings: []protocol.Posting{{Member: outsider(2), Asset: "GILT", Amount: crowd + 9}}})
		s.issue(protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: "cash", Postings: []protocol.Posting{{Member: buyer, Asset: protocol.CashName, Amount: crowd + 90}}})
		later := protocol.Timing{SettlementDate: s.Network.Day(10)}
		waits, cancelled := s.datedTrade("waits", 10, later), s.datedTrade("cancelled", 10, later)
		fails, plain := s.datedTrade("fails", 5000, protocol.Timing{LastDay: s.Network.Day(10)}), s.trade("plain", s.Network.Day(1), 10)
		trades := []protocol.Obligation{waits, cancelled, fails, plain}
		for i := range crowd {
			trades = append(trades, s.datedTrade(fmt.Sprint(i), 1, later))
		}
		_, err := s.as(buyer).Submit(s.ctx, trades...)
		s.must(err)
		first := protocol.Answer{Cycle: 1}
		s.wantAnswer(s.datedTrade("late", 1, protocol.Timing{AcceptByMS: 1}), protocol.Answer{Reason: protocol.TooLate}, client.Unknown)

		s.skipTo(2) // Records belong to the day of their checkpoint, so only a second step makes them old.
		s.skipTo(7)
		s.awaitState(plain, client.Forgotten)
		s.prune()
		s.await("history to move to the authorities' archive folders", func() bool {
			return !slices.ContainsFunc(authorities, func(id protocol.NodeID) bool { return s.logged(id, "moved history") == 0 })
		})
		for _, id := range authorities[:3] { // No quorum is without one of them.
			s.rebuildWithArchive(nodes{id})
		}
		s.wantAnswer(waits, first, client.Waiting)
		s.wantAnswer(fails, first, client.Carried)
		cancellation := cancelled.Cancellation()
		s.must(s.as(cancelled.Buyer).SignObligation(&cancellation))
		s.must(s.as(cancelled.Seller).SignObligation(&cancellation))
		s.wantAnswer(cancellation, protocol.Answer{Cycle: 8}, client.Waiting)

		funding, err := s.as(buyer).Funding(s.ctx, nil)
		s.must(err)
		if funding.Obligations != 1 || len(funding.Later) != 1 || funding.Later[0].Obligations != crowd+1 || funding.Later[0].Needs[0].Out.Int64() != 5000+crowd+10 {
			s.failf("the forecast is %+v", funding)
		}

		s.skipTo(10)
		s.wantAnswer(waits, first, client.Settled)
		s.wantAnswer(fails, first, client.Rejected)
		var outcomes []string
		for page, err := range s.as(buyer).Outcomes(s.ctx, client.Cursor{}, 10) {
			s.must(err)
			for _, o := range page.Outcomes {
				if i := slices.IndexFunc(trades[:3], func(t protocol.Obligation) bool { return t.Identity == o.Identity && t.Terms == o.Terms }); i >= 0 {
					outcomes = append(outcomes, fmt.Sprint(o.TradeID, " ", o.State, " ", o.Cycle))
				}
			}
		}
		slices.Sort(outcomes)
		want := []string{"cancelled rejected 8", "cancelled waiting 1", "fails carried 1", "fails rejected 10", "waits settled 10", "waits waiting 1"}
		if !slices.Equal(outcomes, want) {
			s.failf("the feed has %q", outcomes)
		}
		proof, err := s.as(buyer).Prove(s.ctx, waits.Identity)
		s.must(err)
		proven, err := s.Network.VerifyOutcome(proof)
		s.must(err)
		if proven.Cycle != 10 || proven.Terms != waits.Terms {
			s.failf("the proof shows %+v", proven)
		}
		if figures := s.audited(); figures.Settled != crowd+2 || figures.Rejected != 2 {
			s.failf("the audit finds %+v", figures)
		}
	})
}
