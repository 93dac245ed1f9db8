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

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/tools/status"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

func lastOf(g protocol.Group) protocol.NodeID { return g.Node(g.Size() - 1) }

func bytesUnder(dir string) (size int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // Files come and go.
		}
		if info, err := entry.Info(); err == nil {
			size += info.Size()
		}
		return nil
	})
	return size
}

// bytesAt returns the size of one subfolder of a node's data folders, with its workers'.
func bytesAt(local *localnet.Cluster, id protocol.NodeID, folder string) (size int64) {
	for _, name := range local.Processes(id) {
		p, _ := local.Process(name)
		size += bytesUnder(filepath.Join(p.DataDir(), folder))
	}
	return size
}

func awaitCondition(ctx context.Context, what string, holds func() bool) error {
	for !holds() {
		if ctx.Err() != nil {
			return fmt.Errorf("waiting for %s: %w", what, ctx.Err())
		}
		time.Sleep(50 * time.Millisecond)
	}
	return nil
}

func wantAtMost(t *testing.T, what string, size, limit int64) {
	t.Helper()
	t.Logf("%s: %.1f MB", what, float64(size)/(1<<20))
	if size > limit {
		t.Errorf("%s is over %d MB", what, limit>>20)
	}
}

// Each Byzantine node has 200 MB ordered, which would take hours if the others held it to its allowance of waste.
// The audit at the end of the run fails if any of it is in an audit log.
func TestJunkIsNotKeptAndItsProposerIsReported(t *testing.T) {
	t.Parallel()
	const historyLimit, logLimit, memoryLimit = 10 << 20, 120 << 20, 300 << 20
	for _, byzantine := range []protocol.NodeID{authorities[0], replicas[1]} {
		t.Run(byzantine.Group().String(), func(t *testing.T) {
			victim := lastOf(byzantine.Group())
			during := func(ctx context.Context, s *replay.Stage) error {
				var longestLog int64
				if err := awaitCondition(ctx, "all the junk to be proposed", func() bool {
					longestLog = max(longestLog, bytesAt(s.Local, victim, filepath.Join("log", "blocks")))
					// The attack needs over 70 turns to propose, however slow the host is. It reports whenever the junk blocks that were ordered have doubled.
					s.Reached(strings.Count(logOf(filepath.Dir(s.Local.GenesisPath()), byzantine), "attack=litter-ordered "))
					return told(s.Local, byzantine, "littered")
				}); err != nil {
					return err
				}
				wantAtMost(t, "the longest log", longestLog, logLimit)
				wantAtMost(t, "the blobs", bytesAt(s.Local, victim, "blobs"), historyLimit)
				c := client.New(s.Network)
				defer c.Close()
				return awaitCondition(ctx, "the status to name the proposer", func() bool {
					return strings.Contains(status.Take(ctx, c, 5*time.Second).String(), byzantine.String()+" has proposed junk")
				})
			}
			roles := []role{{nodes: []protocol.NodeID{byzantine}, attacks: "litter", told: "litter-ordered littered"}}
			lenient := harness.Build(t, "korvane.example/korvane/test/byzantine/lenient")
			run := plot{roles: roles, honestProgram: lenient, during: during}.play(t, harness.Workload(t, generate.Brief, nil))
			wantAtMost(t, "the export", bytesUnder(filepath.Join(run.Dir, "..", "history")), historyLimit)
			wantAtMost(t, "the memory", peakOf(t, run, victim), memoryLimit)
			if reports := len(junkReports.FindAllString(logOf(run.Dir, victim), -1)); reports == 0 || reports > 30 {
				t.Errorf("%s logged the junk %d times", victim, reports)
			}
		})
	}
}

// restartAfterEchoes has a node apply the repeated entries again, with none of their blobs in its cache.
func restartAfterEchoes(byzantine, victim protocol.NodeID) func(context.Context, *replay.Stage) error {
	return func(ctx context.Context, s *replay.Stage) error {
		if err := awaitCondition(ctx, "the repeats to be ordered", func() bool { return told(s.Local, byzantine, "echoed") }); err != nil {
			return err
		}
		if err := s.Local.Kill(victim); err != nil {
			return err
		}
		if err := s.Local.StartNode(victim); err != nil {
			return err
		}
		return s.Local.WaitReady(ctx, victim)
	}
}

func TestARepeatedBatchCannotFillMemory(t *testing.T) {
	t.Parallel()
	// The copies in one block name 1.4 GB.
	victim := lastOf(protocol.Council)
	run := plot{
		outsideBudget: true,
		roles:         []role{{nodes: authorities[:1], attacks: "echo-batch", told: "echoed"}},
		during:        restartAfterEchoes(authorities[0], victim),
	}.play(t, harness.Workload(t, generate.Brief, nil))
	wantAtMost(t, "the memory", peakOf(t, run, victim), 300<<20)
}

// An instruction is long only with 400,000 obligations. Its three cycles take six minutes on any host.
func TestARepeatedLongInstructionCannotFillMemory(t *testing.T) {
	t.Parallel()
	victim := lastOf(protocol.TitleNet)
	run := plot{
		outsideBudget: true,
		roles:         []role{{nodes: replicas[:1], attacks: "echo-long", told: "echoed"}},
		during:        restartAfterEchoes(replicas[0], victim),
	}.play(t, harness.Workload(t, generate.Brief, func(o *generate.Options) {
		o.Members = 600
		o.Securities = 3000
		o.Obligations = 400_000
		o.Skew = 0.3
		o.Cycles = 1
		o.CycleMs = 120_000
	}))
	wantAtMost(t, "the memory", peakOf(t, run, victim), 600<<20)
}

// With eight shards an origin may have 262,144 no-op rows ordered in each, which is 64 full batches.
func TestBatchesOfOldRowsCannotFillADisk(t *testing.T) {
	t.Parallel()
	const limit = 80 << 20
	victim := lastOf(protocol.Council)
	during := func(ctx context.Context, s *replay.Stage) error {
		err := awaitCondition(ctx, "the victim to refuse a batch", func() bool {
			refused := strings.Contains(logOf(filepath.Dir(s.Local.GenesisPath()), victim), "too many rows ordered that saved nothing")
			return refused || bytesAt(s.Local, victim, "blobs") > limit
		})
		wantAtMost(t, "the blobs", bytesAt(s.Local, victim, "blobs"), limit)
		return err
	}
	roles := []role{{nodes: authorities[:1], attacks: "repeat-rows", told: "repeated-rows-stored"}}
	plot{shards: 8, roles: roles, during: during}.play(t, harness.Workload(t, generate.Brief, nil))
}
