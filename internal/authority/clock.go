package authority

import (
	"context"
	"sync"
	"time"

	"korvane.example/korvane/internal/council"
	"korvane.example/korvane/internal/group"
	"korvane.example/korvane/protocol"
)

// maxCutsAhead bounds how many overdue cuts are said at once after an outage.
const maxCutsAhead = 32

// A clock is the only way in which time enters the council. It says that a
// cut-off or a deadline has come, and keeps saying so until the log has it.
// That takes five clocks, so two that are wrong can neither hurry nor delay it.
type clock struct {
	node *group.Node

	mu        sync.Mutex
	closed    uint64
	undecided protocol.Hash // zero if there is none
	deadline  time.Time
}

func newClock(n *group.Node) *clock {
	c := &clock{node: n}
	n.Go(c.run)
	return c
}

func (c *clock) observe(state *council.Council) {
	digest, patience, _ := state.Undecided()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed = state.Closed(); digest != c.undecided {
		c.undecided, c.deadline = digest, time.Now().Add(patience)
	}
}

// spent reports whether a cut or a deadline would change nothing now.
func (c *clock) spent(s protocol.Statement) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.Kind == protocol.Cut {
		return s.Number <= c.closed
	}
	return s.Root != c.undecided
}

func (c *clock) run(ctx context.Context) error {
	n := c.node
	for {
		c.mu.Lock()
		closed, undecided, deadline := c.closed, c.undecided, c.deadline
		c.mu.Unlock()

		due := n.Net.Due(n.Now())
		for cycle := closed + 1; cycle <= min(due, closed+maxCutsAhead); cycle++ {
			n.SayToAll(protocol.Statement{Slot: protocol.Slot{Kind: protocol.Cut, Number: cycle}})
		}
		if undecided != (protocol.Hash{}) && time.Now().After(deadline) {
			n.SayToAll(protocol.Statement{Slot: protocol.Slot{Kind: protocol.Deadline}, Root: undecided})
		}
		if !group.Sleep(ctx, min(group.RetryInterval, n.Net.Cutoff(due+1).Sub(n.Now()))) {
			return nil
		}
	}
}
