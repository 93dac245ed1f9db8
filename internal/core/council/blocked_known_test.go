package council_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/test/knownbug"
)

func TestADepositEndsTheWaitOfAReservation(t *testing.T) {
	knownbug.Expect(t, "blocked-reservation-ignores-deposit", "reserved after the deposit", func(t *testing.T) {
		w := story.New(t)
		w.Deposit("ada", cash, 100)
		w.Deposit("bob", "GILT", 10)
		w.Trade("ada", "bob", "GILT", 10, 60)
		w.Cut()
		w.Instruct(titleNet, reserve)
		reserveBlocked(t, w, "ada", 100, 1)
		w.Deposit("ada", cash, 60)
		for range 3 {
			w.Report(reserve)
			w.Instruct(reserve)
		}
		story.Want(t, "reserved after the deposit", w.Holding("ada", cash).Reserved, 100)
	})
}
