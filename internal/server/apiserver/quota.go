package apiserver

import "sync"

// A quota shares out a number of rows in progress. A caller may hold no more than is left for the
// others, so one that floods gets half at most.
type quota struct {
	size int
	// share is the most that one caller may hold.
	share int

	mu   sync.Mutex
	used int
	held map[string]int
	// unsent counts the rows of each caller's responses that are made and not yet sent.
	// They count against that caller alone, who decides how long they take.
	unsent map[string]int
}

func newQuota(size int) *quota {
	return &quota{size: size, share: size, held: map[string]int{}, unsent: map[string]int{}}
}

func (r *quota) take(caller string, rows int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	wanted := r.held[caller] + r.unsent[caller] + rows
	if wanted > min(r.share, r.size-r.used-rows) && !r.squeezesIn(caller) && !r.fitsReserve(caller, rows) {
		return false
	}
	r.held[caller] += rows
	r.used += rows
	return true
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

// fitsReserve lets a caller have one small call, even while a league holds the whole quota. Such calls
// may come to half as much again, so it takes another 128 members to keep them out.
func (r *quota) fitsReserve(caller string, rows int) bool {
	return r.held[caller] == 0 && r.unsent[caller] == 0 && rows <= r.size/smallCalls && r.used+rows-r.size <= r.size/2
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
}
