package replica

import (
	"testing"
	"time"
)

func TestANodeIsOutOfStepUntilItHasCaughtUpAfterACutOrAPause(t *testing.T) {
	var s stride
	now := time.Unix(1, 0)
	pass := func(d time.Duration, linked bool, behind time.Duration) bool {
		for end := now.Add(d); now.Before(end); now = now.Add(RetryInterval) {
			s.note(linked, func(limit time.Duration) bool { return behind > limit }, now)
		}
		return s.broken(now)
	}
	want := func(when string, got, want bool) {
		if got != want {
			t.Errorf("%s, whether it is out of step is %v", when, got)
		}
	}
	want("after its start", pass(time.Second, true, 0), false)
	want("a little behind", pass(time.Second, true, maxTrail), false)
	want("far behind", pass(RetryInterval, true, 2*maxTrail), true)
	want("a little behind again", pass(RetryInterval, true, maxTrail), false)
	want("cut off", pass(RetryInterval, false, 0), true)
	want("before it has heard how far its peers are", pass(RetryInterval, true, 0), true)
	want("while it catches up", pass(time.Second, true, 2*rejoinTrail), true)
	want("once it has", pass(RetryInterval, true, 0), false)
	now = now.Add(2 * maxTrail)
	want("straight after a pause", s.broken(now), true)
	want("a beat later", pass(RetryInterval, true, 0), true)
	want("a second later", pass(time.Second, true, 0), false)
}
