//go:build long

package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

const outdated = "it runs a release older than 68e3ceba"

// An operator tries to roll from a release before the last, is refused, and upgrades all nodes at once instead.
func TestAnOutdatedReleaseIsRefusedAndItsNetworkUpgradesAllAtOnce(t *testing.T) {
	t.Parallel()
	for version := protocol.FirstVersion; version < protocol.OldestPeerVersion; version++ {
		t.Run(releases[version], func(t *testing.T) {
			t.Parallel()
			r := startOutdated(t, version)
			open := r.openBusiness()
			r.settle()
			before := open.answers()

			replica := protocol.TitleNet.Node(1)
			for _, id := range []protocol.NodeID{straggler, replica} {
				must(t, r.Kill(id))
				r.Configure(id, localnet.NodeOptions{Binary: r.new})
				must(t, r.StartNode(id))
				r.wantNoLinkWithItsGroup(id)
			}
			r.wantWorkerRefused(0)

			r.each(r.Kill, localnet.All()...)
			if version == protocol.FirstVersion {
				r.removeNewMarks()
			}
			for _, id := range localnet.All() {
				r.Configure(id, localnet.NodeOptions{Binary: r.new})
			}
			r.start(localnet.All()...)
			for next := version + 1; next <= protocol.Version; next++ {
				must(t, r.Enact(r.ctx, r.sdk, protocol.SetVersion{Version: next}))
				r.settle()
				same(t, fmt.Sprint("the answers under version ", next), open.answers(), before)
			}
			open.finish()
			r.exportAndAudit(r.new)
			if version == protocol.FirstVersion {
				r.wantNoLinkAfterTheSwitch()
			}
		})
	}
}

// wantNoLinkAfterTheSwitch starts the first release on an empty folder. Later ones stop when they hear of a switch, but it would sign on.
func (r *roll) wantNoLinkAfterTheSwitch() {
	must(r.t, r.Wipe(straggler))
	r.Configure(straggler, localnet.NodeOptions{Binary: r.old})
	must(r.t, r.StartNode(straggler))
	r.awaitLog(r.LogPath(1), outdated)
	r.wantUnheard(straggler, 1)
}

func startOutdated(t *testing.T, version int) *roll {
	r := &roll{t: t, old: buildRelease(t, releases[version]), new: harness.Korvane(t)}
	g := protocol.DefaultGenesis("outdated")
	g.Version, g.CycleMS = version, 2000
	g.Members, g.Securities = []protocol.MemberInfo{{Name: buyer}, {Name: seller}}, []string{"GILT", "BUND", "OAT", "BTP"}
	r.Cluster = harness.Cluster(t, g, localnet.Options{Binary: r.old, WorkersAt: map[protocol.NodeID]int{0: 1}})
	var cancel func()
	r.ctx, cancel = context.WithTimeout(t.Context(), 3*hung)
	t.Cleanup(cancel)
	must(t, r.Start(r.ctx, time.Now()))
	r.sdk = client.New(r.Network())
	t.Cleanup(r.sdk.Close)
	return r
}

// removeNewMarks leaves the folders as the first release would have laid them out.
func (r *roll) removeNewMarks() {
	marks, _ := filepath.Glob(filepath.Join(filepath.Dir(r.GenesisPath()), "*", "data", "founding"))
	for _, mark := range marks {
		must(r.t, os.Remove(mark))
	}
}

func (r *roll) wantNoLinkWithItsGroup(id protocol.NodeID) {
	r.awaitLog(r.LogPath(id), outdated)
	var others []protocol.NodeID
	for i := range id.Group().Size() {
		if peer := id.Group().Node(i); peer != id {
			others = append(others, peer)
		}
	}
	for _, peer := range others {
		if r.Network().Original().ProtocolVersion() > protocol.FirstVersion { // A link with 0856bba lasts until its answer to the first call.
			r.awaitLog(r.LogPath(id), fmt.Sprintf(` peer=%d address=%s err="%s`, int(peer), r.Network().Node(peer).PeerAddress, outdated))
		}
	}
	r.wantUnheard(id, others...)
}

// wantUnheard fails if a node that has just started hears any of some others within three seconds, in which they dial it many times.
func (r *roll) wantUnheard(id protocol.NodeID, others ...protocol.NodeID) {
	for quiet := 0; quiet < 60; must(r.t, idle.For(r.ctx, 50*time.Millisecond)) {
		info, err := r.sdk.UnconfirmedInfo(r.ctx, id)
		if err != nil {
			continue
		}
		quiet++
		for _, peer := range others {
			if info.Hears[peer] {
				r.t.Fatalf("%v is linked with %v", id, peer)
			}
		}
	}
}

// wantWorkerRefused upgrades an authority's council process, and leaves its worker as it is.
func (r *roll) wantWorkerRefused(id protocol.NodeID) {
	r.Configure(id, localnet.NodeOptions{Binary: r.new})
	own, err := r.Process(r.Processes(id)[0])
	must(r.t, err)
	must(r.t, errors.Join(own.Kill(), own.Start()))
	r.awaitLog(r.LogPath(id), "refusing a worker")
}

func (r *roll) awaitLog(path, phrase string) {
	await(r.ctx, r.t, fmt.Sprintf("%q in %s", phrase, path), func() (bool, error) {
		log, err := os.ReadFile(path)
		return strings.Contains(string(log), phrase), err
	})
}
