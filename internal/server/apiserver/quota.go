package apiserver

import (
	"sync"
	"time"
)

const (
	// slowAnswer is when a queue stops doing anyone good. The SDK would soon ask
	// another node as well, and the whole group would do the work twice.
	slowAnswer = time.Second
	// A paced quota is never smaller than its full size over this.
	maxShrink = 64
	// lightRows is how many rows each caller may have in progress however far a paced quota has shrunk.
	// One flood can make answers slow, and ordinary traffic then fills what is left.
	lightRows = 16
)

// A quota shares out a number of rows in progress. A caller may hold no more than is left for the
// others, so one that floods gets half at most.
type quota struct {
	full int
	// share is the most that one caller may hold.
	share int
	// paced makes the size follow how long answers take, since no fixed number of rows suits both a large
	// host and a small one. It halves while they are slow, and grows again by each row that is answered in
	// good time.
	paced bool

	mu       sync.Mutex
	size     int
	used     int
	held     map[string]int
	halvedAt time.Time
	// unsent counts the rows of each caller's responses that are made and not yet sent.
	// They count against that caller alone, who decides how long they take.
	unsent map[string]int
}

func newQuota(size int) *quota {
	return &quota{full: size, share: size, size: size, held: map[string]int{}, unsent: map[string]int{}}
}

func (r *quota) take(caller string, rows int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	wanted, size := r.held[caller]+r.unsent[caller]+rows, r.size
	if wanted <= lightRows {
		size = r.full
	}
	if wanted > min(r.share, size-r.used-rows) && !r.squeezesIn(caller) {
		return false
	}
	r.held[caller] += rows
	r.used += rows
	return true
}

// squeezesIn lets a caller have one call, however large, in a quota that has shrunk. The greediest of
// the others is not counted, or it could keep all out.
func (r *quota) squeezesIn(caller string) bool {
	if r.held[caller] > 0 || r.unsent[caller] > 0 || r.used >= r.full {
		return false
	}
	most := 0
	for _, rows := range r.held {
		most = max(most, rows)
	}
	return r.used-most < r.size/2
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

func (r *quota) give(caller string, rows int, taken, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held[caller] -= rows
	r.used -= rows
	if r.held[caller] == 0 {
		delete(r.held, caller)
	}
	switch {
	case !r.paced:
	case now.Sub(taken) < slowAnswer:
		r.size = min(r.size+rows, r.full)
	case taken.After(r.halvedAt):
		// What counts is what was in the quota, which may be far less than its size.
		r.size = max(min(r.size/2, r.used+rows), r.full/maxShrink)
		r.halvedAt = now
	}
}
