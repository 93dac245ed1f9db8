package authority

import (
	"context"
	"time"
)

const (
	// Intake's signature checks pause for at most maxCheckPause in each cycle, and for no more than this part of it.
	maxCheckPause, checkPausePart = 60 * time.Millisecond, 25
	// ordersToFinality is how many blocks are ordered one after another between a cut-off and finality.
	ordersToFinality = 4
)

// A rightOfWay keeps the cores free for settlement from a cut-off until both ledgers have reported the commit.
// Signature checks are most of an authority's work. On a busy host each of settlement's many short
// steps would otherwise wait for a core behind them, and the rows that are being checked have missed the cut anyway.
type rightOfWay struct {
	pause func(until <-chan struct{})
	cycle uint64 // the last that was due
	end   context.CancelFunc
}

// due begins the pause for a cycle whose cut-off has just come. There is none if settlement could not end within it,
// for then the time goes on distance and not on waiting for cores.
func (r *rightOfWay) due(cycle uint64, length, blockTime time.Duration) {
	limit := min(maxCheckPause, length/checkPausePart)
	if cycle > r.cycle && ordersToFinality*blockTime <= limit {
		ctx, end := context.WithTimeout(context.Background(), limit)
		r.end = end
		r.pause(ctx.Done())
	}
	r.cycle = max(r.cycle, cycle)
}

// reported ends the pause, if it was for a cycle up to this one.
func (r *rightOfWay) reported(cycle uint64) {
	if r.end != nil && cycle >= r.cycle {
		r.end()
		r.end = nil
	}
}
