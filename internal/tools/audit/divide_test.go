package audit_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

// Shaped trades make many obligations of few signatures. The cancellations follow the last of several chunks.
func TestACycleOfManyChunksIsAudited(t *testing.T) {
	const trades = 2500
	w := small(t)
	w.Deposit("ada", "CASH", 1e9)
	w.Deposit("bob", "GILT", 1e9)
	rows := make([]protocol.Obligation, trades)
	for i := range rows {
		rows[i] = w.Reshape(w.NewTrade("ada", "bob", "GILT", 1<<16, 1<<16+uint64(i)), protocol.MaxParts)
	}
	for shard := range w.Net.Shards {
		own := slices.DeleteFunc(slices.Clone(rows), func(o protocol.Obligation) bool { return w.Net.Shard(&o.Identity) != shard })
		for some := range slices.Chunk(own, intake.MaxBatch/8) {
			w.Submit(some...)
		}
		w.Submit(w.Obligation(own[len(own)-1].Cancellation()))
	}
	w.Settle()
	report := exportOf(t, w).audit()
	if !report.Passed {
		t.Fatal(report)
	}
	f := report.Figures
	story.Want(t, "saved, rejected and open", []uint64{f.Saved, f.Rejected, f.Open}, []uint64{1 + trades*protocol.MaxParts, 2 * protocol.MaxParts, 0})
}

func TestAReportThatIsNotOfThisExportIsNotUsed(t *testing.T) {
	w := small(t)
	e, reports := exportOf(t, w), t.TempDir()
	e.reportOnShards(reports)
	path := filepath.Join(reports, audit.ShardReportFile(0))
	whole, err := os.ReadFile(path)
	must(t, err)
	other, err := os.ReadFile(filepath.Join(reports, audit.ShardReportFile(1)))
	must(t, err)
	refused := func(data []byte, words string) {
		t.Helper()
		must(t, os.WriteFile(path, data, 0o600))
		if report, err := e.auditWith(e.network, e.dir, reports); !strings.Contains(fmt.Sprint(err), words) {
			t.Fatalf("want %q, and got %v and %v", words, report, err)
		}
	}
	for at := 0; at < len(whole); at += 7 {
		changed := slices.Clone(whole)
		changed[at] ^= 1
		refused(changed, "damaged")
		refused(whole[:at], "damaged")
	}
	refused(other, "it is of shard 1")
	w.Settle()
	e = exportOf(t, w)
	refused(whole, "of another export")
}

// Whoever makes an export could put reports in it, or change an audit log whose report has been made.
func TestAReportCoversForNoAuditLog(t *testing.T) {
	w := small(t)
	e := exportOf(t, w)
	e.reportOnShards(e.dir)
	changed := file(t, w, auditlog.Shard(1))
	changed[len(changed)-1] ^= 1
	e.put(auditlog.Shard(1), changed)
	report, err := e.auditWith(e.network, e.dir, e.dir)
	if err != nil || report.Passed {
		t.Errorf("with the reports: %v, %v", report, err)
	}
	must(t, os.Remove(filepath.Join(e.dir, auditlog.Shard(1).File())))
	e.fails(auditlog.Shard(1), "missing")
}

// The host that audits a shard may know of no handover. The council's audit log then shows that the shard's signers have retired.
func TestAShardsSignedHeadIsHeldToTheLatestRosterOfAnyPart(t *testing.T) {
	w := story.New(t)
	w.Settle()
	old := file(t, w, auditlog.Shard(0))
	for seat := range protocol.NodeID(3) {
		w.Enact(w.Successor(seat))
		w.Run()
		w.HandOver()
	}
	e := exportOf(t, w)
	for name, log := range w.AuditLogs {
		data := bytes.NewBuffer(auditlog.Header(w.Net, w.Attest(log.Head().SignedHead(w.Net, name.Group))))
		must(t, log.Copy(data, log.Head().AuditRecords, w.Blob))
		e.put(name, data.Bytes())
	}
	e.put(auditlog.Shard(0), old)
	e.fails(auditlog.Shard(0), "retired keys could have forged it")
}

// The reports may be written into an export, which may come from anybody.
func TestAReportIsWrittenThroughNoLinkThatIsBesideIt(t *testing.T) {
	e, reports, key := exportOf(t, small(t)), t.TempDir(), filepath.Join(t.TempDir(), "key")
	must(t, os.WriteFile(key, []byte("secret"), 0o600))
	must(t, os.Symlink(key, filepath.Join(reports, audit.ShardReportFile(0)+".tmp")))
	e.reportOnShards(reports)
	if text, err := os.ReadFile(key); string(text) != "secret" {
		t.Errorf("the file that the link names now begins with %.22q (%v)", text, err)
	}
}

// A host that audits a shard before all of its audit log has come writes a report that says so.
func TestAReportOfADamagedCopyDoesNotFailAnAuditLogThatIsWhole(t *testing.T) {
	w := small(t)
	e, reports := exportOf(t, w), t.TempDir()
	whole := file(t, w, auditlog.Shard(0))
	e.put(auditlog.Shard(0), whole[:len(whole)-1])
	e.reportOnShards(reports)
	if report, err := e.auditWith(e.network, e.dir, reports); err != nil || report.Passed {
		t.Errorf("beside the damaged copy: %v, %v", report, err)
	}
	e.put(auditlog.Shard(0), whole)
	if report, err := e.auditWith(e.network, e.dir, reports); !strings.Contains(fmt.Sprint(err), "audit that shard again") {
		t.Errorf("beside the whole one: %v, %v", report, err)
	}
}
