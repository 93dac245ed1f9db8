package council_test

import (
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// Ada's urgent purchase pays Cyd enough to exchange a newer purchase of her own for a carried one.
func TestAnExchangeByAgeFollowsAnUrgentOne(t *testing.T) {
	knownbug.Expect(t, "urgent-skips-fairness", `the carried purchase`, func(t *testing.T) {
		w := story.New(t, hourly)
		w.Deposit("bob", "GILT", 100)
		w.Deposit("cyd", "BUND", 1)
		carried := w.Trade("cyd", "bob", "GILT", 1, 70)
		w.Settle()
		w.Deposit("ada", cash, 100)
		w.Deposit("cyd", cash, 60)
		w.Trade("cyd", "bob", "GILT", 2, 60)
		w.Trade("ada", "bob", "GILT", 3, 100)
		marked := w.Trade("ada", "cyd", "BUND", 1, 10)
		w.Modify(marked, buyer, urgent)
		w.Settle()
		wantStates(t, w, outcome.Settled, marked)
		story.Want(t, "the carried purchase", w.Status(carried).State, outcome.Settled)
	})
}

func TestASellerCannotPassOverAnOlderBuyerInPieces(t *testing.T) {
	knownbug.Expect(t, "seller-jumps-queue", `the older buyer's trade`, func(t *testing.T) {
		w := story.New(t)
		w.Deposit("ada", cash, 100)
		w.Deposit("cyd", cash, 10_000)
		older := w.Trade("ada", "bob", "GILT", 10, 100)
		w.Settle()
		w.Deposit("bob", "GILT", 10)
		w.Trade("cyd", "bob", "GILT", 5, 5000)
		w.Trade("cyd", "bob", "GILT", 5, 5000)
		w.Settle()
		story.Want(t, "the older buyer's trade", w.Status(older).State, outcome.Settled)
	})
}

func TestADepositEndsTheWaitOfAPaymentBehindALock(t *testing.T) {
	knownbug.Expect(t, "blocked-payment-cannot-end", `the withdrawal after the deposit`, func(t *testing.T) {
		w := story.New(t)
		w.Deposit("ada", cash, 100)
		w.Trade("ada", "bob", "GILT", 1, 100)
		w.Cut()
		w.Instruct(protocol.ReserveLedger)
		withdrawal := w.NewTransaction(protocol.Burn, "", "ada", cash, 50)
		story.Want(t, "the first answer", w.Place(withdrawal), protocol.WaitingForLock)
		w.Deposit("ada", cash, 50)
		story.Want(t, "the withdrawal after the deposit", w.Answer(withdrawal), protocol.OK)
	})
}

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
