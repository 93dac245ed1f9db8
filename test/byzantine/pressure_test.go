//go:build long

package byzantine

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

func TestCyclesSettleInAFlood(t *testing.T) {
	t.Parallel()
	// A replica that floods fills its own links, and so may fall behind for good. All the honest ones must keep up.
	plot{excused: replicas, roles: []role{
		{nodes: budget, attacks: "flood", told: "costly-block-ordered forwarded-thefts forwarded-old-entries"},
	}}.play(t, harness.Workload(t, generate.Messy, nil))
}

// peakOf returns the memory of the largest of a node's processes.
func peakOf(t *testing.T, run harness.Run, id protocol.NodeID) (peak int64) {
	for _, p := range run.Processes {
		if name, err := config.ParseWorkerID(p.Node); err == nil && name.Node == id {
			peak = max(peak, p.PeakBytes)
		}
	}
	if peak == 0 {
		t.Fatalf("the memory of %s was not measured", id)
	}
	return peak
}

func TestAByzantineNodeCannotFillMemory(t *testing.T) {
	t.Parallel()
	// Each sends 320 MB of lists, and a message that would take 768 MB to decode.
	const limit = 300 << 20
	run := plot{roles: []role{
		{nodes: []protocol.NodeID{authorities[0], replicas[0]}, attacks: "bloat", told: "bloat"},
	}}.play(t, harness.Workload(t, generate.Brief, func(o *generate.Options) { o.Cycles, o.CycleMs = 2, 3000 }))
	for _, id := range []protocol.NodeID{protocol.Council.Node(protocol.Authorities - 1), protocol.TitleNet.Node(protocol.Replicas - 1)} {
		if peak := peakOf(t, run, id); peak > limit {
			t.Errorf("%s grew to %d MB", id, peak>>20)
		} else {
			t.Logf("%s grew to %d MB", id, peak>>20)
		}
	}
}

func TestAByzantineNodeCannotAskForEverythingAtOnce(t *testing.T) {
	t.Parallel()
	// The 64 replies would take 1.3 GB to make. A link's queue holds 144 MB, and garbage doubles that.
	const limit = 700 << 20
	run := plot{roles: []role{{nodes: authorities[:1], attacks: "drain", told: "drain"}}}.play(t, harness.Workload(t, generate.Brief, func(o *generate.Options) { o.Cycles = 2 }))
	if peak := peakOf(t, run, protocol.Council.Node(protocol.Authorities-2)); peak > limit {
		t.Errorf("the victim grew to %d MB", peak>>20)
	} else {
		t.Logf("the victim grew to %d MB", peak>>20)
	}
}

func TestAByzantineNodeCannotFillADisk(t *testing.T) {
	t.Parallel()
	// The Byzantine node sends over 200 MB of batches that it never has ordered.
	const limit = 100 << 20
	victim := protocol.Council.Node(protocol.Authorities - 1)
	plot{
		roles: []role{{nodes: authorities[:1], attacks: "hoard", told: "hoard"}},
		during: func(ctx context.Context, s *replay.Stage) error {
			for ctx.Err() == nil && !told(s.Local, authorities[0], "hoard") {
				time.Sleep(100 * time.Millisecond)
			}
			var size int64
			for _, name := range s.Local.Processes(victim) {
				p, _ := s.Local.Process(name)
				_ = filepath.WalkDir(filepath.Join(p.DataDir(), "blobs"), func(_ string, entry fs.DirEntry, err error) error {
					if err == nil {
						if info, err := entry.Info(); err == nil {
							size += info.Size()
						}
					}
					return nil // files come and go
				})
			}
			complaints := strings.Count(logOf(filepath.Dir(s.Local.GenesisPath()), victim), "peer="+authorities[0].String())
			if t.Logf("%s has %d MB of blobs, and complained %d times", victim, size>>20, complaints); size > limit || complaints == 0 || complaints > 50 {
				return fmt.Errorf("%s has %d MB of blobs, and complained %d times", victim, size>>20, complaints)
			}
			return nil
		},
	}.play(t, harness.Workload(t, generate.Brief, nil))
}

// A batch with a bad row is not stored once its origin is known to be Byzantine, so only valid ones reach the storage quota.
func TestValidBatchesThatAreNeverOrderedCannotFillADisk(t *testing.T) {
	t.Parallel()
	const limit = 100 << 20
	victim := lastOf(protocol.Council)
	during := func(ctx context.Context, s *replay.Stage) error {
		err := awaitCondition(ctx, "the victim to refuse a batch", func() bool {
			refused := strings.Contains(logOf(filepath.Dir(s.Local.GenesisPath()), victim), "too many batches stored that are not ordered")
			return refused || bytesAt(s.Local, victim, "blobs") > limit
		})
		wantAtMost(t, "the blobs", bytesAt(s.Local, victim, "blobs"), limit)
		return err
	}
	roles := []role{{nodes: authorities[:1], attacks: "hoard-valid", told: "hoard-valid"}}
	plot{roles: roles, during: during}.play(t, harness.Workload(t, generate.Brief, nil))
}
