package consensus

import (
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// Two nodes are locked on a block, and have waited out many rounds. The other two have just restarted, so their waits are short.
// If the first two began each round later, their proposals would always come too late, and they vote for no other.
func TestNodesWithLongAndShortWaitsStillDecide(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	var order []int
	for round := range int32(4) {
		order = append(order, c.chain.proposer(1, round))
	}
	first := c.propose(0, "first")
	id := first.proposal.BlockID
	c.nodes[order[0]].faulty.Store(true) // The test signs in its name.
	c.setDrop(func(*node, *node, []byte) bool { return true })
	for _, n := range c.nodes {
		n.open()
	}
	for _, i := range order[2:] {
		l := c.nodes[i].log.Load()
		l.Receive(order[0], first.message())
		l.Receive(order[0], c.votes(0, cmtproto.PrevoteType, id, order[0], order[2], order[3]))
		l.StartVoting()
		c.nodes[i].sent(0, stepPrecommit)
		l.Receive(order[0], c.votes(0, cmtproto.PrecommitType, types.BlockID{}, order[0]))
		l.Receive(order[2]+order[3]-i, c.votes(0, cmtproto.PrecommitType, id, order[2]+order[3]-i))
		c.eventually("the second round", func() bool { return l.Status().Round > 0 })
		for range 20 {
			l.timeouts.waitedOut(cstypes.RoundStepPrecommitWait)
		}
	}

	// The restarted nodes never get the block in its own round.
	c.setDrop(func(_, _ *node, msg []byte) bool {
		body, _ := c.chain.decode(msg)
		switch body := body.(type) {
		case proposed:
			return body.proposal.Round == 0
		case ballot:
			return body[0].Height == 1 && body[0].Round == 0 && body[0].Type == cmtproto.PrevoteType
		}
		return false
	})
	for _, i := range order[:2] {
		c.nodes[i].log.Load().StartVoting()
	}
	began := time.Now()
	c.eventually("a decision", func() bool { return c.nodes[order[1]].log.Load().Height() > 0 })
	t.Logf("it took %v", time.Since(began).Round(time.Millisecond))
}

// A Byzantine node can have one honest node lock at the last moment of a round that fails. Unless the others hear of that before
// they leave the round, the next proposer proposes another block, and the same can be done again. So the wait has to grow.
func TestALateLockIsHeardOfBeforeAFailedRoundEnds(t *testing.T) {
	t.Parallel()
	const round = 1000 // So late that the test cannot be too slow for its last wait.
	c := newCluster(t, 4)
	maker, next, locked, byzantine := c.chain.proposer(1, round), c.chain.proposer(1, round+1), c.chain.proposer(1, round+2), c.chain.proposer(1, round+3)
	proposals := make(chan *types.Proposal, 1)
	c.tap = func(msg []byte) {
		body, _ := c.chain.decode(msg)
		if p, ok := body.(proposed); ok && p.proposal.Round == round+1 {
			select {
			case proposals <- p.proposal:
			default:
			}
		}
	}
	c.setDrop(func(*node, *node, []byte) bool { return true })
	c.nodes[maker].open()
	n := c.nodes[next]
	l, first := n.open(), c.propose(round, "first")
	id := first.proposal.BlockID
	var prevotes ballot // The Byzantine node shows its prevote for the block only to the one that locks.
	for _, i := range c.chain.at(1).nodes {
		switch i {
		case maker:
			prevotes = append(prevotes, c.vote(i, 1, round, cmtproto.PrevoteType, id))
		case locked, byzantine:
			prevotes = append(prevotes, c.vote(i, 1, round, cmtproto.PrevoteType, types.BlockID{}))
		}
	}
	l.StartVoting()
	l.Receive(maker, encodeVotes(prevotes...))
	l.Receive(maker, first.message())
	n.sent(round, stepPrevote)
	l.Receive(maker, c.votes(round, cmtproto.PrecommitType, types.BlockID{}, maker, byzantine))
	n.sent(round, stepPrecommit)

	time.Sleep(10 * voteTimeout)
	l.Receive(locked, c.votes(round, cmtproto.PrevoteType, id, maker, next, byzantine))
	l.Receive(locked, c.votes(round+1, cmtproto.PrevoteType, types.BlockID{}, maker, locked, byzantine))
	c.eventually("the next proposal", func() bool { return len(proposals) > 0 })
	if p := <-proposals; !p.BlockID.Equals(id) {
		t.Error("it did not propose the block that an honest node is locked on")
	}
}
