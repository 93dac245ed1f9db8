//go:build long

package faults

import (
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/tools/status"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/clockshift"
	"korvane.example/korvane/test/harness"
)

// ReserveLedger locks cycle 1 and then loses its power. The council commits, and TitleNet applies the commit.
// The bonds have moved and the cash has not. Nobody is Byzantine.
func TestStatusCallsNoCycleFinalThatALedgerWentDownBeforeApplying(t *testing.T) {
	t.Parallel()
	g := protocol.DefaultGenesis("silent ledger")
	g.CycleMS = day.Milliseconds()
	g.DeadlineMS = time.Hour.Milliseconds()
	tellQuietlyWith(t, g, localnet.Options{Binary: harness.Build(t, clockshift.Program), Relays: true}, 0, func(s *story) {
		s.issue(protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: "cash", Postings: []protocol.Posting{{Member: outsider(1), Asset: protocol.CashName, Amount: 100}}})
		s.issue(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "bonds", Postings: []protocol.Posting{{Member: outsider(2), Asset: "GILT", Amount: 1}}})
		s.wantAnswer(s.trade("first", s.Network.Day(1), 100), protocol.Answer{Cycle: 1}, client.Pending)

		s.cut(titleNet, authorities)
		s.passTime(day)
		s.await("ReserveLedger's receipt", func() bool { return s.step(1).cash == reported })
		s.kill(reserve...)
		s.Local.Heal()
		s.await("TitleNet to apply the commit", func() bool {
			return !slices.ContainsFunc(s.infos(slices.Concat(authorities, titleNet)), func(i client.Info) bool { return i.SettledCycle == 0 })
		})
		if report := status.Take(s.ctx, s.client, 5*time.Second); report.Final > 0 {
			s.failf("by the logs cycle 1 is at %q, and status says:\n%s", s.step(1), report)
		}
	})
}
