//go:build long

package faults

import (
	"flag"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/test/harness"
)

var (
	longCycles = flag.Int("long", 0, "run TestLongRandomSchedule for so many `seconds`; 480 make over 1,000 faults")
	longSeed   = flag.Uint64("seed", 1, "the seed of TestLongRandomSchedule")
)

func TestEveryAction(t *testing.T) {
	t.Parallel()
	w := cycles(t, generate.Messy, 8)
	// The same node of each group takes the wipe and the rollback, to stay within the fault budget.
	for i, step := range []struct {
		action workload.Action
		node   int
	}{
		{workload.Backup, 1}, {workload.Kill, workload.Leader}, {workload.Start, workload.Leader},
		{workload.Pause, workload.Leader}, {workload.Resume, workload.Leader},
		{workload.Partition, workload.Leader}, {workload.Heal, 0},
		{workload.Rollback, 1}, {workload.Start, 1}, {workload.Wipe, 1}, {workload.Start, 1},
		{workload.Kill, 0}, // It stays dead, so the ledgers need their wiped replicas.
	} {
		for _, g := range []string{workload.Authority, workload.TitleNet, workload.ReserveLedger} {
			f := workload.Fault{AtMs: float64(510 * (i + 1)), Action: step.action}
			if f.Action != workload.Heal {
				f.Targets = []workload.Target{{Group: g, Node: step.node}}
			}
			w.Faults = append(w.Faults, f)
		}
	}
	harness.Play(t, w, harness.Options{})
}

func TestLeadersDieAtACutOff(t *testing.T) {
	t.Parallel()
	w := harness.Workload(t, generate.Margin, func(o *generate.Options) { o.Faults, o.Cycles = generate.CutoffFaults, 4 })
	harness.Play(t, w, harness.Options{Options: replay.Options{RTT: 30 * time.Millisecond}})
}

func TestRandomSchedule(t *testing.T) {
	t.Parallel()
	w := harness.Workload(t, generate.Messy, func(o *generate.Options) {
		o.Faults, o.FaultGapMs, o.Cycles = generate.RandomFaults, 600, 20
	})
	harness.Play(t, w, harness.Options{Options: replay.Options{Shards: 2}})
}

func TestRandomScheduleWithVenues(t *testing.T) {
	t.Parallel()
	w := harness.Workload(t, generate.Messy, func(o *generate.Options) {
		o.Faults, o.FaultGapMs, o.Cycles, o.Seed = generate.RandomFaults, 600, 12, 47
	})
	harness.Play(t, w, harness.Options{Options: replay.Options{Shards: 2, Venues: 0.7, Feeds: true}})
}

// TestLongRandomSchedule is run by hand:
//
//	go test -tags long ./test/faults -run LongRandom -v -timeout 1h -long 480 -seed 2
func TestLongRandomSchedule(t *testing.T) {
	if *longCycles == 0 {
		t.Skip("it runs only with -long")
	}
	w := harness.Workload(t, generate.Messy, func(o *generate.Options) {
		o.Members, o.Securities, o.Obligations, o.CarryCycles = 200, 500, 2000, 3
		o.Faults, o.FaultGapMs, o.Cycles, o.Seed = generate.RandomFaults, 600, *longCycles, *longSeed
	})
	faults, counts := 0, map[workload.Action]int{}
	for _, f := range w.Faults {
		if !slices.Contains([]workload.Action{workload.Start, workload.Resume, workload.Heal, workload.Backup}, f.Action) {
			faults++
			counts[f.Action]++
		}
	}
	t.Logf("%d faults: %v", faults, counts)
	t.Log("\n", harness.Play(t, w, harness.Options{}).Figures)
}

func TestRandomScheduleWithSides(t *testing.T) {
	t.Parallel()
	w := harness.Workload(t, generate.Messy, func(o *generate.Options) {
		o.Faults, o.FaultGapMs, o.Cycles, o.Seed = generate.RandomFaults, 600, 12, 53
	})
	harness.Play(t, w, harness.Options{Options: replay.Options{Shards: 2, OneSided: 0.7, Venues: 0.2, ShapeAbove: 50_000_000, Clients: 5, Feeds: true}})
}
