package council_test

import (
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// Each story returns a trade on its last day, which without the outage would have had the room in that day's last cycle.
func TestNoTradeTakesTheRoomOfAnothersLastDayInAnOutage(t *testing.T) {
	onLastDay := func(w *story.World) protocol.Obligation { return sendQueue(w, 1, until(tomorrow))[0] }
	for name, play := range map[string]func(*story.World) protocol.Obligation{
		"one that is never funded, and keeps its try": func(w *story.World) protocol.Obligation {
			w.VenueTrade(xams, "ada", "bob", "BUND", 1, 10)
			w.Cut()
			return onLastDay(w)
		},
		"one that would have been over in the cycle before": func(w *story.World) protocol.Obligation {
			defer w.Cut()
			sendQueue(w, 2, until(tomorrow))
			return onLastDay(w)
		},
		"one of the next day": func(w *story.World) protocol.Obligation {
			w.VenueTrade(xams, "ada", "bob", "GILT", 1, 1)
			w.Cut()
			o := onLastDay(w)
			w.Cut()
			w.VenueTrade(xams, "ada", "bob", "GILT", 1, 9)
			return o
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "last-day-without-room", `the trade on its last day`, func(t *testing.T) {
				w := awayAtTheEndOfADay(t, carry(0))
				o := play(w)
				w.Settle()
				makeUpAll(w)
				story.Want(t, "the trade on its last day", w.Status(o).State, outcome.Settled)
			})
		})
	}
}
