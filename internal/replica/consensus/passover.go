package consensus

import (
	"errors"
	"time"

	"github.com/cometbft/cometbft/types"
)

// A slow proposer's round is given up at once, by votes for no block that any node may cast. So no rule changes,
// and nodes that disagree on who is slow lose a round at worst.

// keptWhileSlow is how long an entry waits in the pool of a node that is passed over. Peers refuse one that has had its effect,
// so without a turn of its own the node would never be rid of it, and would call for empty blocks.
const keptWhileSlow = 5 * time.Second

var errPassedOver = errors.New("this node is passed over")

// passedOver reports whether a round's proposer is too slow to wait for. That holds only in the group's first turn at a height,
// so a height that needs the slow nodes still gets their proposals.
func (l *Log) passedOver(height int64, round int32) bool {
	return int(round) < l.chain.size && l.cfg.Slow(l.chain.proposer(height, round))
}

// givenUp reports whether a round is passed over and has no proposal, so that there is no reason to wait for its prevotes.
func (l *Log) givenUp(height int64, round int32) bool {
	v := l.view.Load()
	return v != nil && v.proposal == nil && l.passedOver(height, round)
}

// A turn is this node's proposal, until a quorum has prevoted for it.
type turn struct {
	proposal *types.Proposal
	sentAt   time.Time
}

// timeTurn tells [Config.Backed] how long that took. A block of an earlier round does not count, since a liar could vote for it in advance.
func (e *engine) timeTurn() {
	p := e.turn.proposal
	if p == nil || p.POLRound >= 0 || p.Height != e.cs.Height || e.log.cfg.Backed == nil {
		return
	}
	if id, backed := e.cs.Votes.Prevotes(p.Round).TwoThirdsMajority(); backed && id.Equals(p.BlockID) {
		e.log.cfg.Backed(time.Since(e.turn.sentAt))
		e.turn = turn{}
	}
}
