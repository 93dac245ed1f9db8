package recovery

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

const doesNotFollow = "does not follow from"

// TitleNet has applied a commit. With a deadline in the place of the receipts, the new council would send ReserveLedger an abort.
func TestAPlannerCannotSplitACycle(t *testing.T) {
	s := newScene(t)
	s.Trade("ada", "bob", "GILT", 1, 10)
	s.Cut()
	s.export(protocol.Council)
	digest, _, _ := s.Council.Undecided()
	s.Instruct(bonds, cash)
	s.Report(bonds, cash)
	s.Instruct(bonds)
	s.dismiss()
	plan, err := s.draft(protocol.Council)
	must(t, err)
	must(t, plan.Check(t.Context(), s.Net, s.dir, nil, nil))

	deadline := protocol.Claim{Slot: protocol.Slot{Kind: protocol.Deadline}, Root: digest}
	plan.Recovery().Found = string(wire.AppendList(nil, []protocol.Claim{deadline}, protocol.Claim.Append))
	plan.Entries = []machine.Entry{{Attestation: protocol.Attestation{Claim: deadline}}}
	wantError(t, plan.Check(t.Context(), s.Net, s.dir, nil, nil), doesNotFollow)
}

func TestAPlannerCanNeitherHideAGapNorBreakALock(t *testing.T) {
	s := newScene(t)
	s.export(cash)
	s.Trade("ada", "bob", "GILT", 1, 10)
	s.Cut()
	s.Instruct(cash)
	s.Report(cash)
	history := s.AuditLogs[auditlog.Ledger(cash)]
	last, height, _ := history.At(history.Head().AuditRecords)
	signed := []protocol.Mark{last.Mark(height)}
	s.missCash()
	for name, forge := range map[string]func(*Plan){
		"it claims to keep all that was signed": func(p *Plan) { p.Recovery().Kept = p.Recovery().Signed },
		"it has the lock refused": func(p *Plan) {
			p.Entries[0] = machine.ReplayEntry(protocol.Replay{Outcomes: []protocol.Outcome{protocol.Refused}})
			p.Recovery().Replay = p.Entries[0].Claim.Root
		},
	} {
		t.Run(name, func(t *testing.T) {
			plan, err := s.draft(cash, signed...)
			must(t, err)
			*plan.Recovery() = s.consented(plan)
			must(t, plan.Check(t.Context(), s.Net, s.dir, signed, nil))
			must(t, plan.Check(t.Context(), s.Net, s.dir, nil, nil)) // The signer may hear other keepers than the planner did.
			forge(plan)
			wantError(t, plan.Check(t.Context(), s.Net, s.dir, signed, nil), doesNotFollow)
		})
	}
}

func TestOnlyTheLostGroupsHistoryMayBeOneNodesWord(t *testing.T) {
	s := newScene(t)
	s.planCouncil()
	name := auditlog.Ledger(cash)
	head := s.AuditLogs[name].Head()
	data := bytes.NewBuffer(auditlog.Salvage{Height: s.Ledgers[cash].Version()}.Header(s.Net, cash, head))
	must(t, s.AuditLogs[name].Copy(data, head.AuditRecords, s.Blob))
	must(t, os.WriteFile(filepath.Join(s.dir, name.File()), data.Bytes(), 0o600))
	_, err := s.draft(protocol.Council)
	wantError(t, err, "it is from one node's disk")

	// So a ledger whose issuer has no good key does not keep the council from being recovered.
	for _, answer := range []error{errors.New("no answer"), nil} {
		_, err = RehearseDismissal(t.Context(), s.Net, s.dir, nil, func(_ context.Context, end protocol.Claim) error {
			story.Want(t, "what the ledger is asked about", end, head.SignedHead(s.Net, cash))
			return answer
		}, nil, slog.New(slog.DiscardHandler))
		if !errors.Is(err, answer) {
			t.Fatalf("got the error %v, and want %v", err, answer)
		}
	}
	data = bytes.NewBuffer(auditlog.Salvage{Height: s.Ledgers[cash].Version(), Signed: s.headOfCash()}.Header(s.Net, cash, head))
	must(t, s.AuditLogs[name].Copy(data, head.AuditRecords, s.Blob))
	must(t, os.WriteFile(filepath.Join(s.dir, name.File()), data.Bytes(), 0o600))
	_, err = s.draft(protocol.Council)
	must(t, err)
}

func (s scene) headOfCash() protocol.KeptHead {
	history := s.AuditLogs[auditlog.Ledger(cash)]
	last, height, _ := history.At(history.Head().AuditRecords)
	return protocol.KeptHead{Mark: last.Mark(height), Shares: s.Attest(last.Mark(height).Claim(cash)).Shares}
}

func TestNoLastBalancesAreListedFromBehindASignedHead(t *testing.T) {
	s := newScene(t)
	s.export(protocol.Groups[:]...)
	for _, want := range []int{2, 0} {
		heads := wire.AppendList(nil, []protocol.KeptHead{s.headOfCash()}, protocol.KeptHead.Append)
		must(t, os.WriteFile(filepath.Join(s.dir, auditlog.HeadsFile(protocol.Council)), heads, 0o600))
		a, err := audit.New(s.Net, s.dir)
		must(t, err)
		a.ListLastBalances()
		report, err := a.Run(t.Context())
		must(t, err)
		story.Want(t, "the balances listed", len(report.Figures.Balances), want)
		s.Place(s.NewTransaction(protocol.Burn, "", "ada", "CASH", 30))
	}
}

func TestASurvivorWithOtherBatchesIsNotBelieved(t *testing.T) {
	s, liar := newScene(t), newScene(t)
	s.Trade("ada", "bob", "GILT", 1, 10)
	liar.Trade("ada", "bob", "GILT", 1, 20)
	s.CheckBalances()
	liar.CheckBalances()
	liar.dir = s.dir
	liar.export(protocol.Council)
	s.dismiss()
	plan, err := s.draft(protocol.Council, protocol.Mark{Kind: protocol.BlockMark, Height: s.Height(protocol.Council), Hash: protocol.Hash{1}})
	if err == nil && !plan.Recovery().HasGap() {
		t.Fatal("a history without an acknowledged trade passes for the whole")
	}
}
