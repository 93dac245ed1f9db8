package authority

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestGarbageIsCollectedBeforeTheCutoffOfALargeBook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const none, takes = time.Duration(0), 3 * time.Second
		began := make(chan time.Time, 1)
		tidy := tidier{collect: func() {
			began <- time.Now()
			time.Sleep(takes)
		}}
		for _, cycle := range []struct {
			name       string
			book       int64
			left, lead time.Duration
			cancelled  bool
		}{
			{name: "small", book: leastTidiedBook - 1, left: time.Minute, lead: none},
			{name: "overdue", book: leastTidiedBook, left: tidyLead / 2, lead: none},
			{name: "cancelled", book: leastTidiedBook, left: time.Minute, lead: none, cancelled: true},
			{name: "large", book: leastTidiedBook, left: time.Minute, lead: tidyLead},
			{name: "after a slow collection", book: leastTidiedBook, left: time.Minute, lead: 2 * takes},
			{name: "too short for another", book: leastTidiedBook, left: 5 * time.Second, lead: none},
			{name: "as short again", book: leastTidiedBook, left: 5 * time.Second, lead: takes},
		} {
			cutoff := time.Now().Add(cycle.left)
			cancel := tidy.plan(cycle.left, func() int64 { return cycle.book })
			if cycle.cancelled {
				cancel()
			}
			time.Sleep(cycle.left + 2*takes)
			lead := none
			if len(began) > 0 {
				lead = cutoff.Sub(<-began)
			}
			if lead != cycle.lead {
				t.Errorf("%s: the collection began %v before the cut-off, want %v", cycle.name, lead, cycle.lead)
			}
		}
	})
}
