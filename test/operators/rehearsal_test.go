//go:build long

package operators

import (
	"context"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/tools/deploy"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
	"korvane.example/korvane/test/knownbug"
)

func TestARehearsalsTradeIsVoidOnTheRealNetwork(t *testing.T) { rehearse(t, true) }

// korvane init lays out a network without seeds.
func TestATrialsTradeIsVoidOnACopyOfItsFolder(t *testing.T) {
	knownbug.Expect(t, "copied-trial-is-one-network", `"REHEARSED": acknowledged`, func(t *testing.T) { rehearse(t, false) })
}

// Both networks start on copies of the very same folders, and their members have only the genesis from before either.
func rehearse(t *testing.T, seeded bool) {
	program := harness.Korvane(t)
	harness.AwaitRoom(t)
	w := &world{T: t, public: party{t, program, filepath.Join(harness.Dir(t), "laid-out")}}
	g := protocol.DefaultGenesis("bonds")
	g.Seeded = seeded
	g.Origin = time.Now().UnixMilli()
	g.Members = []protocol.MemberInfo{{Name: "ada"}, {Name: "bob"}}
	g.Securities = []string{"XS0000000009"}
	addresses := w.freshHosts()
	must(t, localnet.LayOut(w.public.dir, g, addresses))
	start := func(name string) (members party) {
		hosts, members := w.newParty(name), w.newParty(name+"-members")
		for _, p := range []party{hosts, members} {
			must(t, exec.Command("cp", "-aT", w.public.dir, p.dir).Run())
		}
		for _, id := range localnet.All() {
			w.nodes[id] = hosts.start(id)
		}
		// A command gives up at once if every node refuses its connection.
		w.await("a node to listen", func(context.Context) bool {
			conn, err := net.Dial("tcp", addresses[0][0].API)
			return err == nil && conn.Close() == nil
		})
		return members
	}
	sign := func(p party, id string) string {
		args := []string{
			"sign", "--genesis", deploy.GenesisFile, "--member", "ada", "--buyer", "ada", "--seller", "bob", "--trade-id", id,
			"--trade-date", time.Now().UTC().Format("20060102"), "--isin", g.Securities[0], "--quantity", "1", "--cash", "100",
		}
		w.await("the founding", func(context.Context) bool { return p.command(args...).Run() == nil })
		return p.exits(0, p.run(args...), online("countersign", "--member", "bob")...)
	}
	submit := online("submit", "--member", "ada")

	rehearsal := start("rehearsal")
	trade := sign(rehearsal, "REHEARSED")
	rehearsal.exits(0, trade, submit...)
	for _, n := range w.nodes {
		must(t, n.kill())
	}

	live := start("live")
	live.exits(0, sign(live, "REAL"), submit...)
	if out := live.exits(3, trade, submit...); !strings.Contains(out, "SIGNATURE") {
		t.Errorf("the rehearsal's trade got: %s", out)
	}
}
