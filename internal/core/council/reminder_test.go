package council_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// behindALock has Ada's 100 locked but for 40, and three reservations of 100 wait.
func behindALock(t *testing.T, changes ...func(*protocol.Genesis)) (*story.World, []protocol.Request) {
	w := story.New(t, changes...)
	w.Deposit("ada", cash, 100)
	w.Deposit("bob", "GILT", 10)
	w.Trade("ada", "bob", "GILT", 10, 60)
	w.Cut()
	w.Instruct(titleNet, reserve)
	return w, reserveBlocked(t, w, "ada", 100, 3)
}

func remind(w *story.World, q protocol.Request) {
	w.Ask(q.Reminder(""))
	w.Instruct(reserve)
	w.Report(reserve)
}

func TestADepositEndsTheWaitOfAReservation(t *testing.T) {
	w, requests := behindALock(t)
	remind(w, requests[2])
	story.Want(t, "reserved without a deposit", w.Holding("ada", cash).Reserved, 0)
	w.Deposit("ada", cash, 260)
	w.Ask(protocol.Request{Action: protocol.Release, Member: "ada", Beneficiary: "cyd", Asset: cash, Amount: 100, Reservation: requests[2].ID})
	w.Instruct(reserve)
	story.Want(t, "reserved at the beneficiary's word", w.Holding("ada", cash).Reserved, 0)
	w.Withdraw("ada", cash, 50)
	remind(w, requests[2])
	wantFinal(t, w, requests[0], protocol.OK)
	wantFinal(t, w, requests[1], protocol.OK)
	story.Want(t, "the last still waits", w.Council.Reservations().Blocked(&requests[2]), true)
	story.Want(t, "settled meanwhile", w.Council.Settled(), 0)
	w.Run()
	wantFinal(t, w, requests[2], protocol.Shortfall)
	w.Holds("ada", cash, 50, 200)
}

func TestAReminderDoesNothingBeforeVersion3(t *testing.T) {
	w, requests := behindALock(t, func(g *protocol.Genesis) { g.Version = 2 })
	w.Deposit("ada", cash, 60)
	remind(w, requests[0])
	story.Want(t, "reserved", w.Holding("ada", cash).Reserved, 0)
}

func TestEachTryThatAReminderCausesSpendsTheQuota(t *testing.T) {
	w, requests := behindALock(t)
	const more = 253
	reserveBlocked(t, w, "ada", 100, more)
	next := w.Request(protocol.Request{Action: protocol.Margin, ID: "next", Member: "ada", Beneficiary: "cyd", Asset: cash, Amount: 1})
	reminders := 0
	for ; reminders < 100 && !w.Council.Reservations().Postponed(&next); reminders++ {
		remind(w, requests[0])
	}
	story.Want(t, "the reminders that the quota allows", reminders, protocol.RequestQuota/(len(requests)+more)-1)
}

func TestAReminderReleasesNothing(t *testing.T) {
	for amount := range uint64(3) {
		w := story.New(t)
		w.Deposit("ada", cash, 10)
		own := w.Reserve("ada", "ada", cash, 1+amount)
		w.Instruct(reserve)
		w.Report(reserve)
		remind(w, own)
		story.Want(t, "still reserved", w.Holding("ada", cash).Reserved, int64(own.Amount))
	}
}

func TestADepositAloneEndsTheWaitOfAReservation(t *testing.T) {
	knownbug.Expect(t, "unattended-reservation-ignores-deposit", "reserved after the deposit", func(t *testing.T) {
		w, _ := behindALock(t)
		w.Deposit("ada", cash, 60)
		for range 3 {
			w.Report(reserve)
			w.Instruct(reserve)
		}
		story.Want(t, "reserved after the deposit", w.Holding("ada", cash).Reserved, 100)
	})
}
