package council_test

import (
	"testing"
	"time"

	"korvane.example/korvane/test/knownbug"
)

// A ledger answers every abort at once, but each of five locks too late.
func TestACycleEndsWithinFiveMinutesThoughALedgerIsSlow(t *testing.T) {
	knownbug.Expect(t, "five-minutes-not-bounded", `is still undecided`, func(t *testing.T) {
		w, _ := oneTrade(t)
		w.Cut()
		var waited time.Duration
		for range 5 {
			_, timeout, undecided := w.Council.Undecided()
			if !undecided {
				return
			}
			waited += timeout
			w.Expire()
			w.Exchange()
		}
		if waited > 5*time.Minute {
			t.Errorf("the cycle is still undecided after %v", waited)
		}
	})
}
