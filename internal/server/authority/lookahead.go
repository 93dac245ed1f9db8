package authority

import (
	"context"
	"sync/atomic"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// A lookahead keeps governance caught up with the log. The council takes no block while it nets, so
// ballots, motions and amendments are answered from a [council.Lookahead] that reads those blocks
// for itself. It works only when asked, reads each block at most once, and keeps nothing on disk.
type lookahead struct {
	node    *replica.Node
	council *replica.Follower[*council.Council, []machine.Bulletin]
	clock   *clock
	// councilBusy says that the council is waiting for a job.
	councilBusy atomic.Bool

	turn   chan struct{} // holds one token while the fields below are in use
	state  *council.Lookahead
	height uint64
}

func newLookahead(n *replica.Node, c *replica.Follower[*council.Council, []machine.Bulletin], clock *clock) *lookahead {
	l := &lookahead{node: n, council: c, clock: clock, turn: make(chan struct{}, 1)}
	n.Go(l.seal)
	return l
}

// view reads governance as of the end of the log, and returns the height of that.
func (l *lookahead) view(ctx context.Context, read func(*council.Lookahead)) (height uint64, err error) {
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	end, _, _ := l.node.Followers.Progress()
	l.council.ViewAt(func(c *council.Council, height uint64) {
		if l.state == nil || height > l.height {
			l.state = c.Lookahead()
			l.height = height
		}
	})
	for l.height < end {
		entries, err := l.node.Preview(ctx, l.height+1, l.state.Reads)
		if err != nil {
			return 0, api.Error(protocol.NotReady) // The council is behind a pruned log, or the caller has gone.
		}
		if err := l.apply(entries); err != nil {
			l.state = nil
			l.node.Fatal(err)
			return 0, api.Error(protocol.NotReady)
		}
	}
	l.node.LearnConfigVersion(l.state.Governance().Network())
	read(l.state)
	return l.height, nil
}

// apply takes the next block. It fails at a protocol version that this program does not know. As a panic, that would
// end only the call that had asked for the view, and later views would go on as if nothing had switched.
func (l *lookahead) apply(entries []machine.Entry) (err error) {
	defer machine.CatchUnknown(&err)
	l.height++
	l.state.Apply(l.height, entries)
	return nil
}

// await views governance after each block until done is satisfied.
func (l *lookahead) await(ctx context.Context, done func(*council.Lookahead) bool) error {
	for ctx.Err() == nil {
		satisfied := false
		height, err := l.view(ctx, func(state *council.Lookahead) { satisfied = done(state) })
		if satisfied {
			return nil
		}
		if err != nil || l.node.AwaitBlock(ctx, height+1) != nil {
			idle.For(ctx, replica.RetryInterval)
		}
	}
	return ctx.Err()
}

// seal signs new amendments while the council is busy, which the clock does at other
// times. A client that has heard of an amendment reads nothing more until it has the seal.
// It also tells the clock of a new vote round, or no further cycle could be cut until netting had ended.
func (l *lookahead) seal(ctx context.Context) error {
	for idle.Beat(ctx, replica.RetryInterval) == nil {
		if !l.councilBusy.Load() || !l.node.Ready() {
			continue
		}
		var amendment protocol.Claim
		var unsealed bool
		_, _ = l.view(ctx, func(state *council.Lookahead) { // After an error, the next turn tries again.
			amendment, unsealed = state.Unsealed()
			l.clock.enterRound(state.Governance().Round())
		})
		if unsealed {
			l.node.Attester.SayToAll(amendment)
		}
	}
	return nil
}
