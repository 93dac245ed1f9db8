package ledgernode

import (
	"context"
	"sync"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
)

const (
	// maxPause is the longest that ledger transactions give way to a cycle's lock, if that is no more than a quarter of the cycle.
	maxPause = 500 * time.Millisecond
	// proposalGrace is how long a replica waits for a proposal that a peer may have sent just before the cut-off.
	proposalGrace = 2 * time.Millisecond
)

// A closer helps a cycle's first attempt to commit, however late members move money. At the cut-off, by this
// replica's clock, it stops proposing ledger transactions, and tells the council which balances have changed since
// the last receipt. It proposes them again once the cycle's lock is in, so the lock finds what the council was told.
//
// That is only a choice of order, such as any proposer may make. Nothing is locked by it and no promise rests on it.
// If a clock is wrong, a proposer is Byzantine or the lock is late, the cycle may take further attempts.
type closer struct {
	log  pausableLog
	view func(read func(*ledger.Ledger))
	tell func(machine.Bulletin)

	mu    sync.Mutex
	cycle uint64 // for whose lock ledger transactions are paused, or zero
	// next is the first version of the ledger whose balances are still to be told, or zero while that is not known.
	next uint64
}

// A pausableLog is what a closer needs of a [replica.Orderer].
type pausableLog interface {
	UrgentOnlyFrom(t time.Time)
	Proposed() (height uint64, imminent bool)
}

func newCloser(n *replica.Node, books *follower) *closer {
	c := &closer{log: n.Orderer, view: books.View, tell: n.Attester.AnnounceClosing}
	n.Go(func(ctx context.Context) error { return c.run(ctx, n) })
	return c
}

func (c *closer) run(ctx context.Context, n *replica.Node) error {
	for ctx.Err() == nil {
		// An amendment may move the cut-off, so it is worked out afresh until it is near.
		net := n.Net()
		cycle := net.Due(n.Now()) + 1
		cutoff := net.Cutoff(cycle)
		if wait := cutoff.Sub(n.Now()); wait > 2*idle.RestPeriod {
			idle.For(ctx, idle.RestPeriod)
			continue
		}
		// The log is told in advance, since on a busy host this goroutine may wake after the log has begun another block.
		c.log.UrgentOnlyFrom(time.Now().Add(cutoff.Sub(n.Now())))
		for n.Now().Before(cutoff) && ctx.Err() == nil {
			idle.For(ctx, cutoff.Sub(n.Now()))
		}
		c.close(ctx, cycle, min(maxPause, time.Duration(net.CycleMS)*time.Millisecond/4))
	}
	return nil
}

// close pauses ledger transactions for a cycle that is due now, and returns after the limit.
func (c *closer) close(ctx context.Context, cycle uint64, limit time.Duration) {
	c.mu.Lock()
	c.cycle = cycle
	c.next = 0
	c.log.UrgentOnlyFrom(time.Now())
	c.mu.Unlock()

	// A block that is under way may change balances too, so the first version to tell is the one after it.
	height, imminent := c.log.Proposed()
	if imminent {
		idle.For(ctx, proposalGrace)
		height, _ = c.log.Proposed()
	}
	c.mu.Lock()
	c.next = max(height, 1)
	c.mu.Unlock()
	c.view(c.observe)

	idle.For(ctx, limit)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.resume()
}

// observe ends the pause once it has served, and until then tells the balances of each new version. Replicas
// may begin with different versions, and a quorum must sign the same.
func (c *closer) observe(l *ledger.Ledger) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.cycle == 0:
	case l.Locked() || l.Settled()+1 != c.cycle: // The lock is in, or else settlement is behind and none is about to come.
		c.resume()
	case c.next != 0 && l.Version() >= c.next:
		c.next = l.Version() + 1
		c.tell(l.Closing())
	}
}

// resume needs c.mu.
func (c *closer) resume() {
	c.cycle = 0
	c.log.UrgentOnlyFrom(time.Time{})
}
