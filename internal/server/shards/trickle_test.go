package shards

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
)

func TestOnlyASteadyTrickleWaitsToBeGathered(t *testing.T) {
	net := cast.New().Net
	m, now := newTrickleMeter(), net.Cutoff(1)
	want := func(what string, rows int, at time.Time, waits bool) {
		t.Helper()
		if delay := m.delay(rows, net, at); (delay > 0) != waits || delay > gatherPeriod {
			t.Errorf("%s waits %v", what, delay)
		}
	}
	for range promptBatches {
		want("one of the first small batches", 1, now, false)
		m.ordered(1, now)
	}
	want("a later small batch", 1, now, true)
	want("a worthwhile batch", worthwhileRows, now, false)
	want("a small batch just before the cut-off", 1, net.Cutoff(2).Add(-gatherPeriod), false)

	m.ordered(trickleRows, now)
	want("a small batch beside a stream", 1, now, false)
	if m.trickling(now) || !m.trickling(now.Add(2*streamLasts)) {
		t.Error("a stream is taken for a trickle, or never ends")
	}
}
