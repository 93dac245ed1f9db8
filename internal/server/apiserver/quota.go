package apiserver

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A quota shares out a number of rows in progress. A caller may hold no more than is left for the
// others, so one that floods gets half at most.
//
// A league can still fill it. A caller with less than an equal part then waits in line, with one call. Room that
// comes free goes to the line, oldest first, so every caller has a call of any size let in after one of each of the others.
type quota struct {
	// share is the most that one caller may hold.
	share int
	// leastSmall keeps the shortest call a small one, however the quota shrinks.
	leastSmall int

	mu   sync.Mutex
	size int
	used int
	held map[string]int
	// unsent counts the rows of each caller's responses that are made and not yet sent.
	// They count against that caller alone, who decides how long they take.
	unsent map[string]int
	// small has the rows of each caller's call that the reserve has let in. They are among those used and held, and inReserve is their sum.
	small     map[string]int
	inReserve int
	line      []*waiter
	// lapsed has each caller's last wait that ended without room. There are only so many callers.
	lapsed map[string]*waiter
}

// A waiter is a call in a quota's line.
type waiter struct {
	caller string
	rows   int
	// since is when its caller began to wait, perhaps with an earlier call, and left is when this one gave up.
	since, left time.Time
	admitted    chan struct{}
}

// keepsPlace is how long a caller that has waited in vain keeps its place in the line. It allows for a client that tries the other nodes first.
const keepsPlace = 30 * time.Second

func newQuota(size, share int) *quota {
	return &quota{
		size: size, share: share, leastSmall: min(size/smallCalls, minCost),
		held: map[string]int{}, unsent: map[string]int{}, small: map[string]int{}, lapsed: map[string]*waiter{},
	}
}

// take takes room for a call if there is some now.
func (r *quota) take(caller string, rows int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.takeNow(caller, rows)
}

func (r *quota) takeNow(caller string, rows int) bool {
	wanted := r.held[caller] + r.unsent[caller] + rows
	switch {
	case len(r.line) == 0 && (wanted <= min(r.share, r.size-r.used-rows) || r.squeezesIn(caller)):
	case r.fitsReserve(caller, rows):
		r.small[caller] = rows
		r.inReserve += rows
	default:
		return false
	}
	r.hold(caller, rows)
	return true
}

func (r *quota) hold(caller string, rows int) {
	r.held[caller] += rows
	r.used += rows
}

// await is take for a call that may wait for its turn.
func (r *quota) await(ctx context.Context, caller string, rows int, patience time.Duration) bool {
	w, taken := r.join(caller, rows, time.Now())
	if w == nil {
		return taken
	}
	timeout := time.NewTimer(patience)
	defer timeout.Stop()
	select {
	case <-w.admitted:
		return true
	case <-timeout.C:
	case <-ctx.Done():
	}
	return !r.giveUp(w, time.Now())
}

// join takes room for a call, or puts it in line. It does neither for a caller that has enough.
func (r *quota) join(caller string, rows int, now time.Time) (_ *waiter, taken bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.takeNow(caller, rows) {
		return nil, true
	}
	has, equalPart := r.held[caller]+r.unsent[caller], r.size/(len(r.held)+1)
	if has > 0 && has+rows > min(r.share, equalPart) || slices.ContainsFunc(r.line, func(w *waiter) bool { return w.caller == caller }) {
		return nil, false
	}
	w := &waiter{caller: caller, rows: rows, since: now, admitted: make(chan struct{})}
	if last := r.lapsed[caller]; last != nil && now.Sub(last.left) < keepsPlace {
		w.since = last.since
	}
	delete(r.lapsed, caller)
	place := slices.IndexFunc(r.line, func(other *waiter) bool { return other.since.After(w.since) })
	if place < 0 {
		place = len(r.line)
	}
	r.line = slices.Insert(r.line, place, w)
	r.serve()
	return w, false
}

// exceeds reports whether so many rows more would take a caller past its share, and past what a light caller has.
func (r *quota) exceeds(caller string, rows int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	has := r.held[caller] + r.unsent[caller]
	if place := slices.IndexFunc(r.line, func(w *waiter) bool { return w.caller == caller }); place >= 0 {
		has += r.line[place].rows
	}
	return has+rows > max(lightRows, min(r.share, r.size/(len(r.held)+len(r.line)+1)))
}

// giveUp takes a call out of the line. It reports false if the call has been let in meanwhile.
func (r *quota) giveUp(w *waiter, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	place := slices.Index(r.line, w)
	if place < 0 {
		return false
	}
	r.line = slices.Delete(r.line, place, place+1)
	w.left = now
	r.lapsed[w.caller] = w
	r.serve() // It may have stood in the way of a smaller call.
	return true
}

// serve lets in the calls at the front of the line that fit. The reserve is not counted, or a league's small calls could keep the line waiting.
func (r *quota) serve() {
	for len(r.line) > 0 {
		w, used := r.line[0], r.used-r.inReserve
		if used > 0 && used+w.rows > r.size {
			return
		}
		r.line = slices.Delete(r.line, 0, 1)
		r.hold(w.caller, w.rows)
		close(w.admitted)
	}
}

// squeezesIn lets a caller have one call, however large. The greediest of
// the others is not counted, or it could keep all out.
func (r *quota) squeezesIn(caller string) bool {
	if r.held[caller] > 0 || r.unsent[caller] > 0 || r.used >= r.size {
		return false
	}
	most := 0
	for _, rows := range r.held {
		most = max(most, rows)
	}
	return r.used-most < r.size/2
}

// smallCalls is how many of the largest small calls would fill a quota.
const smallCalls = 256

// fitsReserve lets a caller have one small call without waiting, even while a league holds the whole quota.
// Such calls may come to half as much again, so it takes another 128 members to make one wait in line.
func (r *quota) fitsReserve(caller string, rows int) bool {
	small := max(r.size/smallCalls, r.leastSmall)
	return r.held[caller] == 0 && r.unsent[caller] == 0 && rows <= small && r.inReserve+rows <= small*smallCalls/2
}

// crowded reports whether a larger quota would be of use. One caller may have only half.
func (r *quota) crowded() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.used >= r.size/3
}

// resize takes effect when room is next taken or given back.
func (r *quota) resize(size int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.size = size
}

// takeUnsent adds rows to a caller's unsent responses, unless that would pass its share.
func (r *quota) takeUnsent(caller string, rows int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held[caller]+r.unsent[caller]+rows > r.share {
		return false
	}
	r.unsent[caller] += rows
	return true
}

// addUnsent changes the number of rows in a caller's unsent responses.
func (r *quota) addUnsent(caller string, rows int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unsent[caller] += rows
	if r.unsent[caller] == 0 {
		delete(r.unsent, caller)
	}
}

func (r *quota) give(caller string, rows int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held[caller] -= rows
	r.used -= rows
	if r.held[caller] == 0 {
		delete(r.held, caller)
	}
	if r.small[caller] == rows {
		delete(r.small, caller)
		r.inReserve -= rows
	}
	r.serve()
}
