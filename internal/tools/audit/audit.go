// Package audit checks an exported history offline, from the genesis alone.
//
// An export is the audit log of every state machine: each shard, the council, and both ledgers. The
// audit makes sure that each is whole, and is what a quorum of its group has signed for. It then runs
// the state machines on them again, and verifies every signature on the way. What one
// group took from another, under that group's signatures, must be what the other's state machine says
// here.
//
// That shows that the nodes followed the program. To show that the program kept
// its promises, the audit also keeps books of its own, by plain addition.
//
// An export may have closing states, each of which the audit holds against its own state machines. It can leave a result at the last of
// them, from which the next audit goes on as if it had begun at the genesis. Without one it can begin at a closing state, but keeps no books then.
//
// Nearly all the work is in the shards, and each is audited by itself, on this host or another. That yields a shard
// report, with the terms of what each cycle saved. The audit of the council then streams through those reports.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// An Audit is of one export, and runs once.
type Audit struct {
	genesis *protocol.Network
	dir     string
	folder  daily.Folder
	// results is nil unless the audit goes on from the last one's result, or leaves its own.
	results *results
	// unbooked says that this audit, or the first of those from which it goes on, began at closing states. It keeps no books of its own then.
	unbooked bool
	// replayedLogs has the council's, the shards', and then the ledgers'.
	replayedLogs []*replayedLog
	shards       []*shardPart
	cores        chan struct{}
	// fail ends the audit for a reason that says nothing about the history.
	fail func(error)
	// listing is nil unless balances are to be listed.
	listing *listing
	// extension is nil unless an earlier export is to be compared.
	extension      *Extension
	allowsSalvaged bool
	loss           *loss // nil unless a recovery is being planned
	// Confirm, unless it is nil, is asked about each audit log whose signers have been replaced. It is as [client.Client.CheckAuditLog].
	Confirm     func(ctx context.Context, end protocol.Claim, shard *uint32) error
	unconfirmed atomic.Bool
	// KeptHeads, unless it is nil, gives a ledger's signed heads from outside the export. No last balances are listed from behind one.
	KeptHeads func(ctx context.Context, ledger protocol.Group) []protocol.Mark
	// Size is how many bytes of the export are to be audited, and Done how many have been.
	Size int64
	Done atomic.Int64
	// draftsEveryBook is for a test whose council did.
	draftsEveryBook bool
	// key signs the shards' reports. Unless the audit is divided, it is made for this one alone.
	key edsig.Signer
}

// New prepares to audit the export in a folder. It fails only if that cannot be read.
func New(genesis *protocol.Network, dir string) (*Audit, error) {
	a, err := newAudit(genesis, dir)
	if err != nil {
		return nil, err
	}
	_, err = a.addLog(auditlog.Council)
	for shard := range genesis.Shards {
		err = cmp.Or(err, a.addShard(shard))
	}
	for _, g := range protocol.Ledgers {
		_, errLedger := a.addLog(auditlog.Ledger(g))
		err = cmp.Or(err, errLedger)
	}
	return a, err
}

// DraftEveryBook is for the history of a test's council that did.
func (a *Audit) DraftEveryBook() { a.draftsEveryBook = true }

func newAudit(genesis *protocol.Network, dir string) (*Audit, error) {
	folder, err := daily.List(dir)
	if err != nil {
		return nil, err
	}
	return &Audit{genesis: genesis, dir: dir, folder: folder, key: edsig.NewKey(config.NewSeed()), cores: make(chan struct{}, runtime.GOMAXPROCS(0))}, nil
}

func (a *Audit) addLog(name auditlog.Name) (*replayedLog, error) {
	r := &replayedLog{audit: a, name: name, files: a.folder.Log(name), stretchesAhead: max(2, cap(a.cores)/2)}
	a.replayedLogs = append(a.replayedLogs, r)
	return r, r.beginAtFirst()
}

func (a *Audit) addShard(shard int) error {
	r, err := a.addLog(auditlog.Shard(shard))
	a.shards = append(a.shards, &shardPart{replayedLog: r, index: shard})
	return err
}

// Run audits the export. An error says nothing about the history: the context has ended, a file or a shard's report cannot
// be read, the history is of a later release, or the temporary folder, in which the state machines keep their records, has failed.
func (a *Audit) Run(ctx context.Context) (*Report, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	a.fail = fail
	defer func() {
		for _, s := range a.shards {
			if s.report != nil {
				_ = s.report.file.Close() // It was only read.
			}
		}
	}()
	report := &Report{Genesis: a.genesis.ID, Currency: a.genesis.Currency}
	if err := a.checkUse(); err != nil {
		return nil, err
	}
	// Damage is by far the likeliest fault, and can be found in a fraction of the time.
	a.skim(ctx)
	if a.first() == nil && ctx.Err() == nil {
		if err := a.replay(ctx, report); err != nil {
			return nil, err
		}
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	report.Finding = a.first()
	report.Passed = report.Finding == nil
	if report.Passed {
		report.Extends = a.extension
		report.Salvaged = a.salvaged()
		report.Start = a.start()
		report.ClosingStates = a.closingStates()
		if err := a.leaveResult(report); err != nil {
			return nil, err
		}
	} else {
		report.Figures = nil
	}
	return report, nil
}

// skim makes sure that every audit log is whole, and has a signed head that can be trusted.
func (a *Audit) skim(ctx context.Context) {
	var all errgroup.Group
	all.SetLimit(cap(a.cores))
	for _, r := range a.replayedLogs {
		all.Go(func() error {
			i := slices.IndexFunc(a.shards, func(s *shardPart) bool { return s.replayedLog == r })
			if i >= 0 && a.shards[i].reportPath != "" {
				return a.shards[i].takeReport(ctx)
			}
			r.skim(ctx)
			return nil
		})
	}
	if err := all.Wait(); err != nil {
		a.fail(err)
		return
	}
	for _, r := range a.replayedLogs {
		r.checkSigners(ctx)
	}
}

func (a *Audit) replay(ctx context.Context, report *Report) (err error) {
	own := slices.Concat(a.replayedLogs[:1], a.replayedLogs[1+len(a.shards):])
	for _, r := range own {
		r.records, err = newScratch(a.fail)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, r.records.remove()) }()
	}
	reports, err := os.MkdirTemp("", "korvane-audit-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(reports)) }()

	var ledgers []*ledgerAudit
	for _, r := range own[1:] {
		ledgers = append(ledgers, newLedger(r))
	}
	c := newCouncil(own[0])
	if !a.begin(c, ledgers) {
		return context.Cause(ctx)
	}
	a.loss.play(c, ledgers, func(g protocol.Group) {
		if g.IsLedger() {
			ledgers[g-protocol.TitleNet].run(ctx)
		} else if err := a.completeReports(ctx, reports); err != nil {
			a.fail(err)
		} else {
			c.run(ctx, c.player())
		}
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}

	for _, l := range ledgers {
		compare(c.replayedLog, l.replayedLog, c.heard[l.name.Group], l.said, true)
		compare(l.replayedLog, c.replayedLog, l.heard, c.said[l.name.Group], false)
	}
	if !slices.ContainsFunc(own, func(r *replayedLog) bool { return r.finding != nil }) {
		ledgers[0].compareVerdicts(ledgers[1])
		ledgers[1].compareVerdicts(ledgers[0])
	}
	if a.first() == nil {
		a.compareShards()
	}
	if a.first() == nil {
		a.compareAmendments(c, ledgers)
	}
	report.Figures = figures(c, ledgers)
	if a.listing != nil && a.first() == nil {
		a.listing.fill(ctx, report.Figures, c, ledgers)
	}
	if a.loss != nil && a.first() == nil {
		return a.loss.conclude()
	}
	return nil
}

// completeReports audits the shards that have no report, and then takes every shard's conclusion from its report.
func (a *Audit) completeReports(ctx context.Context, dir string) (err error) {
	a.replayShards(ctx, dir)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	for _, s := range a.shards {
		if s.report == nil {
			s.report, err = a.openShardReport(filepath.Join(dir, ShardReportFile(s.index)), s.index)
		}
		if err != nil {
			return err
		}
		s.finding = s.report.Finding
		s.attestations = s.report.Attestations
	}
	return nil
}

// compareShards holds each shard's cuts against those of the shard that goes furthest. The audit of the council
// compares them with its own, but whoever kept an amendment from a shard can also end the council's audit log before it.
func (a *Audit) compareShards() {
	furthest := slices.MaxFunc(a.shards, func(x, y *shardPart) int { return cmp.Compare(x.report.closed(), y.report.closed()) })
	for _, s := range a.shards {
		for i, governed := range s.report.Governed {
			if cycle := s.report.Before + uint64(i) + 1; furthest.report.contradicts(cycle, governed) {
				s.note(&Finding{Cycle: cycle, What: "by this cycle's cut it has other amendments or mandates than " + furthest.name.File()})
				break
			}
		}
	}
}

// A hearing is a claim that one group took from another.
type hearing struct {
	gist
	number, auditRecord, cycle uint64
	// results is that of a receipt. A recovered ledger that has replayed its instruction is held to no more.
	results gist
}

// A gist is what a claim says, whoever signed it and when.
type gist struct {
	count uint32
	root  protocol.Hash
}

// gists has what a group has said to another, but for so many of the first claims, which no later audit needs.
type gists struct {
	before uint64
	list   []gist
}

func (g *gists) add(said gist) { g.list = append(g.list, said) }

func (g *gists) count() uint64 { return g.before + uint64(len(g.list)) }

// forget drops the first so many of all that were said, or as many of those as there are.
func (g *gists) forget(count uint64) {
	count = max(g.before, min(count, g.count()))
	g.list = g.list[count-g.before:]
	g.before = count
}

func gistOf(s protocol.Claim) gist { return gist{count: s.Count, root: s.Root} }

// resultsOf has a count of zero, which no list has.
func resultsOf(receipt [][]byte) gist { return gist{root: protocol.ResultsOf(receipt)} }

// compare holds what one group took against what the other's state machine said in the audit. The
// audit logs of a running network cannot all end at one moment, so the ledgers' are cut last: they
// must explain every receipt, but may hold later instructions.
func compare(hearer, speaker *replayedLog, heard []hearing, said gists, receipts bool) {
	what := "instruction"
	if receipts {
		what = "receipt"
	}
	for _, h := range heard {
		var wrong string
		switch {
		case h.number > 0 && h.number <= said.before:
		case h.number > 0 && h.number <= said.count():
			if own := said.list[h.number-said.before-1]; h.gist != own && h.results != own {
				wrong = fmt.Sprintf("a quorum signed %s %d, but it is not what follows from %s", what, h.number, speaker.name.File())
			}
		case receipts && speaker.finished && !speaker.audit.loss.is(speaker.name.Group):
			wrong = fmt.Sprintf("%s ends before receipt %d: part of the export is missing, or it was exported before the council's", speaker.name.File(), h.number)
		}
		if wrong != "" {
			hearer.note(&Finding{AuditRecord: h.auditRecord, Cycle: h.cycle, What: wrong})
			return
		}
	}
}

// first returns the earliest finding. Within a cycle it follows an obligation's
// way: intake, then the instructions that the ledgers took, and then their receipts.
func (a *Audit) first() *Finding {
	var findings []*Finding
	for _, r := range slices.Concat(a.replayedLogs[1:], a.replayedLogs[:1]) {
		if r.finding != nil {
			findings = append(findings, r.finding)
		}
	}
	if len(findings) == 0 {
		return nil
	}
	return slices.MinFunc(findings, func(x, y *Finding) int { return cmp.Compare(x.Cycle, y.Cycle) })
}

// A Finding is something that is wrong with a history.
type Finding struct {
	File        string `json:"file"`
	AuditRecord uint64 `json:"frame,omitzero"`
	// Cycle is the one that was under way there. It is zero if the file is damaged.
	Cycle uint64 `json:"cycle,omitzero"`
	What  string `json:"what"`
}

func (f *Finding) Error() string {
	where := []string{f.File}
	if f.AuditRecord > 0 {
		where = append(where, fmt.Sprint("audit record ", f.AuditRecord))
	}
	if f.Cycle > 0 {
		where = append(where, fmt.Sprint("cycle ", f.Cycle))
	}
	return strings.Join(where, ", ") + ": " + f.What
}
