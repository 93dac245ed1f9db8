package council_test

import (
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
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
		"one of the cycle before, if the venue is back only after that cut": func(w *story.World) protocol.Obligation {
			w.Cut()
			return sendQueue(w, 2, until(tomorrow))[1]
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

// behindAFlood returns a trade that was meant for the second cycle, and is queued behind the first one's flood. New trades then fill the mandate for some days.
func behindAFlood(t *testing.T, days int) (*story.World, protocol.Obligation) {
	w := roomForOne(t, oneADay, carry(0))
	w.Away(2)
	w.Cut()
	o := sendQueue(w, 20, protocol.Timing{})[19]
	for range days {
		w.Settle()
		next := w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 10)
		next.TradeDate = w.Today()
		story.Want(t, "the answer to a new trade", w.SubmitBundle(next)[0].Reason, protocol.OK)
	}
	return w, o
}

func TestATradeBehindAFloodOutlastsAMonthOfFullCycles(t *testing.T) {
	knownbug.Expect(t, "queued-behind-a-flood", `OVER_MANDATE`, func(t *testing.T) {
		w, o := behindAFlood(t, 34)
		if s := w.Status(o); s.State == outcome.Rejected {
			t.Errorf("it is rejected as %s", s.Reason)
		}
	})
}

func TestAQueuedTradeKeepsNoLaterDateFromTheArchive(t *testing.T) {
	knownbug.Expect(t, "no-day-archived", `a later date`, func(t *testing.T) {
		w, o := behindAFlood(t, 30)
		_, due := w.Council.RetentionCutoff()
		story.Want(t, "that a later date may be archived", due > o.TradeDate.AddDays(1), true)
	})
}

// The seller's friends sell on to each other, so that the exchange would reach the accounts of five members.
func TestARingOfFiveCannotPassOverAnOlderBuyer(t *testing.T) {
	knownbug.Expect(t, "seller-jumps-queue", `the older buyer`, func(t *testing.T) {
		w := story.New(t, cast.WithSize(7, 1))
		isin, members := w.Net.Securities[0], w.Net.Members
		w.Deposit(members[0].Name, cash, 100)
		w.Deposit(members[6].Name, cash, 10_000)
		older := w.Trade(members[0].Name, members[1].Name, isin, 100, 100)
		w.Settle()
		w.Deposit(members[1].Name, isin, 100)
		for seller := 1; seller < 6; seller++ {
			w.Trade(members[seller+1].Name, members[seller].Name, isin, 100, 10_000)
		}
		w.Settle()
		story.Want(t, "the older buyer's trade", w.Status(older).State, outcome.Settled)
	})
}
