package audit_test

import (
	"fmt"
	"strings"
	"testing"

	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol/edsig"
)

var auditor = edsig.NewKey([32]byte{1})

func TestOnlyTheAuditorsOwnReportsAreBelieved(t *testing.T) {
	w, _ := contested(t)
	w.Settle()
	dir := exportOf(t, w).dir
	for maker, want := range map[edsig.Signer]string{auditor: "<nil>", edsig.NewKey([32]byte{2}): "your key has not signed it"} {
		reports := t.TempDir()
		part, err := audit.NewOfShards(w.Net, dir, []int{0})
		must(t, err)
		_, err = part.RunShards(t.Context(), reports, maker)
		must(t, err)
		whole, err := audit.New(w.Net, dir)
		must(t, err)
		must(t, whole.UseReports(reports, auditor))
		if _, err := whole.Run(t.Context()); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("the audit ends with %v, want %v", err, want)
		}
	}
}
