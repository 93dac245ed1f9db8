package authority

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/council"
	"korvane.example/korvane/internal/group"
	"korvane.example/korvane/internal/idle"
	"korvane.example/korvane/protocol"
)

const (
	// maxCutsAhead bounds how many overdue cuts are said at once after an outage.
	maxCutsAhead = 32
	// A cycle's eve is between these two times before its cut-off.
	minLead, maxLead = 30 * time.Millisecond, 2 * time.Second
	// maxHold is the longest that intake gives way, each time, to a step of settlement.
	maxHold = 100 * time.Millisecond
)

// A clock is the only way in which time enters the council. It says that a cycle's
// eve, its cut-off or a deadline has come, and keeps saying so until the log has it.
// That takes five clocks, so two that are wrong can neither hurry nor delay it.
// An amendment's seal, and the horizon of trade dates, are said in the same way.
type clock struct {
	node *group.Node

	mu                  sync.Mutex
	surveyed, closed    uint64
	undecided           protocol.Hash // zero if there is none
	deadline            time.Time
	horizon, dueHorizon protocol.Date
	editions            uint32             // how many amendments have their seals
	unsealed            protocol.Statement // of the next, or zero

	// The eve is as late as lets the answers come back in time, since whatever
	// members do after it can cost an attempt. Only recent surveys can tell when that is.
	// They are timed from the log, and not from when this clock spoke: the earliest
	// clock waits for the fifth, and would take that as a reason to be earlier still.
	asked time.Time // zero once that survey is answered
	took  []time.Duration
	held  uint64 // the last cycle for whose cut the log was held
}

func newClock(n *group.Node) *clock {
	c := &clock{node: n}
	n.Go(c.run)
	return c
}

func (c *clock) observe(state *council.Council) {
	digest, patience, _ := state.Undecided()
	surveyed, answered := state.Surveyed()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.horizon, c.dueHorizon = state.Horizon()
	c.unsealed, _ = state.Unsealed()
	c.editions = uint32(len(state.Seals()))
	if surveyed > c.surveyed && c.node.Ready() {
		c.asked = time.Now()
	}
	if c.surveyed, c.closed = surveyed, state.Closed(); digest != c.undecided {
		c.undecided, c.deadline = digest, time.Now().Add(patience)
	}
	if !c.asked.IsZero() && (answered || c.closed >= surveyed) {
		const remembered = 8
		c.took, c.asked = append(c.took[max(0, len(c.took)+1-remembered):], time.Since(c.asked)), time.Time{}
	}
}

// spent reports whether an eve, a cut, a horizon, a seal or a deadline would change nothing now.
func (c *clock) spent(s protocol.Statement) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch s.Kind {
	case protocol.Eve:
		return s.Number <= max(c.surveyed, c.closed)
	case protocol.Cut:
		// Its root counts schedules, and this node may be the one that has yet to see the latest.
		ours := c.node.Net().CutStatement(s.Number)
		return s.Number <= c.closed || bytes.Compare(s.Root[:], ours.Root[:]) < 0
	case protocol.Horizon:
		return s.Number <= uint64(c.horizon)
	case protocol.Enacted:
		return s.Number <= uint64(c.editions)
	}
	return s.Root != c.undecided
}

func (c *clock) lead() time.Duration {
	lead := maxLead
	if len(c.took) > 0 {
		lead = min(max(3*slices.Max(c.took), minLead), maxLead)
	}
	return min(lead, time.Duration(c.node.Net().CycleMS)*time.Millisecond/2)
}

// blockTime is about how long the council takes over a block. The quickest
// survey takes one of those, and about as long at a ledger.
func (c *clock) blockTime() time.Duration {
	if len(c.took) == 0 {
		return 0
	}
	return min(slices.Min(c.took)/2, maxHold*3/4)
}

func (c *clock) run(ctx context.Context) error {
	for {
		say, next := c.read()
		for _, s := range say {
			c.node.SayToAll(s)
		}
		if idle.For(ctx, min(group.RetryInterval, next.Sub(c.node.Now()))) != nil {
			return nil
		}
	}
}

// read returns what there is to say now, and when there will be more.
func (c *clock) read() (say []protocol.Statement, next time.Time) {
	net, now := c.node.Net(), c.node.Now()
	c.mu.Lock()
	defer c.mu.Unlock()

	due := net.Due(now)
	for cycle := c.closed + 1; cycle <= min(due, c.closed+maxCutsAhead); cycle++ {
		say = append(say, net.CutStatement(cycle))
	}
	if c.dueHorizon > c.horizon {
		say = append(say, protocol.HorizonStatement(c.dueHorizon))
	}
	if c.unsealed.Kind != 0 {
		say = append(say, c.unsealed)
	}
	if c.undecided != (protocol.Hash{}) && time.Now().After(c.deadline) {
		say = append(say, protocol.Statement{Slot: protocol.Slot{Kind: protocol.Deadline}, Root: c.undecided})
	}

	next = net.Cutoff(due + 1)
	if eve := next.Add(-c.lead()); now.Before(eve) {
		return say, eve
	}
	if max(c.surveyed, c.closed) <= due {
		say = append(say, protocol.Statement{Slot: protocol.Slot{Kind: protocol.Eve, Number: due + 1}})
	}
	if last := next.Add(-c.blockTime()); now.Before(last) {
		return say, last
	}
	// A cut that is too far ahead to be said will not come, and short cycles would chain their holds for ever.
	if c.held <= due && due < c.closed+maxCutsAhead {
		c.held = due + 1
		c.node.HoldFor(min(next.Sub(now)+minLead, maxHold), protocol.Slot{Kind: protocol.Cut, Number: c.held})
	}
	return say, next
}
