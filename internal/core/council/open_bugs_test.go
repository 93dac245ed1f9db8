package council_test

import (
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/test/knownbug"
)

// Without the outage, Bob would have delivered in the first cycle, and the second trade would have had the room in the day's last.
func TestAShortTradeThatAnOutageSparesCostsNoOtherItsLastDay(t *testing.T) {
	knownbug.Expect(t, "last-day-without-room", `the second trade`, func(t *testing.T) {
		w := roomForOne(t, fourADay)
		for w.Net.Day(w.Council.Closed()+3) <= tomorrow {
			w.Settle()
		}
		w.VenueTrade(xams, "ada", "bob", "BUND", 1, 10)
		w.Away(w.Council.Closed() + 2)
		w.Cut()
		second := sendQueue(w, 1, until(tomorrow))[0]
		w.Settle()
		w.Deposit("bob", "BUND", 1)
		makeUpAll(w)
		story.Want(t, "the second trade", w.Status(second).State, outcome.Settled)
	})
}
