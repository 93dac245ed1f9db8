package ledger_test

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// covered returns a world in which a cycle holds all the cash of these members as cover.
func covered(t *testing.T, members ...string) (*story.World, protocol.Lock) {
	w := story.New(t)
	var cover []protocol.Leg
	for _, member := range members {
		w.Deposit(member, cash, 10_000)
		cover = append(cover, leg(w, member, cash, 10_000))
	}
	lock := lockOf(1, protocol.Part{Cover: cover})
	tell(t, w, reserve, protocol.Locked, lock)
	return w, lock
}

func TestOnlyWhatALockBlocksWaits(t *testing.T) {
	w, lock := covered(t, "ada")
	story.Want(t, "more than there is", w.Withdraw("ada", cash, 10_001), protocol.Shortfall)
	first, second := w.NewTransaction(protocol.Transfer, "ada", "bob", cash, 6000), w.NewTransaction(protocol.Burn, "", "ada", cash, 6000)
	rival := first
	rival.Postings = []protocol.Posting{{Member: "cyd", Asset: cash, Amount: 1}}
	rival = w.Transaction(rival)
	for _, o := range []protocol.Transaction{first, second, first, rival} {
		story.Want(t, "while the lock stands", w.Place(o), protocol.WaitingForLock)
	}
	for range 100 {
		w.Block(reserve)
	}
	w.Holds("ada", cash, 0, 10_000)

	tell(t, w, reserve, protocol.Aborted, certify(w, lock, protocol.Abort))
	story.Want(t, "answers", []protocol.Reason{w.Answer(first), w.Answer(second), w.Answer(rival)},
		[]protocol.Reason{protocol.OK, protocol.Shortfall, protocol.IDReused})
	w.Holds("ada", cash, 4000, 0)
	w.Holds("bob", cash, 6000, 0)
}

func TestAFullQueueRefusesNothingAndHurtsNobodyElse(t *testing.T) {
	w, lock := covered(t, "ada", "bob")
	flood := w.NewTransaction(protocol.Transfer, "ada", "cyd", cash, 1)
	flood.Postings = slices.Repeat(flood.Postings, protocol.MaxPostings)
	story.Want(t, "all that one member may have waiting", w.Place(w.Transaction(flood)), protocol.WaitingForLock)

	over := w.NewTransaction(protocol.Transfer, "ada", "cyd", cash, 1)
	w.Block(reserve, cast.FromMembers(over))
	l := w.Ledgers[reserve]
	if _, answered := l.Answer(&over); answered || l.Waiting(&over) || !l.CannotWait(&over) {
		t.Fatal("one more should be postponed, and leave no trace")
	}
	others := w.NewTransaction(protocol.Transfer, "bob", "cyd", cash, 1)
	story.Want(t, "another member's", w.Place(others), protocol.WaitingForLock)
	w.Deposit("ada", cash, 5)
	story.Want(t, "one that need not wait", w.Place(w.NewTransaction(protocol.Transfer, "ada", "cyd", cash, 5)), protocol.OK)

	tell(t, w, reserve, protocol.Committed, certify(w, lock, protocol.Commit))
	story.Want(t, "the other member's in the end", w.Answer(others), protocol.OK)
	story.Want(t, "the one that was postponed", w.Place(over), protocol.OK)
	w.Holds("cyd", cash, protocol.MaxPostings+7, 0)
}

func TestADepositEndsTheWaitOfWhatItCovers(t *testing.T) {
	w, _ := covered(t, "ada", "bob")
	withdrawal := w.NewTransaction(protocol.Burn, "", "bob", cash, 50)
	tooLarge, transfer := w.NewTransaction(protocol.Transfer, "ada", "bob", cash, 51), w.NewTransaction(protocol.Transfer, "ada", "bob", cash, 50)
	for _, o := range []protocol.Transaction{withdrawal, tooLarge, transfer} {
		story.Want(t, "the first answer", w.Place(o), protocol.WaitingForLock)
	}
	w.Deposit("ada", cash, 50)
	story.Want(t, "after the deposit", []protocol.Reason{w.Answer(withdrawal), w.Answer(tooLarge), w.Answer(transfer)},
		[]protocol.Reason{protocol.OK, protocol.WaitingForLock, protocol.OK})
	w.Holds("ada", cash, 0, 10_000)
	w.Holds("bob", cash, 0, 10_000)
}

func TestOnlyItsSignerTakesBackWhatWaits(t *testing.T) {
	w, lock := covered(t, "ada")
	transfer, other := w.NewTransaction(protocol.Transfer, "ada", "bob", cash, 50), w.NewTransaction(protocol.Burn, "", "ada", cash, 7)
	w.Place(transfer)
	w.Place(other)
	strangers := transfer.Void()
	strangers.From = "cyd"
	w.Block(reserve, cast.FromMembers(w.Transaction(strangers), transfer.Void()))
	story.Want(t, "after a stranger's and an unsigned one", w.Answer(transfer), protocol.WaitingForLock)

	story.Want(t, "the void row", w.Place(w.Transaction(transfer.Void())), protocol.IDReused)
	tell(t, w, reserve, protocol.Aborted, certify(w, lock, protocol.Abort))
	story.Want(t, "a copy", w.Place(transfer), protocol.TakenBack)
	w.Place(w.Transaction(other.Void()))
	story.Want(t, "one that is taken back too late", w.Answer(other), protocol.OK)
	w.Holds("ada", cash, 9993, 0)
}
