package council_test

import (
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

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

// The last trade was meant for the second cycle, and would have had its room. The first one's flood takes the allowance.
func TestATradeBehindAFloodInAnOutageSettles(t *testing.T) {
	knownbug.Expect(t, "queued-behind-a-flood", `OVER_MANDATE`, func(t *testing.T) {
		w := withAllowance(t, protocol.MaxAllowance)
		w.Away(2)
		o := sendNow(w, 20)[19]
		w.Settle()
		story.Want(t, "why it is rejected", w.Status(o).Reason, protocol.OK)
	})
}
