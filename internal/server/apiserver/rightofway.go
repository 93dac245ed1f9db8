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

const (
	// Members' rows may be kept out of the log from a lead before a cut-off, as [api.GivingWay] says.
	// All their other work stops this part of that lead before it, so that the cores are clear when it comes.
	clearingPart = 16
	// A process is busy if, in the second or two before that, its callers' work and their waits for the log came to more than this part of its cores.
	busyPart = 8
	// callTime is about what a call takes outside the processor's turns, for TLS, HTTP and its auth token.
	callTime = 200 * time.Microsecond
)

// A rightOfWay stops members' work at a busy process, from just before a cut-off until that cycle is settled.
//
// Settlement is dozens of short steps, one after another, on many nodes. Neither Go nor the kernel knows to put them first, so each would
// wait behind all the calls that are ready to run. And a state machine takes a cut only after all the rows that were ordered before it.
// A process that is not busy stops nobody.
type rightOfWay struct {
	processor *processor
	// current is nil unless members are giving way, or are about to.
	current atomic.Pointer[yielding]

	mu          sync.Mutex
	lastSettled uint64
	stopped     time.Time     // when all work did; zero while it goes on
	yielded     time.Duration // for how long it has been stopped in all, before that
}

// A yielding is members' giving way to one cycle.
type yielding struct {
	cycle uint64
	// All their work stops from stop until over is closed, which is at limit if not before.
	stop, limit time.Time
	over        chan struct{}
}

// run has members give way at each cut-off that finds the process busy.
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
		if r.busyFor(ctx, max(wait, lead/2)) && !network().Halted {
			at := time.Now().Add(cutoff.Sub(now()))
			r.yield(ctx, cycle, at.Add(-lead/clearingPart), at.Add(limit))
		}
	}
}

// busyFor waits so long, and reports whether the process was busy meanwhile.
func (r *rightOfWay) busyFor(ctx context.Context, wait time.Duration) bool {
	began, before := time.Now(), r.processor.load.Load()
	idle.For(ctx, wait)
	return busyPart*time.Duration(r.processor.load.Load()-before) > time.Since(began)*time.Duration(r.processor.cores)
}

// yield has members give way until a cycle is settled or the limit has come, and returns then.
func (r *rightOfWay) yield(ctx context.Context, cycle uint64, stop, limit time.Time) {
	y := &yielding{cycle: cycle, stop: stop, limit: limit, over: make(chan struct{})}
	r.current.Store(y)
	y.wait(ctx, time.Until(stop))

	r.mu.Lock()
	unsettled := r.lastSettled < cycle && r.current.Load() == y // This node's clock may be slow.
	if unsettled {
		r.stopped = time.Now()
		r.processor.addPauses(1)
	}
	r.mu.Unlock()
	if unsettled {
		y.wait(ctx, time.Until(limit))
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.resume()
}

func (y *yielding) wait(ctx context.Context, patience time.Duration) {
	timeout := time.NewTimer(patience)
	defer timeout.Stop()
	select {
	case <-y.over:
	case <-timeout.C:
	case <-ctx.Done():
	}
}

// resume needs the lock.
func (r *rightOfWay) resume() {
	if !r.stopped.IsZero() {
		r.yielded += time.Since(r.stopped)
		r.stopped = time.Time{}
		r.processor.addPauses(-1)
	}
	if y := r.current.Swap(nil); y != nil {
		close(y.over)
	}
}

func (r *rightOfWay) settled(cycle uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastSettled = cycle
	if y := r.current.Load(); y != nil && cycle >= y.cycle {
		r.resume()
	}
}

// pass adds to the process's load, and then holds a call that takes so long, if it could not end before members' work stops.
// It returns for how long it has held it.
func (r *rightOfWay) pass(ctx context.Context, load, takes time.Duration) time.Duration {
	r.processor.load.Add(int64(load))
	y := r.current.Load()
	if y == nil || time.Until(y.stop) > takes {
		return 0
	}
	began := time.Now()
	y.wait(ctx, time.Until(y.limit))
	return time.Since(began)
}

// now reads a clock that stands still while members' work does. Calls are timed by it, since that wait says nothing of how many fit.
func (r *rightOfWay) now() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.stopped.IsZero() {
		return r.stopped.Add(-r.yielded)
	}
	return time.Now().Add(-r.yielded)
}
