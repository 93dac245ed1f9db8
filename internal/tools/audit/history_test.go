package audit_test

import (
	"flag"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/audit"
)

var history = flag.String("history", "", "folder that korvane replay --history wrote, for BenchmarkHistory")

// BenchmarkHistory audits a real export in its two steps, so that each can be profiled.
func BenchmarkHistory(b *testing.B) {
	if *history == "" {
		b.Skip("it needs -history")
	}
	genesis, err := config.ReadGenesis(filepath.Join(*history, "genesis.json"))
	must(b, err)
	reports, shards := b.TempDir(), make([]int, genesis.Shards)
	for i := range shards {
		shards[i] = i
	}
	b.Run("shards", func(b *testing.B) {
		for b.Loop() {
			a, err := audit.NewOfShards(genesis, *history, shards)
			must(b, err)
			if report, err := a.RunShards(b.Context(), reports, auditor); err != nil || !report.Passed {
				b.Fatal(report, err)
			}
		}
	})
	b.Run("rest", func(b *testing.B) {
		for b.Loop() {
			a, err := audit.New(genesis, *history)
			must(b, err)
			must(b, a.UseReports(reports, auditor))
			if report, err := a.Run(b.Context()); err != nil || !report.Passed {
				b.Fatal(report, err)
			}
		}
	})
}
