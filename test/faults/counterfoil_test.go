//go:build long

package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// becomeStranger makes the story's client one that has no counterfoil of a group's, and so can be served by a fork.
func (s *story) becomeStranger(g protocol.Group) { s.must(s.client.AcceptLoss(g)) }

func (s *story) awaitGroupStopped(g protocol.Group, ids nodes) {
	s.await("the group to stop for want of a member's block", func() bool {
		return len(slices.DeleteFunc(s.infos(ids), func(i client.Info) bool { return i.Signing || i.LackedHeight == 0 })) > g.Faults()
	})
}

// No ledger runs from before the acknowledgement on, so only the member knows of it.
func TestAMemberStopsACouncilThatHasLostItsTrade(t *testing.T) {
	t.Parallel()
	tellOverDays(t, protocol.DefaultGenesis("counterfoil"), 1, 0, func(s *story) {
		s.wantAnswer(s.trade("kept", s.Network.Day(1), 10), protocol.Answer{Cycle: 1}, client.Pending)
		s.kill(everyone[protocol.Authorities:]...)
		s.each(s.Local.Backup, authorities...)
		lost, next := s.trade("lost", s.Network.Day(1), 10), s.trade("next", s.Network.Day(1), 10)
		s.wantAnswer(lost, protocol.Answer{Cycle: 1}, client.Pending)

		putBack := s.restoreBackups(authorities)
		s.start(authorities...)
		s.await("the group to stop", func() bool {
			s.wantNoAnswer(func(ctx context.Context) error {
				_, err := s.as(next.Buyer).Submit(ctx, next)
				return err
			})
			return len(slices.DeleteFunc(s.infos(authorities), func(i client.Info) bool { return i.LackedHeight == 0 })) > protocol.Council.Faults()
		})
		putBack(authorities...)
		s.start(authorities...)
		s.awaitState(lost, client.Pending)
	})
}

// The whole network restarts, and the ledgers come later. Nothing tells the council that its disks are not backups.
func TestANewlyStartedCouncilAcknowledgesNothingUntilItHearsALedger(t *testing.T) {
	t.Parallel()
	tellOverDays(t, protocol.DefaultGenesis("unheard"), 1, 0, func(s *story) {
		next := s.trade("next", s.Network.Day(1), 10)
		cancellation := new(s.trade("stopped", s.Network.Day(1), 10)).Cancellation()
		s.must(errors.Join(s.as(next.Buyer).SignObligation(&cancellation), s.as(next.Seller).SignObligation(&cancellation)))
		s.kill(everyone...)
		s.start(authorities...)
		s.await("the cancellation to be saved without an answer", func() bool {
			for _, row := range []protocol.Obligation{next, cancellation} {
				s.wantNoAnswer(func(ctx context.Context) error {
					_, err := s.as(next.Buyer).Submit(ctx, row)
					return err
				})
			}
			statuses, err := s.as(next.Buyer).Status(s.ctx, cancellation.Identity)
			s.must(err)
			return statuses[0].State != client.Unknown
		})
		if statuses, err := s.as(next.Buyer).Status(s.ctx, next.Identity); err != nil || statuses[0].State != client.Unknown {
			s.failf("a trade that was turned away has the status %+v (error: %v)", statuses, err)
		}
		first := protocol.FolderChange{Number: 1, Name: protocol.Hash{1}}
		if sealed, err := s.as(next.Buyer).SealFolder(s.ctx, protocol.FolderID{1}, protocol.FolderChange{}, first); err != nil || sealed.Latest != first {
			s.failf("a gateway, which needs its seal to send a hold, gets %+v (error: %v)", sealed, err)
		}

		s.start(reserve[:protocol.ReserveLedger.Quorum()]...)
		s.wantAnswer(next, protocol.Answer{Cycle: 1}, client.Pending)
	})
}

// The council is down throughout, and each command is a process of its own.
func TestALedgerConfirmsNoSecondHistoryToAnIssuersCommands(t *testing.T) {
	t.Parallel()
	g, program := protocol.DefaultGenesis("founded again"), harness.Korvane(t)
	g.CycleMS = day.Milliseconds()
	tellQuietlyWith(t, g, localnet.Options{Binary: program}, 0, func(s *story) {
		mint := func(id string, more ...string) string {
			return s.operate(program, append([]string{"mint", "--genesis", s.Local.GenesisPath(), "--to", outsider(1), "--asset", "CASH", "--amount", "5", "--id", id}, more...)...)
		}
		s.kill(authorities...)
		s.each(s.Local.Backup, reserve...)
		s.wantText(mint("first"), "0 ")

		s.restoreBackups(reserve)
		s.start(reserve...)
		s.wantText(mint("second", "--timeout", "3s"), "", "NOT_READY")
		s.awaitGroupStopped(protocol.ReserveLedger, reserve)

		// Folders from before the first start cannot be told from those of a new network beside a rehearsal's member.
		s.kill(reserve...)
		for _, id := range reserve {
			data := s.Local.DataDir(id)
			s.must(errors.Join(os.RemoveAll(data), os.Remove(filepath.Join(filepath.Dir(data), "founded")), config.MarkFounding(data)))
		}
		s.start(reserve...)
		s.wantText(mint("second"), "", "LOST_HISTORY")
		s.mintCash("a stranger's", 1)
	})
}

// The true replicas are later restored, one at a time, from the very backups on which the drill ran.
func TestADrillsCounterfoilStopsNoReplicaThatJoinedARunningLedger(t *testing.T) {
	t.Parallel()
	g, program := protocol.DefaultGenesis("drill"), harness.Korvane(t)
	g.CycleMS = day.Milliseconds()
	tellQuietlyWith(t, g, localnet.Options{Binary: program}, 0, func(s *story) {
		mint := func(id string) string {
			return s.operate(program, "mint", "--genesis", s.Local.GenesisPath(), "--to", outsider(1), "--asset", "CASH", "--amount", "5", "--id", id, "--timeout", "1m")
		}
		s.kill(authorities...)
		s.each(s.Local.Backup, reserve...)
		s.mintCash("true", 1)
		putBack := s.restoreBackups(reserve)
		s.start(reserve...)
		s.wantText(mint("in the drill"), "0 ")
		putBack(reserve...)
		s.start(reserve...)
		for _, id := range reserve {
			s.awaitReady(reserve...)
			for i := range 3 {
				s.mintCash(fmt.Sprint(id.Index(), "-", i), 1)
			}
			s.restoreBackups(nodes{id})
			s.start(id)
		}
		s.awaitReady(reserve...)
		s.wantText(mint("afterwards"), "", "LOST_HISTORY")
		s.mintCash("it goes on", 1)
	})
}

func TestACouncilConfirmsNoSecondHistoryToAnOperatorsCommands(t *testing.T) {
	t.Parallel()
	g, program := protocol.DefaultGenesis("lost ballot"), harness.Korvane(t)
	g.CycleMS = day.Milliseconds()
	tellQuietlyWith(t, g, localnet.Options{Binary: program}, 0, func(s *story) {
		propose := func(timeout string) string {
			return s.operate(program, "motion", "propose", "--genesis", s.Local.GenesisPath(), "--authority", "0", "--timeout", timeout, "suspend", outsider(1))
		}
		s.kill(localnet.All()[protocol.Authorities:]...)
		s.each(s.Local.Backup, authorities...)
		s.wantText(propose("1m"), "0 ")
		s.restoreBackups(authorities)
		s.start(authorities...)
		if said := propose("15s"); strings.HasPrefix(said, "0 ") {
			s.t.Fatalf("a second history is confirmed: %s", said)
		}
		s.awaitGroupStopped(protocol.Council, authorities)
	})
}
