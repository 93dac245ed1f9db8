// Package audit checks an exported history offline, from the genesis alone.
//
// An export is the audit log of every state machine: each shard, the council, and both ledgers. The
// audit makes sure that each is whole, and is what a quorum of its group has signed for. It then runs
// the state machines on them again, all at once, and verifies every signature on the way. What one
// group took from another, under that group's signatures, must be what the other's state machine says
// here.
//
// That shows that the nodes followed the program. To show that the program kept
// its promises, the audit also keeps books of its own, by plain addition.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// An Audit is of one export, and runs once.
type Audit struct {
	genesis      *protocol.Network
	replayedLogs []*replayedLog // the council's, the shards', then the ledgers'
	cores        chan struct{}
	// Size is the export's length in bytes, and Done how many have been audited.
	Size int64
	Done atomic.Int64
}

// New prepares to audit the export in a folder. It fails only if that cannot be read.
func New(genesis *protocol.Network, dir string) (*Audit, error) {
	if _, err := os.ReadDir(dir); err != nil {
		return nil, err
	}
	a := &Audit{genesis: genesis, cores: make(chan struct{}, runtime.GOMAXPROCS(0))}
	for _, g := range protocol.Groups {
		for _, name := range auditlog.Names(genesis, g) {
			r := &replayedLog{audit: a, name: name, path: filepath.Join(dir, name.File())}
			switch info, err := os.Stat(r.path); {
			case err == nil:
				a.Size += info.Size()
			case !errors.Is(err, fs.ErrNotExist):
				return nil, err
			}
			a.replayedLogs = append(a.replayedLogs, r)
		}
	}
	return a, nil
}

// Run audits the export. An error says nothing about the history: the context has ended, or the
// temporary folder, in which the state machines keep their records, has failed.
func (a *Audit) Run(ctx context.Context) (_ *Report, err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	report := &Report{Genesis: a.genesis.ID, Currency: a.genesis.Currency}
	// Damage is by far the likeliest fault, and can be found in a fraction of the time.
	a.each(func(r *replayedLog) { r.skim(ctx) })
	a.each((*replayedLog).checkSigners)
	report.Finding = a.first()
	if report.Finding == nil {
		for _, r := range a.replayedLogs {
			r.records, err = newScratch(fail)
			if err != nil {
				return nil, err
			}
			defer func() { err = errors.Join(err, r.records.remove()) }()
		}
		a.replay(ctx, report)
		report.Finding = a.first()
	}
	report.Passed = report.Finding == nil
	if !report.Passed {
		report.Figures = nil
	}
	return report, context.Cause(ctx)
}

func (a *Audit) each(do func(*replayedLog)) {
	var all sync.WaitGroup
	for _, r := range a.replayedLogs {
		all.Go(func() { do(r) })
	}
	all.Wait()
}

func (a *Audit) replay(ctx context.Context, report *Report) {
	var all sync.WaitGroup
	c := newCouncil(a.replayedLogs[0])
	for i, r := range a.replayedLogs[1 : 1+a.genesis.Shards] {
		s := newShard(r, i, c.ended)
		c.shards = append(c.shards, s)
		all.Go(func() { s.run(ctx) })
	}
	all.Go(func() { c.run(ctx) })
	var ledgers []*ledgerAudit
	for _, r := range a.replayedLogs[1+a.genesis.Shards:] {
		l := newLedger(r)
		ledgers = append(ledgers, l)
		all.Go(func() { l.run(ctx) })
	}
	all.Wait()

	for _, l := range ledgers {
		compare(c.replayedLog, l.replayedLog, c.heard[l.name.Group], l.said, true)
		compare(l.replayedLog, c.replayedLog, l.heard, c.said[l.name.Group], false)
	}
	report.Figures = figures(c, ledgers)
}

// A hearing is a claim that one group took from another.
type hearing struct {
	gist
	number, auditRecord, cycle uint64
}

// A gist is what a claim says, whoever signed it and when.
type gist struct {
	count uint32
	root  protocol.Hash
}

func gistOf(s protocol.Claim) gist { return gist{count: s.Count, root: s.Root} }

// compare holds what one group took against what the other's state machine said in the audit. The
// audit logs of a running network cannot all end at one moment, so the ledgers' are cut last: they
// must explain every receipt, but may hold later instructions.
func compare(hearer, speaker *replayedLog, heard []hearing, said []gist, receipts bool) {
	what := "instruction"
	if receipts {
		what = "receipt"
	}
	for _, h := range heard {
		var wrong string
		switch {
		case h.number > 0 && h.number <= uint64(len(said)):
			if h.gist != said[h.number-1] {
				wrong = fmt.Sprintf("a quorum signed %s %d, but it is not what follows from %s", what, h.number, speaker.name.File())
			}
		case receipts && speaker.finished:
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
