package consensus

import (
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

func TestAPeerThatForgesAQuorumHasNoOtherVerifiedAtThatHeight(t *testing.T) {
	c := newCluster(t, 4)
	d := &driver{Log: &Log{chain: c.chain}, known: make([]peer, 4)}
	quorum := func(height int64) (votes ballot) {
		for index := range 3 {
			votes = append(votes, c.vote(index, height, 0, cmtproto.PrevoteType, types.BlockID{}))
		}
		return votes
	}
	const byzantine, honest = 1, 2
	forgery := quorum(1)
	forgery[2].Signature[0]++
	if d.isQuorum(byzantine, forgery) || d.isQuorum(byzantine, quorum(1)) {
		t.Error("a peer was heard after it had forged a vote")
	}
	if !d.isQuorum(honest, quorum(1)) || !d.isQuorum(byzantine, quorum(2)) {
		t.Error("a forgery shut out another peer, or another height")
	}
}
