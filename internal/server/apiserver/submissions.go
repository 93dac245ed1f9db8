package apiserver

import (
	"context"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
)

const (
	// bytesPerRow turns the length of a request that has not been read into rows. Most rows are shorter,
	// so a call that is refused by this count would have been refused by the true one.
	bytesPerRow = 256

	submitProcedure = korvanev1connect.ClearingServiceSubmitProcedure
)

// Submissions is the way into the room of Submit. It tells members how to pace themselves, and the operator how they fare.
type Submissions struct {
	*Queue
	crowd crowd // The queue's lock guards it.
	// outOfStep, unless it is nil, says that another authority would answer sooner.
	outOfStep func() bool
}

// Submissions returns the way into the room of Submit. A process asks for it only once.
func (s *Scheduler) Submissions() *Submissions {
	n := s.node
	q := &Submissions{Queue: s.Queue(Obligations), crowd: newCrowd(s.processor.cores, n.Net().Shards)}
	q.outOfStep = func() bool { return n.Health.OutOfStep() }
	q.meter = &n.Monitor.Intake
	n.Monitor.Gauge("intake_window_rows", "How many obligations this process lets be in progress at once. It shrinks while answers are slow. At 512 they are slow whatever it does.", func() float64 {
		q.mu.Lock()
		defer q.mu.Unlock()
		return q.fair.window
	})
	q.brake = &brake{schedule: func() schedule { return n.Net() }, now: n.Now, rows: map[uint64]int{}}
	n.Monitor.Gauge("intake_braked_rows_per_second", "The rate to which this process has slowed intake, because cycles take longer to settle than they last. Otherwise 0. If it is not 0, add cores or lengthen the cycle.", q.brake.limit)
	s.submissions = q
	return q
}

// A Turn is a call's permission to go ahead.
type Turn struct {
	// Queued is how long the call waited for it.
	Queued time.Duration
	// Spacing is how far apart its caller is advised to make its calls.
	Spacing time.Duration
	// Ordered is for the caller to set before Leave: how many of the call's rows went through the log.
	Ordered int

	admission *admission
}

// Stored says that five authorities have checked and stored all the call's rows. Call it before Leave, if at all.
func (t *Turn) Stored() { t.admission.stored() }

// Leave must be called once the work is over, even if that is after the caller has gone.
func (t *Turn) Leave() { t.admission.workDone() }

// refuseUnread returns an error if a call of so many bytes has no chance, so that it need not be read.
func (q *Submissions) refuseUnread(member string, bytes int) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	f := q.fair.flowOf(member)
	if rows := min(max(bytes/bytesPerRow, minCost), api.MaxRows); q.fair.refuses(f, rows) {
		if q.fair.exceeds(f, rows) {
			q.rightOfWay.floods.exceeded(member, submitProcedure)
		}
		return api.RetryLater(q.fair.retryAfter(f, time.Now()))
	}
	return nil
}

// Enter checks the caller's auth token and the call's size, and waits for the call's turn.
func (q *Submissions) Enter(ctx context.Context, request *pb.SubmitRequest, rows *api.Rows) (*Turn, error) {
	if err := checkCall(ctx, q.node, q.check(), request.Pass, rows.Len(), api.MaxRows); err != nil {
		return nil, err
	}
	_, isVenue := q.node.Net().Venue(request.Pass.GetMember())
	return q.awaitTurn(ctx, request, rows, isVenue)
}

func (q *Submissions) awaitTurn(ctx context.Context, request *pb.SubmitRequest, sent *api.Rows, isVenue bool) (*Turn, error) {
	rows, member := max(sent.Len(), minCost), request.Pass.GetMember()
	firm := q.firmOf(member)
	defer q.meter.Report(member, request.BacklogRows, time.Duration(request.BacklogMs)*time.Millisecond)

	q.mu.Lock()
	now := time.Now()
	if request.OnlyIfPrompt && (q.fair.slow(now) || q.outOfStep != nil && q.outOfStep()) {
		q.mu.Unlock()
		q.meter.Refuse(member)
		return nil, api.RetryLater(slowFor)
	}
	q.fair.weigh(firm, isVenue)
	spacing := q.crowd.called(member, now)
	q.mu.Unlock()
	if isVenue { // There are few, and each sends for many members.
		spacing /= venueWeight
	}
	v := visitOf(ctx)
	v.furtherParts += sent.FurtherParts
	turn := &Turn{Spacing: spacing}
	stay, err := q.admit(ctx, v, firm, rows, func() int { return turn.Ordered })
	if err != nil {
		q.meter.Refuse(member)
		return nil, err
	}
	turn.admission = stay
	turn.Queued = time.Since(now)
	if turn.Queued >= longQueueing {
		q.meter.Delay(member)
	}
	return turn, nil
}
