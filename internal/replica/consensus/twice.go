package consensus

import (
	"encoding/binary"

	"github.com/cometbft/cometbft/types"
)

// ReportConflictingVotes is called by the consensus with two verified votes that a peer has cast at one step.
// A peer that has just started may have forgotten the first, and a seat that is changing hands may have two holders.
func (e *engine) ReportConflictingVotes(a, b *types.Vote) {
	l, node := e.log, e.log.chain.voter(a)
	excused := &l.peers[node].excusedUpTo
	if l.cfg.VotedTwice == nil || uint64(a.Height) <= excused.Load() || l.retired(l.chain.at(a.Height), node) {
		return
	}
	excused.Store(uint64(a.Height)) // One report for each height is enough.
	var proof []byte
	for _, vote := range []*types.Vote{a, b} {
		signed := types.VoteSignBytes(l.chain.id, vote.ToProto())
		proof = append(append(binary.AppendUvarint(proof, uint64(len(signed))), signed...), vote.Signature...)
	}
	l.cfg.VotedTwice(node, uint64(a.Height), proof)
}
