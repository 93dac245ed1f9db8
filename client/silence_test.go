package client

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/api"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/protocol"
)

func (f *fake) unlessFrozen(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if f.frozen.Load() && r.URL.Path == rpc.ClearingServiceSubmitProcedure {
			f.unanswered.Add(1)
		}
		for f.frozen.Load() && r.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		if f.outOfStep.Load() {
			w.Header().Set(api.OutOfStepHeader, "1")
		}
		next.ServeHTTP(w, r)
	})
}

func (w *world) until(what string, done func() bool) {
	w.Helper()
	for ; !done(); time.Sleep(5 * time.Millisecond) {
		if w.ctx.Err() != nil {
			w.Fatalf("gave up waiting for %s", what)
		}
	}
}

func TestASilentNodeIsSentNoRowsUntilItHasRespondedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	o, f, n := w.obligation("a"), w.fakes[1], w.seat(1)
	submit := func() {
		_, err := w.alice.Submit(w.ctx, o)
		w.must(err)
	}
	f.frozen.Store(true)
	w.until("a call to the frozen node", func() bool {
		submit()
		return f.unanswered.Load() > 0
	})
	w.patient() // No other node is given up on, so none but the first is asked.
	before := f.unanswered.Load()
	for range 3 * protocol.Authorities {
		n.mu.Lock()
		n.probeAt = time.Now().Add(-time.Hour)
		n.mu.Unlock()
		if w.rankedFor(0, true, false)[0] == n {
			t.Fatal("it is probed with rows")
		}
	}
	f.frozen.Store(false)
	w.until("rows to go to it again", func() bool {
		submit()
		return f.calls.Load() > before && n.standing(time.Now(), false) == healthy
	})
}

// overdueAmong has a write wait at the first of some authorities, with an hour to go, and reports whether that is given up on.
func (w *world) overdueAmong(away ...protocol.NodeID) bool {
	p := &poll[int]{client: w.Client, group: council, pace: new(pace), write: true}
	for _, n := range w.seats(council) {
		p.voters = append(p.voters, voter[int]{node: n})
	}
	w.until("the nodes to be found out", func() bool {
		return !slices.ContainsFunc(away, func(id protocol.NodeID) bool { return !w.seat(id).away(time.Now(), true, 0) })
	})
	for i, n := range w.seats(council) { // On a busy host, one that is only slow would count as silent.
		w.until("the others to respond", func() bool {
			n.mu.Lock()
			defer n.mu.Unlock()
			if !n.silentFrom.IsZero() {
				n.question(time.Now(), 0, 0)
			}
			return w.fakes[i].frozen.Load() || n.silentFrom.IsZero()
		})
	}
	now := time.Now()
	p.voters[away[0]].due = now.Add(time.Hour)
	p.giveUpOnAbsent(now)
	return p.underWay(now) == 0
}

func TestAWriteGoesElsewhereAtOnceIfItsNodeIsAwayAndMostAreNot(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.fakes[0].frozen.Store(true)
	w.fakes[1].outOfStep.Store(true)
	if silent, cutOff := w.overdueAmong(0), w.overdueAmong(1); !silent || !cutOff {
		t.Errorf("whether a silent node is given up on is %v, and one that is out of step %v", silent, cutOff)
	}
	w.fakes[2].frozen.Store(true)
	w.fakes[3].frozen.Store(true)
	if w.overdueAmong(0, 2, 3) {
		t.Error("with three silent, the rows are sent again early")
	}
}

func TestAGroupThatIsAllOutOfStepStillSharesTheWork(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	first := map[*node]bool{}
	for range protocol.Authorities {
		for _, n := range w.seats(council) {
			n.noteResponse(http.Header{api.OutOfStepHeader: {"1"}}, time.Hour)
		}
		first[w.ranked(council)[0]] = true
	}
	if len(first) != protocol.Authorities {
		t.Errorf("only %d authorities are asked first", len(first))
	}
}

func TestANodeThatFallsQuietWhileOthersRespondIsAskedBeforeALargeWriteIsLate(t *testing.T) {
	t.Parallel()
	asks := func(rows, responding int) bool {
		w := newWorld(t)
		w.fakes[0].frozen.Store(true)
		p := &poll[int]{client: w.Client, group: council, pace: new(pace), write: true, rows: rows}
		now := time.Now()
		for i, n := range w.seats(council) {
			p.voters = append(p.voters, voter[int]{node: n})
			n.mu.Lock()
			n.heardAt = now.Add(-2 * leastLate)
			if i > 0 && i <= responding {
				n.heardAt = now
			}
			n.mu.Unlock()
		}
		v := &p.voters[0]
		v.due = now.Add(time.Hour)
		v.lateAt = v.due
		p.giveUpOnAbsent(now)
		v.mu.Lock()
		defer v.mu.Unlock()
		return !v.silentFrom.IsZero()
	}
	if large, small, alone := asks(watchedCall, 3), asks(watchedCall-1, 6), asks(watchedCall, 2); !large || small || alone {
		t.Errorf("whether it is asked is %v for a large write, %v for a small one, and %v while only two others respond", large, small, alone)
	}
}
