package consensus

import (
	"bytes"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

func TestRememberedVotesLetNoForgeryThrough(t *testing.T) {
	c := newCluster(t, 4)
	id := c.propose(0, "entry").proposal.BlockID
	commitBy := func(round int32, places ...int) *types.Commit {
		commit := &types.Commit{Height: 1, Round: round, BlockID: id}
		for range 4 {
			commit.Signatures = append(commit.Signatures, types.NewCommitSigAbsent())
		}
		for _, place := range places {
			commit.Signatures[place] = c.vote(c.chain.at(1).nodes[place], 1, round, cmtproto.PrecommitType, id).CommitSig()
		}
		return commit
	}
	set := c.chain.validators(1)
	rememberVotes(c.chain.id, set, commitBy(0, 0, 1, 2))
	holds := func(commit *types.Commit) bool { return set.Copy().VerifyCommit(c.chain.id, id, 1, commit) == nil }

	forged := commitBy(0, 0, 1, 2)
	forged.Signatures[1].Signature = bytes.Clone(forged.Signatures[0].Signature)
	moved := commitBy(0, 0, 1, 2)
	moved.Round = 1
	unsigned := commitBy(0, 0, 1, 3)
	unsigned.Signatures[3].Signature = nil
	for name, commit := range map[string]*types.Commit{"another's signature": forged, "another round's votes": moved, "no signature": unsigned} {
		if holds(commit) {
			t.Errorf("a commit with %s holds", name)
		}
	}
	if !holds(commitBy(0, 0, 1, 2)) || !holds(commitBy(0, 1, 2, 3)) || !holds(commitBy(1, 0, 2, 3)) {
		t.Error("a true commit does not hold")
	}
}
