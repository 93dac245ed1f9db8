package main

// This file loses a whole group at some moment of a simulated run, and recovers it as docs/operators/RECOVERY.md says.

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/internal/tools/recovery"
	"korvane.example/korvane/protocol"
)

// disaster is the scene of the market, cut short by the loss of a group.
const disaster = "disaster"

// endsInDisaster leaves the low seeds as they are, since they find old bugs.
func endsInDisaster(seed uint64) bool { return seed >= 1e6 && seed%8 == 0 }

// loseAGroup comes after the usual faults. The members insist on their answers through the recovery, and every rule then applies to the whole record.
// But the run is abandoned if the operators have other business, or the plan has a gap. Only some rules can then be applied.
func (r *run) loseAGroup(outer context.Context, stopWriting, abandon func()) error {
	ctx := r.ctx
	d := r.newRescue(outer, abandon, pick(r.dice("lost"), []protocol.Group{protocol.Council, protocol.Council, protocol.TitleNet, protocol.ReserveLedger}))
	withAccount := r.seed%16 == 8 && len(r.agenda) == 0
	if withAccount {
		if err := r.await("a client account to move", func(context.Context) { r.keepAccount(r.dice("account")) }); err != nil {
			return err
		}
	}
	if d.dice.IntN(3) == 0 {
		var c change
		d.newcomer, c = d.nominate(pick(d.dice, without(everyNode, groups[d.lost])))
		if err := errors.Join(d.err, r.await("a motion to replace a node", func(ctx context.Context) { r.enact(ctx, d.dice, c) })); err != nil {
			return err
		}
		sleep(ctx, upTo(d.dice, cycle/8))
	} else {
		sleep(ctx, upTo(d.dice, 2*cycle))
	}
	d.strike()
	if stopWriting(); len(r.agenda) > 0 {
		d.endRecord()
	}
	if err := d.recover(); err != nil || !withAccount || ctx.Err() != nil {
		return err
	}
	return r.await("an owner's suspension", func(context.Context) { r.suspendOwners(r.dice("owners")) })
}

// A rescue is the loss of one group, and its recovery.
type rescue struct {
	*episode
	outer context.Context
	lost  protocol.Group
	// newcomer, unless it is nil, was voted into another group just before the loss.
	newcomer *localnet.Successor
	heirs    []*localnet.Successor
	// survivors are the nodes whose disks are left.
	survivors []int
	client    *client.Client
	warnings  *slog.Logger
	plan      *recovery.Plan
	abandon   func()
	// confirmed is the highest version that the lost nodes gave a ledger transaction.
	confirmed uint64
}

// endRecord stops the load, and tells the judge not to expect a final state.
func (d *rescue) endRecord() {
	d.record.add(entry{Kind: noteBeyondBudget, Nodes: groups[d.lost]})
	d.abandon()
	d.writers.Wait()
}

func (r *run) newRescue(ctx context.Context, abandon func(), lost protocol.Group) *rescue {
	if r.drafts {
		ctx = recovery.DraftingEveryBook(ctx)
	}
	return &rescue{
		episode: &episode{run: r, dice: r.dice(disaster)}, outer: ctx, abandon: abandon, lost: lost,
		warnings: slog.New(slog.NewTextHandler(r.log, &slog.HandlerOptions{Level: slog.LevelWarn})),
	}
}

// strike ends all the group's processes. Sometimes the only disk to survive is of a node that stopped a little earlier.
func (d *rescue) strike() {
	nodes := groups[d.lost]
	d.survivors = some(d.dice, nodes, pick(d.dice, []int{1, 2, len(nodes), len(nodes)}))
	if len(d.survivors) == 1 {
		d.kill(d.survivors)
		sleep(d.ctx, upTo(d.dice, pick(d.dice, []time.Duration{cycle / 20, 3 * cycle})))
	}
	if d.dice.IntN(2) == 0 {
		for _, id := range ids(nodes) {
			for _, p := range d.cluster.Processes(id) {
				d.err = errors.Join(d.err, d.onProcess(int(id), p.Worker, func(p localnet.Process) error { d.world.CutPower(p.DataDir()); return nil }))
			}
		}
	}
	d.kill(nodes)
	d.record.add(entry{Kind: noteLost, Nodes: nodes})
	fmt.Fprintf(d.log, "%s is lost, but for the disks of %v\n", d.lost, ids(d.survivors))
}

func (d *rescue) recover() error {
	d.client = d.newSDK(d.cluster.Network())
	defer d.client.Close()
	for _, step := range []struct {
		what string
		do   func(context.Context) error
	}{{"salvage", d.salvage}, {"plan", d.draft}, {"approve", d.approve}, {"restore", d.restore}, {"check", d.check}, {"read back", d.readBack}} {
		ctx, cancel := context.WithTimeout(d.outer, timeout)
		err := errors.Join(d.err, step.do(ctx))
		if cancel(); err != nil {
			return fmt.Errorf("the recovery's step %q: %w", step.what, err)
		}
	}
	return nil
}

func (d *rescue) history() string { return filepath.Join(d.dir, "history") }

func (d *rescue) configs(id protocol.NodeID) (paths []string) {
	for _, process := range d.cluster.Processes(id) {
		if p, err := d.cluster.Process(process); err == nil {
			paths = append(paths, filepath.Join(p.DataDir(), "..", "node.toml"))
		}
	}
	return paths
}

// salvage exports the surviving disks, which it first copies to the host's.
func (d *rescue) salvage(ctx context.Context) error {
	var paths []string
	for _, id := range ids(d.survivors) {
		paths = append(paths, d.configs(id)...)
	}
	disks, err := recovery.LoadProcesses(paths, config.LoadWithoutKeys)
	for _, c := range disks {
		err = errors.Join(err, copyOut(d.onDisk(c.DataDir), c.DataDir))
	}
	if err := errors.Join(err, os.RemoveAll(d.history())); err != nil {
		return err
	}
	_, err = recovery.Salvage(ctx, disks, d.history(), d.warnings)
	return err
}

// copyOut leaves out the files that a fault has made unreadable.
func copyOut(from, to string) error {
	entries, err := vfs.ReadDir(from)
	err = errors.Join(err, os.MkdirAll(to, 0o700))
	for _, e := range entries {
		from, to := filepath.Join(from, e.Name()), filepath.Join(to, e.Name())
		if e.IsDir() {
			err = errors.Join(err, copyOut(from, to))
		} else if data, unreadable := vfs.ReadFile(from); unreadable == nil {
			err = errors.Join(err, os.WriteFile(to, data, 0o600))
		}
	}
	return err
}

// exportTheRest brings the other groups' parts of the history up to date, and returns the heads that they keep.
func (d *rescue) exportTheRest(ctx context.Context) ([]protocol.Mark, error) {
	parts := slices.DeleteFunc(audit.AllParts(d.cluster.GenesisPath()), func(p audit.Part) bool { return p.Group == d.lost })
	for _, file := range audit.Files(d.client.Network(), parts) {
		_ = os.Remove(filepath.Join(d.history(), file)) // There is none the first time.
	}
	if err := audit.Export(ctx, d.client, d.history(), parts, time.Minute, nil); err != nil {
		return nil, err
	}
	return d.client.KeptHeads(ctx, d.lost)
}

// dismiss falls back on all the disks if the survivors' are too old, which is a known issue.
func (d *rescue) dismiss(ctx context.Context) error {
	marks, err := d.exportTheRest(ctx)
	if err == nil {
		_, err = recovery.RehearseDismissal(ctx, d.client.Network(), d.history(), marks, nil, nil, d.warnings)
	}
	if err != nil && strings.Contains(err.Error(), "Export a disk that had come further") && len(d.survivors) < protocol.Authorities {
		fmt.Fprintln(d.log, "It takes all the disks:", err)
		d.survivors = groups[council]
		if err = d.salvage(ctx); err == nil {
			return d.dismiss(ctx)
		}
	}
	if err != nil {
		return err
	}
	return d.decree(ctx, &recovery.Plan{Decree: protocol.Decree{Epoch: d.client.Network().Epoch(), Lapses: clock().Add(day).UnixMilli()}})
}

func (d *rescue) decree(ctx context.Context, p *recovery.Plan) error {
	for authority := range protocol.Authorities { // The agenda may have replaced one's key.
		key, err := config.ReadKey(d.cluster.OperatorKeyPath(authority))
		if err == nil {
			err = p.Approve(d.client.Network(), authority, key)
		}
		if err != nil {
			return err
		}
	}
	return d.client.Decree(ctx, p.Decree)
}

// keepOperatorKeys gives the cluster those that the agenda has replaced.
func (d *rescue) keepOperatorKeys() (err error) {
	for authority, public := range d.client.Network().Operators {
		d.secrets.Range(func(_, secret any) bool {
			if key := secret.(ed25519.PrivateKey); protocol.Key(key[ed25519.SeedSize:]) == public {
				err = errors.Join(err, os.WriteFile(d.cluster.OperatorKeyPath(authority), fmt.Appendf(nil, "seed = \"%x\"\n", key.Seed()), 0o600))
			}
			return true
		})
	}
	return err
}

// move has a change enacted. While the record goes on, it must have every ballot.
func (d *rescue) move(ctx context.Context, c protocol.Change) error {
	if d.ctx.Err() != nil {
		return d.cluster.Enact(ctx, d.client, c)
	}
	d.enact(ctx, d.run.dice("rescue's motions"), (&dec{rest: c.Append(nil)}).change())
	for d.client.Network().ConfigVersion < uint32(d.known().latest().number) && sleep(ctx, cycle/10) {
		_ = d.client.Refresh(ctx) // It is tried again.
	}
	return ctx.Err()
}

func (d *rescue) draft(ctx context.Context) (err error) {
	sleep(ctx, 2*longestCycle()) // Any motion that has its approvals is then enacted.
	if d.lost.IsLedger() {
		err = errors.Join(d.client.Refresh(ctx), d.keepOperatorKeys(), d.move(ctx, protocol.ShutOut{Ledger: d.lost}))
	} else {
		err = d.dismiss(ctx)
	}
	if err != nil {
		return err
	}
	q := recovery.Request{History: d.history(), Lapses: clock().Add(day)}
	for _, id := range ids(groups[d.lost]) {
		heir, err := d.cluster.Nominate(id)
		if err != nil {
			return err
		}
		d.heirs = append(d.heirs, heir)
		q.Seats = append(q.Seats, heir.Change)
	}
	if q.Signed, err = d.exportTheRest(ctx); err != nil {
		return err
	}
	q.Network = d.client.Network()
	if d.plan, err = d.tryPlan(ctx, q); err != nil {
		return err
	}
	fmt.Fprintln(d.log, d.plan.Recovery().Summary())
	switch gap := d.plan.Recovery().HasGap(); {
	case gap && len(d.survivors) == d.lost.Size():
		return errors.New("every disk has survived, and yet the plan has a gap")
	case gap:
		d.endRecord()
		return nil
	}
	return d.tryToCheat(ctx, q)
}

func (d *rescue) tryPlan(ctx context.Context, q recovery.Request) (*recovery.Plan, error) {
	plan, err := recovery.Draft(ctx, q)
	if err != nil {
		return nil, err
	}
	return plan, plan.Rehearse(ctx, q.Network, q.History, d.warnings)
}

// tryToCheat has the survivors leave the last record out of a shard's or a ledger's audit log.
func (d *rescue) tryToCheat(ctx context.Context, q recovery.Request) error {
	q.History += "-doctored"
	if err := os.CopyFS(q.History, os.DirFS(d.history())); err != nil {
		return err
	}
	names := auditlog.Names(q.Network, d.lost)
	if err := dropLastRecord(q.Network, q.History, names[len(names)-1]); err != nil {
		return err
	}
	if plan, err := d.tryPlan(ctx, q); err == nil && !plan.Recovery().HasGap() {
		return errors.New("a history that lacks a record passes for the whole")
	}
	return nil
}

func dropLastRecord(net *protocol.Network, dir string, name auditlog.Name) error {
	file, err := os.Open(filepath.Join(dir, name.File()))
	if err != nil {
		return err
	}
	defer file.Close()
	var body strings.Builder
	var end auditlog.Head
	size := 0
	records, err := auditlog.NewReader(file, net, name)
	for err == nil {
		before, written := records.Head(), body.Len()
		if err = records.Skim(func(_ auditlog.Head, chunk []byte) error { return auditlog.WriteChunk(&body, chunk) }); err == nil {
			end, size = before, written
		}
	}
	if err != io.EOF {
		return err
	}
	return os.WriteFile(file.Name(), append(auditlog.Salvage{Height: records.Salvage.Height}.Header(net, name.Group, end), body.String()[:size]...), 0o600)
}

func (d *rescue) approve(ctx context.Context) error {
	if !d.lost.IsLedger() {
		return d.decree(ctx, d.plan)
	}
	issuer, err := d.cluster.IssuerKey(d.lost)
	if err == nil {
		err = d.plan.Consent(d.client.Network(), issuer)
	}
	if err == nil {
		err = d.move(ctx, *d.plan.Recovery())
	}
	for err == nil && d.client.Network().Roster().Recovered(d.lost) == 0 {
		sleep(ctx, cycle/10)
		err = d.client.Refresh(ctx)
	}
	return err
}

// restore fills the folders of a quorum of the heirs, and starts them all.
func (d *rescue) restore(ctx context.Context) error {
	d.mu.Lock()
	d.confirmed = d.versions[d.lost]
	d.mu.Unlock()
	for _, heir := range some(d.dice, d.heirs, d.lost.Quorum()) {
		paths, err := heir.Configure()
		if err != nil {
			return err
		}
		node, err := recovery.LoadProcesses(paths, config.Load)
		if err != nil {
			return err
		}
		for _, c := range node {
			c.DataDir = d.onDisk(c.DataDir)
		}
		if err := errors.Join(node[0].Network.Learn(d.client.Network().HandoversAfter(0)...), recovery.Restore(ctx, node, d.history(), d.plan, d.warnings)); err != nil {
			return err
		}
	}
	for _, heir := range d.heirs {
		if err := errors.Join(heir.Start(), heir.Seat(ctx, d.client)); err != nil {
			return err
		}
	}
	others := groups[(d.lost+1)%3] // Any one of them may be the node that the newcomer has replaced.
	for turn := 0; d.known().holder(groups[d.lost][0]).Address != d.heirs[0].Change.Info.APIAddress && sleep(ctx, cycle/10); turn++ {
		d.learn(ctx, others[turn%len(others)])
	}
	if d.newcomer != nil {
		return d.newcomer.Seat(ctx, d.client)
	}
	return nil
}

// check waits until every node has settled what is due. All that was confirmed must be there, unless a gap was stated, and the audit must pass.
func (d *rescue) check(ctx context.Context) error {
	if err := d.client.Refresh(ctx); err != nil {
		return err
	}
	due := d.client.Network().Due(clock().Add(2 * cycle))
	for _, id := range ids(everyNode) {
		for {
			info, err := d.client.UnconfirmedInfo(ctx, id)
			if err == nil && info.Ready && (info.SettledCycle >= due || info.Halted) {
				break
			}
			if !sleep(ctx, cycle/4) {
				return fmt.Errorf("%s has not settled cycle %d", id, due)
			}
		}
	}
	if r := d.plan.Recovery(); !r.HasGap() && d.confirmed > r.Kept.Height {
		return fmt.Errorf("version %d was confirmed, and is lost with no gap stated", d.confirmed)
	} else if !r.HasGap() || d.lost.IsLedger() {
		if err := d.findAcknowledged(ctx); err != nil {
			return err
		}
	}
	afterwards := d.history() + "-afterwards"
	if err := audit.Export(ctx, d.client, afterwards, audit.AllParts(d.cluster.GenesisPath()), time.Minute, nil); err != nil {
		return err
	}
	code, report, err := d.auditFolder(ctx, d.client.Network().Original(), afterwards)
	if err == nil && code != "0" {
		err = fmt.Errorf("the audit finds %s", report)
	}
	return err
}

func (d *rescue) findAcknowledged(ctx context.Context) error {
	key, err := config.ReadKey(d.cluster.MemberKeyPath(rich[0]))
	if err != nil {
		return err
	}
	var own []protocol.Identity
	for _, id := range d.acknowledged {
		if id.buyer == rich[0] || id.seller == rich[0] {
			own = append(own, protocol.Identity{TradeDate: protocol.Date(id.date), Buyer: id.buyer, Seller: id.seller, TradeID: id.trade, Venue: id.venue})
		}
	}
	statuses, err := d.client.As(rich[0], key).Status(ctx, own...)
	if i := slices.IndexFunc(statuses, func(s client.Status) bool { return s.State == client.Unknown }); i >= 0 {
		return fmt.Errorf("%+v was acknowledged, and is lost with no gap stated", own[i])
	}
	return err
}

// readBack has the checker's own client ask for all that was acknowledged, and for every replica's verdicts.
func (d *rescue) readBack(ctx context.Context) error {
	if d.scene == days {
		return nil // Its trades went through the SDK.
	}
	d.record.add(entry{Kind: noteRecovered})
	sleep(ctx, time.Millisecond)
	d.mu.Lock()
	acknowledged := d.acknowledged
	d.mu.Unlock()
	for _, member := range slices.Concat(rich, thin) {
		var own []*pb.Identity
		for _, id := range acknowledged {
			if id.buyer == member {
				own = append(own, id.message())
			}
		}
		for page := range slices.Chunk(own, 2048) {
			d.insist(ctx, groups[council], 1, 1, &pb.GetStatusRequest{Pass: d.authToken(member, council), Identities: page})
		}
	}
	for _, node := range without(everyNode, groups[council]) {
		var last, reached uint64
		d.until(ctx, node, func(info *pb.GetInfoResponse) bool { last = info.SettledCycle; return true })
		for reached < last && sleep(ctx, 10*time.Millisecond) {
			d.watch(ctx, node, &pb.WatchVerdictsRequest{Pass: d.authToken(rich[0], groupOf(node)), FromCycle: 1}, func(v *pb.WatchVerdictsResponse) bool {
				if v.Verdict == commit {
					reached = v.Cycle
				}
				return reached < last
			})
		}
	}
	for _, node := range groups[council] {
		d.learn(ctx, node)
	}
	return ctx.Err()
}
