//go:build long

package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// awaitHeadsKept waits until the nodes have left the present end of their group's log with another group.
func (s *story) awaitHeadsKept(ids nodes) {
	height := s.height(ids...)
	s.await("the signed heads to be kept", func() bool {
		return !slices.ContainsFunc(ids, func(id protocol.NodeID) bool {
			kept, _ := strconv.ParseFloat(s.metric(id, "korvane_signed_head_height"), 64)
			return uint64(kept) < height
		})
	})
}

// restoreBackups kills the nodes and gives them their backups. The function that it returns gives some their true data folders again.
func (s *story) restoreBackups(ids nodes) (putBack func(...protocol.NodeID)) {
	folders := func(ids nodes) (all []string) {
		for _, id := range ids {
			for _, process := range s.processes(id) {
				all = append(all, process.DataDir())
			}
		}
		return all
	}
	s.kill(ids...)
	for _, folder := range folders(ids) {
		s.must(errors.Join(os.RemoveAll(folder+".true"), os.Rename(folder, folder+".true")))
	}
	s.each(s.Local.Rollback, ids...)
	return func(some ...protocol.NodeID) {
		s.kill(some...)
		for _, folder := range folders(some) {
			s.must(errors.Join(os.RemoveAll(folder), os.Rename(folder+".true", folder)))
		}
	}
}

func (s *story) awaitStopped(ids nodes, forked bool) {
	s.await(fmt.Sprint(ids, " to stop for want of their group's head"), func() bool {
		return !slices.ContainsFunc(s.infos(ids), func(i client.Info) bool { return i.Signing || i.LackedHeight == 0 || forked && !i.Forked })
	})
}

func (s *story) wantNoAnswer(call func(context.Context) error) {
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	if _, unanswered := errors.AsType[*client.UnansweredError](call(ctx)); !unanswered {
		s.failf("a group that has lost its past answers a member")
	}
}

func (s *story) mintCash(id string, amount uint64) {
	s.issue(protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: id, Postings: []protocol.Posting{{Member: outsider(1), Asset: protocol.CashName, Amount: amount}}})
}

// One operator restores all its replicas, within a cycle, so no receipt has told the council of the deposit that is lost.
// The second time the council is out of reach, and the replicas go on until they have pruned the place where they forked.
func TestALedgerThatIsRestoredFromBackupsStops(t *testing.T) {
	t.Parallel()
	g, program := protocol.DefaultGenesis("restored ledger"), harness.Korvane(t)
	g.CycleMS = day.Milliseconds()
	g.Version = protocol.FirstVersion
	tellQuietlyWith(t, g, localnet.Options{Binary: harness.Build(t, "korvane.example/korvane/test/faults/shortlog"), Relays: true}, 0, func(s *story) {
		wantCash := func(amount uint64) {
			s.await(fmt.Sprint("the member to have ", amount), func() bool {
				held, err := s.as(outsider(1)).Positions(s.ctx, client.Query{})
				s.must(err)
				return held.Cash.Of(protocol.CashName).Available == amount
			})
		}
		s.mintCash("first", 500)
		s.each(s.Local.Backup, reserve...)
		s.mintCash("second", 70)
		s.awaitHeadsKept(reserve)

		putBack := s.restoreBackups(reserve)
		s.each(s.Local.StartNode, reserve...)
		s.awaitStopped(reserve, false)
		s.awaitStatus(program, "reserve/0 (lost history)", func(code int) bool { return code == 3 })
		s.wantNoAnswer(func(ctx context.Context) error {
			_, err := s.as(outsider(1)).Positions(ctx, client.Query{})
			return err
		})
		putBack(reserve[0])
		s.start(reserve[0])
		s.awaitReady(reserve...)
		wantCash(570)

		putBack = s.restoreBackups(reserve)
		s.must(s.Local.Partition(reserve...))
		s.start(reserve...)
		for lost := s.height(reserve...) + 16; slices.Min(s.bases(reserve)) <= lost; {
			s.pad(protocol.ReserveLedger)
		}
		s.Local.Heal()
		s.awaitStopped(reserve, true)
		s.awaitStatus(program, "reserve/0 (other history)", func(code int) bool { return code == 3 })
		putBack(reserve...)
		s.start(reserve...)
		wantCash(570)
	})
}

// The trade is acknowledged, and its cycle is still open.
func TestACouncilThatIsRestoredFromBackupsStopsWithItsWorkers(t *testing.T) {
	t.Parallel()
	g := protocol.DefaultGenesis("restored council")
	tellOverDays(t, g, 1, 0, func(s *story) {
		s.each(s.Local.Backup, authorities...)
		trade := s.trade("acknowledged", s.Network.Day(1), 10)
		s.wantAnswer(trade, protocol.Answer{Cycle: 1}, client.Pending)
		s.awaitHeadsKept(authorities)

		putBack := s.restoreBackups(authorities)
		s.each(s.Local.StartNode, authorities...)
		s.awaitStopped(authorities, false)
		s.wantNoAnswer(func(ctx context.Context) error {
			_, err := s.as(trade.Buyer).Status(ctx, trade.Identity)
			return err
		})
		putBack(authorities[:3]...)
		s.start(authorities[:3]...)
		s.awaitReady(authorities...)
		s.awaitState(trade, client.Pending)
	})
}

func TestOutsidersCanTellThatAllFifteenWentBack(t *testing.T) {
	t.Parallel()
	g, program := protocol.DefaultGenesis("all restored"), harness.Korvane(t)
	g.CycleMS = time.Minute.Milliseconds()
	tellQuietly(t, g, 0, 0, func(s *story) {
		dir := t.TempDir()
		before, after, proof := filepath.Join(dir, "before"), filepath.Join(dir, "after"), filepath.Join(dir, "proof")
		run := func(args ...string) string {
			return s.operate(program, append(args, "--genesis", s.Local.GenesisPath())...)
		}
		s.mintCash("cash", 90)
		s.issue(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "bonds", Postings: []protocol.Posting{{Member: outsider(2), Asset: "GILT", Amount: 9}}})
		s.wantText(run("export", "--history", before), "0 ")
		s.each(s.Local.Pause, everyone...)
		s.each(s.Local.Backup, everyone...)
		s.each(s.Local.Resume, everyone...)

		trade := s.trade("undone", s.Network.Day(1), 10)
		s.wantAnswer(trade, protocol.Answer{Cycle: 1}, client.Pending)
		s.passTime(40 * time.Second)
		s.awaitCycle(1)
		kept, err := s.as(trade.Buyer).Prove(s.ctx, trade.Identity)
		s.must(err)
		s.must(os.WriteFile(proof, kept.Encode(), 0o600))
		confirm := []string{"confirm", proof, "--member", trade.Seller, "--key", s.Local.MemberKeyPath(trade.Seller)}
		s.wantText(run(confirm...), "0 ", "still")
		s.wantText(run("export", "--history", before), "0 ")

		s.restoreBackups(everyone)
		s.start(everyone...)
		s.awaitCycle(1)
		s.wantText(run(confirm...), "3 ", "has lost history")
		s.wantText(run("export", "--history", before), "3 ", "does not extend")
		s.wantText(run("export", "--history", after), "0 ")
		s.wantText(run("audit", "--history", after), "0 ", "PASSED")
		s.wantText(run("audit", "--history", after, "--extends", before), "3 ", "FAILED", "does not extend")
		s.wantText(run("audit", "--history", before), "0 ", "1 settled")
	})
}

// The replicas share a site, and so have heard each other long before their links to the council are made.
func TestARestoredLedgerWaitsForADistantCouncil(t *testing.T) {
	t.Parallel()
	g := protocol.DefaultGenesis("distant council")
	g.CycleMS = day.Milliseconds()
	tellQuietlyWith(t, g, localnet.Options{Binary: harness.Build(t, "korvane.example/korvane/test/faults/shortlog"), RTT: 400 * time.Millisecond}, 0, func(s *story) {
		s.each(s.Local.Backup, reserve...)
		s.mintCash("lost", 70)
		s.awaitHeadsKept(reserve)
		s.restoreBackups(reserve)
		s.each(s.Local.StartNode, reserve...)
		s.awaitStopped(reserve, false)
		for _, id := range reserve {
			if s.logged(id, `msg="caught up"`) > 1 {
				s.failf("%s signed and answered before the council had answered it", id)
			}
		}
	})
}

// The council's audit log has no batches, so only a block can show that this trade is lost.
func TestACouncilThatGoesOnOutOfReachIsFoundOutHoweverFarItGets(t *testing.T) {
	t.Parallel()
	g := protocol.DefaultGenesis("council out of reach")
	g.CycleMS = day.Milliseconds()
	tellQuietlyWith(t, g, localnet.Options{Binary: harness.Build(t, "korvane.example/korvane/test/faults/shortlog"), Relays: true}, 0, func(s *story) {
		s.wantAnswer(s.trade("kept", s.Network.Day(1), 10), protocol.Answer{Cycle: 1}, client.Pending)
		s.each(s.Local.Backup, authorities...)
		s.wantAnswer(s.trade("acknowledged", s.Network.Day(1), 10), protocol.Answer{Cycle: 1}, client.Pending)
		s.awaitHeadsKept(authorities)
		s.restoreBackups(authorities)
		s.must(s.Local.Partition(authorities...))
		s.start(authorities...)
		s.becomeStranger(protocol.Council)
		// The council orders these, and answers none until it has heard a ledger.
		far := s.height(authorities...) + 160
		for giveUp := time.Now().Add(10 * time.Minute); s.height(authorities...) < far; {
			send := s.councilPadding()
			ctx, cancel := context.WithTimeout(s.ctx, 200*time.Millisecond)
			err := send(ctx)
			cancel()
			if _, unanswered := errors.AsType[*client.UnansweredError](err); !unanswered || time.Now().After(giveUp) {
				s.failf("at height %d of %d, a request gets the error %v", s.height(authorities...), far, err)
			}
		}
		if bases := s.bases(authorities); slices.Max(bases) > 1 {
			s.failf("the logs begin at %v before any ledger has answered", bases)
		}
		s.Local.Heal()
		s.awaitStopped(authorities, true)
	})
}

// The fork ends before the head, so the replicas cannot compare hashes there. They can never fetch the true blocks either.
func TestReplicasOnAShortForkAreNotSaidToBeCatchingUp(t *testing.T) {
	t.Parallel()
	g, program := protocol.DefaultGenesis("short fork"), harness.Korvane(t)
	g.CycleMS = day.Milliseconds()
	tellQuietlyWith(t, g, localnet.Options{Binary: harness.Build(t, "korvane.example/korvane/test/faults/shortlog"), Relays: true}, 0, func(s *story) {
		s.each(s.Local.Backup, reserve...)
		for i := range 30 {
			s.mintCash(fmt.Sprint("lost-", i), 1)
		}
		s.awaitHeadsKept(reserve)
		putBack := s.restoreBackups(reserve)
		s.must(s.Local.Partition(reserve...))
		s.start(reserve...)
		s.becomeStranger(protocol.ReserveLedger)
		s.mintCash("forked", 1)
		s.Local.Heal()
		s.awaitStopped(reserve, false)
		putBack(reserve[0])
		s.start(reserve[0])
		s.awaitStatus(program, "reserve/1 (other history)", func(code int) bool { return code == 3 })
	})
}

// Nothing comes between the confirmation and the loss.
func TestAGroupThatGoesBackStraightAfterAConfirmationStops(t *testing.T) {
	t.Parallel()
	tellOverDays(t, protocol.DefaultGenesis("last second"), 1, 0, func(s *story) {
		s.mintCash("first", 1)
		s.wantAnswer(s.trade("first", s.Network.Day(1), 10), protocol.Answer{Cycle: 1}, client.Pending)
		s.awaitHeadsKept(authorities)
		s.each(s.Local.Backup, authorities...)
		trade := s.trade("last", s.Network.Day(1), 10)
		_, err := s.as(trade.Buyer).Submit(s.ctx, trade)
		s.must(err)
		s.restoreBackups(authorities)
		s.each(s.Local.StartNode, authorities...)
		s.awaitStopped(authorities, false)
	})
}

// Only the council processes go back, and they pass a cut-off before the ledgers are in reach.
func TestAForkOfTheCouncilGetsIntoNoWorkerAndNoLedger(t *testing.T) {
	t.Parallel()
	for workers := range 2 {
		t.Run(fmt.Sprint(workers, " workers"), func(t *testing.T) { forkTheCouncil(t, workers) })
	}
}

// lengthenFork has a council that has heard no ledger save a trade, which it does not acknowledge, and then confirm seals up to a height.
// It takes the trade only because a cancellation is in the same call.
func (d *drill) lengthenFork(height uint64) {
	date := d.Network.Day(d.next())
	cancellation := new(d.trade("forked", date, 1)).Cancellation()
	live := d.trade("live", date, 1)
	for d.Network.Shard(&live.Identity) != d.Network.Shard(&cancellation.Identity) {
		live = d.trade(live.TradeID+"+", date, 1)
	}
	buyer := d.as(cancellation.Buyer)
	d.must(errors.Join(buyer.SignObligation(&cancellation), d.as(cancellation.Seller).SignObligation(&cancellation)))
	d.await("the fork to save a trade", func() bool {
		d.wantNoAnswer(func(ctx context.Context) error {
			_, err := buyer.Submit(ctx, cancellation, live)
			return err
		})
		statuses, err := buyer.Status(d.ctx, cancellation.Identity, live.Identity)
		d.must(err)
		return statuses[0].State != client.Unknown && statuses[1].State != client.Unknown
	})
	for last := (protocol.FolderChange{}); last.Number == 0 || d.height(authorities...) < height; {
		next := protocol.FolderChange{Number: last.Number + 1, Name: protocol.Hash{1}}
		_, err := buyer.SealFolder(d.ctx, protocol.FolderID{1}, last, next)
		d.must(err)
		last = next
	}
}

func forkTheCouncil(t *testing.T, workers int) {
	rehearse(t, workers, func(d *drill) {
		s := d.story
		swap := func(change func(dir string) error) {
			s.kill(authorities...)
			for _, id := range authorities {
				s.must(change(s.Local.DataDir(id)))
			}
			s.each(s.Local.StartNode, authorities...)
		}
		swap(func(dir string) error { return os.CopyFS(dir+".old", os.DirFS(dir)) })
		s.awaitReady(authorities...)
		s.awaitState(d.save("true", 100), client.Settled)
		s.settles()
		s.settles()
		s.awaitHeadsKept(authorities)
		end := s.height(authorities...)

		s.must(s.Local.Partition(authorities...))
		swap(func(dir string) error { return errors.Join(os.Rename(dir, dir+".true"), os.Rename(dir+".old", dir)) })
		s.becomeStranger(protocol.Council)
		if workers == 0 {
			d.lengthenFork(end + 10)
		}
		for _, id := range authorities {
			s.await("any worker to refuse the fork", func() bool { return s.logged(id, "history is not that of its council process") >= workers })
		}
		s.Local.Heal()
		s.awaitStopped(authorities, workers == 0)
		swap(func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(dir+".true", dir)) })
		s.awaitReady(authorities...)
		if workers == 0 {
			trade := s.trade("told", s.Network.Day(1), 1)
			_, err := s.as(trade.Buyer).Status(s.ctx, trade.Identity)
			s.wantText(fmt.Sprint(err), string(protocol.LostHistory))
			s.must(s.client.AcceptLoss(protocol.Council))
		}
		s.awaitState(d.save("afterwards", 5), client.Settled)
		d.awaitCash(outsider(2), 105)
		if f := d.auditAll(); f.Saved != 2 {
			s.failf("the history holds %+v", f)
		}
	})
}
