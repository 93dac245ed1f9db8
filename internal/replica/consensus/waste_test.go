package consensus

import (
	"crypto"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

func TestNoPrevoteForANewBlockOfAMakerThatWastesTheLog(t *testing.T) {
	c := newCluster(t, 4)
	c.setDrop(func(*node, *node, []byte) bool { return true })
	maker, second, third := c.chain.proposer(1, 0), c.chain.proposer(1, 1), c.chain.proposer(1, 2)
	n := c.nodes[c.chain.proposer(1, 3)]
	c.nodes[maker].open()
	c.nodes[second].open()
	l, first := n.open(), c.propose(0, "first")
	id := first.proposal.BlockID
	l.Blame(1, maker, 2*wasteAllowance)
	l.Receive(maker, first.message())
	l.StartVoting()
	if got := n.sent(0, stepPrevote); !got.IsZero() {
		t.Fatal("it prevoted for the block")
	}

	// A quorum has backed the block after all. Some may be locked on it, so it must get this node's vote when it comes again.
	l.Receive(maker, c.votes(0, cmtproto.PrecommitType, types.BlockID{}, maker, second, third))
	n.sent(0, stepPrecommit)
	l.Receive(maker, c.votes(0, cmtproto.PrevoteType, id, maker, second, third))
	again := types.NewProposal(1, 1, 0, id)
	again.Signature = must(c.keys[second].Sign(nil, types.ProposalSignBytes(c.chain.id, again.ToProto()), crypto.Hash(0)))
	l.Receive(second, proposed{proposal: again, parts: first.parts}.message())
	if got := n.sent(1, stepPrevote); !got.Equals(id) {
		t.Error("it did not prevote for a block that a quorum has backed")
	}
}

func TestWasteIsJudgedAgainstHonestMakersAndForgotten(t *testing.T) {
	c := newCluster(t, 4)
	synctest.Test(t, func(t *testing.T) {
		l := &Log{chain: c.chain, wastes: wastes{byMaker: make([]waste, 4)}}
		want := func(when string, refused ...int) {
			t.Helper()
			for maker, key := range c.keys {
				txs, _ := SignEntries(c.chain.id, 1, maker, key, [][]byte{make([]byte, maxBlock)})
				if got := l.wasteful(1, txs); got != slices.Contains(refused, maker) {
					t.Errorf("%s, the longest block of node %d is turned down: %v", when, maker, got)
				}
			}
		}
		want("at first")
		l.Blame(1, 2, wasteAllowance)
		want("when one has spent its allowance", 2)
		time.Sleep(wasteHalfLife)
		want("some minutes later")
		for maker := range c.keys {
			l.Blame(1, maker, 100*wasteAllowance)
		}
		want("when all have wasted much")
	})
}
