package consensus

import (
	"slices"

	"github.com/cometbft/cometbft/types"
)

// A seenBlock was proposed at the present height.
type seenBlock struct {
	block *types.Block
	parts *types.PartSet
}

// adoptBacked has this node propose the block with the latest quorum of prevotes, even if it learnt of that quorum after leaving
// its round. CometBFT does so only within the round, so a node that had locked alone would hold up a bare quorum until its own turn.
// No vote depends on it.
func (e *engine) adoptBacked() {
	cs := e.cs
	e.seen = slices.DeleteFunc(e.seen, func(s seenBlock) bool { return s.block.Height != cs.Height })
	find := func(parts types.PartSetHeader) int {
		return slices.IndexFunc(e.seen, func(s seenBlock) bool { return s.parts.HasHeader(parts) })
	}
	if cs.ProposalBlock != nil && cs.ProposalBlockParts.IsComplete() && find(cs.ProposalBlockParts.Header()) < 0 {
		kept := 2 * e.log.chain.size // Two turns of the group.
		e.seen = slices.Delete(e.seen, 0, max(0, len(e.seen)+1-kept))
		e.seen = append(e.seen, seenBlock{block: cs.ProposalBlock, parts: cs.ProposalBlockParts})
	}
	for round := cs.Round - 1; round > cs.ValidRound; round-- {
		id, _ := cs.Votes.Prevotes(round).TwoThirdsMajority()
		if i := find(id.PartSetHeader); i >= 0 && e.seen[i].block.HashesTo(id.Hash) {
			cs.ValidRound = round
			cs.ValidBlock = e.seen[i].block
			cs.ValidBlockParts = e.seen[i].parts
			return
		}
	}
}
