package ledger_test

import (
	"encoding/binary"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestTheJournalHasEveryMovementAndNothingThatFailed(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", "CASH", 100)
	w.Deposit("bob", "GILT", 5)
	w.Withdraw("ada", "CASH", 1)
	w.Withdraw("ada", "CASH", 1000)
	w.Settle()
	transfer := w.NewTransaction(protocol.Transfer, "ada", "bob", "CASH", 2)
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
	for i := range entries {
		entries[i].Height = 0
	}
	pledged := func(amount int64) []ledger.Amount { return []ledger.Amount{{Pledged: amount}} }
	by := func(amount int64) []ledger.Amount { return []ledger.Amount{{Amount: amount}} }
	story.Want(t, "Ada's entries", entries, []ledger.Entry{
		{Cycle: 1, Cause: ledger.Deposit, Changes: by(100)},
		{Cycle: 1, Cause: ledger.Withdrawal, Changes: by(-1)},
		{Cycle: 2, Cause: ledger.Transfer, ID: transfer.ID, Counterparty: "bob", Changes: by(-2)},
		{Cycle: 2, Cause: ledger.Pledge, ID: drawn.ID, Counterparty: "cyd", Changes: pledged(3)},
		{Cycle: 2, Cause: ledger.Pledge, ID: released.ID, Counterparty: "cyd", Changes: pledged(4)},
		{Cycle: 2, Cause: ledger.Draw, ID: drawn.ID, Counterparty: "cyd", Changes: []ledger.Amount{{Amount: -3, Pledged: -3}}},
		{Cycle: 2, Cause: ledger.Release, ID: released.ID, Counterparty: "cyd", Changes: pledged(-4)},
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

// unarchived is a ledger's records while the archive folder is away. The key of each record of a statement has its cycle after the first byte.
type unarchived struct {
	machine.Records
	t      *testing.T
	net    *protocol.Network
	cutoff protocol.Date
}

func (r unarchived) Get(key []byte) ([]byte, bool) {
	if cycle := binary.BigEndian.Uint64(key[1:]); cycle > 0 && r.net.Day(cycle) < r.cutoff {
		r.t.Fatalf("a record of cycle %d was read, which is archived", cycle)
	}
	return r.Records.Get(key)
}

func TestTodaysBalancesNeedNoArchivedDayHoweverLongTheCycles(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.TradeDays = (24 * time.Hour).Milliseconds(), 1 })
	cash := w.Ledgers[protocol.ReserveLedger]
	for cycle := uint64(1); cycle <= 70; cycle++ {
		w.Deposit("ada", "CASH", 1)
		w.Settle()
		_, cutoff := cash.Days()
		records := unarchived{Records: w.Records[cash], t: t, net: w.Net, cutoff: cutoff}
		story.Want(t, "Ada's cash", ledger.Balances(records, 0, cycle), []ledger.Amount{{Amount: int64(cycle)}})
		story.Want(t, "Bob's cash", ledger.Balances(records, 1, cycle), []ledger.Amount{})
	}
}

func TestANewMembersOpeningBalancesNeedNoArchivedDay(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS, g.TradeDays = (6 * time.Hour).Milliseconds(), 1 })
	cash := w.Ledgers[protocol.ReserveLedger]
	for range 40 {
		w.Settle()
	}
	before := cash.Filed()
	w.Enact(protocol.Admit{Member: "fay", Key: cast.Key("fay")})
	w.Run()
	w.Deposit("fay", "CASH", 7)
	w.Settle()

	fay, _ := cash.Network().Member("fay")
	_, cutoff := cash.Days()
	records := unarchived{Records: w.Records[cash], t: t, net: w.Net, cutoff: cutoff}
	story.Want(t, "her cash before she was admitted", ledger.Balances(records, fay, before), []ledger.Amount{})
	story.Want(t, "her cash now", ledger.Balances(records, fay, cash.Filed()), []ledger.Amount{{Amount: 7}})
}

func TestAWithdrawalIsListedAfterTheSettlementThatFundedIt(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", "CASH", 100)
	w.Deposit("bob", "GILT", 5)
	w.Trade("ada", "bob", "GILT", 5, 50)
	w.Cut()
	w.Instruct(protocol.Ledgers[:]...)
	w.Report(protocol.Ledgers[:]...)

	// One block has a deposit, the commit, and a withdrawal of what both brought.
	instructions := w.Instructions[protocol.ReserveLedger]
	w.Block(protocol.ReserveLedger,
		cast.FromMembers(w.NewTransaction(protocol.Mint, "", "bob", "CASH", 1)),
		w.Entry(instructions[len(instructions)-1]),
		cast.FromMembers(w.NewTransaction(protocol.Burn, "", "bob", "CASH", 51)))

	cash := w.Ledgers[protocol.ReserveLedger]
	cash.File()
	for member, want := range [][]int64{{100, -50}, {1, 50, -51}} {
		entries, _ := ledger.Entries(w.Records[cash], protocol.Member(member), ledger.Place{Cycle: 1}, cash.Filed())
		var amounts []int64
		for _, e := range entries {
			amounts = append(amounts, e.Changes[0].Amount)
		}
		story.Want(t, "the movements", amounts, want)
	}
}

func TestBalancesShowWhatIsPledged(t *testing.T) {
	w := story.New(t)
	cash := w.Ledgers[protocol.ReserveLedger]
	w.Deposit("ada", "CASH", 100)
	w.Reserve("ada", "cyd", "CASH", 30)
	w.Run()
	// Cycle 1 is worked out from the entries, and cycle 65 from the balances that cycle 64 wrote down.
	for range 65 {
		w.Settle()
	}
	for _, cycle := range []uint64{1, 65} {
		story.Want(t, "Ada's cash", ledger.Balances(w.Records[cash], 0, cycle), []ledger.Amount{{Amount: 100, Pledged: 30}})
	}
}

func TestCreditsAreToldOnceAndAsSoonAsTheyAreApplied(t *testing.T) {
	w := story.New(t)
	cash, at := w.Ledgers[protocol.ReserveLedger], ledger.Place{Cycle: 1}
	read := func(cycle, version uint64) (amounts []int64) {
		credits, next, more := ledger.Credits(w.Records[cash], 0, at, cycle, version)
		story.Want(t, "whether there is more", more, false)
		at = next
		for _, e := range credits {
			amounts = append(amounts, e.Changes[0].Amount)
		}
		return amounts
	}
	w.Deposit("bob", "CASH", 100)
	w.Deposit("ada", "GILT", 1)
	w.Deposit("ada", "CASH", 10)
	deposited := w.Height(protocol.ReserveLedger)
	w.Place(w.NewTransaction(protocol.Transfer, "ada", "bob", "CASH", 1))
	w.Place(w.NewTransaction(protocol.Transfer, "bob", "ada", "CASH", 2))
	w.Trade("bob", "ada", "GILT", 1, 50)
	w.Settle()
	margin := w.Reserve("bob", "ada", "CASH", 3)
	w.Run()
	w.End(protocol.Draw, margin)
	w.Run()
	now := w.Height(protocol.ReserveLedger)

	story.Want(t, "up to an earlier version", read(0, deposited), []int64{10})
	story.Want(t, "in a cycle that the reader takes for open", read(0, now), []int64{2})
	story.Want(t, "in the next", read(1, now), []int64{3})
	story.Want(t, "at an earlier point", read(0, deposited), nil)
	story.Want(t, "once more", read(1, now), nil)
}
