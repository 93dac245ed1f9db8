package audit

import (
	"context"
	"errors"
	"fmt"

	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// A LedgerReport is the outcome of the audit of one ledger by itself. That shows its issuer that the ledger has followed
// the instructions and transactions that it was given, and that its closing states are true. It says nothing of the other groups.
type LedgerReport struct {
	Passed        bool           `json:"ledger_passed"`
	Genesis       protocol.Key   `json:"genesis_hash"`
	Ledger        string         `json:"ledger"`
	Cycles        uint64         `json:"cycles"`
	Finding       *Finding       `json:"finding,omitempty"`
	Start         *Start         `json:"start,omitempty"`
	ClosingStates *ClosingStates `json:"closing_states,omitempty"`
	Result        string         `json:"result,omitempty"`
	// Checked is as in [Remains].
	Checked []protocol.Hash `json:"-"`
}

// String gives the report in words.
func (r *LedgerReport) String() string {
	if !r.Passed {
		return fmt.Sprintf("FAILED: %v\n", r.Finding)
	}
	return r.Start.verdict(r.Cycles) + fmt.Sprintf("That is of %s by itself: it was not held against the council or the other ledger.\n", r.Ledger)
}

// NewOfLedger prepares to audit only one ledger of the export in a folder, with [Audit.RunLedger]. The folder need have no other part.
func NewOfLedger(genesis *protocol.Network, dir string, g protocol.Group) (*Audit, error) {
	a, err := newAudit(genesis, dir)
	if err == nil {
		_, err = a.addLog(auditlog.Ledger(g))
	}
	return a, err
}

// RunLedger audits that ledger. An error says nothing about the history.
func (a *Audit) RunLedger(ctx context.Context) (_ *LedgerReport, err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	a.fail = fail
	r := a.replayedLogs[0]
	a.skim(ctx)
	if r.finding == nil && ctx.Err() == nil {
		r.records, err = newScratch(a.fail)
		if err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, r.records.remove()) }()
		if l := newLedger(r); l.begin(l.player()) {
			l.forgetAll()
			l.run(ctx)
		}
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	report := &LedgerReport{Passed: r.finding == nil, Genesis: a.genesis.ID, Ledger: r.name.Group.String(), Finding: r.finding}
	if !report.Passed {
		return report, nil
	}
	whole := Report{Start: a.start(), ClosingStates: a.closingStates(), Salvaged: a.salvaged()}
	err = a.leaveResult(&whole)
	report.Cycles = r.cycle - 1
	report.Start = whole.Start
	report.ClosingStates = whole.ClosingStates
	report.Result = whole.Result
	report.Checked = r.checked()
	return report, err
}

// forgetAll drops what only a comparison with the other groups needs.
func (l *ledgerAudit) forgetAll() {
	l.heard = nil
	l.said.forget(l.said.count())
	for _, v := range l.verdicts {
		delete(l.offered, v.Digest)
	}
	l.verdicts = nil
	l.strays = nil
}
