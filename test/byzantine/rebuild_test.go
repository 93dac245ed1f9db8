//go:build long

package byzantine

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// forgetful builds the Byzantine node so that it takes checkpoints and prunes its log within seconds.
// Unless it is given an attack it is an honest node.
func forgetful(t *testing.T) string {
	dir, overlay := t.TempDir(), map[string]string{}
	for file, setting := range map[string]string{"follower.go": "checkpointBlocks = 32", "consensus/store.go": "segmentSize = 16 << 10"} {
		path, _ := filepath.Abs(filepath.Join("../../internal/replica", file))
		source, err := os.ReadFile(path)
		constant := regexp.MustCompile(`\t` + strings.Fields(setting)[0] + ` += .*`)
		if err != nil || !constant.Match(source) {
			t.Fatalf("%s has no place for %s (%v)", path, setting, err)
		}
		overlay[path] = filepath.Join(dir, filepath.Base(file))
		if err := os.WriteFile(overlay[path], constant.ReplaceAll(source, []byte(setting)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	list, _ := json.Marshal(map[string]any{"Replace": overlay})
	if err := os.WriteFile(filepath.Join(dir, "overlay"), list, 0o600); err != nil {
		t.Fatal(err)
	}
	program := filepath.Join(dir, "adversary")
	if out, err := exec.Command("go", "build", "-overlay", filepath.Join(dir, "overlay"), "-o", program, adversaryProgram).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}

// The wiped nodes are beyond the fault budget for votes, so the Byzantine nodes attack only the transfer of bulk data.
func TestANodeRebuildsAmongByzantineNodes(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	wiped := []protocol.NodeID{protocol.Council.Node(4), protocol.TitleNet.Node(3), protocol.ReserveLedger.Node(3)}
	plot{
		program: forgetful(t), outsideBudget: true,
		roles: []role{
			{nodes: budget, attacks: "blobs", told: "false-offer spoilt-checkpoint"},
			{nodes: authorities, told: "spoilt-blob withheld-batch"},
		},
		during: func(ctx context.Context, s *replay.Stage) error {
			// They lose their disks until the others have pruned enough that only a checkpoint will do, and each
			// Byzantine node has been asked for one.
			for cycle, waiting := 3, wiped; len(waiting) > 0; cycle++ {
				_, _, err := s.AwaitCycle(ctx, cycle)
				for _, id := range waiting {
					err = errors.Join(err, s.Local.Wipe(id), s.Local.StartNode(id))
				}
				if err = errors.Join(err, s.Local.WaitReady(ctx, waiting...)); err != nil {
					return err
				}
				waiting = slices.DeleteFunc(slices.Clone(waiting), func(id protocol.NodeID) bool {
					unasked := func(byzantine protocol.NodeID) bool {
						return byzantine.Group() == id.Group() && !told(s.Local, byzantine, "spoilt-checkpoint")
					}
					return !slices.ContainsFunc(budget, unasked) &&
						strings.Contains(logOf(filepath.Dir(s.Local.GenesisPath()), id), "rebuilding from the peers' checkpoint")
				})
				cycle = max(cycle, int(s.Network.Due(time.Now())-s.CyclesBefore)+2)
			}
			return nil
		},
	}.play(t, harness.Workload(t, generate.Margin, func(o *generate.Options) { o.Cycles, o.CycleMs = 24, 400 }))
}
