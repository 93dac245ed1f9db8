package recovery

import (
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

func TestAnIssuerChecksItsPlanWithoutTheOtherLedgersBooks(t *testing.T) {
	s := newScene(t)
	s.Settle()
	s.export(cash)
	s.Deposit("cyd", "CASH", 50)
	s.Trade("cyd", "bob", "GILT", 1, 40)
	s.Settle()
	s.Cut()
	s.missCash()
	plan, err := s.draft(cash)
	must(t, err)
	*plan.Recovery() = s.consented(plan)
	must(t, plan.Check(t.Context(), s.Net, s.dir, nil, nil))
	for _, name := range append(auditlog.Names(s.Net, protocol.Council), auditlog.Ledger(bonds)) {
		must(t, os.Remove(filepath.Join(s.dir, name.File())))
	}
	path := filepath.Join(t.TempDir(), "plan.json")
	must(t, plan.Save(path, s.Net))
	plan, _, err = Load(path)
	must(t, err)
	if err := plan.Check(t.Context(), s.Net, s.dir, nil, nil); err != nil {
		t.Errorf("the issuer needs the other ledger's history: %v", err)
	}

	lock := &plan.exchanges[len(plan.exchanges)-2]
	lock.Instruction = plan.exchanges[len(plan.exchanges)-1].Instruction
	if plan.Check(t.Context(), s.Net, s.dir, nil, nil) == nil {
		t.Error("an instruction passes for another")
	}
	lock.Receipt[0][1]++
	wantError(t, plan.Check(t.Context(), s.Net, s.dir, nil, nil), "not what the ledger has signed")
	lock.Shares = lock.Shares[1:]
	wantError(t, plan.Check(t.Context(), s.Net, s.dir, nil, nil), "has not signed it")
}
