package founding

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/server/shardrouter"
	"korvane.example/korvane/internal/tools/deploy"
	"korvane.example/korvane/protocol"
)

var quiet = slog.New(slog.DiscardHandler)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A site is the folder of all a network's nodes.
type site struct {
	*testing.T
	dir string
}

func newSite(t *testing.T) site {
	t.Parallel()
	hosts, ports, err := localnet.LoopbackHosts()
	must(t, err)
	t.Cleanup(func() { ports.Close() })
	s := site{t, t.TempDir()}
	g := protocol.DefaultGenesis("bonds")
	g.Seeded = true
	must(t, localnet.LayOut(s.dir, g, hosts))
	return s
}

func (s site) twin() site {
	twin := site{s.T, filepath.Join(s.TempDir(), "twin")}
	must(s.T, exec.Command("cp", "-a", s.dir, twin.dir).Run())
	return twin
}

func (s site) genesis() string { return filepath.Join(s.dir, deploy.GenesisFile) }

func (s site) load(ids ...protocol.NodeID) (nodes []*config.Node) {
	for _, id := range ids {
		c, err := config.Load(filepath.Join(deploy.NodeDir(s.dir, id), "node.toml"))
		must(s.T, err)
		nodes = append(nodes, c)
	}
	return nodes
}

func (s site) await(limit time.Duration, nodes []*config.Node) error {
	ctx, cancel := context.WithTimeout(s.Context(), limit)
	defer cancel()
	var all errgroup.Group
	for _, c := range nodes {
		all.Go(func() error {
			if err := Await(ctx, c, quiet); err != nil {
				return err
			}
			links, err := shardrouter.Connect(c, quiet) // As the node does next.
			if err != nil {
				return err
			}
			s.Cleanup(func() { links.Close() })
			return links.Start()
		})
	}
	return all.Wait()
}

// found returns the network on which the nodes agree, and how many of them may begin its logs.
func (s site) found(nodes []*config.Node) (network *protocol.Network, founders int) {
	s.Helper()
	must(s.T, s.await(5*time.Minute, nodes))
	network, err := config.ReadGenesis(s.genesis())
	must(s.T, err)
	for _, c := range nodes {
		founds, err := c.MayFound(quiet)
		if err != nil || c.Network.ID != network.ID {
			s.Fatalf("%s has the network %x, and the file %x: %v", c.ID, c.Network.ID, network.ID, err)
		}
		if founds {
			founders++
		}
	}
	return network, founders
}

func TestEachFoundingMakesAnotherNetwork(t *testing.T) {
	rehearsal := newSite(t)
	for _, alone := range rehearsal.load(0, 1, 2, 3, 4, 5, 6) { // Each operator has seen that its node starts.
		if err := rehearsal.await(150*time.Millisecond, []*config.Node{alone}); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a start alone ended with %v", err)
		}
	}
	live, copied := rehearsal.twin(), rehearsal.twin()
	var ids []protocol.Hash
	for _, s := range []site{rehearsal, live} {
		t.Run("", func(t *testing.T) {
			s.T = t
			network, founders := s.found(s.load(localnet.All()...))
			if founders != network.Seeds.Drawn()+2*protocol.Replicas {
				t.Errorf("%d nodes may found it, and %d drew seeds", founders, network.Seeds.Drawn())
			}
			ids = append(ids, network.ID)
		})
	}
	if len(slices.Compact(ids)) != 2 {
		t.Errorf("two foundings gave the networks %x", ids)
	}

	must(t, os.Rename(rehearsal.genesis(), copied.genesis()))
	if _, founders := copied.found(copied.load(0, 1, 2, 3, 4, 5, 6)); founders != 0 {
		t.Errorf("%d authorities would found the rehearsal's network again", founders)
	}
}

func TestFiveAuthoritiesFoundANetworkAndFourDoNot(t *testing.T) {
	s := newSite(t)
	charter, err := os.ReadFile(s.genesis())
	must(t, err)
	late := s.load(0, 3)
	if err := s.await(time.Second, s.load(1, 2, 4, 5)); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("four authorities ended with %v", err)
	}
	network, founders := s.found(s.load(1, 2, 4, 5, 6))
	if _, latecomers := s.found(late); founders != 5 || latecomers != 0 {
		t.Errorf("%d of the five are founders, and %d of those that came late", founders, latecomers)
	}

	// A node that could not write its genesis file goes by its data folder, and asks again if that is damaged.
	must(t, os.WriteFile(s.genesis(), charter, 0o600))
	if got := s.load(0)[0].Network.ID; got != network.ID {
		t.Errorf("after a restart its network is %x", got)
	}
	path := filepath.Join(late[0].DataDir, "seeds")
	kept, err := os.ReadFile(path)
	must(t, err)
	kept[40]++
	must(t, os.WriteFile(path, kept, 0o600))
	if !s.load(0)[0].Network.IsCharter() {
		t.Error("it has taken damaged seeds")
	}
}

func TestAFoundingEndsThoughAllDieAsTheFirstTakesItsSeeds(t *testing.T) {
	s := newSite(t)
	five := s.load(0, 1, 2, 3, 4)
	charter, err := os.ReadFile(s.genesis())
	must(t, err)
	ctx, cutPower := context.WithCancel(t.Context())
	defer cutPower()
	var first sync.Once
	var all sync.WaitGroup
	for _, c := range five {
		all.Go(func() {
			seeds, _ := learn(ctx, c, quiet)
			first.Do(func() {
				cutPower()
				err = c.TakeSeeds(seeds, quiet)
			})
		})
	}
	all.Wait()
	must(t, errors.Join(err, os.WriteFile(s.genesis(), charter, 0o600)))
	if _, founders := s.found(s.load(0, 1, 2, 3, 4)); founders != 5 {
		t.Errorf("%d of the five are founders", founders)
	}
}

func TestTwoAuthoritiesCanNeitherChangeASeedNorShutOutTheRest(t *testing.T) {
	nodes := newSite(t).load(0, 1, 2, 3, 4, 5, 6)
	tally := newTally(nodes[0].Network)
	order := func(signer, from protocol.NodeID, seed byte) {
		signed, err := entry{from: from, seed: protocol.Key{seed}}.sign(tally.charter, nodes[signer].Keys.Attest)
		must(t, err)
		tally.add([][]byte{signed[1:], signed})
	}
	order(0, 0, 0)
	order(1, 1, 0)
	order(0, 2, 0)
	order(0, 5, 9)
	for id := range protocol.NodeID(5) {
		order(id, id, 1)
	}
	order(0, 0, 9)
	if tally.closed() {
		t.Error("two authorities have ended the wait")
	}
	order(2, 2, 0)
	order(5, 5, 1)
	if want := (protocol.Seeds{{1}, {1}, {1}, {1}, {1}, {}, {}}); !tally.closed() || !slices.Equal(tally.seeds, want) {
		t.Errorf("the seeds are %x", tally.seeds)
	}
}
