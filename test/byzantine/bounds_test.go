//go:build long

package byzantine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// These are what internal/COSTS.md says that one Byzantine peer can cost a node, beyond what its honest neighbour uses.
const (
	peerMemory = 600 << 20
	peerDisk   = 64 << 20
	// peerBurst is the processor time that a peer's three budgets can have saved up.
	peerBurst = 3 * time.Second
)

// An attack's victims are the last node of the attacker's group and one node of another group.
var (
	attackers = []protocol.NodeID{protocol.Council.Node(0), protocol.TitleNet.Node(0)}
	victims   = []protocol.NodeID{protocol.Council.Node(6), protocol.TitleNet.Node(2), protocol.TitleNet.Node(3), protocol.Council.Node(5)}
)

// bystander returns a node of the same group that nobody attacks.
func bystander(victim protocol.NodeID) protocol.NodeID { return victim.Group().Node(1) }

func awaitAttack(ctx context.Context, local *localnet.Cluster, attack string, byzantineNodes ...protocol.NodeID) {
	for _, id := range byzantineNodes {
		for ctx.Err() == nil && !told(local, id, attack) {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func diskUsed(local *localnet.Cluster, id protocol.NodeID) (size int64) {
	for _, name := range local.Processes(id) {
		p, _ := local.Process(name)
		_ = filepath.WalkDir(p.DataDir(), func(_ string, entry fs.DirEntry, err error) error {
			if err == nil {
				if info, err := entry.Info(); err == nil && !info.IsDir() {
					size += info.Size()
				}
			}
			return nil // Files come and go.
		})
	}
	return size
}

// withinBounds holds a victim's memory and disk against those of its bystander.
func withinBounds(t *testing.T, local *localnet.Cluster, victim protocol.NodeID) error {
	memory := local.Usage(victim).PeakRSS - local.Usage(bystander(victim)).PeakRSS
	disk := diskUsed(local, victim) - diskUsed(local, bystander(victim))
	t.Logf("%s took %d MB more memory and %d MB more disk than its neighbour", victim, memory>>20, disk>>20)
	if memory > peerMemory || disk > peerDisk {
		return fmt.Errorf("%s has passed its bound: it took %d MB more memory and %d MB more disk than its neighbour", victim, memory>>20, disk>>20)
	}
	return nil
}

// A busy host can only lower the processor time that a node uses in a second, so this test times nothing.
func TestNoKindOfMessageTakesANodePastItsBounds(t *testing.T) {
	t.Parallel()
	for _, attack := range []string{"repeat", "inflate"} {
		t.Run(attack, func(t *testing.T) {
			t.Parallel()
			during := func(ctx context.Context, s *replay.Stage) (err error) {
				extraTime := func(victim protocol.NodeID) time.Duration {
					return s.Local.Usage(victim).CPU - s.Local.Usage(bystander(victim)).CPU
				}
				awaitAttack(ctx, s.Local, attack+"-begun", attackers[0])
				began, before := time.Now(), map[protocol.NodeID]time.Duration{}
				for _, victim := range victims {
					before[victim] = extraTime(victim)
				}
				awaitAttack(ctx, s.Local, attack+"-ended", attackers...)
				for _, victim := range victims {
					used, took := extraTime(victim)-before[victim], time.Since(began)
					t.Logf("%s took %v more processor time than its neighbour in %v", victim, used, took.Round(time.Millisecond))
					if used > peerBurst+time.Duration(transport.PeerCores*float64(took)) {
						err = errors.Join(err, fmt.Errorf("%s has passed its bound: the attack cost it %v of processor time in %v", victim, used, took))
					}
					err = errors.Join(err, withinBounds(t, s.Local, victim))
				}
				return err
			}
			run := plot{roles: []role{{nodes: attackers, attacks: attack, told: attack + "-ended"}}, during: during}.
				play(t, harness.Workload(t, generate.Margin, func(o *generate.Options) { o.Cycles = 10 }))
			for _, victim := range victims {
				for line := range strings.Lines(logOf(run.Dir, victim)) {
					if strings.Contains(line, "budget of processor time") && !strings.Contains(line, " peer=0") && !strings.Contains(line, " peer=7") {
						t.Errorf("%s slowed an honest peer down: %s", victim, line)
					}
				}
			}
		})
	}
}

// A node calls its peers most when it has lost its disk. That node and one Byzantine node are within the council's fault budget.
func TestNoKindOfReplyKeepsANodeFromRebuildingWithinItsBounds(t *testing.T) {
	t.Parallel()
	victim := protocol.Council.Node(6)
	for attack, attacks := range map[string]string{"inflate": "inflated-reply", "withhold": "withheld-reply withheld-every-kind"} {
		t.Run(attack, func(t *testing.T) {
			t.Parallel()
			during := func(ctx context.Context, s *replay.Stage) error {
				if _, _, err := s.AwaitCycle(ctx, 3); err != nil {
					return err
				}
				for asked := false; !asked; asked = told(s.Local, attackers[0], strings.Fields(attacks)[0]) {
					if err := errors.Join(s.Local.Wipe(victim), s.Local.StartNode(victim), s.Local.WaitReady(ctx, victim)); err != nil {
						return err
					}
					if err := withinBounds(t, s.Local, victim); err != nil {
						return err
					}
				}
				return nil
			}
			plot{outsideBudget: true, roles: []role{{nodes: attackers[:1], attacks: attack, told: attacks}}, during: during}.
				play(t, harness.Workload(t, generate.Margin, nil))
		})
	}
}

func TestWithholdingEachKindInTurnChangesNothing(t *testing.T) {
	t.Parallel()
	plot{roles: []role{{nodes: budget, attacks: "withhold", told: "withheld-every-kind"}}}.play(t, harness.Workload(t, generate.Margin, nil))
}
