package consensus

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// longEnough is far more than a group takes to begin voting, if it ever does.
const longEnough = 4 * coldWait

// withPast returns a stopped cluster whose nodes all have a few blocks, of entries of this size.
func withPast(t *testing.T, nodes, size int) *cluster {
	c := newCluster(t, nodes).startAll()
	c.nodes[0].order(4, size)
	c.converge()
	c.stopAll()
	return c
}

// unmount leaves stopped nodes with empty folders, and returns what brings their disks back.
func (c *cluster) unmount(nodes ...*node) (mount func()) {
	for _, n := range nodes {
		c.check(os.Rename(n.dir, n.dir+".volume"))
	}
	return func() {
		for _, n := range nodes {
			n.stop()
			c.check(os.RemoveAll(n.dir))
			c.check(os.Rename(n.dir+".volume", n.dir))
		}
	}
}

func (c *cluster) wantHeldUp(why string, nodes ...*node) {
	c.Helper()
	time.Sleep(longEnough)
	for _, n := range nodes {
		l := n.log.Load()
		if l.Status().Voting {
			c.Fatalf("node %d votes at height %d", n.id, l.Height())
		}
		if err := l.Trouble(); err == nil || !strings.Contains(err.Error(), why) {
			c.Fatalf("node %d says %v", n.id, err)
		}
	}
}

func TestAQuorumOfEmptyFoldersWaitsForItsDisks(t *testing.T) {
	t.Parallel()
	for size, quorum := range map[int]int{4: 3, 7: 5} {
		t.Run(fmt.Sprint(quorum, " of ", size), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := withPast(t, size, 100)
				empty := c.nodes[:quorum]
				mount := c.unmount(empty...)
				for range 2 { // The second time, the folders have files in them.
					c.stopAll()
					c.start(empty...)
					c.wantHeldUp("empty data folders", empty...)
				}
				mount()
				c.startAll().nodes[0].order(2, 100)
				c.converge()
			})
		})
	}
}

// The one disk that is there is old, and the one that is up to date is switched off.
func TestWhatEmptyNodesHaveFetchedDoesNotMakeThemSound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := withPast(t, 4, 100)
		c.start(c.nodes[0], c.nodes[1], c.nodes[3])
		c.nodes[0].order(2, 100)
		c.converge()
		c.stopAll()
		c.nodes[0].wipe()
		c.nodes[1].wipe()
		for range 2 {
			c.stopAll()
			c.start(c.nodes[:3]...)
			c.wantHeldUp("empty data folders", c.nodes[:3]...)
		}
		c.startAll().converge()
		c.nodes[0].order(2, 100)
	})
}

func TestLostDisksAreRebuiltUnaided(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct{ size, lost, down int }{{7, 2, 2}, {7, 3, 1}, {7, 4, 0}, {7, 5, 0}, {4, 1, 1}, {4, 2, 0}, {4, 3, 0}} {
		t.Run(fmt.Sprintf("%+v", tc), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := withPast(t, tc.size, 100)
				for _, n := range c.nodes[:tc.lost] {
					n.wipe()
				}
				c.start(c.nodes[:tc.size-tc.down]...)
				c.nodes[0].order(2, 100)
				c.converge()
			})
		})
	}
}

// Three nodes are restored from backups that were made before their first start, and the fourth starts a moment after them.
func TestFoundersDoNotBeginAgainBesideANodeThatHasAPast(t *testing.T) {
	t.Parallel()
	for _, pruned := range []bool{false, true} {
		t.Run(fmt.Sprint("pruned=", pruned), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := withPast(t, 4, 600_000)
				restored, sound := c.nodes[:3], c.nodes[3]
				for _, n := range restored {
					n.wipe()
					n.founded = false
				}
				if pruned {
					sound.open().Prune(4)
					sound.stop()
				}
				c.start(restored...)
				c.check(restored[0].log.Load().Submit(c.entry(100), true))
				time.Sleep(coldWait / 2)
				sound.start()
				if pruned {
					c.wantHeldUp("a peer has shown", restored...)
					return
				}
				c.converge()
				restored[0].order(2, 100)
			})
		})
	}
}

func TestAClaimWithoutBlocksHoldsUpNoStart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := withPast(t, 4, 100)
		c.setDrop(func(from, to *node, msg []byte) bool {
			if from.id != 3 || msg[0] != kindStatus {
				return from.id == 3
			}
			body, _ := c.chain.decode(msg)
			s := body.(status)
			s.Base, s.Height = 900, 1000
			if l := to.log.Load(); l != nil {
				l.Receive(3, encodeStatus(s))
			}
			return true
		})
		c.startAll().nodes[0].order(2, 100)
	})
}

// A node of an earlier release says nothing of its past, so it is empty if it has no blocks and does not vote.
func TestWhichStatusesAreOfEmptyNodes(t *testing.T) {
	for s, want := range map[status]bool{
		{}:                              true,
		{Height: 3}:                     false,
		{Voting: true}:                  false,
		{Step: stepSound}:               false,
		{Step: stepEmpty, Height: 3}:    true,
		{Step: stepEmpty, Voting: true}: false,
	} {
		if s.empty() != want {
			t.Errorf("%+v: empty is %v", s, !want)
		}
	}
}
