//go:build long

package audit_test

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

func TestAShardsOwnHostCatchesEveryChangedByteAndEveryTruncation(t *testing.T) {
	w := small(t)
	for shard := range w.Net.Shards {
		e, reports, name := exportOf(t, w), t.TempDir(), auditlog.Shard(shard)
		e.reportOnShards(reports)
		network, rest := e.host(auditlog.Council, auditlog.Ledger(protocol.TitleNet), auditlog.Ledger(protocol.ReserveLedger))
		whole := file(t, w, name)
		for at := range whole {
			changed := slices.Clone(whole)
			changed[at] ^= 1
			for _, data := range [][]byte{changed, whole[:at]} {
				e.put(name, data)
				a, err := audit.NewOfShards(e.network, e.dir, []int{shard})
				must(t, err)
				if report, err := a.RunShards(t.Context(), reports, auditor); err != nil || report.Passed {
					t.Fatalf("at byte %d: %v, %v", at, report, err)
				}
			}
			if at%64 != 0 {
				continue
			}
			if report, err := e.auditWith(network, rest, reports); err != nil || report.Passed || report.Finding.File != name.File() {
				t.Fatalf("at byte %d, the last step says: %v, %v", at, report, err)
			}
		}
	}
}
