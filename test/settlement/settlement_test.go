// Package settlement shows the whole service at work on 15 real processes. It is light enough
// for two cores, and so is part of plain `go test ./...`. The long suites beside it go much further.
package settlement

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// Members are short of cash and bonds, and the authority that leads the council is killed
// before the first cut-off and stays dead. Play checks the record against the promises, and audits the history.
func TestCyclesSettleDespiteAShortfallAndAKilledAuthority(t *testing.T) {
	w := harness.Workload(t, generate.Margin, func(o *generate.Options) {
		o.Cycles = 3
		o.CycleMs = 3000
	})
	leader := workload.Target{Group: workload.Authority, Node: workload.Leader}
	w.Faults = []workload.Fault{{AtMs: 1500, Action: workload.Kill, Targets: []workload.Target{leader}}}
	// A council that has checked balances just before a cut-off aborts only if money moves in those few milliseconds.
	// So it has no quorum from the start of cycle 2 until after its cut-off. It then tries everything, and a ledger refuses.
	var three []workload.Target
	for node := range 3 {
		three = append(three, workload.Target{Group: workload.Authority, Node: node})
	}
	w.Faults = append(w.Faults,
		workload.Fault{AtMs: 3100, Action: workload.Pause, Targets: three},
		workload.Fault{AtMs: 6050, Action: workload.Resume, Targets: three})
	during := func(ctx context.Context, s *replay.Stage) error {
		_, _, err := s.AwaitCycle(ctx, 3)
		if running := s.Local.Running(); err == nil && len(running) != protocol.Nodes-1 {
			return fmt.Errorf("one authority should be dead, but these nodes run: %v", running)
		}
		return err
	}
	run := harness.Play(t, w, harness.Options{Options: replay.Options{During: during}})

	if !slices.ContainsFunc(run.Record.Attempts, func(a workload.Attempt) bool { return a.Verdict == workload.Abort }) {
		t.Error("no attempt was aborted")
	}
	fates := map[workload.Fate]int{}
	for _, o := range run.Record.Outcomes {
		fates[o.Fate]++
	}
	if fates[workload.Settled] == 0 || fates[workload.Rejected] == 0 {
		t.Errorf("want some obligations settled and some rejected for a shortfall, got %v", fates)
	}
}
