package recovery

import (
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/test/knownbug"
)

func TestAnIssuerChecksItsPlanWithoutTheOtherLedgersBooks(t *testing.T) {
	knownbug.Expect(t, "recovery-shows-all-books", `needs the other ledger's history`, func(t *testing.T) {
		s := newScene(t)
		s.export(cash)
		s.Cut()
		s.missCash()
		plan, err := s.draft(cash)
		must(t, err)
		*plan.Recovery() = s.consented(plan)
		must(t, plan.Check(t.Context(), s.Net, s.dir, nil))
		must(t, os.Remove(filepath.Join(s.dir, auditlog.Ledger(bonds).File())))
		if err := plan.Check(t.Context(), s.Net, s.dir, nil); err != nil {
			t.Errorf("the issuer needs the other ledger's history: %v", err)
		}
	})
}
