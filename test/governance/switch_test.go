//go:build long

package governance

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/sim/plant"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/status"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

type shownMotion struct {
	Motion, State string
	Approvers     []int
}

func (c *cluster) motion(words ...string) (shown shownMotion) {
	c.Helper()
	cmd := exec.CommandContext(c.ctx, harness.Korvane(c), slices.Concat([]string{"motion"}, words, []string{"--json", "--timeout", "1m", "--genesis", c.GenesisPath()})...)
	var said strings.Builder
	cmd.Stderr = &said
	out, err := cmd.Output()
	if err != nil {
		c.Fatalf("korvane motion %v: %v: %s", words, err, &said)
	}
	c.must(json.Unmarshal(out, &shown))
	return shown
}

func (c *cluster) report() status.Report { return status.Take(c.ctx, c.newClient(), 5*time.Second) }

// formats counts the processes of some nodes whose folders have a format.
func (c *cluster) formats(format string, ids ...protocol.NodeID) (count int) {
	for _, id := range ids {
		for _, name := range c.Processes(id) {
			process, err := c.Process(name)
			c.must(err)
			label, err := os.ReadFile(filepath.Join(process.DataDir(), "owner"))
			c.must(err)
			if strings.Contains(string(label), "in format "+format) {
				count++
			}
		}
	}
	return count
}

func TestTheVersionSwitchesOnlyOnceEveryNodeIsReadyOrLeftBehind(t *testing.T) {
	c := start(t, func(g *protocol.Genesis) { g.Version = protocol.FirstVersion })
	const processes = protocol.Nodes + 3
	all, absent := localnet.All(), protocol.TitleNet.Node(3)
	finish := c.load()
	c.want(len(c.report().Versions.Installed), protocol.Nodes)

	// Four approvals bind nobody, and outlast a restart of the whole council.
	everybody := c.motion("propose", "--authority", "2", "version", "2").Motion
	for _, authority := range []string{"0", "1", "3"} {
		c.motion("approve", "--authority", authority, everybody)
	}
	c.restart(c.Kill, all[:protocol.Authorities]...)
	c.cuts()
	c.want(len(c.motion("show", "--authority", "6", everybody).Approvers), 4)
	console, err := c.client.AsWatcher(0, config.WatchKeysBeside(c.GenesisPath())[0].Signer()).Exposure(c.ctx)
	c.must(err)
	c.want(len(console.Motions), 1)
	c.want(c.formats("19", all...), processes)

	// With five, a replica and a worker that are away hold it up.
	worker, err := c.Process(config.WorkerID{Node: 1, Worker: 2})
	c.must(err)
	c.must(worker.Kill())
	c.must(c.Kill(absent))
	c.until(func() bool { node := c.report().Groups[0].Nodes[1]; return node.LiveWorkers < node.Workers })
	c.motion("approve", "--authority", "4", everybody)
	c.until(func() bool { return len(c.report().Versions.Ready) == protocol.Nodes-2 })
	c.cuts()
	versions := c.report().Versions
	c.want(strings.Join(slices.Concat(versions.Installed, versions.Unknown), " "), "authority/1 titlenet/3")
	c.want(c.formats("19", 1, absent), 4)
	c.must(worker.Start())
	c.until(func() bool { return len(c.report().Versions.Ready) == protocol.Nodes-1 })
	c.cuts()
	c.want(c.report().Versions.InForce, 1)
	c.want(c.formats("20", all...), processes-1)

	without := c.motion("propose", "--authority", "0", "--leave-behind", "titlenet/3,authority/6", "version", "2").Motion
	for _, authority := range []string{"1", "2", "3"} {
		c.motion("approve", "--authority", authority, without)
	}
	c.want(c.motion("approve", "--authority", "4", "--wait", without).State, "enacted")
	c.want(c.motion("show", "--authority", "4", everybody).State, "void")

	// Those that are left behind hear nothing more, and a node on an empty disk closes its folder as it catches up.
	c.must(c.StartNode(absent))
	c.restart(c.Wipe, 5, protocol.ReserveLedger.Node(0))
	c.want(c.formats("20", 5, protocol.ReserveLedger.Node(0)), 3)
	settled := c.settles()
	report := c.report()
	c.want(report.Versions.InForce, 2)
	for _, node := range []status.Node{report.Groups[0].Nodes[6], report.Groups[1].Nodes[3]} {
		c.want(node.Health != status.Signing && node.Settled+1 < settled, true)
	}
	c.want(strings.Count(report.String(), "was left behind"), 2)

	for _, id := range []protocol.NodeID{6, absent} {
		c.must(c.Kill(id))
		c.must(c.Replace(c.ctx, c.client, id))
	}
	c.must(c.WaitReady(c.ctx, all...))
	c.want(strings.Count(c.report().String(), "was left behind"), 0)
	finish()
	c.audit()
}

// No cut comes in this test. The nodes' readiness is in the log, but their new folders have never signed any.
func TestAFolderThatIsEmptiedJustBeforeASwitchIsRaisedAgain(t *testing.T) {
	c := start(t, func(g *protocol.Genesis) { g.Version, g.CycleMS = protocol.FirstVersion, time.Hour.Milliseconds() })
	m := protocol.Motion{Lapses: time.Now().Add(time.Hour).UnixMilli(), Changes: []protocol.Change{c.Network().SwitchTo(2, 6)}}
	c.must(c.Approve(c.ctx, c.client, m, 0, 1, 2, 3, 4))
	c.until(func() bool {
		log, err := os.ReadFile(filepath.Join(filepath.Dir(c.GenesisPath()), "authority-0", "node.log"))
		c.must(err)
		return strings.Contains(string(log), "the next cut switches")
	})
	for _, id := range []protocol.NodeID{1, 2} { // Only the first has workers.
		c.restart(c.Wipe, id)
		c.want(c.formats("19", id), 0)
	}
	c.want(c.report().Versions.InForce, 1)
}

// The network runs a release that knows one more version than this one, and switches to that.
func TestAReleaseStopsAtALaterVersion(t *testing.T) {
	c := start(t)
	later := filepath.Join(t.TempDir(), "later")
	edit := plant.Edit{"../../protocol/version.go", fmt.Sprint("\tVersion = ", protocol.Version), fmt.Sprint("\tVersion = ", protocol.Version+1)}
	if out, err := exec.CommandContext(c.ctx, "go", "build", "-overlay", plant.Overlay(t, []plant.Edit{edit}, nil), "-o", later, "../faults/shortlog").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, id := range localnet.All() {
		c.Configure(id, localnet.NodeOptions{Binary: later})
	}
	c.restart(c.Kill, localnet.All()...)
	c.must(c.Enact(c.ctx, c.client, protocol.SetVersion{Version: protocol.Version + 1}))
	c.settles() // This release's SDK goes on.

	for _, test := range []struct {
		id   protocol.NodeID
		stop func(protocol.NodeID) error
		says string
	}{
		{0, c.Kill, "run the version that wrote it"},
		{2, c.Wipe, "install a later release"},
		{protocol.TitleNet.Node(1), c.Wipe, "install a later release"},
	} {
		c.Configure(test.id, localnet.NodeOptions{MayFail: true})
		c.must(test.stop(test.id))
		c.must(c.StartNode(test.id))
		its := func(e localnet.Exit) bool { return e.Node == test.id }
		c.until(func() bool { return slices.ContainsFunc(c.Exits(), its) })
		if exit := c.Exits()[slices.IndexFunc(c.Exits(), its)]; exit.Code != 1 || !strings.Contains(exit.Log, test.says) {
			t.Errorf("%s ends with %d, and says %s", test.id, exit.Code, exit.Log)
		}
		c.must(c.Kill(test.id))
		c.Configure(test.id, localnet.NodeOptions{Binary: later})
		c.restart(c.Kill, test.id)
	}
	c.settles()
	c.want(c.report().Groups[0].Signing, protocol.Authorities)

	history := filepath.Join(t.TempDir(), "history")
	c.must(exec.CommandContext(c.ctx, harness.Korvane(t), "export", "--history", history, "--genesis", c.GenesisPath()).Run())
	out, err := exec.CommandContext(c.ctx, harness.Korvane(t), "audit", "--history", history, "--genesis", c.GenesisPath()).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "install a later release") || strings.Contains(string(out), "panic") || strings.Contains(string(out), "not sound") {
		t.Errorf("the audit ends with %v, and says %s", err, out)
	}
	t.Logf("%s", out)
}
