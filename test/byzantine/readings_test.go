//go:build long

package byzantine

import (
	"context"
	"fmt"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

func TestFalseClockReadingsMoveNoTimeOfFinality(t *testing.T) {
	t.Parallel()
	const cycles = 3
	plot{
		roles: []role{{nodes: replicas, attacks: "readings", told: "false-readings"}},
		during: func(ctx context.Context, s *replay.Stage) error {
			for _, ledger := range protocol.Ledgers {
				times, err := s.Member(0).Finality(ctx, ledger, 1, s.CyclesBefore+cycles)
				if err != nil {
					return err
				}
				for i, applied := range times {
					cutoff := s.Network.Cutoff(uint64(i + 1))
					if applied.Before(cutoff.Add(-time.Second)) || applied.After(time.Now().Add(time.Second)) {
						return fmt.Errorf("%s says that it applied cycle %d, with the cut-off %v, at %v", ledger, i+1, cutoff, applied)
					}
				}
			}
			return nil
		},
	}.play(t, harness.Workload(t, generate.Brief, nil))
}
