//go:build long

package faults

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// The council processes, and so the log, run throughout.
func TestAnOutageOfWorkersIsMeasuredAndHoldsADaysLastCut(t *testing.T) {
	t.Parallel()
	tellAlmanac(t, 1, 1, func(a *almanac) {
		hurtWorkers := func(action workload.Action) {
			for _, id := range authorities[:3] {
				a.hurt(action, id, 1)
			}
		}
		a.patiently(a.doBusiness)
		hurtWorkers(workload.Pause)
		a.sleep(3 * time.Second)
		a.letPass(1)
		a.await("five authorities to hold the cut", func() bool {
			return len(slices.DeleteFunc(slices.Clone(authorities), func(id protocol.NodeID) bool { return a.logged(id, "a cut waits") == 0 })) >= 5
		})
		if slices.ContainsFunc(a.infos(authorities), func(info client.Info) bool { return info.ClosedCycle > 0 }) {
			a.failf("the day is cut while no row can be sent")
		}
		hurtWorkers(workload.Resume)
		a.awaitLast(everyone)
		if a.credit == 0 {
			a.failf("the cycle is not called disturbed")
		}
		a.patiently(a.checkEverything)
	})
}

// The trade is new, and its cycle too small for the authorities to have tallied it unasked.
func TestAReleaseCountsInTheTimeThatAnOutageTookFromALastTry(t *testing.T) {
	t.Parallel()
	g := protocol.DefaultGenesis("last try")
	g.CycleMS, g.CarryCycles = 20_000, 0
	tellQuietlyWith(t, g, localnet.Options{Binary: harness.Korvane(t)}, 0, func(s *story) {
		cycle := s.Network.Due(time.Now().Add(14*time.Second)) + 1
		s.await("the cycle to open", func() bool { return s.closed() >= cycle-1 })
		s.issue(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "bonds", Postings: []protocol.Posting{{Member: outsider(2), Asset: "GILT", Amount: 1}}})
		s.issue(protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: "cash", Postings: []protocol.Posting{{Member: outsider(1), Asset: protocol.CashName, Amount: 10}}})
		o := s.trade("held", s.Network.Day(cycle), 10)
		o.MayHold = true
		buyer := s.as(o.Buyer)
		s.must(errors.Join(buyer.SignObligation(&o), s.as(o.Seller).SignObligation(&o)))
		s.wantAnswer(o, protocol.Answer{Cycle: cycle}, client.Pending)
		modify := func(c protocol.Conditions) {
			row := o.Modification(protocol.BuyerParty, fmt.Sprint("version ", c.Version), c)
			s.must(buyer.SignObligation(&row))
			_, err := buyer.Submit(s.ctx, row)
			s.must(err)
		}
		modify(protocol.Conditions{Hold: true})
		s.each(s.Local.Pause, authorities[:3]...)
		s.sleep(8 * time.Second)
		s.each(s.Local.Resume, authorities[:3]...)
		s.sleep(time.Until(s.Network.Cutoff(cycle).Add(time.Second)))
		modify(protocol.Conditions{Version: 1})
		s.await("the trade to end", func() bool {
			statuses, err := buyer.Status(s.ctx, o.Identity)
			return err == nil && (statuses[0].State == client.Settled || statuses[0].State == client.Rejected)
		})
		s.wantAnswer(o, protocol.Answer{Cycle: cycle}, client.Settled)
	})
}
