package ledger_test

import (
	"testing"

	"korvane.example/korvane/internal/ledger"
	"korvane.example/korvane/internal/sim/story"
	"korvane.example/korvane/protocol"
)

func TestTheJournalHasEveryMovementAndNothingThatFailed(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", "CASH", 100)
	w.Deposit("bob", "GILT", 5)
	w.Withdraw("ada", "CASH", 1)
	w.Withdraw("ada", "CASH", 1000)
	w.Settle()
	transfer := w.NewOrder(protocol.Transfer, "ada", "bob", "CASH", 2)
	w.Place(transfer)
	drawn, released := w.Reserve("ada", "cyd", "CASH", 3), w.Reserve("ada", "cyd", "CASH", 4)
	w.Run()
	w.End(protocol.Draw, drawn)
	w.End(protocol.Release, released)
	w.Run()
	w.Trade("ada", "bob", "GILT", 5, 50)
	w.Settle()

	cash := w.Ledgers[protocol.ReserveLedger]
	entries, next := ledger.Entries(w.Records[cash], 0, ledger.Place{Cycle: 1}, cash.Filed())
	entries[0].ID, entries[1].ID = "", ""
	by := func(amount int64) []ledger.Amount { return []ledger.Amount{{Amount: amount}} }
	story.Want(t, "Ada's entries", entries, []ledger.Entry{
		{Cycle: 1, Cause: ledger.Deposit, Changes: by(100)},
		{Cycle: 1, Cause: ledger.Withdrawal, Changes: by(-1)},
		{Cycle: 2, Cause: ledger.Transfer, ID: transfer.ID, Counterparty: "bob", Changes: by(-2)},
		{Cycle: 2, Cause: ledger.Draw, ID: drawn.ID, Counterparty: "cyd", Changes: by(-3)},
		{Cycle: 2, Cause: ledger.Settlement, Changes: by(-50)},
	})
	story.Want(t, "the next place", next, ledger.Place{Cycle: 3})
	story.Want(t, "Bob's cash", ledger.Balances(w.Records[cash], 1, 2), by(52))
}

func TestBalancesCanBeReadAsOfAnyCycleLongAfter(t *testing.T) {
	w := story.New(t)
	cash := w.Ledgers[protocol.ReserveLedger]
	w.Deposit("bob", "GILT", 1000)
	want := [][]ledger.Amount{{}}
	// Bob's account is empty at his second turn to have it written down, in cycle 127.
	for cycle := uint64(1); cycle <= 140; cycle++ {
		if held := w.Holding("bob", "CASH").Available; cycle == 127 {
			w.Withdraw("bob", "CASH", uint64(held))
		} else if cycle%3 == 0 {
			w.Deposit("ada", "CASH", cycle)
			w.Trade("ada", "bob", "GILT", 1, cycle)
		}
		w.Settle()
		if want = append(want, []ledger.Amount{}); w.Holding("bob", "CASH").Available > 0 {
			want[cycle] = []ledger.Amount{{Amount: w.Holding("bob", "CASH").Available}}
		}
	}
	for cycle := range want {
		story.Want(t, "Bob's cash", ledger.Balances(w.Records[cash], 1, uint64(cycle)), want[cycle])
	}
}
