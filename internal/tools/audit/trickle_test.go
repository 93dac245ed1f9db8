package audit_test

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

// BenchmarkTrickle audits the costliest kind of intake, in which each obligation has a batch and a block to itself.
func BenchmarkTrickle(b *testing.B) {
	const obligations = 200_000
	w, blobs := story.New(b), map[protocol.Hash][]byte{}
	for i := range uint64(obligations) {
		o := w.Obligation(protocol.Obligation{
			Identity: protocol.Identity{TradeDate: cast.Today, Buyer: "ada", Seller: "bob", TradeID: fmt.Sprint(i)}, Terms: protocol.Terms{ISIN: "GILT", Quantity: 1, Cash: 1},
		})
		data := (&intake.Batch{Header: intake.Header{Nonce: i}, Rows: intake.SignedRows(w.Net, o)}).Encode()
		hash := sha256.Sum256(data)
		blobs[hash] = data
		w.AuditLogs[auditlog.Shard(0)].Record(i+1, 0, []machine.Entry{{Attestation: w.Attest(intake.StoredClaim(0, 0, hash))}}, []protocol.Hash{hash})
	}
	dir := b.TempDir()
	for name, t := range w.AuditLogs {
		file, err := os.Create(filepath.Join(dir, name.File()))
		must(b, err)
		out := bufio.NewWriter(file)
		out.Write(auditlog.Header(w.Net, w.Attest(t.Head().SignedHead(w.Net, name.Group))))
		must(b, t.Copy(out, t.Head().AuditRecords, func(hash protocol.Hash) ([]byte, error) { return blobs[hash], nil }))
		must(b, out.Flush())
		must(b, file.Close())
	}
	for b.Loop() {
		a, err := audit.New(cast.New().Net, dir)
		must(b, err)
		if report, err := a.Run(b.Context()); err != nil || !report.Passed {
			b.Fatal(report, err)
		}
		b.ReportMetric(float64(a.Size)/obligations, "bytes/obligation")
	}
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*obligations), "µs/obligation")
}
