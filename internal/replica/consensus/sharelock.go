package consensus

import (
	"slices"

	"github.com/cometbft/cometbft/types"
)

// shareLock sends everybody the prevotes on which this node has locked, as soon as another has precommitted without them.
// Byzantine nodes can give one node a lock at the last moment of a round. A repair would bring the next proposer
// those prevotes too late, so it would offer another block, and they could do the same again.
func (e *engine) shareLock() {
	cs := e.cs
	lock := position{Height: cs.Height, Round: cs.LockedRound}
	if cs.LockedBlock == nil || e.shared == lock {
		return
	}
	if slices.ContainsFunc(cs.Votes.Precommits(lock.Round).List(), func(v types.Vote) bool { return v.BlockID.IsZero() }) {
		e.shared = lock
		e.log.broadcast(encodeVotes(bestVotes(cs.Votes.Prevotes(lock.Round))...))
	}
}
