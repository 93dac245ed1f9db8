package ledger_test

import (
	"math"
	"testing"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestTransactionsAreSafeToRetry(t *testing.T) {
	w := story.New(t)
	mint, burn := w.NewTransaction(protocol.Mint, "", "ada", cash, 100), w.NewTransaction(protocol.Burn, "", "ada", cash, 10)
	transfer, tooMuch := w.NewTransaction(protocol.Transfer, "ada", "bob", cash, 20), w.NewTransaction(protocol.Transfer, "ada", "bob", cash, 500)
	w.Block(reserve, cast.FromMembers(mint, mint, burn, transfer, tooMuch), cast.FromMembers(burn, transfer))
	w.Holds("ada", cash, 70, 0)

	// A refusal stands too, though a late copy would now find the money.
	w.Deposit("ada", cash, 1000)
	for _, o := range []protocol.Transaction{mint, burn, transfer} {
		story.Want(t, "a retry", w.Place(o), protocol.OK)
	}
	story.Want(t, "a retry of what was refused", w.Place(tooMuch), protocol.Shortfall)
	mint.Postings[0].Amount++
	story.Want(t, "other terms under a used id", w.Place(w.Transaction(mint)), protocol.IDReused)
	w.Holds("ada", cash, 1070, 0)

	// Each signer has its own ids.
	transfer.From, transfer.Postings[0].Member = "bob", "cyd"
	story.Want(t, "Bob under Ada's id", w.Place(w.Transaction(transfer)), protocol.OK)
}

func TestAForgedTransactionMovesNothingAndUsesNoID(t *testing.T) {
	w := funded(t)
	genuine := w.NewTransaction(protocol.Transfer, "ada", "bob", cash, 30)
	stolen := w.NewTransaction(protocol.Transfer, "eve", "bob", cash, 100)
	stolen.From, stolen.ID = "ada", genuine.ID
	minted := w.NewTransaction(protocol.Mint, "eve", "bob", cash, 100)
	w.Block(reserve, cast.FromMembers(stolen, minted, w.NewTransaction(protocol.Mint, "", "bob", "GILT", 1), genuine))
	w.Holds("bob", cash, 30, 0)
}

func TestATransactionMakesAllItsPostingsOrNone(t *testing.T) {
	w := funded(t)
	twice := func(kind protocol.TransactionKind, from, member string, amount uint64) protocol.Reason {
		o := w.NewTransaction(kind, from, member, cash, amount)
		o.Postings = append(o.Postings, o.Postings[0])
		return w.Place(w.Transaction(o))
	}
	story.Want(t, "transfers", twice(protocol.Transfer, "ada", "bob", 60), protocol.Shortfall)
	story.Want(t, "burns", twice(protocol.Burn, "", "ada", 60), protocol.Shortfall)
	story.Want(t, "mints", twice(protocol.Mint, "", "bob", math.MaxInt64-100), protocol.SupplyLimit)
	w.Holds("ada", cash, 100, 0)
	w.Holds("bob", cash, 0, 0)
}

func TestThePastIsReadRightOrNotAtAll(t *testing.T) {
	w := story.New(t)
	for range 5 {
		w.Deposit("ada", cash, 10)
	}
	l, restarted := w.Ledgers[reserve], ledger.New(w.Net, reserve, machine.Memory{})
	story.Want(t, "restoring", restarted.Restore(l.Snapshot()), nil)
	for version := uint64(1); version <= 6; version++ {
		positions, _, ok := l.Positions(0, version)
		if story.Want(t, "readable", ok, version <= 5); ok {
			story.Want(t, "positions", positions, []ledger.Position{{Available: 10 * int64(version)}})
		}
		_, _, ok = restarted.Positions(0, version)
		story.Want(t, "readable after a restart", ok, version == 5)
	}
}

func TestALedgerKnowsWhichSignatureUsedAnID(t *testing.T) {
	w := funded(t)
	unsent := w.NewTransaction(protocol.Transfer, "ada", "bob", cash, 30)
	w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("new")})
	w.Run()
	taken := unsent
	taken.Signature = w.SignAs("new", w.Net.TransactionDigest(&taken))
	story.Want(t, "before it is sent", w.Ledgers[reserve].Took(&taken), false)
	story.Want(t, "the answer", w.Place(taken), protocol.OK)

	otherTerms := taken
	otherTerms.Postings = []protocol.Posting{{Member: "bob", Asset: cash, Amount: 31}}
	story.Want(t, "the transfer", w.Ledgers[reserve].Took(&taken), true)
	story.Want(t, "its terms, by the former key", w.Ledgers[reserve].Took(&unsent), false)
	story.Want(t, "other terms", w.Ledgers[reserve].Took(&otherTerms), false)
}
