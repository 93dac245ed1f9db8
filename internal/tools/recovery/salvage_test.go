package recovery

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/replica/config"
)

func TestADiskWithADamagedIndexIsExported(t *testing.T) {
	s, quiet := newScene(t), slog.New(slog.DiscardHandler)
	for range 20 {
		s.Settle()
	}
	s.export(cash)
	s.missCash()
	plan, err := s.draft(cash)
	must(t, err)
	keys, err := config.EnsureNodeKeys(filepath.Join(t.TempDir(), "node.key"))
	must(t, err)
	plan.Recovery().Nodes[0] = keys.Info("a.example:1", "a.example:2")
	s.Enact(s.consented(plan))
	s.HandOver()
	node := Processes{{ID: cash.Node(0), Keys: keys, DataDir: t.TempDir(), Folder: t.TempDir(), Network: s.Net}}
	must(t, Restore(t.Context(), node, s.dir, plan, quiet))

	runs, err := filepath.Glob(filepath.Join(node[0].DataDir, "ledger", "index", "*", "*.run"))
	must(t, err)
	story.Want(t, "there is an index", len(runs) > 0, true)
	for _, path := range runs {
		data, err := os.ReadFile(path)
		must(t, err)
		for i := len(data) / 20; i < len(data)/2; i += 97 {
			data[i] ^= 1
		}
		must(t, os.WriteFile(path, data, 0o600))
	}
	found, err := Salvage(t.Context(), node, t.TempDir(), quiet)
	must(t, err)
	story.Want(t, "the audit records", found[0].AuditRecords, plan.Recovery().Kept.AuditRecords+1)

	must(t, os.WriteFile(filepath.Join(node[0].DataDir, "owner"), []byte("rotten"), 0o600))
	again, err := Salvage(t.Context(), node, t.TempDir(), quiet)
	must(t, err)
	story.Want(t, "what it gives with a damaged label too", again, found)
	node[0].DataDir = t.TempDir()
	_, err = Salvage(t.Context(), node, t.TempDir(), quiet)
	wantError(t, err, "is not known to be the data folder")
}
