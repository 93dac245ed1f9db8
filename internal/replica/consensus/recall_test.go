package consensus

import (
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"korvane.example/korvane/test/knownbug"
)

// Three nodes precommit a block, one of them decides it and goes down, and the other two go back to their backups.
// The fourth has had the precommits of those two, and nothing else. All are honest.
func TestNodesOnOldDisksStandByTheirPrecommits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := withPast(t, 4, 100)
		top := c.nodes[0].open().Height()
		c.stopAll()
		turn := func(round int32) *node { return c.nodes[c.chain.proposer(int64(top)+1, round)] }
		decider, witness, restored := turn(0), turn(1), []*node{turn(2), turn(3)}
		for _, n := range restored {
			c.check(os.CopyFS(n.dir+".backup", os.DirFS(n.dir)))
		}
		c.startAll().converge()
		c.setDrop(func(from, to *node, msg []byte) bool {
			votes := c.ballotIn(msg)
			if len(votes) == 1 && votes[0].Type == cmtproto.PrecommitType && c.chain.voter(votes[0]) == from.index {
				return from == decider || slices.Contains(restored, to)
			}
			return to == witness || from == witness || msg[0] == kindRequest || len(votes) > 0 && votes[0].Type == cmtproto.PrecommitType
		})
		decider.order(1, 100)
		decider.stop()
		for _, n := range restored {
			n.stop()
			n.wipe()
			c.check(os.Rename(n.dir+".backup", n.dir))
		}
		c.heal()
		c.start(restored...)
		c.check(witness.log.Load().Submit(c.entry(100), true))
		c.eventually("a turn of the group", func() bool { return witness.log.Load().Status().Round >= 4 })
		decider.start()
		witness.order(2, 100)
		c.converge()
	})
}

// The group needs the wiped node, whose prevote is at one peer, or only in that peer's WAL.
func TestAWipedNodeThatIsNeededCastsTheSameVoteAgain(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := withPast(t, 4, 100)
			height := int64(c.nodes[0].open().Height()) + 1
			c.stopAll()
			turn := func(round int32) *node { return c.nodes[c.chain.proposer(height, round)] }
			proposer, n, holder := turn(0), turn(1), turn(2)
			c.startAll().converge()
			c.setDrop(func(from, to *node, msg []byte) bool {
				return msg[0] != kindStatus && (from != proposer || to != n) && (from != n || to != holder || msg[0] != kindVotes)
			})
			c.check(proposer.log.Load().Submit(c.entry(100), true))
			time.Sleep(time.Second)
			proposer.stop()
			n.stop()
			if restarts {
				holder.stop()
			}
			c.unmount(n)
			c.heal()
			c.start(n, holder)
			n.order(2, 100)
		})
	}
}

func TestAWipedNodeVotesIfTheOthersOnlySayThatTheyDo(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := withPast(t, 4, 100)
		c.start(c.nodes[1:]...)
		c.converge()
		c.setDrop(func(from, _ *node, msg []byte) bool { return from.id == 3 && msg[0] != kindStatus })
		c.nodes[0].wipe()
		began := time.Now()
		c.startAll().nodes[1].order(3, 100)
		if took := time.Since(began); took > 2*(recallPatience+standByFor) {
			t.Errorf("it took %v", took)
		}
	})
}

func TestTwoVotesAtOneStepAreReported(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const liar = 3
		c := newCluster(t, 4)
		var reports atomic.Int32
		c.votedTwice = func(node int, _ uint64, _ []byte) {
			if reports.Add(1); node != liar {
				t.Errorf("node %d is reported", node)
			}
		}
		c.startAll().converge()
		c.nodes[0].order(2*unsureHeights, 100)
		c.converge()
		time.Sleep(time.Second)
		l := c.nodes[0].log.Load()
		for i, id := range []types.BlockID{{}, c.propose(0, "one").proposal.BlockID, c.propose(0, "another").proposal.BlockID} {
			l.Receive(1+i, encodeVotes(c.vote(liar, int64(l.Height())+1, 1, cmtproto.PrevoteType, id)))
		}
		if time.Sleep(time.Second); reports.Load() != 1 {
			t.Errorf("there are %d reports", reports.Load())
		}
	})
}

// Its prevote reached only the proposer, who stays down.
func TestAWipedNodeStandsByAVoteThatNoPeerRecalls(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "forgotten-votes", `signed twice`, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c := withPast(t, 4, 100)
			height := int64(c.nodes[0].open().Height()) + 1
			c.stopAll()
			proposer, n := c.nodes[c.chain.proposer(height, 0)], c.nodes[c.chain.proposer(height, 1)]
			c.startAll().converge()
			c.setDrop(func(from, to *node, msg []byte) bool {
				return msg[0] != kindStatus && (from != proposer || to != n) && (from != n || to != proposer)
			})
			c.check(proposer.log.Load().Submit(c.entry(100), true))
			time.Sleep(time.Second)
			proposer.stop()
			n.stop()
			c.unmount(n)
			c.heal()
			c.start(n)
			n.order(2, 100)
		})
	})
}
