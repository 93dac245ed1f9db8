package audit_test

import (
	"crypto/sha256"
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

func TestAHistoryWithJunkInItFails(t *testing.T) {
	cash := protocol.ReserveLedger
	for name, junk := range map[string]func(w *story.World, old, fresh protocol.Transaction) (machine.Entry, []protocol.Hash){
		"random bytes": func(*story.World, protocol.Transaction, protocol.Transaction) (machine.Entry, []protocol.Hash) {
			return machine.Entry{Items: [][]byte{[]byte("junk")}}, nil
		},
		"an old ledger transaction beside a new one": func(_ *story.World, old, fresh protocol.Transaction) (machine.Entry, []protocol.Hash) {
			return machine.Entry{Items: [][]byte{fresh.Append(nil), old.Append(nil)}}, nil
		},
		"a blob that nothing needs": func(_ *story.World, _, fresh protocol.Transaction) (machine.Entry, []protocol.Hash) {
			return machine.Entry{Items: [][]byte{fresh.Append(nil)}}, []protocol.Hash{sha256.Sum256(nil)}
		},
		"an old instruction": func(w *story.World, _, _ protocol.Transaction) (machine.Entry, []protocol.Hash) {
			old := w.Instructions[cash][0]
			return machine.Entry{Attestation: w.Attest(old.Claim), Items: old.Items}, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := small(t)
			old := w.NewTransaction(protocol.Mint, "", "ada", "CASH", 1)
			w.Place(old)
			entry, blobs := junk(w, old, w.NewTransaction(protocol.Mint, "", "ada", "CASH", 1))
			w.AuditLogs[auditlog.Ledger(cash)].Record(1000, w.Net.Epoch(), []machine.Entry{entry}, blobs)
			exportOf(t, w).fails(auditlog.Ledger(cash), "holds junk")
		})
	}
	t.Run("an old cut", func(t *testing.T) {
		w := small(t)
		w.AuditLogs[auditlog.Council].Record(1000, w.Net.Epoch(), []machine.Entry{{Attestation: w.Attest(cast.Cut(1).Claim)}}, nil)
		exportOf(t, w).fails(auditlog.Council, "holds junk")
	})
}
