package apiserver

import (
	"context"
	"sync"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/monitor"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

const (
	// maxQueueing is how long a call waits for its turn. With the time that it then takes, that is less than the SDK waits before it
	// asks another authority as well, which would have the whole group do the work twice.
	maxQueueing = 1500 * time.Millisecond
	// longQueueing is a wait that shows a member to be held back, as a refusal does.
	longQueueing = 200 * time.Millisecond
	// bytesPerRow turns the length of a request that has not been read into rows. Most rows are shorter,
	// so a call that is refused by this count would have been refused by the true one.
	bytesPerRow = 256
)

// A Queue lets in calls of Submit. It is a [Limiter] whose callers wait for their turn in a [fairQueue].
type Queue struct {
	node       *replica.Node
	check      func(*pb.Pass) protocol.Reason
	meter      *monitor.IntakeMeter
	rightOfWay *rightOfWay

	mu   sync.Mutex
	fair *fairQueue
}

// Submissions returns the queue for Submit. A process asks for it only once.
func (s *Scheduler) Submissions() *Queue {
	n := s.node
	q := &Queue{
		node: n, check: memberAuthToken(n), meter: &n.Monitor.Intake,
		rightOfWay: s.rightOfWay, fair: newFairQueue(),
	}
	q.fair.most *= min(s.processor.slots, windowCores)
	n.Monitor.Gauge("intake_window_rows", "How many obligations this process lets be in progress at once. It shrinks while answers are slow.", func() float64 {
		q.mu.Lock()
		defer q.mu.Unlock()
		return q.fair.window
	})
	s.submissions = q
	return q
}

// A Turn is a call's permission to go ahead.
type Turn struct {
	// Queued is how long the call waited for it.
	Queued time.Duration
	// Ordered is for the caller to set before Leave: how many of the call's rows went through the log.
	Ordered int

	admission *admission
}

// Leave must be called once the work is over, even if that is after the caller has gone.
func (t *Turn) Leave() { t.admission.workDone() }

// refuseUnread returns an error if a call of so many bytes has no chance, so that it need not be read.
func (q *Queue) refuseUnread(member string, bytes int) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	f := q.fair.flowOf(member)
	if q.fair.refuses(f, min(max(bytes/bytesPerRow, minCost), api.MaxRows)) {
		return api.RetryLater(q.fair.retryAfter(f, q.rightOfWay.now()))
	}
	return nil
}

// Enter checks the caller's auth token and the call's size, and waits for the call's turn.
func (q *Queue) Enter(ctx context.Context, request *pb.SubmitRequest) (*Turn, error) {
	if err := checkCall(ctx, q.node, q.check, request.Pass, len(request.Obligations), api.MaxRows); err != nil {
		return nil, err
	}
	_, isVenue := q.node.Net().Venue(request.Pass.GetMember())
	return q.awaitTurn(ctx, request, isVenue)
}

func (q *Queue) awaitTurn(ctx context.Context, request *pb.SubmitRequest, isVenue bool) (*Turn, error) {
	rows, member := max(len(request.Obligations), minCost), request.Pass.GetMember()
	defer q.meter.Report(member, request.BacklogRows, time.Duration(request.BacklogMs)*time.Millisecond)

	q.mu.Lock()
	now := q.rightOfWay.now()
	if request.OnlyIfPrompt && q.fair.slow(now) {
		q.mu.Unlock()
		q.meter.Refuse(member)
		return nil, api.RetryLater(slowFor)
	}
	q.fair.weigh(member, isVenue)
	c := q.fair.join(member, rows, now)
	q.mu.Unlock()
	select {
	case <-c.decided:
	default:
		q.wait(ctx, c)
	}
	if c.retryAfter > 0 {
		q.meter.Refuse(member)
		return nil, api.RetryLater(c.retryAfter)
	}

	turn := &Turn{Queued: c.began.Sub(c.arrived)}
	if turn.Queued >= longQueueing {
		q.meter.Delay(member)
	}
	q.giveWay(ctx, c)
	addUnsent := func(rows int) {
		q.mu.Lock()
		defer q.mu.Unlock()
		c.flow.unsent += rows
	}
	release := func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.fair.finish(c, turn.Ordered, q.rightOfWay.now())
	}
	turn.admission = visitOf(ctx).admit(&admission{caller: member, cost: rows, addUnsent: addUnsent, release: release})
	return turn, nil
}

// giveWay holds a call whose turn has come, if it is too late for a cut-off that has the right of way.
func (q *Queue) giveWay(ctx context.Context, c *queuedCall) {
	q.mu.Lock()
	lead := q.fair.pace.lead()
	q.mu.Unlock()
	if q.rightOfWay.pass(ctx, c.began.Sub(c.arrived), lead) > 0 {
		q.mu.Lock()
		defer q.mu.Unlock()
		c.began = q.rightOfWay.now()
	}
}

// wait returns once the call has begun or is refused.
func (q *Queue) wait(ctx context.Context, c *queuedCall) {
	defer q.meter.Admit(c.rows)()
	timeout := time.NewTimer(visitOf(ctx).patience())
	defer timeout.Stop()
	select {
	case <-c.decided:
		return
	case <-timeout.C:
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.fair.refuse(c, q.rightOfWay.now())
	q.fair.serve(q.rightOfWay.now()) // It may have stood in the way of a smaller call.
}
