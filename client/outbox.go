package client

import (
	"container/list"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/api"
	"korvane.example/korvane/protocol"
)

const (
	// maxStayAway bounds how long an authority is left alone at its own request.
	maxStayAway = 2 * time.Second
	// firstSubmitPace is how long a new client expects a call of Submit to take. Its first call also pays for a connection.
	firstSubmitPace = 400 * time.Millisecond
)

// An outbox holds a handle's rows until they are answered. Its lock guards all its lanes, flights and submissions.
type outbox struct {
	mu    sync.Mutex
	lanes []*lane // by shard
	// open has the submissions that wait for answers, oldest first, and unanswered counts their rows that do.
	open       list.List
	unanswered int
	busyUntil  [protocol.Authorities]time.Time
}

// A lane sends one shard's rows, oldest first, inside a window.
type lane struct {
	shard   int
	window  window
	queue   []segment
	waiting int       // the rows in the queue
	flights []*flight // those in the window, oldest first
	timer   *time.Timer
}

// A segment is some rows of one submission.
type segment struct {
	submission *submission
	rows       []int
}

// A submission is one call of [Handle.Submit].
type submission struct {
	rows       *protocol.Spelling
	answers    []Answer
	began      time.Time
	unanswered int
	outbox     *outbox
	entry      *list.Element // among its open ones
	flights    []*flight
	// err is the first failure of a flight that had rows of this submission still unanswered.
	err error
	// ended says that nothing more is written to the submission, and done is closed then.
	ended bool
	done  chan struct{}
}

func newSubmission(rows *protocol.Spelling) *submission {
	return &submission{rows: rows, answers: make([]Answer, rows.Len()), began: time.Now(), done: make(chan struct{})}
}

func (s *submission) end() {
	if !s.ended {
		s.ended = true
		close(s.done)
	}
}

// A flight is the rows of one call. It goes from authority to authority until each has an answer,
// or until no submission waits for it any more.
type flight struct {
	segments []segment
	rows     int
	// gathers is set for a call that is neither small nor full. The authorities should share the load of many small
	// calls, unless those are spaced out, and a full one needs no company.
	gathers bool
	// spreads is set while the window is congested, since one origin at a time would then leave six idle.
	spreads bool
	wanted  int // by so many submissions
	cancel  context.CancelFunc
	// These are set before landed is closed.
	sent   bool
	err    error
	landed chan struct{}
}

// send puts a submission's rows behind all that the handle was given before, and waits for their answers.
func (h *Handle) send(ctx context.Context, s *submission, byShard [][]int) error {
	o := &h.outbox
	o.mu.Lock()
	for len(o.lanes) < len(byShard) {
		o.lanes = append(o.lanes, &lane{shard: len(o.lanes), window: window{size: firstWindow}})
	}
	for shard, rows := range byShard {
		s.unanswered += len(rows)
		if l := o.lanes[shard]; len(rows) > 0 && ctx.Err() == nil {
			l.queue = append(l.queue, segment{submission: s, rows: rows})
			l.waiting += len(rows)
			h.pump(l)
		}
	}
	o.unanswered += s.unanswered
	s.outbox = o
	s.entry = o.open.PushBack(s)
	if s.unanswered == 0 {
		s.end()
	}
	o.mu.Unlock()

	select {
	case <-s.done:
	case <-ctx.Done():
	}
	return h.withdraw(ctx, s)
}

// withdraw takes what is left of a submission out of the outbox, and says why it was not all answered.
func (h *Handle) withdraw(ctx context.Context, s *submission) error {
	o := &h.outbox
	o.mu.Lock()
	s.end()
	o.unanswered -= s.unanswered
	o.open.Remove(s.entry)
	if s.unanswered > 0 {
		for _, l := range o.lanes {
			l.remove(s)
		}
	}
	// A flight that others still want may yet send this submission's rows.
	sent := false
	var stopped []*flight
	for _, f := range s.flights {
		f.wanted--
		if f.wanted > 0 {
			sent = true
			continue
		}
		stopped = append(stopped, f)
		f.cancel()
	}
	o.mu.Unlock()
	if s.unanswered == 0 {
		return nil
	}

	unanswered := &UnansweredError{Group: protocol.Council, Cause: ctx.Err(), write: true}
	for _, f := range stopped {
		<-f.landed // Only now is it certain whether anything left.
		sent = sent || f.sent
		if e, ok := errors.AsType[*UnansweredError](f.err); ok && e.Last != nil {
			unanswered.Last = e.Last
		}
	}
	var err error = unanswered
	if e, ok := errors.AsType[*UnansweredError](s.err); ok {
		err = new(*e) // Other submissions may have the same.
	} else if s.err != nil {
		err = s.err
	}
	if sent {
		return AfterSending(protocol.Council, err)
	}
	return err
}

func (l *lane) remove(s *submission) {
	for _, part := range l.queue {
		if part.submission == s {
			l.waiting -= len(part.rows)
		}
	}
	l.queue = slices.DeleteFunc(l.queue, func(part segment) bool { return part.submission == s })
}

// pump starts the calls that the lane's window has room for. It needs the outbox's lock.
func (h *Handle) pump(l *lane) {
	for {
		now := time.Now()
		if l.window.spacedUntil.After(now) {
			l.window.spaceAtMost(api.UntilRush(h.client.Network(), h.client.now()), now)
		}
		rows, wait := l.window.next(l.waiting, time.Duration(h.client.submitPace.mean.Load()), now)
		if wait > 0 && l.timer == nil {
			l.timer = time.AfterFunc(wait, func() {
				h.outbox.mu.Lock()
				defer h.outbox.mu.Unlock()
				l.timer = nil
				h.pump(l)
			})
		}
		if rows == 0 {
			return
		}
		ctx, cancel := context.WithCancel(context.Background())
		f := &flight{segments: l.take(rows), rows: rows, cancel: cancel, landed: make(chan struct{})}
		f.spreads = l.window.congested()
		f.gathers = (rows >= smallCall || l.window.spacing > 0) && rows < l.window.fullCall()
		for _, part := range f.segments {
			part.submission.flights = append(part.submission.flights, f)
			f.wanted++
		}
		l.window.sent(rows, now)
		l.flights = append(l.flights, f)
		go h.fly(ctx, l, f)
	}
}

// take removes the oldest rows from the queue.
func (l *lane) take(rows int) (taken []segment) {
	l.waiting -= rows
	for rows > 0 {
		first := &l.queue[0]
		some := first.rows[:min(rows, len(first.rows))]
		taken = append(taken, segment{submission: first.submission, rows: some})
		rows -= len(some)
		first.rows = first.rows[len(some):]
		if len(first.rows) == 0 {
			l.queue[0] = segment{}
			l.queue = l.queue[1:]
		}
	}
	return taken
}

// leaveWindow makes a flight's room free for the next rows, unless it has done so already. It needs the outbox's lock.
func (h *Handle) leaveWindow(l *lane, f *flight) {
	if i := slices.Index(l.flights, f); i >= 0 {
		l.flights = slices.Delete(l.flights, i, i+1)
		l.window.ended(f.rows)
		h.pump(l)
	}
}

// A berth is where the answer to one row of a flight belongs.
type berth struct {
	submission *submission
	row        int
}

// deliver needs the outbox's lock.
func (b berth) deliver(answer rowAnswer) {
	s := b.submission
	if s.ended || answer.run == nil || s.answers[b.row].Answered {
		return
	}
	answer.write(&s.answers[b.row])
	s.unanswered--
	s.outbox.unanswered--
	if s.unanswered == 0 {
		s.end()
	}
}

// fly takes one flight to its end.
//
// The flight leaves the window at its first answer, and each row is delivered as soon as it is settled. The rows
// that remain may wait a whole cycle for a member's limit, and must not hold up the others.
func (h *Handle) fly(ctx context.Context, l *lane, f *flight) {
	defer f.cancel()
	o := &h.outbox
	spelling, berths := new(protocol.Spelling), make([]berth, 0, f.rows)
	spelling.Grow(f.rows, f.rows*(f.segments[0].submission.rows.Size(f.segments[0].rows[0])+8))
	for _, part := range f.segments {
		for _, row := range part.rows {
			spelling.AddFrom(part.submission.rows, row)
			berths = append(berths, berth{submission: part.submission, row: row})
		}
	}
	var tries atomic.Int32
	p := poll[rowAnswer]{
		client: h.client, group: protocol.Council, shard: &l.shard, pace: &h.client.submitPace, rows: f.rows, need: 1, write: true, gathers: f.gathers, spreads: f.spreads,
		same:      rowAnswer.same,
		busyUntil: o.busy,
		ask: func(ctx context.Context, n *node, rows []int) ([]ballot[rowAnswer], error) {
			// As many as may be faulty may be slow. Beyond that the whole group is, and the rows must wait somewhere.
			t := try{onlyIfPrompt: int(tries.Add(1)) <= protocol.Council.Faults()}
			ballots, err := h.submitTo(ctx, n, &cargo{shard: l.shard, rows: spelling.Pick(rows)}, &t)
			o.heed(n.id, err)
			o.adapt(l, len(rows), &t, err)
			return ballots, err
		},
		settled: func(rows []int, answers []rowAnswer) {
			o.mu.Lock()
			defer o.mu.Unlock()
			for _, row := range rows {
				berths[row].deliver(answers[row])
			}
			h.leaveWindow(l, f)
		},
	}
	answers, err := p.run(ctx)

	o.mu.Lock()
	defer o.mu.Unlock()
	for row, b := range berths {
		b.deliver(answers[row])
	}
	for _, b := range berths {
		if s := b.submission; !s.ended && !s.answers[b.row].Answered {
			s.err = err
			s.end()
			l.remove(s)
		}
	}
	f.sent = p.sent.Load()
	f.err = err
	close(f.landed)
	h.leaveWindow(l, f)
}

// adapt learns from one authority's reply to a call.
func (o *outbox) adapt(l *lane, rows int, t *try, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if err == nil {
		l.window.answered(rows, t.queued)
		l.window.spacing = t.spacing
	} else if api.ReasonOf(err) == protocol.RetryLater {
		l.window.refused(rows)
	}
}

// heed notes for how long an authority that has refused a call asks to be left alone.
func (o *outbox) heed(from protocol.NodeID, err error) {
	if wait := min(api.RetryAfter(err), maxStayAway); wait > 0 {
		o.mu.Lock()
		defer o.mu.Unlock()
		// Members that were refused together should not all come back together.
		o.busyUntil[from.Index()] = time.Now().Add(min(wait+rand.N(wait/2+1), maxStayAway))
	}
}

func (o *outbox) busy(id protocol.NodeID) time.Time {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.busyUntil[id.Index()]
}

// backlog returns how many rows have yet to be sent or have been put off, and how long the oldest has waited.
func (o *outbox) backlog() (rows, ms uint32) {
	o.mu.Lock()
	defer o.mu.Unlock()
	waiting := o.unanswered
	for _, l := range o.lanes {
		for _, f := range l.flights {
			waiting -= f.rows
		}
	}
	var oldest time.Duration
	if first := o.open.Front(); first != nil {
		oldest = time.Since(first.Value.(*submission).began)
	}
	return uint32(min(max(waiting, 0), math.MaxInt32)), uint32(min(oldest.Milliseconds(), math.MaxInt32))
}
