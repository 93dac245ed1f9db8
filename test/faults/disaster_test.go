//go:build long

package faults

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/internal/tools/deploy"
	"korvane.example/korvane/internal/tools/recovery"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// A drill follows the runbook through a disaster, with the shipped program. No deadline passes.
type drill struct {
	*story
	program, dir string
}

func rehearse(t *testing.T, workers int, plot func(*drill)) {
	rehearseWith(t, localnet.Options{Relays: true, Workers: workers}, plot)
}

func rehearseWith(t *testing.T, o localnet.Options, plot func(*drill)) {
	o.Binary = harness.Build(t, harness.DroppingProgram)
	g := protocol.DefaultGenesis("disaster")
	g.CycleMS, g.DeadlineMS, g.Shards = 2000, day.Milliseconds(), 2
	d := &drill{program: harness.Korvane(t), dir: harness.Dir(t)}
	tellQuietlyWith(t, g, o, 0, func(s *story) {
		d.story = s
		d.mintCash("cash", 1000)
		d.issue(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "bonds", Postings: []protocol.Posting{{Member: outsider(2), Asset: "GILT", Amount: 100}}})
		plot(d)
	})
}

// try runs the program in the drill's folder. Its arguments are the words of a line, in which a tilde stands for a space within a word.
func (d *drill) try(format string, args ...any) (stdout, stderr string, code int) {
	words := strings.Fields(fmt.Sprintf(format, args...))
	for i := range words {
		words[i] = strings.ReplaceAll(words[i], "~", " ")
	}
	cmd := exec.CommandContext(d.ctx, d.program, words...)
	var out, errs bytes.Buffer
	cmd.Dir, cmd.Stdout, cmd.Stderr = d.dir, &out, &errs
	_ = cmd.Run() // The exit code says how it ended.
	return out.String(), errs.String(), cmd.ProcessState.ExitCode()
}

func (d *drill) korvane(format string, args ...any) string {
	out, errs, code := d.try(format, args...)
	if code != 0 {
		d.failf("korvane %s exits with %d:\n%s%s", fmt.Sprintf(format, args...), code, out, errs)
	}
	return out
}

func (d *drill) refused(phrase, format string, args ...any) {
	if out, errs, code := d.try(format, args...); code == 0 || !strings.Contains(out+errs, phrase) {
		d.failf("korvane %s exits with %d, and should refuse with %q:\n%s%s", fmt.Sprintf(format, args...), code, phrase, out, errs)
	}
}

// save has a trade acknowledged for the open cycle.
func (d *drill) save(id string, cash uint64) protocol.Obligation {
	o := d.trade(id, d.Network.Day(d.next()), cash)
	answers, err := d.as(o.Buyer).Submit(d.ctx, o)
	if d.must(err); answers[0].Reason != protocol.OK {
		d.failf("trade %q is refused: %s", id, answers[0].Reason)
	}
	return o
}

// disks returns the flag, once for each of the nodes' processes.
func (d *drill) disks(flag string, ids ...protocol.NodeID) (flags string) {
	for _, id := range ids {
		for _, p := range d.processes(id) {
			flags += fmt.Sprintf(" %s %s", flag, filepath.Join(p.DataDir(), "..", "node.toml"))
		}
	}
	return flags
}

// lock has both ledgers lock a trade. The council hears nothing of that from the silent one, so the locks stay.
func (d *drill) lock(id string, cash uint64, silent nodes) protocol.Obligation {
	// A slow authority may yet send the lock of a cycle that has settled, and ask for its receipt.
	d.dropMessages(fmt.Sprint("holding ", d.settled(authorities...)+1), silent...)
	before := d.cash(outsider(1)).Locked
	o := d.save(id, cash)
	d.await("both ledgers to lock the trade", func() bool {
		bonds, err := d.as(o.Seller).Positions(d.ctx, client.Query{})
		d.must(err)
		return bonds.Bonds.Of("GILT").Locked > 0 && d.cash(o.Buyer).Locked >= before+cash
	})
	return o
}

func (d *drill) cash(member string) client.Position {
	held, err := d.as(member).Positions(d.ctx, client.Query{})
	d.must(err)
	return held.Cash.Of(protocol.CashName)
}

func (d *drill) awaitCash(member string, available uint64) {
	d.await(fmt.Sprint(member, " to have ", available), func() bool { return d.cash(member).Available == available })
}

// export adds the parts of running groups to a folder.
func (d *drill) export(dir string, groups ...protocol.Group) {
	for _, g := range groups {
		as, key := "authority/0", d.Local.OperatorKeyPath(0)
		if g.IsLedger() {
			as, key = g.String(), d.Local.IssuerKeyPath(g)
		}
		d.korvane("export --genesis %s --history %s --as %s --key %s --timeout %v", d.Local.GenesisPath(), dir, as, key, hung)
	}
}

func (d *drill) audit(dir, flags string) (report audit.Report) {
	d.must(json.Unmarshal([]byte(d.korvane("audit --genesis %s --history %s --json %s", d.Local.GenesisPath(), dir, flags)), &report))
	return report
}

// awaitLevel waits until all the nodes have applied what any has in its log now.
func (d *drill) awaitLevel(ids nodes) {
	end := d.height(ids...)
	d.await(fmt.Sprint(ids, " to apply block ", end), func() bool {
		return !slices.ContainsFunc(d.infos(ids), func(i client.Info) bool { return i.Applied < end })
	})
}

// awaitHeadSaved waits until a node's disk has a signed head of its group's audit log.
func (d *drill) awaitHeadSaved(id protocol.NodeID) {
	d.await("a signed head to be saved", func() bool {
		file, _ := os.ReadFile(filepath.Join(d.Local.DataDir(id), "heads.slots")) // It may not be there yet.
		return slices.ContainsFunc([][]byte{file[:len(file)/2], file[len(file)/2:]}, func(slot []byte) bool {
			saved := wire.NewReader(wire.NewReader(slot).Bytes())
			saved.Uint() // The slot's number.
			deposits := saved.Chunks()
			return int(id) < len(deposits) && len(deposits[id]) > 0 && deposits[id][0] == 2
		})
	})
}

func TestDrillOneDiskOfEachGroupIsExportedAndAudited(t *testing.T) {
	t.Parallel()
	rehearse(t, 1, func(d *drill) {
		d.awaitState(d.save("settled", 100), client.Settled)
		d.awaitCash(outsider(2), 100)
		d.lock("locked", 30, titleNet)
		survivors := nodes{authorities[3], titleNet[1], reserve[2]}
		d.refused("stop the node first", "export --history history%s", d.disks("--disk", reserve[2]))
		for _, id := range survivors {
			end := d.height(members(id.Group())...)
			d.await("the survivor to have its group's last block", func() bool { return d.height(id) >= end })
			d.awaitHeadSaved(id)
		}
		d.kill(everyone...)

		d.refused("name that worker's node.toml too", "export --history history --disk %s", d.Local.ConfigPath(authorities[3]))
		for _, id := range survivors {
			d.must(os.Remove(filepath.Join(d.Local.DataDir(id), "..", "node.key")))
			d.korvane("export --history history%s", d.disks("--disk", id))
		}
		d.refused("give --salvaged", "audit --genesis %s --history history", d.Local.GenesisPath())
		report := d.audit("history", "--salvaged")
		if f := report.Figures; f.Saved != 2 || f.Settled != 1 || f.Cash != 1000 || len(report.Salvaged) != 5 {
			d.failf("the disks hold %v", &report)
		}
		for _, s := range report.Salvaged {
			if isShard := strings.HasPrefix(s.File, "shard"); isShard != (s.Signed == 0) {
				d.failf("%s", s)
			}
		}
	})
}

// The one replica of ReserveLedger that is left was down during a burn, and only the running council can tell.
func TestDrillNoLastBalancesAreListedFromBehindAHeadThatTheCouncilKeeps(t *testing.T) {
	t.Parallel()
	g := protocol.DefaultGenesis("both ledgers lost")
	g.CycleMS = day.Milliseconds()
	d := &drill{program: harness.Korvane(t), dir: harness.Dir(t)}
	tellQuietlyWith(t, g, localnet.Options{Binary: d.program}, 0, func(s *story) {
		d.story = s
		d.mintCash("cash", 1000)
		d.awaitLevel(reserve)
		d.kill(reserve[0])
		d.issue(protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Burn, ID: "withdrawn", Postings: []protocol.Posting{{Member: outsider(1), Asset: protocol.CashName, Amount: 900}}})
		d.awaitHeadsKept(reserve[1:])
		d.kill(replicas...)
		for dir, survivors := range map[string]nodes{"behind": reserve[:1], "whole": reserve} {
			d.export(dir, protocol.Council)
			for _, ids := range []nodes{titleNet, survivors} {
				d.korvane("export --history %s%s", dir, d.disks("--disk", ids...))
			}
		}
		const list = "audit --genesis %s --history %s --salvaged --balances end"
		d.refused("reserve.tape ends before", list, d.Local.GenesisPath(), "behind")
		d.wantText(d.korvane(list, d.Local.GenesisPath(), "whole"), "member,", ",CASH,100,")
	})
}

// fingerprint returns all that some folders hold, by path.
func (d *drill) fingerprint(dirs ...string) map[string]string {
	files := map[string]string{}
	for _, dir := range dirs {
		d.must(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			data, _ := os.ReadFile(path) // A folder has none.
			files[path] = string(data)
			return err
		}))
	}
	return files
}

// One authority's log has a batch that its worker never stored, and another authority has left only its worker's disk.
func TestDrillDisksThatEachLackSomethingAreExported(t *testing.T) {
	t.Parallel()
	rehearse(t, 1, func(d *drill) {
		survivor := authorities[3]
		worker, other := d.processes(survivor)[1], d.processes(authorities[4])[1]
		d.awaitState(d.save("settled", 100), client.Settled)
		d.kill(survivor)
		earlier := filepath.Join(d.dir, "earlier")
		d.must(os.CopyFS(earlier, os.DirFS(worker.DataDir())))
		d.start(survivor)
		d.awaitReady(survivor)
		d.save("last", 5)
		end := d.height(authorities...)
		d.await("both authorities to have the last trade", func() bool {
			return !slices.ContainsFunc(d.infos(authorities[3:5]), func(i client.Info) bool { return i.Applied < end })
		})
		d.await("the other worker to have its batch", func() bool {
			return slices.ContainsFunc(slices.Collect(maps.Values(d.fingerprint(filepath.Join(other.DataDir(), "blobs", "segments")))), func(data string) bool { return strings.Contains(data, "last") })
		})
		d.kill(authorities...)
		d.must(errors.Join(os.RemoveAll(worker.DataDir()), os.Rename(earlier, worker.DataDir())))
		for path, data := range d.fingerprint(filepath.Join(d.Local.DataDir(survivor), "blobs")) {
			if strings.Contains(data, "last") { // The council process may have stood in for its worker.
				d.must(os.WriteFile(path, []byte(strings.ReplaceAll(data, "last", "lost")), 0o600))
			}
		}

		disks := []string{d.Local.DataDir(survivor), worker.DataDir(), other.DataDir()}
		before := d.fingerprint(disks...)
		for dir, more := range map[string]string{"one": "", "both": " --disk " + filepath.Join(other.DataDir(), "..", "node.toml")} {
			d.korvane("export --history %s%s%s", dir, d.disks("--disk", survivor), more)
			d.export(dir, protocol.Ledgers[:]...)
		}
		if one, both := d.audit("one", "--salvaged").Figures, d.audit("both", "--salvaged").Figures; one.Saved != 1 || one.Settled != 1 || both.Saved != 2 {
			d.failf("one authority's disks hold %+v, and with another worker's %+v", one, both)
		}
		if !maps.Equal(before, d.fingerprint(disks...)) {
			d.failf("an export has changed the disks")
		}
	})
}

// enact has five operators pass a motion, and waits for its cut.
func (d *drill) enact(changes string) {
	var motion struct{ Motion string }
	we := fmt.Sprintf("--genesis %s --timeout %v", d.Local.GenesisPath(), hung)
	d.must(json.Unmarshal([]byte(d.korvane("motion propose %s --authority 0 --json %s", we, changes)), &motion))
	for authority := 1; authority < protocol.Council.Quorum(); authority++ {
		d.korvane("motion approve %s --authority %d %s", we, authority, motion.Motion)
	}
	d.korvane("motion show %s --authority 0 --wait %s", we, motion.Motion)
}

func TestDrillAStolenIssuersKeyIsReplaced(t *testing.T) {
	t.Parallel()
	rehearse(t, 0, func(d *drill) {
		genesis, stolen := d.Local.GenesisPath(), d.Local.IssuerKeyPath(protocol.ReserveLedger)
		d.korvane("keygen --dir spare --recovery-key reserve")
		d.refused("lacks the issuer's consent", "motion propose --genesis %s --authority 0 recovery-key spare/public.json", genesis)
		d.korvane("consent --genesis %s --key %s spare/public.json", genesis, stolen)
		d.enact("recovery-key spare/public.json")
		trade := d.lock("locked", 30, titleNet)

		d.korvane("keygen --dir thief --recovery-key reserve")
		d.refused("has not consented", "consent --genesis %s --key %s thief/public.json", genesis, stolen)
		d.korvane("keygen --dir new --issuer reserve")
		d.refused("has consented", "consent --genesis %s --key %s new/public.json", genesis, d.Local.OperatorKeyPath(0))
		d.korvane("consent --genesis %s --key spare/recovery.key new/public.json", genesis)
		d.enact("replace-issuer new/public.json")

		mint := fmt.Sprintf("mint --genesis %s --timeout %v --to %s --asset CASH --amount 5", genesis, hung, strings.ReplaceAll(outsider(0), " ", "~"))
		d.korvane("%s --id new --key new/issuer.key", mint)
		d.awaitLevel(reserve)
		d.refused("BAD_PASS", "%s --id stolen --key %s", mint, stolen)
		d.must(os.Rename(filepath.Join(d.dir, "new", "issuer.key"), stolen))
		d.dropMessages("", titleNet...)
		d.awaitState(trade, client.Settled)
		d.replace(reserve[0])

		d.export("history", protocol.Groups[:]...)
		if report := d.audit("history", ""); report.Figures.Cash != 1005 || report.Figures.Settled != 1 {
			d.failf("the history holds %v", &report)
		}
	})
}

func TestDrillARevocationIsBroughtToALedgerThatHearsNoCouncil(t *testing.T) {
	t.Parallel()
	rehearse(t, 0, func(d *drill) {
		d.cut(authorities, reserve)
		d.cut(reserve, authorities)
		d.enact("halt")
		d.enact("revoke-issuer reserve")
		thief := fmt.Sprintf("--genesis %s --key %s", d.Local.GenesisPath(), d.Local.IssuerKeyPath(protocol.ReserveLedger))
		d.refused("KEY_REPLACED", "mint %s --timeout %v --to %s --asset CASH --amount 5 --id stolen", thief, hung, strings.ReplaceAll(outsider(0), " ", "~"))
		d.refused("NOT_READY", "export %s --timeout 3s --history stolen --as reserve", thief)

		// The council may be an epoch ahead of a ledger that does not hear it.
		d.enact("resume")
		d.await("the next amendment's seal", func() bool { return d.client.Refresh(d.ctx) == nil && !d.client.Network().Halted })
		last := d.client.Network().ConfigVersion
		var sealed *pb.GetAmendmentsResponse
		d.await("an authority to give it", func() bool {
			sealed, _ = rpc.NewGovernanceServiceClient(d.listed(authorities[0])).GetAmendments(d.ctx, &pb.GetAmendmentsRequest{After: last - 1})
			return len(sealed.GetAmendments()) > 0
		})
		notice, err := wire.Parse(slices.Concat(sealed.Amendments[0].Amendment, sealed.Amendments[0].Seal), protocol.ReadNotice)
		d.must(err)
		notice.Seal.Epoch++
		d.awaitLevel(reserve) // Only a quorum need have taken the notice before.
		var answer *pb.PutNoticeResponse
		d.await("a replica to answer the notice", func() bool {
			answer, err = rpc.NewRecoveryServiceClient(d.listed(reserve[0])).PutNotice(d.ctx, &pb.PutNoticeRequest{Notice: notice.Append(nil)})
			return err == nil
		})
		if answer.Heard != last {
			d.failf("a notice from the next epoch gets the answer %v", answer)
		}
	})
}

// nominateAll sets up a new node for each seat of a group, and describes them in the folder "new".
func (d *drill) nominateAll(seats nodes) (heirs []*localnet.Successor) {
	d.must(os.RemoveAll(filepath.Join(d.dir, "new")))
	d.must(os.Mkdir(filepath.Join(d.dir, "new"), 0o700))
	for _, id := range seats {
		heir, err := d.Local.Nominate(id)
		d.must(err)
		description := deploy.Description{Version: 1, Node: id.String(), Nodes: []protocol.NodeInfo{heir.Change.Info}}
		d.must(config.WritePublic(filepath.Join(d.dir, "new", fmt.Sprint(int(id), ".json")), description))
		heirs = append(heirs, heir)
	}
	return heirs
}

// restore fills the folders of a quorum of the new nodes, and starts all of them.
func (d *drill) restore(heirs []*localnet.Successor, history, plan string) {
	var seats nodes
	for i, heir := range heirs {
		configs, err := heir.Configure()
		if d.must(err); i < heir.Change.Node.Group().Quorum() {
			d.korvane("recover restore --timeout %v --history %s --config %s %s", hung, history, strings.Join(configs, " --config "), plan)
		}
		seats = append(seats, heir.Change.Node)
	}
	d.await("members to hear of the new nodes", func() bool {
		d.infos(without(everyone, seats...))
		return d.client.Network().Node(seats[0]) == heirs[0].Change.Info
	})
	for _, heir := range heirs {
		d.must(heir.Start())
		d.must(heir.Seat(d.ctx, d.client))
	}
	d.awaitReady(seats...)
}

// bringBack starts the lost nodes on their old disks, and waits until all have given up their seats.
func (d *drill) bringBack(heirs []*localnet.Successor) {
	for _, heir := range heirs {
		d.must(heir.Start())
	}
	for _, heir := range heirs {
		d.awaitRetired(heir.Change.Node, 1)
	}
}

// pledgeCash reserves 7 for the buyer, and returns the function that draws it.
func (d *drill) pledgeCash() (draw func()) {
	d.issue(protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: "pledged", Postings: []protocol.Posting{{Member: outsider(0), Asset: protocol.CashName, Amount: 7}}})
	request := func(q protocol.Request) {
		signer := d.as(q.Signer())
		d.must(signer.SignRequest(&q))
		results, err := signer.Reserve(d.ctx, q)
		if d.must(err); !results[0].Applied() {
			d.failf("request %q is refused: %s", q.ID, results[0].Reason)
		}
	}
	q := protocol.Request{Action: protocol.Margin, ID: "margin", Member: outsider(0), Beneficiary: outsider(1), Asset: protocol.CashName, Amount: 7}
	request(q)
	q.Action, q.ID, q.Reservation = protocol.Draw, "draw", q.ID
	return func() { request(q) }
}

// loseReserve kills ReserveLedger, lets TitleNet be heard again, and waits until a whole cycle has passed.
func (d *drill) loseReserve() {
	d.kill(reserve...)
	d.dropMessages("", titleNet...)
	open := d.next()
	d.await("the council to miss ReserveLedger", func() bool { // An export need not have what only a few have applied.
		return !slices.ContainsFunc(d.infos(authorities), func(i client.Info) bool { return i.ClosedCycle <= open })
	})
}

func (d *drill) auditAll() *audit.Figures {
	d.export("afterwards", protocol.Groups[:]...)
	return d.audit("afterwards", "").Figures
}

func TestDrillALedgerIsRecoveredFromOneDisk(t *testing.T) {
	t.Parallel()
	rehearse(t, 0, func(d *drill) {
		genesis := d.Local.GenesisPath()
		draw := d.pledgeCash()
		d.awaitState(d.save("settled", 100), client.Settled)
		d.awaitCash(outsider(2), 100)
		trade := d.lock("locked", 30, titleNet)
		end := d.height(reserve...)
		d.await("the survivor to have the lock", func() bool { return d.height(reserve[2]) >= end })
		d.loseReserve()

		d.export("history", protocol.Council, protocol.TitleNet)
		d.korvane("export --history history%s", d.disks("--disk", reserve[2]))
		heirs := d.nominateAll(reserve)
		d.korvane("recover plan --genesis %s --history history plan.json new", genesis)
		d.refused("the issuer has not asked", "motion propose --genesis %s --authority 0 recover plan.json", genesis)
		d.refused("the issuer has not asked", "recover sign --genesis %s --history history --key %s plan.json", genesis, d.Local.IssuerKeyPath(protocol.TitleNet))
		d.korvane("recover sign --genesis %s --history history --key %s plan.json", genesis, d.Local.IssuerKeyPath(protocol.ReserveLedger))
		d.enact("recover plan.json")
		d.restore(heirs, "history", "plan.json")

		d.awaitState(trade, client.Settled)
		d.awaitCash(outsider(2), 130)
		d.bringBack(heirs)
		d.mintCash("cash", 1000) // This is a retry.
		draw()
		d.kill(reserve...)
		d.start(reserve...)
		d.replace(reserve[1])
		d.awaitState(d.save("afterwards", 5), client.Settled)
		d.awaitCash(outsider(1), 1000-135+7)
		if f := d.auditAll(); f.Settled != 3 || f.Cash != 1007 || len(f.Recoveries) != 1 || len(f.Funded) != 0 {
			d.failf("the history holds %+v", f)
		}
	})
}

// A deposit is lost with the ledger, after it has paid for one trade and been locked for another.
func TestDrillALedgerIsRecoveredFromAnOldExport(t *testing.T) {
	t.Parallel()
	rehearse(t, 0, func(d *drill) {
		genesis := d.Local.GenesisPath()
		d.export("history", protocol.ReserveLedger)
		d.mintCash("lost", 600)
		draw := d.pledgeCash()
		d.awaitState(d.save("settled", 1200), client.Settled)
		d.awaitCash(outsider(2), 1200)
		trade := d.lock("locked", 300, titleNet)
		d.await("the council to have the receipt", func() bool { return d.step(d.settled(authorities...)+1).cash == reported })
		d.awaitHeadsKept(reserve)
		d.loseReserve()
		unused := d.Local.ConfigPath(reserve[0])

		d.export("history", protocol.Council, protocol.TitleNet)
		heirs := d.nominateAll(reserve)
		d.wantText(d.korvane("recover plan --genesis %s --history history plan.json new", genesis), "plan.json", "GAP", "deposits 7 of CASH", "deposits 200 of CASH", "deposits 300 of CASH")
		plan, _, err := recovery.Load(filepath.Join(d.dir, "plan.json"))
		d.must(err)
		hiding := plan.Recovery()
		hiding.Signed = hiding.Kept
		d.must(plan.Save(filepath.Join(d.dir, "hiding.json"), d.Network))
		d.refused("does not own up", "recover sign --genesis %s --history history --key %s hiding.json", genesis, d.Local.IssuerKeyPath(protocol.ReserveLedger))
		if err := d.Local.Enact(d.ctx, d.client, *hiding); err == nil || !strings.Contains(err.Error(), "does not own up") {
			d.failf("an operator approves a recovery that hides its gap: %v", err)
		}
		d.korvane("recover sign --genesis %s --history history --key %s plan.json", genesis, d.Local.IssuerKeyPath(protocol.ReserveLedger))
		d.enact("recover plan.json")
		d.restore(heirs, "history", "plan.json")

		d.awaitState(trade, client.Settled)
		d.awaitCash(outsider(2), 1500)
		draw()
		d.awaitCash(outsider(1), 7)
		d.wantText(d.korvane("roster --genesis %s", genesis), "Epoch 1", "GAP")
		d.refused("may have the only copy", "may-destroy disk --config %s", unused)
		if f := d.auditAll(); f.Settled != 2 || f.Cash != 1507 || !f.Recoveries[0].Gap || len(f.Funded) != 3 {
			d.failf("the history holds %+v", f)
		}
	})
}

// decree has five operators sign a file, and both ledgers order it.
func (d *drill) decree(file string) {
	genesis := d.Local.GenesisPath()
	d.korvane("recover sign --genesis %s --history history --authority 6 --key %s %s", genesis, d.Local.OperatorKeyPath(0), file) // This key is wrong.
	for authority := range protocol.Council.Quorum() {
		if authority == protocol.Council.Quorum()-1 {
			d.refused("authorities [6] are not", "recover order --genesis %s %s", genesis, file)
			d.refused("fewer than five", "recover order --genesis %s %s", genesis, file)
		}
		d.korvane("recover sign --genesis %s --history history --authority %d --key %s %s", genesis, authority, d.Local.OperatorKeyPath(authority), file)
	}
	for range 2 {
		d.korvane("recover order --genesis %s %s", genesis, file)
	}
}

// Each of two lost transfers lacks the other's money.
func TestDrillLostPaymentsToAndFroAreMadeAgain(t *testing.T) {
	t.Parallel()
	rehearse(t, 0, func(d *drill) {
		genesis := d.Local.GenesisPath()
		d.export("history", protocol.ReserveLedger)
		pay := func(from, to string, amount uint64) error {
			o := protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Transfer, ID: "to and fro", From: from, Postings: []protocol.Posting{{Member: to, Asset: protocol.CashName, Amount: amount}}}
			payer := d.as(from)
			if err := payer.SignTransaction(&o); err != nil {
				return err
			}
			results, err := payer.SubmitTransactions(d.ctx, o.Ledger, o)
			if err == nil && !results[0].Applied() {
				err = fmt.Errorf("%s's payment is refused: %s", from, results[0].Reason)
			}
			return err
		}
		d.must(pay(outsider(1), outsider(0), 1000))
		d.must(pay(outsider(0), outsider(1), 900))
		d.awaitState(d.save("settled", 900), client.Settled)
		d.awaitCash(outsider(2), 900)
		d.loseReserve()

		d.export("history", protocol.Council, protocol.TitleNet)
		heirs := d.nominateAll(reserve)
		d.korvane("recover plan --genesis %s --history history plan.json new", genesis)
		d.korvane("recover sign --genesis %s --history history --key %s plan.json", genesis, d.Local.IssuerKeyPath(protocol.ReserveLedger))
		d.enact("recover plan.json")
		d.restore(heirs, "history", "plan.json")

		first := make(chan error, 1)
		go func() { first <- pay(outsider(1), outsider(0), 1000) }()
		d.must(pay(outsider(0), outsider(1), 900))
		d.must(<-first)
		d.awaitCash(outsider(0), 100)
		if f := d.auditAll(); f.Cash != 1000 {
			d.failf("the history holds %+v", f)
		}
	})
}

func TestDrillAHalfDismissalAndAnOvertakenPlanAreTold(t *testing.T) {
	t.Parallel()
	rehearse(t, 0, func(d *drill) {
		genesis := d.Local.GenesisPath()
		sign := func(file string) {
			for authority := range protocol.Council.Quorum() {
				d.korvane("recover sign --genesis %s --history history --authority %d --key %s %s", genesis, authority, d.Local.OperatorKeyPath(authority), file)
			}
		}
		d.kill(authorities...)
		d.korvane("export --history history%s", d.disks("--disk", authorities...))
		d.korvane("recover dismiss --genesis %s dismissal.json", genesis)
		sign("dismissal.json")
		d.kill(reserve...)
		if _, errs, code := d.try("recover order --genesis %s --timeout 5s dismissal.json", genesis); code != 5 {
			d.failf("a dismissal that TitleNet was sent exits with %d: %s", code, errs)
		}
		d.start(reserve...)
		d.awaitReady(reserve...)
		d.korvane("recover order --genesis %s dismissal.json", genesis)
		d.await("status to tell of it", func() bool {
			out, _, _ := d.try("status --genesis %s", genesis)
			return strings.Contains(out, "TitleNet has dismissed the council")
		})

		d.nominateAll(authorities)
		d.export("history", protocol.Ledgers[:]...)
		d.korvane("recover plan --genesis %s --history history plan.json new", genesis)
		sign("plan.json")
		d.start(authorities...)
		d.await("the old council to leave a later head", func() bool {
			_, errs, _ := d.try("recover show --genesis %s plan.json", genesis)
			return strings.Contains(errs, "does not own up")
		})
		d.refused("does not own up", "recover order --genesis %s plan.json", genesis)
	})
}

// The survivor stopped with the locks held. The others went on to certify a commit, which only TitleNet has applied.
func TestDrillTheCouncilIsRecoveredFromADiskThatLacksACertificate(t *testing.T) {
	t.Parallel()
	rehearse(t, 1, func(d *drill) {
		genesis, survivor := d.Local.GenesisPath(), authorities[3]
		draw := d.pledgeCash()
		first := d.save("settled", 100)
		d.awaitCash(outsider(2), 100)
		trade := d.lock("locked", 30, titleNet)
		cycle := d.settled(authorities...) + 1
		d.await("the council to have one receipt", func() bool { return d.step(cycle).cash == reported })
		d.cut(authorities, reserve)
		waiting := d.save("waiting", 5)
		d.await("two more cuts, after which no balance check is sent", func() bool { return d.closed() >= cycle+2 })
		end := d.height(authorities...)
		d.await("the survivor to have the last trade", func() bool { return d.infos(nodes{survivor})[0].Applied >= end })
		d.kill(survivor)
		d.dropMessages("", titleNet...)
		d.await("TitleNet to apply the commit", func() bool { return d.settled(titleNet...) == cycle })
		d.kill(authorities...)

		heirs := d.nominateAll(authorities)
		d.korvane("export --history history%s", d.disks("--disk", survivor))
		d.must(os.CopyFS(filepath.Join(d.dir, "early"), os.DirFS(filepath.Join(d.dir, "history"))))
		d.export("early", protocol.Ledgers[:]...)
		d.refused("had not dismissed the council", "recover plan --genesis %s --history early plan.json new", genesis)
		d.korvane("recover dismiss --genesis %s dismissal.json", genesis)
		d.decree("dismissal.json")

		d.Local.Heal()
		returned := without(authorities, survivor)
		d.start(returned...)
		closed := d.next()
		d.await("the old council to go on", func() bool { return d.closed() > closed })
		if d.kill(returned...); d.settled(reserve...) >= cycle {
			d.failf("ReserveLedger has obeyed a council that it had dismissed")
		}

		d.export("history", protocol.Ledgers[:]...)
		d.korvane("recover plan --genesis %s --history history plan.json new", genesis)
		d.decree("plan.json")
		d.restore(heirs, "history", "plan.json")

		for _, o := range []protocol.Obligation{first, trade, waiting} {
			d.awaitState(o, client.Settled)
		}
		_, err := d.as(first.Buyer).Submit(d.ctx, first) // This is a retry.
		d.must(err)
		d.bringBack(heirs)
		draw()
		d.awaitState(d.save("afterwards", 1), client.Settled)
		d.awaitCash(outsider(2), 136)
		if f := d.auditAll(); f.Settled != 4 || f.Cash != 1007 || len(f.Recoveries) != 1 {
			d.failf("the history holds %+v", f)
		}
	})
}

// Replicas that have started without the council sign no head, and nobody has a key to export them.
func TestDrillTheCouncilIsRecoveredWithTheDiskOfARestartedLedger(t *testing.T) {
	t.Parallel()
	rehearse(t, 0, func(d *drill) {
		genesis := d.Local.GenesisPath()
		d.kill(authorities...)
		d.kill(reserve...)
		d.start(reserve...)
		d.awaitReady(reserve...)
		d.mintCash("late", 7)
		for _, records := range []uint64{0, 1, 1 << 60} {
			forged := auditlog.Head{AuditRecords: records}.SignedHead(d.Network, protocol.ReserveLedger)
			if err := d.client.CheckAuditLog(d.ctx, forged, nil); err == nil || !strings.Contains(err.Error(), "do not have it") {
				d.failf("a false audit log of %d records gets the answer %v", records, err)
			}
		}
		exportLedgers := func() {
			end := d.height(reserve...)
			d.await("the replica to have it all", func() bool { return d.infos(reserve[:1])[0].Applied >= end })
			d.kill(reserve[0])
			for _, file := range []string{"titlenet.tape", "reserve.tape", "reserve.blocks", "reserve.heads"} {
				d.must(os.RemoveAll(filepath.Join(d.dir, "history", file)))
			}
			d.korvane("export --history history%s", d.disks("--disk", reserve[0]))
			d.start(reserve[0])
			d.awaitReady(reserve[0])
			d.export("history", protocol.TitleNet)
		}

		d.korvane("export --history history%s", d.disks("--disk", authorities...))
		exportLedgers()
		d.korvane("recover dismiss --genesis %s dismissal.json", genesis)
		d.decree("dismissal.json")
		exportLedgers()
		d.mintCash("after the export", 2)
		heirs := d.nominateAll(authorities)
		d.korvane("recover plan --genesis %s --history history plan.json new", genesis)
		d.decree("plan.json")
		d.restore(heirs, "history", "plan.json")
		d.awaitState(d.save("afterwards", 1), client.Settled)
		if f := d.auditAll(); f.Settled != 1 || f.Cash != 1009 {
			d.failf("the history holds %+v", f)
		}
	})
}

// Two replicas move at once, and their ledger then needs both.
func TestDrillNodesMoveWhileTheirPeersRun(t *testing.T) {
	t.Parallel()
	rehearseWith(t, localnet.Options{}, func(d *drill) {
		trade := d.lock("locked", 30, titleNet)
		d.kill(reserve[:3]...)
		var addresses []string
		for _, id := range reserve[:2] {
			moved, to := d.startElsewhere(id)
			defer moved.Wait()
			defer moved.Process.Kill()
			addresses = append(addresses, to.APIAddress)
		}
		d.dropMessages("", titleNet...)
		d.awaitState(trade, client.Settled)
		d.awaitCash(outsider(2), 30)
		d.wantText(d.korvane("roster --genesis %s --save genesis.json", d.Local.GenesisPath()), "Epoch 0", addresses...)
		saved, err := config.ReadGenesis(filepath.Join(d.dir, "genesis.json"))
		if d.must(err); saved.ID != d.Network.ID || len(saved.KnownMoves()) != 2 || d.auditAll().Settled != 1 {
			d.failf("the saved genesis has %v", saved.KnownMoves())
		}
	})
}
