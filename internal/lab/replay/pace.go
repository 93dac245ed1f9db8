package replay

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/internal/base/idle"
)

// slice is the least time between two bulk calls. What falls due meanwhile shares the next. A call
// costs every authority a batch however few rows it has, so a small host needs longer slices: 400 ms
// on two cores, 25 ms on eight, and 12 ms from twelve up.
var slice = min(max(1600*time.Millisecond/time.Duration(runtime.GOMAXPROCS(0)*runtime.GOMAXPROCS(0)), 12*time.Millisecond), 400*time.Millisecond)

// longestSharedSlice bounds what sharing the work between drivers adds to a row's wait.
const longestSharedSlice = 75 * time.Millisecond

// sliceOfEach returns the slice for each of so many drivers. A few of them together make as many calls as one would.
func sliceOfEach(drivers int) time.Duration {
	return max(slice, min(slice*time.Duration(drivers), longestSharedSlice))
}

// callsPerSlice is how many unanswered calls of each client lengthen the wait by one more slice. During an
// outage rows then still go out, but in hundreds of calls rather than tens of thousands.
const callsPerSlice = 32

// A clock tells the time in milliseconds since time 0.
type clock struct{ zero time.Time }

// clockFrom anchors a time of day to the monotonic clock, which no adjustment moves.
func clockFrom(zero time.Time) clock {
	now := time.Now()
	return clock{zero: now.Add(zero.Sub(now))}
}

func (c clock) now() float64 { return float64(time.Since(c.zero)) / float64(time.Millisecond) }

func (c clock) at(ms float64) time.Time {
	return c.zero.Add(time.Duration(ms * float64(time.Millisecond)))
}

func (c clock) waitFor(ctx context.Context, ms float64) error {
	return idle.For(ctx, time.Until(c.at(ms)))
}

// A pacer makes bulk calls in an open loop: none waits for the answer to another.
type pacer struct {
	calls      *errgroup.Group
	slice      time.Duration
	clients    int // How many make the calls, if more than one does.
	unanswered atomic.Int64
}

func (p *pacer) call(f func() error) {
	p.unanswered.Add(1)
	p.calls.Go(func() error {
		defer p.unanswered.Add(-1)
		return f()
	})
}

// gap returns how long to let the next call's rows gather.
func (p *pacer) gap() time.Duration {
	return p.slice * time.Duration(1+p.unanswered.Load()/int64(max(p.clients, 1))/callsPerSlice)
}

// inParallel calls work for each run of at most size numbers below n, so many at once.
func inParallel(ctx context.Context, n, size, atOnce int, work func(ctx context.Context, from, to int) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for from := 0; from < n && running.Err() == nil; from += size {
		group.Go(func() error { return work(running, from, min(from+size, n)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
