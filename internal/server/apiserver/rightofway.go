package apiserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/protocol"
)

// A flood's rows may be kept out of the log from a lead before a cut-off, as [api.GivingWay] says.
// All its calls stop this part of that lead before it, so that the cores are clear when it comes.
const clearingPart = 16

// A rightOfWay stops floods, from just before a cut-off until that cycle is settled.
//
// Settlement is dozens of short steps, one after another, on many nodes. Neither Go nor the kernel knows to put them first, so each would
// wait behind all the calls that are ready to run. And a state machine takes a cut only after all the rows that were ordered before it.
//
// It holds only the calls that [floods] names. A call that is held has no room and no core, so nobody waits behind it.
type rightOfWay struct {
	floods *floods
	// hush slows all reads for a cycle, whether or not they are a flood.
	hush func(cycle uint64, cutoff time.Time, lead, length time.Duration)
	// current is nil unless floods are giving way, or are about to.
	current atomic.Pointer[yielding]

	mu          sync.Mutex
	lastSettled uint64
}

// A yielding is floods' giving way to one cycle.
type yielding struct {
	cycle uint64
	// All their calls stop from stop until over is closed, which is at limit if not before.
	stop, limit time.Time
	over        chan struct{}
}

// run has floods give way at each cut-off.
func (r *rightOfWay) run(ctx context.Context, network func() *protocol.Network, now func() time.Time) {
	for ctx.Err() == nil {
		net := network()
		cycle := net.Due(now()) + 1
		cutoff := net.Cutoff(cycle)
		lead, limit := api.GivingWay(net.CycleMS)
		wait := cutoff.Sub(now()) - lead
		if wait > 2*idle.RestPeriod { // An amendment may move the cut-off, so it is worked out afresh until it is near.
			idle.For(ctx, idle.RestPeriod)
			continue
		}
		idle.For(ctx, max(wait, lead/2))
		if !network().Halted {
			at := time.Now().Add(min(cutoff.Sub(now()), lead)) // The node's clock may have been set back meanwhile.
			r.hush(cycle, at, lead, time.Duration(net.CycleMS)*time.Millisecond)
			r.yield(ctx, &yielding{cycle: cycle, stop: at.Add(-lead / clearingPart), limit: at.Add(limit), over: make(chan struct{})})
		}
	}
}

// yield has floods give way until a cycle is settled or the limit has come, and returns then.
func (r *rightOfWay) yield(ctx context.Context, y *yielding) {
	r.mu.Lock()
	unsettled := r.lastSettled < y.cycle // This node's clock may be slow.
	if unsettled {
		r.current.Store(y)
	}
	r.mu.Unlock()
	if unsettled {
		y.wait(ctx)
		r.end(y)
	}
}

func (y *yielding) wait(ctx context.Context) {
	timeout := time.NewTimer(time.Until(y.limit))
	defer timeout.Stop()
	select {
	case <-y.over:
	case <-timeout.C:
	case <-ctx.Done():
	}
}

func (r *rightOfWay) end(y *yielding) {
	if r.current.CompareAndSwap(y, nil) {
		close(y.over)
	}
}

func (r *rightOfWay) settled(cycle uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastSettled = max(r.lastSettled, cycle)
	if y := r.current.Load(); y != nil && cycle >= y.cycle {
		r.end(y)
	}
}

// holds returns what a call must wait for, if it is part of a flood and takes too long to end before floods stop. Otherwise it returns nil.
func (r *rightOfWay) holds(caller, procedure string, takes time.Duration) *yielding {
	y := r.current.Load()
	if y == nil || time.Until(y.stop) > takes || exempt(caller) || !r.floods.includes(caller, procedure) {
		return nil
	}
	return y
}

// exempt reports whether a caller runs the node, and so never gives way.
func exempt(caller string) bool { return caller == protocol.Watcher || isSteward(caller) }
