package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// growTo orders entries through a node until its log has a height. It needs no reader.
func (n *node) growTo(height uint64, size int) {
	l := n.log.Load()
	for l.Height() < height {
		before := l.Height()
		n.c.check(l.Submit(n.c.entry(size), true))
		n.c.eventually("another block", func() bool { return l.Height() > before })
	}
}

// Three nodes of four begin a second history out of the fourth's hearing, as those of an earlier release would on empty folders.
// It then meets that history as a proposal, as votes for a block that it lacks, or as blocks to fetch. Later they have pruned all that it could compare.
func TestASoundNodeNeverGivesWayToAFork(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		lead      uint64
		votesOnly bool
	}{{0, false}, {0, true}, {2, false}, {2 * nearBlocks, false}} {
		lead := tc.lead
		t.Run(fmt.Sprintf("%+v", tc), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := withPast(t, 4, 100)
				strays, sound := c.nodes[:3], c.nodes[3]
				c.startAll().converge()
				top := sound.log.Load().Height()
				c.setDrop(func(from, to *node, _ []byte) bool { return from == sound || to == sound })
				for _, n := range strays {
					n.stop()
					n.founded = false
					n.faulty.Store(true)
				}
				mount := c.unmount(strays...)
				for _, n := range strays {
					n.open().StartVoting()
				}
				strays[0].growTo(top+lead, 100)

				wantSteadfast := func() {
					t.Helper()
					time.Sleep(longEnough)
					l := sound.log.Load()
					if s := l.Status(); s.Base != 1 || s.Height != top {
						t.Fatalf("its log ended at %d, and is now %+v", top, s)
					}
					if err := l.Trouble(); err == nil || !strings.Contains(err.Error(), fmt.Sprint("two histories: its own block ", top)) {
						t.Fatalf("it says %v", err)
					}
				}
				c.setDrop(func(from, to *node, msg []byte) bool {
					return tc.votesOnly && to == sound && msg[0] == kindProposal || from == sound && !slices.Contains([]byte{kindStatus, kindRequest}, msg[0])
				})
				strays[0].growTo(top+lead+1, 100)
				wantSteadfast()

				sound.stop()
				strays[0].growTo(top+lead+5, 600_000)
				for _, n := range strays {
					n.log.Load().Prune(top + lead + 4)
				}
				if strays[0].log.Load().Status().Base <= top+1 {
					t.Fatal("too little was pruned")
				}
				sound.start()
				wantSteadfast()

				// The sound node's vote is needed from now on.
				mount()
				c.heal()
				c.start(strays[:2]...)
				sound.order(2, 100)
				c.converge()
				c.eventually("the fork forgotten", func() bool { return sound.log.Load().Trouble() == nil })
			})
		})
	}
}

func TestFetchedBlocksMustFollowEachOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := withPast(t, 4, 100)
		l := c.nodes[0].open()
		first, errFirst := l.store.load(1)
		c.check(errFirst)
		second, errSecond := l.store.load(2)
		c.check(errSecond)
		_, err := c.chain.decodeFetched(frame(kindBlocks, first.record, second.record))
		c.check(err)
		if _, err := c.chain.decodeFetched(frame(kindBlocks, c.forgeFirstBlock("other").record, second.record)); err == nil {
			t.Fatal("blocks of two histories passed for one")
		}
	})
}
