package audit_test

import (
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
)

// A folder in a file's place fails every read, as a bad disk or a missing permission does, and does so for root too.
func TestAFileThatThisHostCannotReadIsNoFinding(t *testing.T) {
	w := small(t)
	for name := range w.AuditLogs {
		e := exportOf(t, w)
		path := filepath.Join(e.dir, name.File())
		must(t, os.Remove(path))
		must(t, os.Mkdir(path, 0o700))

		a, err := audit.New(e.network, e.dir)
		must(t, err)
		if report, err := a.Run(t.Context()); err == nil {
			t.Errorf("%s cannot be read, and the audit finds: %v", name.File(), report.Finding)
		}
		if name != auditlog.Shard(0) {
			continue
		}
		a, err = audit.NewOfShards(e.network, e.dir, []int{0})
		must(t, err)
		reports := t.TempDir()
		_, err = a.RunShards(t.Context(), reports, auditor)
		if written, _ := os.ReadDir(reports); err == nil || len(written) > 0 {
			t.Errorf("the audit of that shard ends with %v, and writes %v", err, written)
		}
	}
}
