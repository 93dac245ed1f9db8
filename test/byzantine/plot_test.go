package byzantine

import (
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

func TestMain(m *testing.M) { harness.Main(m) }

const liarProgram = "korvane.example/korvane/test/byzantine/adversary"

// The whole fault budget: two authorities, and one replica of each ledger.
var (
	authorities = []protocol.NodeID{protocol.Council.Node(0), protocol.Council.Node(1)}
	replicas    = []protocol.NodeID{protocol.TitleNet.Node(0), protocol.ReserveLedger.Node(0)}
	budget      = slices.Concat(authorities, replicas)
)

// A role is what some nodes do.
type role struct {
	nodes []protocol.NodeID
	lies  string
	// told lists what each of their logs must show.
	told string
	// convictedAt lists groups in which some honest node must hold evidence against each of them.
	convictedAt []protocol.Group
}

// A plot is a run with liars in it.
type plot struct {
	roles           []role
	shards, workers int
	// program takes the place of every node's, if it is set.
	program string
	during  func(context.Context, *replay.Stage) error
	// outsideBudget says that the liars may cause aborts.
	outsideBudget bool
	// corruptLedger, if it is a ledger, is all liars, who can have a false receipt taken.
	corruptLedger protocol.Group
}

func (p plot) lies(id protocol.NodeID) (lies string) {
	for _, r := range p.roles {
		if slices.Contains(r.nodes, id) {
			lies += " " + r.lies
		}
	}
	return lies
}

// play runs the plot until the workload is over and every lie has been told.
func (p plot) play(t *testing.T, w *workload.Workload) harness.Run {
	t.Helper()
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	liar := harness.Build(t, liarProgram)
	o := harness.Options{OutsideFaults: p.outsideBudget, CorruptLedger: p.corruptLedger}
	o.Shards, o.Workers = p.shards, p.workers
	o.Adjust = func(g *protocol.Genesis, local *localnet.Options) {
		// No deadline passes by an honest clock, so any that does is the liars' work.
		g.DeadlineMS = time.Hour.Milliseconds()
		if p.program != "" {
			local.Binary, liar = p.program, p.program
		}
		for _, id := range localnet.All() {
			if lies := p.lies(id); lies != "" {
				local.Nodes[id] = localnet.NodeOptions{Binary: liar, Env: []string{"KORVANE_LIES=" + lies}}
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
				if accused, err := protocol.ParseNodeID(name); err != nil || p.lies(accused) == "" {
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

var accusations = regexp.MustCompile(`msg="contradictory signatures".* liars="?\[(.*)\]`)

var junkReports = regexp.MustCompile(`msg="a node proposed junk".* proposer=(\S+)`)

func logOf(cluster string, id protocol.NodeID) string {
	log, _ := os.ReadFile(filepath.Join(cluster, strings.Replace(id.String(), "/", "-", 1), "node.log"))
	return string(log)
}

func told(local *localnet.Cluster, id protocol.NodeID, lie string) bool {
	return strings.Contains(logOf(filepath.Dir(local.GenesisPath()), id), " lie="+lie+" ")
}

// proven says which lie is yet to be told, or which liar yet to be convicted.
func (p plot) proven(ctx context.Context, local *localnet.Cluster, c *client.Client) error {
	for _, r := range p.roles {
		for _, id := range r.nodes {
			for lie := range strings.FieldsSeq(r.told) {
				if !told(local, id, lie) {
					return fmt.Errorf("%s has not told the lie %q", id, lie)
				}
			}
			for _, g := range r.convictedAt {
				if !slices.ContainsFunc(localnet.All(), func(witness protocol.NodeID) bool {
					return witness.Group() == g && p.lies(witness) == "" && convicts(ctx, local, c, witness, id)
				}) {
					return fmt.Errorf("no honest %s node reports %s, both in its log and when asked", g, id)
				}
			}
		}
	}
	return nil
}

func convicts(ctx context.Context, local *localnet.Cluster, c *client.Client, witness, liar protocol.NodeID) bool {
	convictions, _ := c.Evidence(ctx, witness)
	logged := accusations.FindAllString(logOf(filepath.Dir(local.GenesisPath()), witness), -1)
	return slices.ContainsFunc(convictions, func(c client.Conviction) bool { return slices.Contains(c.Liars, liar) }) &&
		slices.ContainsFunc(logged, func(line string) bool { return strings.Contains(line, liar.String()) })
}
