//go:build long

package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// An aging is a drill whose network was founded some days ago. Its clocks begin there, and reach the real time as its last day ends.
type aging struct {
	*drill
	days, today int
	cyclesADay  int
	// replays sends again all that was once confirmed.
	replays []func()
}

const ownResults = "--results results --results-key auditor/member.key"

func age(t testing.TB, g protocol.Genesis, o localnet.Options, days, cyclesADay int, plot func(*aging)) {
	g.CycleMS, g.DeadlineMS = day.Milliseconds()/int64(cyclesADay), day.Milliseconds()
	a := &aging{drill: &drill{program: harness.Korvane(t), dir: harness.Dir(t)}, days: days, cyclesADay: cyclesADay}
	half := time.Duration(g.CycleMS) * time.Millisecond / 2
	tellFrom(t, g, o, half, time.Duration(days)*day-half, func(s *story) {
		a.story = s
		a.korvane("keygen --dir auditor --member auditor")
		plot(a)
	})
}

// endDay lets a day pass. The last ends just after a cut-off, and the others half a cycle after one.
func (a *aging) endDay() {
	a.today++
	half := day / time.Duration(2*a.cyclesADay)
	offset := min(0, half-time.Duration(a.days-a.today)*day)
	a.client.Close()
	a.client = client.New(a.Network, client.ClockOffset(offset))
	a.must(a.clocks.Set(offset, offset+time.Duration(a.days)*day-half, everyone...))
	a.await("the day to end", func() bool {
		return !slices.ContainsFunc(a.infos(everyone), func(i client.Info) bool { return i.SettledCycle < uint64(a.today*a.cyclesADay) })
	})
}

func (a *aging) path(name string) string { return filepath.Join(a.dir, name) }

// exportDay exports until the history has a new closing state of each state machine.
func (a *aging) exportDay() {
	closings := func() (counts []int) {
		folder, _ := daily.List(a.path("history")) // At first there is none.
		for _, g := range protocol.Groups {
			for _, name := range auditlog.Names(a.Network, g) {
				counts = append(counts, len(folder.Log(name).Closings))
			}
		}
		return counts
	}
	before := closings()
	a.await("the day's closing states", func() bool {
		_, err := audit.ExportNew(a.ctx, a.client, client.Addition{To: a.path("history")}, audit.AllParts(a.Local.GenesisPath()), hung, nil)
		a.must(err)
		for i, count := range closings() {
			if count == before[i] {
				return false
			}
		}
		return true
	})
}

func (a *aging) auditDay() audit.Report {
	return a.audit("history", "--results results --key auditor/member.key")
}

// confirm has something done now, and again at each replay.
func (a *aging) confirm(send func()) {
	send()
	a.replays = append(a.replays, send)
}

// business is one of each thing that must never act twice. It moves 1 + 10 of cash to the seller, and leaves a forward trade open.
func (a *aging) business() {
	name, date := fmt.Sprint("day-", a.today), a.Network.Day(uint64(a.today*a.cyclesADay+1))
	a.confirm(func() { a.mintCash(name, 1000) })
	transfer := protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Transfer, From: outsider(1), ID: name, Postings: []protocol.Posting{{Member: outsider(2), Asset: protocol.CashName, Amount: 1}}}
	a.must(a.as(transfer.From).SignTransaction(&transfer))
	a.confirm(func() {
		results, err := a.as(transfer.From).SubmitTransactions(a.ctx, transfer.Ledger, transfer)
		if a.must(err); !results[0].Applied() {
			a.failf("the transfer of %s gets %+v", name, results[0])
		}
	})
	forward := a.trade(name+"-forward", date, 100)
	forward.SettlementDate = a.Network.Day(uint64(a.days * a.cyclesADay)).AddDays(5)
	a.must(a.as(forward.Buyer).SignObligation(&forward))
	a.must(a.as(forward.Seller).SignObligation(&forward))
	for _, o := range []protocol.Obligation{a.trade(name, date, 10), forward} {
		want := protocol.Answer{Cycle: uint64(a.today*a.cyclesADay + 1)}
		a.confirm(func() {
			answers, err := a.as(o.Buyer).Submit(a.ctx, o)
			if a.must(err); answers[0].Answer != want && (o.Dated() || !answers[0].Forgotten()) {
				a.failf("the trade %q gets %+v, and not %+v", o.TradeID, answers[0].Answer, want)
			}
		})
	}
}

// replay sends everything again, and checks that nothing has moved once a later trade has settled.
func (a *aging) replay(after string, fresh int) {
	for _, send := range a.replays {
		send()
	}
	a.awaitState(a.save("after "+after, 5), client.Settled)
	paid := uint64(a.days*11 + fresh*5)
	a.awaitCash(outsider(2), paid)
	a.awaitCash(outsider(1), uint64(a.days)*1000-paid)
}

// hurry has cycles last two seconds from the next cut-off on.
func (a *aging) hurry() {
	m := protocol.Motion{Lapses: time.Now().Add(time.Hour).UnixMilli(), Changes: []protocol.Change{protocol.SetCycle{MS: 2000}}}
	a.must(a.Local.Approve(a.ctx, a.client, m, 0, 1, 2, 3, 4))
}

// recent copies the history without the parts that lie before each audit log's last so many closing states.
func (a *aging) recent(dir string, closings int, groups ...protocol.Group) {
	a.must(os.RemoveAll(a.path(dir)))
	a.must(os.CopyFS(a.path(dir), os.DirFS(a.path("history"))))
	folder, err := daily.List(a.path(dir))
	a.must(err)
	for _, g := range protocol.Groups {
		for _, name := range auditlog.Names(a.Network, g) {
			log := folder.Log(name)
			for _, part := range log.Parts {
				if !slices.Contains(groups, g) || part.After < log.Closings[len(log.Closings)-closings].After {
					a.must(os.Remove(part.Path))
				}
			}
		}
	}
}

func (a *aging) exportNew(groups ...protocol.Group) {
	for _, g := range groups {
		as, key := "authority/0", a.Local.OperatorKeyPath(0)
		if g.IsLedger() {
			as, key = g.String(), a.Local.IssuerKeyPath(g)
		}
		a.korvane("export --daily --genesis %s --history history --as %s --key %s --timeout %v", a.Local.GenesisPath(), as, key, hung)
	}
}

// restoreFromClosingStates restores a quorum from the recent days alone, and the last node with the archive.
func (a *aging) restoreFromClosingStates(heirs []*localnet.Successor, plan string) {
	a.wantText(a.korvane("recover show --genesis %s %s", a.Local.GenesisPath(), plan), plan, "begin at the closing state")
	configs, err := heirs[len(heirs)-1].Configure()
	a.must(err)
	a.korvane("recover restore --archive --timeout %v --history history --config %s %s", hung, strings.Join(configs, " --config "), plan)
	a.restore(heirs, "recent", plan)
}

func TestNothingActsTwiceAfterARebuildOrARecoveryFromAClosingState(t *testing.T) {
	t.Parallel()
	const days, remembered = 9, 6
	g := protocol.DefaultGenesis("ten years")
	g.TradeDays, g.Shards = 1, 2
	age(t, g, localnet.Options{Binary: harness.Build(t, "korvane.example/korvane/test/faults/shortlog"), Workers: 1}, days, 1, func(a *aging) {
		genesis := a.Local.GenesisPath()
		a.issue(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "bonds", Postings: []protocol.Posting{{Member: outsider(2), Asset: "GILT", Amount: 100}}})
		for a.today < days {
			a.business()
			if a.today == days-1 {
				a.hurry()
			}
			a.endDay()
			if a.today == days || a.today%4 == 3 { // The next export makes up for it.
				continue
			}
			a.exportDay()
			if r := a.auditDay(); r.Figures.Settled != uint64(a.today) || r.ClosingStates.Checked == 0 || (r.Start == nil) != (a.today == 1) {
				a.failf("the audit of day %d says %v", a.today, &r)
			}
			a.korvane("audit --genesis %s --history history --ledger reserve --results issuer --key auditor/member.key", genesis)
		}
		a.korvane("export --daily --genesis %s --history history --metrics export.prom", genesis)
		metrics, err := os.ReadFile(a.path("export.prom"))
		a.must(err)
		a.wantText(string(metrics), "# HELP", "korvane_export_timestamp_seconds{")
		a.auditDay()
		a.korvane("export --daily --from-closing-state --genesis %s --history late", genesis)
		a.wantText(a.korvane("audit --genesis %s --history late", genesis), "PASSED", "NOT CHECKED")
		a.refused("give --daily", "export --genesis %s --history history", genesis)

		a.prune()
		for _, round := range []nodes{{authorities[0], titleNet[0], reserve[0]}, {authorities[1], titleNet[1], reserve[1]}, {authorities[2]}} {
			a.rebuildWithArchive(round)
		}
		a.replay("the rebuilds", 1)

		a.awaitLevel(reserve)
		a.kill(reserve...)
		open := a.closed() + 2
		a.await("the council to miss ReserveLedger", func() bool {
			return !slices.ContainsFunc(a.infos(authorities), func(i client.Info) bool { return i.ClosedCycle <= open })
		})
		a.exportNew(protocol.Council, protocol.TitleNet)
		a.korvane("export --history history%s", a.disks("--disk", reserve[2]))
		heirs := a.nominateAll(reserve)
		a.recent("recent", remembered, protocol.Groups[:]...)
		a.refused("give the results", "recover plan --genesis %s --history recent plan.json new", genesis)
		a.korvane("recover plan --genesis %s --history recent %s plan.json new", genesis, ownResults)
		a.recent("own", remembered, protocol.ReserveLedger)
		a.korvane("recover sign --genesis %s --history own --results issuer --results-key auditor/member.key --key %s plan.json", genesis, a.Local.IssuerKeyPath(protocol.ReserveLedger))
		a.enact("recover plan.json")
		a.restoreFromClosingStates(heirs, "plan.json")
		a.replay("the ledger's recovery", 2)

		for _, leftover := range []string{"reserve.blocks", "reserve.heads"} {
			a.must(os.Remove(a.path("history/" + leftover)))
		}
		a.korvane("roster --genesis %s --save %s", genesis, genesis)
		a.awaitLevel(authorities)
		a.kill(authorities...)
		heirs = a.nominateAll(authorities)
		a.korvane("export --history history%s", a.disks("--disk", authorities...))
		a.korvane("recover dismiss --genesis %s dismissal.json", genesis)
		for _, file := range []string{"dismissal.json", "council.json"} {
			a.exportNew(protocol.Ledgers[:]...)
			a.recent("recent", remembered, protocol.Groups[:]...)
			if file == "council.json" {
				a.korvane("recover plan --genesis %s --history recent %s %s new", genesis, ownResults, file)
			}
			for authority := range protocol.Council.Quorum() {
				a.korvane("recover sign --genesis %s --history recent %s --authority %d --key %s %s", genesis, ownResults, authority, a.Local.OperatorKeyPath(authority), file)
			}
			a.korvane("recover order --genesis %s %s", genesis, file)
		}
		a.restoreFromClosingStates(heirs, "council.json")
		a.replay("the council's recovery", 3)

		// A whole export has the old days, which only the nodes that were restored with the archive had.
		a.exportNew(protocol.Groups[:]...)
		saved := a.auditDay().Figures.Saved
		if f := a.auditAll(); f.Settled != days+3 || f.Open != days || len(f.Recoveries) != 2 || f.Saved != saved {
			a.failf("the whole history holds %+v, and the daily one %d trades", f, saved)
		}
	})
}

func TestNothingActsTwiceAfterOldDaysAreDeletedOrABackupIsRestored(t *testing.T) {
	t.Parallel()
	const days, keptDays = 10, 1
	g := protocol.DefaultGenesis("deleted days")
	g.TradeDays, g.Shards = 1, 2
	age(t, g, localnet.Options{Binary: harness.Build(t, "korvane.example/korvane/test/faults/shortlog")}, days, 1, func(a *aging) {
		genesis := a.Local.GenesisPath()
		a.issue(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "bonds", Postings: []protocol.Posting{{Member: outsider(2), Asset: "GILT", Amount: 100}}})
		for a.today < days {
			a.business()
			if a.today == days-1 {
				a.hurry()
			}
			a.endDay()
		}
		a.await("history to move to every archive folder", func() bool {
			return !slices.ContainsFunc(everyone, func(id protocol.NodeID) bool { return a.logged(id, "moved history") == 0 })
		})

		a.korvane("export --daily --from-closing-state --genesis %s --history history", genesis)

		// Each of these starts again on a copy that was made while it ran.
		for _, id := range []protocol.NodeID{authorities[0], reserve[0]} {
			copied := a.path(fmt.Sprint("backup-", int(id)))
			a.wantText(a.korvane("backup --config %s %s", a.Local.ConfigPath(id), copied), "Wrote", "checked")
			a.korvane("may-stop --genesis %s --wait %s", genesis, id)
			a.kill(id)
			a.must(errors.Join(os.RemoveAll(a.Local.DataDir(id)), os.Rename(filepath.Join(copied, "data"), a.Local.DataDir(id))))
		}
		a.refused("Only 2 other nodes", "may-stop --genesis %s %s", genesis, reserve[1])
		a.wantText(a.korvane("may-stop --genesis %s --wait %s", genesis, authorities[1]), "YES", "one more fault")
		a.start(authorities[0], reserve[0])
		a.replay("the backups", 1)

		// A file's age says which days it can have, and these were all written today.
		a.kill(everyone...)
		long := time.Now().Add(-days * day)
		for _, id := range everyone {
			for _, path := range a.files(id, "archive/segments/*") {
				a.must(os.Chtimes(path, long, long))
			}
			a.Local.Configure(id, localnet.NodeOptions{ArchiveDays: keptDays})
		}
		a.start(everyone...)
		a.await("every node to delete its old days, and miss none", func() bool {
			return !slices.ContainsFunc(everyone, func(id protocol.NodeID) bool { return a.logged(id, "deleted old history") == 0 }) &&
				!slices.ContainsFunc(a.infos(everyone), func(i client.Info) bool { return i.MissingArchiveDays > 0 || i.ArchiveDays != keptDays })
		})
		a.replay("the deletion", 2)

		a.prune()
		for _, round := range []nodes{{authorities[0], reserve[0]}, {authorities[1], reserve[1]}, {authorities[2]}} {
			a.kill(round...)
			a.each(a.Local.Wipe, round...)
			a.start(round...)
		}
		a.replay("rebuilds without the old days", 3)
		a.korvane("export --daily --genesis %s --history history", genesis)
		a.wantText(a.korvane("audit --genesis %s --history history", genesis), "PASSED")
	})
}
