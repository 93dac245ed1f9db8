package transport

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type tripList []time.Duration

func (*tripList) Report() []byte { return []byte("report") }

func (l *tripList) Heard(_ int, roundTrip time.Duration, report []byte) {
	if string(report) == "report" {
		*l = append(*l, roundTrip)
	}
}

func TestHeartbeatsTimeTheSlowestRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var trips tripList
		end := func(w Watcher) *peer {
			m := new(Transport)
			m.Watch(w)
			return &peer{transport: m, ctx: t.Context()}
		}
		near, far := end(&trips), end(new(tripList))
		first := near.heartbeat()
		time.Sleep(tick) // The far node is stopped, and then reads both.
		far.onHeartbeat(first.body)
		far.onHeartbeat(near.heartbeat().body)
		time.Sleep(time.Second) // Its own beat is no part of the way.
		answer := far.heartbeat()
		time.Sleep(time.Millisecond)
		near.onHeartbeat(answer.body)
		near.onHeartbeat(far.heartbeat().body) // This echoes nothing.
		near.onHeartbeat(nil)                  // A process without a watcher sends these.
		end(&trips).onHeartbeat(answer.body)   // After a restart.
		if !slices.Equal(trips, tripList{tick + time.Millisecond}) {
			t.Errorf("the round trips are %v", trips)
		}
	})
}
