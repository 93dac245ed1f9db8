package authority

import (
	"sync/atomic"
	"time"
)

const (
	// leastTidiedBook is the size of book from which the work of a cut-off needs tens of megabytes.
	leastTidiedBook = 1 << 22
	// tidyLead is how long before the cut-off the collection begins. A rush makes enough garbage for another in about twice that.
	tidyLead = time.Second
)

// A tidier collects the process's garbage shortly before a large cycle's cut-off. The work up to finality then uses pages
// that the process already has, and no collection competes with it. journal/145-a-quicker-close.md has the figures.
type tidier struct {
	collect func()
	took    atomic.Int64 // by the last collection, in nanoseconds
}

// plan takes the time that is left until a cut-off, and a function that counts the book. It returns one that cancels the collection.
func (t *tidier) plan(left time.Duration, book func() int64) (cancel func()) {
	wait := left - max(tidyLead, 2*time.Duration(t.took.Load()))
	if wait < 0 {
		t.took.Store(t.took.Load() / 2) // One slow collection must not end them for good.
		return func() {}
	}
	timer := time.AfterFunc(wait, func() {
		if book() >= leastTidiedBook {
			began := time.Now()
			t.collect()
			t.took.Store(int64(time.Since(began)))
		}
	})
	return func() { timer.Stop() }
}
