//go:build long

package byzantine

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

func TestMain(m *testing.M) { harness.MainLong(m) }

const adversaryProgram = "korvane.example/korvane/test/byzantine/adversary/liar"

// The whole fault budget: two authorities, and one replica of each ledger.
var (
	authorities = []protocol.NodeID{protocol.Council.Node(0), protocol.Council.Node(1)}
	replicas    = []protocol.NodeID{protocol.TitleNet.Node(0), protocol.ReserveLedger.Node(0)}
	budget      = slices.Concat(authorities, replicas)
)

// A role is what some nodes do.
type role struct {
	nodes   []protocol.NodeID
	attacks string
	// told lists what each of their logs must show.
	told string
	// exposedAt lists groups in which some honest node must hold evidence against each of them.
	exposedAt []protocol.Group
}

// A plot is a run with Byzantine nodes in it.
type plot struct {
	roles           []role
	shards, workers int
	// version, unless it is zero, is the protocol version.
	version int
	// venues is the share of the rows that comes through venues.
	venues float64
	// program takes the place of every node's, if it is set.
	program string
	// honestProgram takes the place of the honest nodes', if it is set.
	honestProgram string
	during        func(context.Context, *replay.Stage) error
	// outsideBudget says that the Byzantine nodes may cause aborts.
	outsideBudget bool
	// corruptLedger, if it is a ledger, is all Byzantine nodes, who can have a false receipt taken.
	corruptLedger protocol.Group
	// excused lists Byzantine replicas whose attacks may keep them from ever catching up.
	excused []protocol.NodeID
}

func (p plot) attacks(id protocol.NodeID) (attacks string) {
	for _, r := range p.roles {
		if slices.Contains(r.nodes, id) {
			attacks += " " + r.attacks
		}
	}
	return attacks
}

// play runs the plot until the workload is over and every attack has been made.
func (p plot) play(t *testing.T, w *workload.Workload) harness.Run {
	t.Helper()
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	byzantine := harness.Build(t, adversaryProgram)
	o := harness.Options{OutsideFaults: p.outsideBudget, CorruptLedger: p.corruptLedger}
	o.Shards, o.Workers = p.shards, p.workers
	o.Excused = p.excused
	o.Venues = p.venues
	o.Adjust = func(g *protocol.Genesis, local *localnet.Options) {
		g.Version = cmp.Or(p.version, g.Version)
		// No deadline passes by an honest clock, so any that does is the Byzantine nodes' work.
		g.DeadlineMS = time.Hour.Milliseconds()
		if p.program != "" {
			local.Binary, byzantine = p.program, p.program
		}
		if p.honestProgram != "" {
			local.Binary = p.honestProgram
		}
		for _, id := range localnet.All() {
			if attacks := p.attacks(id); attacks != "" {
				local.Nodes[id] = localnet.NodeOptions{Binary: byzantine, Env: []string{"KORVANE_ATTACKS=" + attacks}}
			}
		}
	}
	o.During = func(ctx context.Context, s *replay.Stage) error {
		if p.during != nil {
			if err := p.during(ctx, s); err != nil {
				return err
			}
		}
		if err := p.watchCycles(ctx, s, w); err != nil {
			return err
		}
		c := client.New(s.Network)
		defer c.Close()
		var missing error
		for ctx.Err() == nil {
			if missing = p.proven(ctx, s.Local, c); missing == nil {
				return nil
			}
			time.Sleep(100 * time.Millisecond)
		}
		t.Error(missing)
		return ctx.Err()
	}
	run := harness.Play(t, w, o)

	for _, id := range localnet.All() {
		log := logOf(run.Dir, id)
		if breach := regexp.MustCompile(`msg=breach.*`).FindString(log); breach != "" {
			t.Errorf("%s: %s", id, breach)
		}
		for _, accusation := range slices.Concat(accusations.FindAllStringSubmatch(log, -1), junkReports.FindAllStringSubmatch(log, -1)) {
			for name := range strings.FieldsSeq(accusation[1]) {
				if accused, err := protocol.ParseNodeID(name); err != nil || p.attacks(accused) == "" {
					t.Errorf("%s blames %s, which is honest", id, name)
				}
			}
		}
	}
	t.Logf("finality %+v, acknowledgement %+v", run.Finality, run.Acknowledgement)
	return run
}

// watchCycles makes sure that no cycle closes early, and that no attempt is given up.
func (p plot) watchCycles(ctx context.Context, s *replay.Stage, w *workload.Workload) error {
	for n := 1; n <= int(w.Trades[len(w.Trades)-1].AtMs)/int(w.CycleMs)+1; n++ {
		cycle, finality, err := s.AwaitCycle(ctx, n)
		if err != nil {
			return err
		}
		if finality <= 0 || slices.ContainsFunc(cycle.Attempts, func(a client.Attempt) bool { return a.Cause == "deadline" }) {
			return fmt.Errorf("cycle %d was hurried: it was final %v after its cut-off, with attempts %+v", n, finality, cycle.Attempts)
		}
	}
	return nil
}

var accusations = regexp.MustCompile(`msg="contradictory signatures".* equivocators="?\[(.*)\]`)

var junkReports = regexp.MustCompile(`msg="a node proposed junk".* proposer=(\S+)`)

func logOf(cluster string, id protocol.NodeID) string {
	log, _ := os.ReadFile(filepath.Join(cluster, strings.Replace(id.String(), "/", "-", 1), "node.log"))
	return string(log)
}

func told(local *localnet.Cluster, id protocol.NodeID, attack string) bool {
	return strings.Contains(logOf(filepath.Dir(local.GenesisPath()), id), " attack="+attack+" ")
}

// proven says which attack is yet to be made, or which equivocation is yet to be proved.
func (p plot) proven(ctx context.Context, local *localnet.Cluster, c *client.Client) error {
	for _, r := range p.roles {
		for _, id := range r.nodes {
			for attack := range strings.FieldsSeq(r.told) {
				if !told(local, id, attack) {
					return fmt.Errorf("%s has not made the attack %q", id, attack)
				}
			}
			for _, g := range r.exposedAt {
				if !slices.ContainsFunc(localnet.All(), func(observer protocol.NodeID) bool {
					return observer.Group() == g && p.attacks(observer) == "" && provesEquivocation(ctx, local, c, observer, id)
				}) {
					return fmt.Errorf("no honest %s node reports %s, both in its log and when asked", g, id)
				}
			}
		}
	}
	return nil
}

func provesEquivocation(ctx context.Context, local *localnet.Cluster, c *client.Client, observer, byzantine protocol.NodeID) bool {
	equivocations, _ := c.Evidence(ctx, observer)
	logged := accusations.FindAllString(logOf(filepath.Dir(local.GenesisPath()), observer), -1)
	return slices.ContainsFunc(equivocations, func(c client.Equivocation) bool { return slices.Contains(c.Equivocators, byzantine) }) &&
		slices.ContainsFunc(logged, func(line string) bool { return strings.Contains(line, byzantine.String()) })
}
