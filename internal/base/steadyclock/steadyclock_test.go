package steadyclock

import (
	"testing"
	"time"
)

const day = 24 * time.Hour

// A host is a source whose clocks the test moves. truth is the real time of day.
type host struct {
	Reading
	truth time.Time
	clock *Clock
}

func newHost() *host {
	start := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	h := &host{Reading: Reading{Wall: start, Running: time.Hour}, truth: start}
	h.clock = New(func() Reading { return h.Reading })
	return h
}

// run lets time pass, in each second of which the wall clock gains so much.
func (h *host) run(d, gain time.Duration) {
	for range d / time.Second {
		h.truth = h.truth.Add(time.Second)
		h.Running += time.Second
		h.Wall = h.Wall.Add(time.Second + gain)
		h.clock.Now()
	}
}

func TestAJumpIsReportedAndNotFollowed(t *testing.T) {
	for _, jump := range []time.Duration{8 * day, -8 * day, 3 * time.Second, -3 * time.Second} {
		h := newHost()
		h.Wall = h.Wall.Add(jump)
		h.run(day, 0)
		if !h.clock.Now().Equal(h.truth) || h.clock.Jump() != jump {
			t.Errorf("a day after a jump of %v, the clock is off by %v and reports %v", jump, h.clock.Now().Sub(h.truth), h.clock.Jump())
		}
		h.Wall = h.truth
		h.run(JumpMemory, 0)
		if h.clock.Jump() != jump {
			t.Errorf("a jump of %v is forgotten before anybody may have looked", jump)
		}
		h.run(time.Second, 0)
		if h.clock.Jump() != 0 || !h.clock.Now().Equal(h.truth) {
			t.Errorf("a jump of %v is still reported or followed, long after the wall clock came back", jump)
		}
	}
}

func TestDriftAndALeapSecondAreFollowed(t *testing.T) {
	h := newHost()
	h.run(day, 200*time.Microsecond)
	before := h.clock.Now()
	h.Wall = h.Wall.Add(-time.Second)
	if h.clock.Now().Before(before) {
		t.Error("the clock went back with a leap second")
	}
	h.run(time.Hour, 0)
	if !h.clock.Now().Equal(h.Wall) || h.clock.Jump() != 0 {
		t.Errorf("the clock is %v from the wall clock, and reports %v", h.clock.Now().Sub(h.Wall), h.clock.Jump())
	}
}

// chrony can make a clock run a twelfth fast, which is two hours in a day.
func TestFastSlewingIsAJump(t *testing.T) {
	h := newHost()
	h.run(day, time.Second/12)
	if early := h.clock.Now().Sub(h.truth); early > 20*time.Millisecond || h.clock.Jump() < time.Hour {
		t.Errorf("the clock is %v early, and reports %v", early, h.clock.Jump())
	}
}

func TestAPauseIsNoJump(t *testing.T) {
	h := newHost()
	h.Wall = h.Wall.Add(8 * day)
	h.Running += 8 * day
	if !h.clock.Now().Equal(h.Wall) || h.clock.Jump() != 0 {
		t.Errorf("the clock is %v from the wall clock, and reports %v", h.clock.Now().Sub(h.Wall), h.clock.Jump())
	}
}

func TestTheHostsClocksAgree(t *testing.T) {
	c := New(Host)
	time.Sleep(50 * time.Millisecond)
	before, now, after := time.Now(), c.Now(), time.Now()
	if now.Before(before.Add(-Tolerance)) || now.After(after.Add(Tolerance)) || c.Jump() != 0 {
		t.Errorf("the clock says %v at %v, and reports %v", now, after, c.Jump())
	}
}

func BenchmarkNow(b *testing.B) {
	c := New(Host)
	for b.Loop() {
		c.Now()
	}
}
