//go:build long

package client

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// Three replicas have signed the receipt of the second audit record, and the council has it. One of them is Byzantine, and now
// denies that record. The fourth replica lags, and has it only when it is asked for its length again.
func TestALiarAndALaggardCannotShortenAnExport(t *testing.T) {
	t.Parallel()
	name := auditlog.Ledger(protocol.ReserveLedger)
	history := auditlog.New(name.StateMachine, machine.Memory{})
	history.Record(1, 0, []machine.Entry{{Items: [][]byte{{1}}}}, nil)
	history.Record(2, 0, []machine.Entry{{Items: [][]byte{{2}}}}, nil)

	var askedToSign atomic.Bool
	var reports atomic.Uint64
	var archivists [protocol.Replicas]archivist
	archivists[0].admits = func(wanted *uint64) (uint64, bool) {
		if wanted != nil {
			askedToSign.Store(true)
		}
		return 1, true
	}
	archivists[1].admits = func(wanted *uint64) (uint64, bool) {
		if wanted == nil && askedToSign.Load() {
			reports.Add(1)
		}
		return min(1+reports.Load(), 2), true
	}
	// This one answers late, so the first three lengths are those of the others.
	archivists[2].admits = func(*uint64) (uint64, bool) { return 2, askedToSign.Load() }

	w, dir := newWorld(t), t.TempDir()
	c := clientOfArchivists(t, w, history, &archivists)
	w.must(c.As("", key("cash")).Export(t.Context(), protocol.ReserveLedger, Export{Dir: dir}))
	file, err := os.Open(filepath.Join(dir, name.File()))
	w.must(err)
	defer file.Close()
	exported, err := auditlog.NewReader(file, c.Network(), name)
	w.must(err)
	if got := exported.SignedHead.Claim.Number; got != 2 {
		t.Errorf("the export has %d of the 2 audit records that a quorum had", got)
	}
}
