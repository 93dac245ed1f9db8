//go:build long

package faults

import (
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// The story's first day stands for a Thursday, whatever the host's is.
func TestAWeekendAndALateHoliday(t *testing.T) {
	t.Parallel()
	g := protocol.DefaultGenesis("calendar")
	g.TradeDays = 1
	tellOverDays(t, g, 0, 0, func(s *story) {
		thursday := s.Network.Day(2)
		on := thursday.AddDays
		s.enactOverNight(1, protocol.SetWeekend{Days: 1<<on(2).Midnight().Weekday() | 1<<on(3).Midnight().Weekday()})
		dated := func(id string, settles protocol.Date) protocol.Obligation {
			o := s.trade(id, thursday, 100)
			o.SettlementDate = settles
			s.must(s.as(o.Buyer).SignObligation(&o))
			s.must(s.as(o.Seller).SignObligation(&o))
			return o
		}
		want := func(by string, reason protocol.Reason, row protocol.Obligation) {
			if row.OneSided() {
				s.must(s.as(by).SignObligation(&row))
			}
			answers, err := s.as(by).Submit(s.ctx, row)
			s.must(err)
			if answers[0].Reason != reason {
				s.failf("%q is answered %q, and not %q", row.TradeID, answers[0].Reason, reason)
			}
		}
		fail, forward := dated("FRIDAY", on(1)), dated("FORWARD", on(8))
		want(outsider(1), protocol.NotASettlementDay, dated("SATURDAY", on(2)))
		want(outsider(1), protocol.OK, fail)
		want(outsider(1), protocol.Unmatched, forward.AsSide(protocol.BuyerParty, "BID"))

		s.enactOverNight(2, protocol.SetHoliday{Day: on(4), Closed: true})
		s.passTo(7) // Tuesday has ended.
		statuses, err := s.as(outsider(1)).Status(s.ctx, fail.Identity)
		s.must(err)
		if got := statuses[0]; got.State != client.Carried || got.TriedUntil != on(6) {
			s.failf("on Wednesday, Friday's fail is %+v", got)
		}
		s.skipTo(9) // So has Thursday.
		s.awaitState(fail, client.Rejected)
		s.awaitState(s.trade("NEVER", thursday, 1), client.Forgotten)
		s.kill(everyone...)
		s.start(everyone...)
		want(outsider(1), protocol.Unmatched, forward.AsSide(protocol.BuyerParty, "BID"))
		want(outsider(2), protocol.OK, forward.AsSide(protocol.SellerParty, "ASK"))
		s.issue(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "bonds", Postings: []protocol.Posting{{Member: outsider(2), Asset: "GILT", Amount: 1}}})
		s.issue(protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: "cash", Postings: []protocol.Posting{{Member: outsider(1), Asset: protocol.CashName, Amount: 100}}})
		s.passTo(10)
		s.awaitState(forward, client.Settled)
		_, err = s.as(outsider(1)).Prove(s.ctx, forward.Identity)
		s.must(err)
		var told []string
		for page, err := range s.as(outsider(1)).Outcomes(s.ctx, client.Cursor{Cycle: 10}, 10) {
			s.must(err)
			for _, o := range page.Outcomes {
				told = append(told, o.TradeID, o.BuyerReference, o.SellerReference)
			}
		}
		if len(told) != 3 || told[0] != "FORWARD" || told[1] != "BID" || told[2] != "ASK" {
			s.failf("the buyer's feed has %q", told)
		}
	})
}

// enactOverNight has the cut of the open cycle, which lasts a day, enact a change.
func (s *story) enactOverNight(cycle uint64, change protocol.Change) {
	motion := protocol.Motion{Lapses: s.Network.Cutoff(cycle + 1).UnixMilli(), Changes: []protocol.Change{change}}
	s.must(s.Local.Approve(s.ctx, s.client, motion, 0, 1, 2, 3, 4))
	s.passTo(cycle)
}

// passTo is skipTo without the restarts.
func (s *story) passTo(cycle uint64) {
	s.passTime(time.Duration(cycle) * day)
	s.awaitCycle(cycle)
}
