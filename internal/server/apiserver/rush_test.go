package apiserver

import (
	"slices"
	"testing"
	"time"
)

// A pipeline is one authority's part of a group, behind its fairQueue. A call is checked and stored, and then ordered and answered.
// Each stage takes so many rows a second, and then a fixed time. One venue sends at a set rate, and holds what the queue has no room for.
type pipeline struct {
	queue            *fairQueue
	now              time.Time
	checking, orders stage
	due              float64 // rows that have yet to make a call
	held             []time.Time
	open             []*pipedCall
}

type stage struct {
	capacity int
	delay    time.Duration
	free     time.Time
}

// pass returns when rows that enter now will leave.
func (s *stage) pass(rows int, now time.Time) time.Time {
	s.free = now.Add(max(s.free.Sub(now), 0) + time.Duration(rows)*time.Second/time.Duration(s.capacity))
	return s.free.Add(s.delay)
}

type pipedCall struct {
	*queuedCall
	due, storedAt, answeredAt time.Time
}

func newPipeline(checking, orders int) *pipeline {
	return &pipeline{
		queue: newFairQueue(submitBounds(7)), now: time.Unix(1, 0),
		checking: stage{capacity: checking, delay: 100 * time.Millisecond}, orders: stage{capacity: orders, delay: 200 * time.Millisecond},
	}
}

// figures are of the calls that ended in some stretch.
type figures struct {
	rows int
	// longestWait is from when a call was due until its turn, and longestWork from then until its answer.
	longestWait, longestWork time.Duration
}

func (p *pipeline) play(rate int, d time.Duration) (f figures) {
	const rows = 500
	for end := p.now.Add(d); p.now.Before(end); p.now = p.now.Add(time.Millisecond) {
		for p.due += float64(rate) / 1000; p.due >= rows; p.due -= rows {
			p.held = append(p.held, p.now)
		}
		for len(p.held) > 0 && !p.queue.refuses(p.queue.flowOf("venue"), rows) {
			p.open = append(p.open, &pipedCall{queuedCall: p.queue.join("venue", rows, p.now), due: p.held[0]})
			p.held = p.held[1:]
		}
		p.open = slices.DeleteFunc(p.open, func(c *pipedCall) bool { return p.step(c, &f) })
	}
	return f
}

// step reports whether the call has ended.
func (p *pipeline) step(c *pipedCall, f *figures) bool {
	switch {
	case c.began.IsZero():
	case c.storedAt.IsZero():
		c.storedAt = p.checking.pass(c.rows, p.now)
	case c.answeredAt.IsZero():
		if !p.now.Before(c.storedAt) {
			p.queue.markStored(c.queuedCall, p.now)
			c.answeredAt = p.orders.pass(c.rows, p.now)
		}
	case !p.now.Before(c.answeredAt):
		p.queue.finish(c.queuedCall, c.rows, p.now)
		f.rows += c.rows
		f.longestWait = max(f.longestWait, c.began.Sub(c.due))
		f.longestWork = max(f.longestWork, p.now.Sub(c.began))
		return true
	}
	return false
}

// A seventh of a million rows a second is four fifths of what this authority can take. Either stage may be its limit.
func TestATenfoldRushThatThereIsRoomForHardlyWaits(t *testing.T) {
	const rush, capacity = 143_000, 180_000
	for _, p := range []*pipeline{newPipeline(capacity, 5*capacity), newPipeline(5*capacity, capacity)} {
		p.play(rush/10, 10*time.Second)
		first, later := p.play(rush, 2*time.Second), p.play(rush, 8*time.Second)
		if first.longestWait > 120*time.Millisecond || later.longestWait > 0 {
			t.Errorf("calls wait for up to %v at first, and then for %v", first.longestWait, later.longestWait)
		}
	}
}

func TestARushThatThereIsNoRoomForGetsAllThereIsAndBuildsNoBacklog(t *testing.T) {
	const capacity = 50_000
	for _, p := range []*pipeline{newPipeline(capacity, 2*capacity), newPipeline(2*capacity, capacity)} {
		p.play(capacity*4/5, 10*time.Second)
		first, later := p.play(10*capacity, 5*time.Second), p.play(10*capacity, 30*time.Second)
		if first.longestWork > maxTarget || later.longestWork > p.queue.target()*11/10 || later.rows < 30*capacity*99/100 {
			t.Errorf("calls take up to %v at first, and then %v, and %d rows a second are answered", first.longestWork, later.longestWork, later.rows/30)
		}
	}
}

// A seventh of the close of a record day: the rate rises fourteenfold.
func TestAVenuesRushThatThereIsRoomForDoesNotWaitAtAll(t *testing.T) {
	const rush, capacity = 143_000, 180_000
	for _, p := range []*pipeline{newPipeline(capacity, 5*capacity), newPipeline(5*capacity, capacity)} {
		p.queue.weigh("venue", true)
		p.play(rush/14, 10*time.Second)
		if wait := p.play(rush, 10*time.Second).longestWait; wait > 0 {
			t.Errorf("calls wait for up to %v", wait)
		}
	}
}

// Other work takes the cores in turns with intake, so every step of a call is late, however few rows there are.
func TestAnswersThatAreSlowForAnotherReasonDoNotCloseTheWindow(t *testing.T) {
	const rush, capacity = 143_000, 180_000
	p := newPipeline(capacity, 5*capacity)
	p.orders.delay = 100 * time.Millisecond
	p.queue.weigh("venue", true)
	p.play(rush/14, 10*time.Second)
	p.play(rush, 2*time.Second)
	p.orders.delay += 500 * time.Millisecond
	slow := p.play(rush, 4*time.Second)
	p.orders.delay -= 500 * time.Millisecond
	if after := p.play(rush, 8*time.Second); slow.rows/4 < rush*2/3 || after.longestWait > time.Second {
		t.Errorf("%d rows a second are answered meanwhile, and calls wait for up to %v", slow.rows/4, after.longestWait)
	}
}

func TestAVenuesFloodBuildsNoLastingBacklogOnASlowHost(t *testing.T) {
	const capacity = 50_000
	for _, p := range []*pipeline{newPipeline(capacity, 2*capacity), newPipeline(2*capacity, capacity)} {
		p.queue.weigh("venue", true)
		p.play(capacity*4/5, 10*time.Second)
		first, later := p.play(10*capacity, 12*time.Second), p.play(10*capacity, 30*time.Second)
		if first.longestWork > 2*time.Second || later.longestWork > p.queue.target()*11/10 || later.rows < 30*capacity*99/100 {
			t.Errorf("calls take up to %v at first, and then %v, and %d rows a second are answered", first.longestWork, later.longestWork, later.rows/30)
		}
	}
}

// With two authorities away, each of the others has a fifth of a million rows a second, and the log waits for the slowest of them.
func TestARushGetsInThoughTheLogIsSlow(t *testing.T) {
	const rush, capacity = 200_000, 240_000
	for _, onset := range []time.Duration{0, 4 * time.Second} {
		p := newPipeline(capacity, 5*capacity)
		p.queue.weigh("venue", true)
		p.play(rush/14, 10*time.Second)
		p.play(rush, onset)
		p.orders.delay += 450 * time.Millisecond
		if wait := p.play(rush, 10*time.Second-onset).longestWait; wait > 750*time.Millisecond {
			t.Errorf("calls wait for up to %v if the log slows down %v into the rush", wait, onset)
		}
	}
}
