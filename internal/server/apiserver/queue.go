package apiserver

import (
	"context"
	"sync"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/eviction"
	"korvane.example/korvane/internal/base/monitor"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

const (
	// minCost makes many small calls count for their overhead.
	minCost = 4
	// maxQueueing is how long a call waits for its turn. With the time that it then takes, that is less than the SDK waits before it
	// asks another authority as well, which would have the whole group do the work twice.
	maxQueueing = 1500 * time.Millisecond
	// longQueueing is a wait that shows a member to be held back, as a refusal does.
	longQueueing = 200 * time.Millisecond
)

// A Queue is the way into one of the scheduler's rooms. Its callers wait for their turn in a [fairQueue].
type Queue struct {
	node       *replica.Node
	check      func() func(*pb.Pass) protocol.Reason
	rightOfWay *rightOfWay
	firmOf     func(caller string) string
	// streams is nil unless the room is for calls that last as long as their callers like. Such a room is never full, or a few
	// members could fill it once and keep everybody else out for good. Instead the member with the most loses its oldest.
	streams *eviction.Pool
	// meter and brake are nil but for Submit.
	meter *monitor.IntakeMeter
	brake *brake

	mu   sync.Mutex
	fair *fairQueue
}

// Enter checks the caller's auth token and the call's size, and waits for the call's turn. Call leave once the work
// is over, even if that is after the caller has gone. The room is then free for others. The call counts
// against its own caller until the response has been sent.
func (q *Queue) Enter(ctx context.Context, authToken *pb.Pass, rows, maxRows int) (leave func(), err error) {
	if err := checkCall(ctx, q.node, q.check(), authToken, rows, maxRows); err != nil {
		return nil, err
	}
	return q.enter(ctx, visitOf(ctx), q.firmOf(authToken.GetMember()), max(rows, minCost))
}

func (q *Queue) enter(ctx context.Context, v *visit, caller string, rows int) (leave func(), err error) {
	stay, err := q.admit(ctx, v, caller, rows, func() int {
		if v.ordered.Load() {
			return rows
		}
		return 0
	})
	if err != nil {
		return nil, err
	} else if q.streams == nil {
		return stay.workDone, nil
	}
	place := &eviction.Place{Evict: v.evict}
	q.streams.Join(place, caller, 1)
	return func() {
		q.streams.Leave(place)
		stay.workDone()
	}, nil
}

// admit takes room for a call in its turn. A call may be admitted several times, and each admission ends
// by itself. Ordered is then asked how many of the rows went through a log.
func (q *Queue) admit(ctx context.Context, v *visit, caller string, rows int, ordered func() int) (*admission, error) {
	c := q.takeTurn(ctx, v, caller, rows)
	if c.retryAfter == 0 && q.fair.aim != nil {
		c = q.giveWay(ctx, v, caller, c)
	}
	if c.retryAfter > 0 {
		return nil, api.RetryLater(c.retryAfter)
	}
	stay := q.note(v, c.flow, rows, func() { q.finish(c, ordered(), v.furtherParts) })
	stay.stored = func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.fair.markStored(c, time.Now())
	}
	return stay, nil
}

// finish ends a call, and holds its rows for as long as the brake says. It needs q.mu.
func (q *Queue) finish(c *queuedCall, ordered, furtherParts int) {
	if hold := q.brake.pay(c, min(ordered+furtherParts, ordered*protocol.MaxParts)); hold != nil {
		held := &q.fair.held
		if c.wentAhead {
			held = &c.flow.held
		}
		*held += ordered
		go func() {
			hold()
			q.mu.Lock()
			defer q.mu.Unlock()
			*held -= ordered
			q.fair.refill(c, time.Now())
		}()
	}
	q.fair.finish(c, ordered, time.Now())
}

// note returns an admission, which calls release with the lock held.
func (q *Queue) note(v *visit, f *flow, rows int, release func()) *admission {
	return v.admit(&admission{
		cost: rows,
		addUnsent: func(rows int) {
			q.mu.Lock()
			defer q.mu.Unlock()
			f.unsent += rows
		},
		release: func() {
			q.mu.Lock()
			defer q.mu.Unlock()
			release()
		},
	})
}

// Lengthen counts more rows against a caller who has entered, until its response has been sent. They take no room from others.
func (q *Queue) Lengthen(ctx context.Context, authToken *pb.Pass, rows int) error {
	return q.lengthen(visitOf(ctx), q.firmOf(authToken.GetMember()), rows)
}

func (q *Queue) lengthen(v *visit, caller string, rows int) error {
	q.mu.Lock()
	f := q.fair.flowOf(caller)
	fits := f.inProgress+f.unsent+rows <= q.fair.share
	if fits {
		f.unsent += rows
	}
	q.mu.Unlock()
	if !fits {
		return api.Error(protocol.RetryLater)
	}
	// The admission counts the rows for itself, so those that were taken for it are given back.
	q.note(v, f, rows, func() { f.unsent -= rows }).workDone()
	return nil
}

// takeTurn returns a call once it has begun or is refused.
func (q *Queue) takeTurn(ctx context.Context, v *visit, member string, rows int) *queuedCall {
	q.mu.Lock()
	exceeds := q.fair.exceeds(q.fair.flowOf(member), rows)
	c := q.fair.join(member, rows, time.Now())
	q.mu.Unlock()
	select {
	case <-c.decided:
	default:
		q.wait(ctx, v, c)
	}
	if exceeds && (c.retryAfter > 0 || c.began.Sub(c.arrived) >= longQueueing) {
		q.rightOfWay.floods.exceeded(member, v.procedure)
	}
	return c
}

// giveWay has a flood's call, whose turn has come too late for a cut-off, leave it to others and ask again afterwards.
// It returns the call as it then stands.
func (q *Queue) giveWay(ctx context.Context, v *visit, member string, c *queuedCall) *queuedCall {
	q.mu.Lock()
	y := q.rightOfWay.holds(member, v.procedure, q.fair.pace.lead())
	if y == nil {
		q.mu.Unlock()
		return c
	}
	q.fair.withdraw(c, time.Now())
	q.mu.Unlock()
	v.waitOut(ctx, y, c.arrived)
	if ctx.Err() != nil {
		return &queuedCall{retryAfter: minRetryAfter}
	}
	return q.takeTurn(ctx, v, member, c.rows)
}

// wait returns once the call has begun or is refused.
func (q *Queue) wait(ctx context.Context, v *visit, c *queuedCall) {
	if q.meter != nil {
		defer q.meter.Admit(c.rows)()
	}
	timeout := time.NewTimer(v.patience())
	defer timeout.Stop()
	select {
	case <-c.decided:
		return
	case <-timeout.C:
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.fair.refuse(c, time.Now())
	q.fair.serve(time.Now()) // It may have stood in the way of a smaller call.
}
