//go:build long

package faults

import (
	"testing"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/test/harness"
)

func TestWithoutFaults(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		exclusion string
		shards    int
	}{
		"leaving out obligations": {workload.ExcludeObligation, 1},
		"leaving out members":     {workload.ExcludeMember, 1},
		"two shards":              {workload.ExcludeObligation, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := harness.Workload(t, generate.Messy, func(o *generate.Options) { o.Exclusion, o.Cycles = c.exclusion, 3 })
			harness.Play(t, w, harness.Options{Options: replay.Options{Shards: c.shards}})
		})
	}
}
