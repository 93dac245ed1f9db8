package consensus

import (
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
)

// A node that has yet to vote on a block that was decided a while ago will not propose a later one in time, although its links are up and
// no quorum has found it slow yet. So it counts as absent until it is heard again. A wrong guess costs a round, as any other absence does.

// timedBlocks is how many of the latest blocks have their arrival remembered.
const timedBlocks = 64

// arrivals has when this node came to have each of its latest blocks.
type arrivals struct {
	first, last uint64
	at          [timedBlocks]*time.Time // By height, in a ring. They are nil until there is a block.
}

// reach notes that the last block is now this one.
func (a *arrivals) reach(top uint64) {
	if top == a.last {
		return
	}
	if a.last == 0 || top < a.last {
		*a = arrivals{first: top, last: max(top, 1) - 1}
	}
	a.first = max(a.first, max(top, timedBlocks)-timedBlocks+1)
	arrived := time.Now()
	for height := max(a.last+1, a.first); height <= top; height++ {
		a.at[height%timedBlocks] = &arrived
	}
	a.last = top
}

// of returns when a block had come at the latest, or nil if it has not.
func (a *arrivals) of(height uint64) *time.Time {
	if height > a.last {
		return nil
	}
	return a.at[max(height, a.first)%timedBlocks]
}

// reviewDebts notes since when each peer has owed a vote. One on a block shows that the peer has the block before it.
func (d *driver) reviewDebts() {
	d.arrivals.reach(d.top())
	for i := range d.known {
		d.peers[i].owesSince.Store(d.arrivals.of(min(d.known[i].height, d.arrivals.last) + 2))
	}
}

// overdue reports whether a peer has owed a vote for half as long as a proposal is waited for.
func (l *Log) overdue(peer int) bool {
	since := l.peers[peer].owesSince.Load()
	return since != nil && time.Since(*since) >= l.timeouts.at(cstypes.RoundStepPropose)/2
}
