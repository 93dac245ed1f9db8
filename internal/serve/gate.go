package serve

import (
	"context"
	"sync"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/group"
	"korvane.example/korvane/protocol"
)

// minCost makes many small calls count for their overhead.
const minCost = 4

// A Gate lets in the calls of one kind, up to a number of rows in progress.
// A caller may hold no more than is left for the others, so one that floods
// gets half at most, and a prompt "retry later" for the rest.
type Gate struct {
	node *group.Node

	mu   sync.Mutex
	free int
	held map[string]int
}

// NewGate returns a gate with room for so many rows.
func NewGate(n *group.Node, capacity int) *Gate {
	return &Gate{node: n, free: capacity, held: map[string]int{}}
}

// Enter checks the caller's pass and the call's size, and takes room for it.
// Call leave once the work is over, even if that is after the caller has gone.
func (g *Gate) Enter(pass *pb.Pass, rows, maxRows int) (leave func(), err error) {
	n := g.node
	switch p := api.ToPass(pass, n.Group); {
	case !n.Ready():
		return nil, api.Error(protocol.NotReady)
	case !n.Net.CheckPass(&p, n.Group, n.Now()):
		return nil, api.Error(protocol.BadPass)
	case rows > maxRows:
		return nil, api.Error(protocol.TooLarge)
	}

	caller, cost := pass.GetMember(), max(rows, minCost)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.held[caller]+cost > g.free-cost {
		return nil, api.Error(protocol.RetryLater)
	}
	g.held[caller], g.free = g.held[caller]+cost, g.free-cost
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.held[caller], g.free = g.held[caller]-cost, g.free+cost; g.held[caller] == 0 {
			delete(g.held, caller)
		}
	}, nil
}

// Insist calls submit, and again at intervals, until await succeeds or ctx ends.
func Insist(ctx context.Context, submit func(), await func(context.Context) error) error {
	for ctx.Err() == nil {
		submit()
		attempt, cancel := context.WithTimeout(ctx, ResubmitInterval)
		err := await(attempt)
		if cancel(); err == nil {
			return nil
		}
	}
	return ctx.Err()
}
