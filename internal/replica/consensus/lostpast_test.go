package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/types"
)

// A node prevotes for a block, and loses its disk. It then passes its guard in the same round, and does not see that block again.
func TestAWipedNodeDoesNotVoteTwiceAtOneHeight(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		proposer, n := c.chain.proposer(1, 0), c.nodes[c.chain.proposer(1, 1)]
		c.setDrop(func(_, _ *node, msg []byte) bool { return msg[0] != kindStatus })
		for _, peer := range c.nodes {
			if peer != n {
				peer.start()
			}
		}
		c.converge()
		l, first := n.open(), c.propose(0, "first")
		time.Sleep(longEnough) // It would pass over a proposer that it had not heard from.
		l.Receive(proposer, first.message())
		synctest.Wait()
		l.StartVoting()
		if !n.sent(0, stepPrevote).Equals(first.proposal.BlockID) {
			t.Fatal("it did not prevote for the block")
		}
		n.stop()
		c.unmount(n) // Unlike a wipe, it leaves the cluster's check of the node's votes on.
		n.start()
		time.Sleep(testTimeout)
	})
}

// beginFork has stopped nodes make a second history up to a height, and returns what brings their own disks back.
func (c *cluster) beginFork(height uint64, strays ...*node) (mount func()) {
	mount = c.unmount(strays...)
	for _, n := range strays {
		n.founded = false
		n.faulty.Store(true)
		n.open().StartVoting()
	}
	strays[0].growTo(height, 100)
	return mount
}

func TestANodeThatHasSeenAForkCatchesUpAfterPruning(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := withPast(t, 4, 100)
		strays, sound := c.nodes[:3], c.nodes[3]
		top := sound.open().Height()
		sound.stop()
		mount := c.beginFork(top+2, strays...)
		sound.start()
		c.wantHeldUp("two histories", sound)
		sound.stop()

		mount()
		c.start(strays...)
		strays[0].order(6, 600_000)
		c.converge()
		for _, n := range strays {
			n.log.Load().Prune(top + 5)
		}
		sound.start()
		time.Sleep(testTimeout)
		if l := sound.log.Load(); l.Height() < top+6 {
			t.Errorf("its own history has gone on, and it stays at block %d and says: %v", l.Height(), l.Trouble())
		}
	})
}

// The liar passes on the precommits that decided the lost history's block at the height that is now open. It forges nothing.
func TestALostHistorysVotesStallNobody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := withPast(t, 4, 100)
		honest, liar := c.nodes[:3], c.nodes[3]
		top := liar.open().Height()
		liar.stop()
		mount := c.beginFork(top+1, honest...)
		lost, err := honest[0].log.Load().store.load(top + 1)
		c.check(err)
		blocks, err := c.chain.decodeFetched(frame(kindBlocks, lost.record))
		c.check(err)
		commit := blocks[0].commit
		var precommits ballot
		for i, signature := range commit.Signatures {
			if signature.BlockIDFlag == types.BlockIDFlagCommit {
				precommits = append(precommits, commit.GetVote(int32(i)))
			}
		}

		mount()
		c.startAll().converge()
		for _, n := range honest {
			liar.Send(n.index, false, encodeVotes(precommits...))
		}
		time.Sleep(longEnough)
		l := honest[0].log.Load()
		c.check(l.Submit(c.entry(100), true))
		time.Sleep(testTimeout)
		if l.Height() == top {
			t.Errorf("the group has ordered nothing for %v", testTimeout)
		}
	})
}

// The sound node is away from before the fork until the others have pruned all that it has.
func TestAForkIsFoundThoughItHasPrunedAllThatCouldBeCompared(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := withPast(t, 4, 100)
		strays, sound := c.nodes[:3], c.nodes[3]
		top := sound.open().Height()
		lost, err := sound.log.Load().Hash(top)
		c.check(err)
		sound.stop()
		c.beginFork(top, strays...)
		own, err := strays[0].log.Load().Hash(top)
		c.check(err)
		strays[0].growTo(top+5, 600_000)
		time.Sleep(time.Second)
		for _, n := range strays {
			n.log.Load().Prune(top + 4)
			n.stop()
			l := n.open()
			if l.Status().Base <= top+1 || !l.Differs(top, lost) || l.Differs(top, own) {
				t.Fatalf("from block %d on, node %d cannot tell its own block %d from the lost one", l.Status().Base, n.id, top)
			}
		}
		sound.start()
		c.wantHeldUp("two histories", sound)
		if s := sound.log.Load().Status(); s.Height != top {
			t.Errorf("its log ended at %d, and is now %+v", top, s)
		}

		l := strays[0].log.Load()
		if c.flip(l.store.printsPath(top), int64(top)*printSize); l.Differs(top, own) {
			t.Error("a fingerprint that has rotted passes for a fork")
		}
	})
}

// The fourth node sees just the same if the others have had a history without it, so they must not found the network unasked.
func TestAQuorumThatIsWipedBeforeTheFirstBlockNeedsOnlyItsMarks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		wiped := c.nodes[:3]
		for _, n := range wiped {
			n.open()
			n.stop()
			n.wipe()
		}
		c.startAll().wantHeldUp("see the runbook if the network is new", c.nodes...)
		for _, n := range wiped {
			n.stop()
			n.founded = false
		}
		c.startAll().nodes[0].order(2, 100)
	})
}
