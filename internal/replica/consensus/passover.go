package consensus

import (
	"errors"
	"time"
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
