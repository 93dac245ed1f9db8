package council_test

import (
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// lastStep returns the last step of some kind that a ledger was sent.
func lastStep[S protocol.Step](t *testing.T, w *story.World, ledger protocol.Group) S {
	t.Helper()
	for _, item := range last(w.Instructions[ledger]).Items {
		step, _ := wire.Parse(item, protocol.ReadStep)
		if wanted, ok := step.(S); ok {
			return wanted
		}
	}
	panic("the last instruction has no such step")
}

// Promise 15. Every member is shown the proposal, and each ledger knows from its own legs who has traded.
func TestTheLegsOfANearlyEmptyCycleCannotBeGuessed(t *testing.T) {
	w, _ := oneTrade(t)
	w.Cut()
	bonds, money := lastStep[protocol.Lock](t, w, titleNet), lastStep[protocol.Lock](t, w, reserve)

	// A member guesses the legs, and a replica puts a right guess in the place of its own part's.
	for ledger, guesses := range map[protocol.Group][]protocol.Part{titleNet: {{}, money.Part}, reserve: {{}, bonds.Part}} {
		for _, guess := range guesses {
			guess.Legs = lastStep[protocol.Lock](t, w, ledger).Part.Legs
			if guess.Root() == bonds.Proposal.Root(ledger) {
				t.Errorf("the proposal confirms a guess at the legs on %s: %v", ledger, guess.Legs)
			}
		}
	}
}

// Whoever knows all the trades and balances still lacks what only the council's log has.
func TestASaltDependsOnTheSignaturesOfTheCut(t *testing.T) {
	saltWith := func(signers ...int) protocol.Salt {
		w, _ := oneTrade(t)
		w.Block(protocol.Council, w.Entry(cast.Cut(1), signers...))
		return lastStep[protocol.Lock](t, w, reserve).Part.Salt
	}
	if saltWith(0, 1, 2, 3, 4) == saltWith(0, 1, 2, 3, 5) {
		t.Error("two cuts with different signatures give one salt")
	}
}

// The proof of a reservation's certificate may have the leaf of the inquiry that travels with a lock.
func TestTheAccountsThatAreShortCannotBeGuessed(t *testing.T) {
	w := story.New(t)
	w.Deposit("bob", "GILT", 10)
	w.Trade("ada", "bob", "GILT", 10, 100)
	w.CheckBalances()
	w.Run()
	w.Cut()
	inquiry := lastStep[protocol.Inquiry](t, w, reserve)
	story.Want(t, "the accounts that are asked for", len(inquiry.Accounts), 1)
	guess := protocol.Inquiry{Changed: protocol.PageAccounts, Accounts: []protocol.Account{w.Account("ada", cash)}}
	if protocol.Leaf(guess.Append(nil)) == protocol.Leaf(inquiry.Append(nil)) {
		t.Error("the inquiry's leaf confirms the guess that Ada is short")
	}
}

// The proof of a certificate has the leaf of the step beside it, which may end other members' reservation.
func TestAReservationCannotBeGuessedFromTheProofOfAnother(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", cash, 100)
	w.Deposit("cyd", cash, 100)
	theirs, ours := w.Reserve("ada", "eve", cash, 60), w.Reserve("cyd", "dee", cash, 1)
	w.Run()
	draw := func(q protocol.Request) protocol.Request {
		q.Action = protocol.Draw
		q.Reservation = q.ID
		return w.Request(q)
	}
	w.Block(protocol.Council, cast.FromMembers(draw(theirs), draw(ours)))
	steps := last(w.Instructions[reserve]).Items
	story.Want(t, "the steps", len(steps), 3)
	path := protocol.NewTree([]protocol.Hash{protocol.Leaf(steps[0]), protocol.Leaf(steps[1]), protocol.Leaf(steps[2])}).Path(1)

	guess := theirs
	guess.Signature = edsig.Signature{}
	for _, digest := range []protocol.Hash{w.Net.RequestDigest(&guess), w.Net.ReservationDigest(&guess)} {
		if path[0] == protocol.Leaf(protocol.Certificate{Digest: digest, Verdict: protocol.Commit}.Append(nil)) {
			t.Errorf("Dee's proof confirms the guess that %s has drawn %d from %s", guess.Beneficiary, guess.Amount, guess.Member)
		}
	}
}
