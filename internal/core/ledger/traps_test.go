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

// This file has the known failures of delivery versus payment that are a
// ledger's to avoid. Most tests here speak for the council themselves, so that
// they can say what an honest one never would.

const (
	cash     = protocol.CashName
	titleNet = protocol.TitleNet
	reserve  = protocol.ReserveLedger
)

// funded is a world in which Ada has 100 in cash.
func funded(t testing.TB) *story.World {
	w := story.New(t)
	w.Deposit("ada", cash, 100)
	return w
}

func leg(w *story.World, member, asset string, amount int64) protocol.Leg {
	return protocol.Leg{Account: w.Account(member, asset), Amount: amount}
}

// lockOf proposes a part as an attempt of cycle 1.
func lockOf(attempt uint32, part protocol.Part) protocol.Lock {
	return protocol.Lock{Proposal: protocol.Proposal{Cycle: 1, Attempt: attempt, Bonds: part.Root(), Cash: part.Root()}, Part: part}
}

// payment proposes that Ada pay Bob.
func payment(w *story.World, attempt uint32, amount int64) protocol.Lock {
	return lockOf(attempt, protocol.Part{Legs: []protocol.Leg{leg(w, "ada", cash, -amount), leg(w, "bob", cash, amount)}})
}

func certify(w *story.World, lock protocol.Lock, verdict protocol.Verdict) protocol.Certificate {
	return protocol.Certificate{Digest: w.Net.ProposalDigest(&lock.Proposal), Verdict: verdict}
}

// tell gives a ledger its next instruction, and checks the outcome of the last step.
func tell(t testing.TB, w *story.World, g protocol.Group, want protocol.Outcome, steps ...protocol.Step) protocol.Report {
	t.Helper()
	taken := w.Ledgers[g].Taken()
	w.Block(g, w.Entry(cast.Instruction(g, taken+1, steps...)))
	story.Want(t, "receipts", len(w.Receipts[g]), int(taken+1))
	report, _ := protocol.ParseReport(w.Receipts[g][taken].Items)
	story.Want(t, "outcome", report.Results[len(steps)-1].Outcome, want)
	return report
}

// wantDropped checks that entries get no receipt and use no number.
func wantDropped(t *testing.T, w *story.World, entries ...[]byte) {
	t.Helper()
	before := len(w.Receipts[reserve])
	w.Block(reserve, entries...)
	story.Want(t, "receipts and numbers used", []int{len(w.Receipts[reserve]), int(w.Ledgers[reserve].Taken())}, []int{before, before})
}

func TestAbortBeforeLock(t *testing.T) {
	w := funded(t)
	lock := payment(w, 1, 100)
	first, second := w.Entry(cast.Instruction(reserve, 1, lock)), w.Entry(cast.Instruction(reserve, 2, certify(w, lock, protocol.Abort)))

	// The abort has to wait its turn, so the late lock still finds it.
	wantDropped(t, w, second)
	w.Block(reserve, first, second)
	w.Holds("ada", cash, 100, 0)

	// The lock cannot come back, under its old number or a new one.
	wantDropped(t, w, first)
	tell(t, w, reserve, protocol.Refused, lock)
	w.Holds("ada", cash, 100, 0)
}

func TestTwoDigestsOneCycle(t *testing.T) {
	w := funded(t)
	first, second := payment(w, 1, 30), payment(w, 2, 30)
	tell(t, w, reserve, protocol.Locked, first)
	tell(t, w, reserve, protocol.Refused, second)
	tell(t, w, reserve, protocol.Committed, certify(w, first, protocol.Commit))
	tell(t, w, reserve, protocol.Refused, second)

	// The next cycle has to be the next, and to name this commit.
	next := payment(w, 1, 30)
	next.Proposal.Cycle = 2
	tell(t, w, reserve, protocol.Refused, next)
	next.Proposal.Cycle, next.Proposal.Previous = 3, certify(w, first, protocol.Commit).Digest
	tell(t, w, reserve, protocol.Refused, next)
	next.Proposal.Cycle = 2
	tell(t, w, reserve, protocol.Locked, next)
	w.Holds("ada", cash, 40, 30)
}

// Whatever could stand in the way of a commit is found when locking.
func TestRefusableCommit(t *testing.T) {
	w := funded(t)
	w.Deposit("bob", cash, 5)
	pay := leg(w, "ada", cash, -100)
	for name, part := range map[string]protocol.Part{
		"one debit of two is short": {Legs: []protocol.Leg{pay, leg(w, "bob", cash, -6), leg(w, "cyd", cash, 106)}},
		"money is made":             {Legs: []protocol.Leg{pay, leg(w, "bob", cash, 101)}},
		"money is lost":             {Legs: []protocol.Leg{pay, leg(w, "bob", cash, 99)}},
		"the sum wraps to zero":     {Legs: []protocol.Leg{leg(w, "ada", cash, math.MaxInt64), leg(w, "bob", cash, math.MaxInt64), leg(w, "cyd", cash, 2)}},
		"a credit has no account":   {Legs: []protocol.Leg{pay, {Account: protocol.AccountOf(99, protocol.Cash), Amount: 100}}},
		"a credit is in bonds":      {Legs: []protocol.Leg{pay, leg(w, "bob", "GILT", 100)}},
		"cover has no account":      {Cover: []protocol.Leg{{Account: protocol.AccountOf(99, protocol.Cash), Amount: 1}}},
		"cover is negative":         {Cover: []protocol.Leg{pay}},
	} {
		t.Run(name, func(t *testing.T) {
			w := funded(t)
			w.Deposit("bob", cash, 5)
			tell(t, w, reserve, protocol.Refused, lockOf(1, part))
			w.Holds("ada", cash, 100, 0)
		})
	}

	t.Run("one bond makes up for another", func(t *testing.T) {
		w := story.New(t)
		w.Deposit("ada", "GILT", 1)
		tell(t, w, titleNet, protocol.Refused, lockOf(1, protocol.Part{Legs: []protocol.Leg{leg(w, "ada", "GILT", -1), leg(w, "ada", "BUND", 1)}}))
	})

	t.Run("nothing that happens after the lock", func(t *testing.T) {
		w := funded(t)
		lock := payment(w, 1, 100)
		tell(t, w, reserve, protocol.Locked, lock)
		burn, transfer := w.NewTransaction(protocol.Burn, "", "ada", cash, 1), w.NewTransaction(protocol.Transfer, "ada", "cyd", cash, 1)
		story.Want(t, "a burn", w.Place(burn), protocol.WaitingForLock)
		story.Want(t, "a transfer", w.Place(transfer), protocol.WaitingForLock)
		margin := protocol.Request{Action: protocol.Margin, ID: "m", Member: "ada", Beneficiary: "eve", Asset: cash, Amount: 1}
		tell(t, w, reserve, protocol.Blocked, protocol.Reserve{Request: w.Request(margin)})
		w.Deposit("bob", cash, math.MaxInt64-100)
		story.Want(t, "a mint that leaves no room for the credit", w.Place(w.NewTransaction(protocol.Mint, "", "bob", cash, 1)), protocol.SupplyLimit)

		tell(t, w, reserve, protocol.Committed, certify(w, lock, protocol.Commit))
		w.Holds("bob", cash, math.MaxInt64, 0)
		story.Want(t, "the burn in the end", w.Answer(burn), protocol.Shortfall)
		story.Want(t, "the transfer in the end", w.Answer(transfer), protocol.Shortfall)
	})
}

func TestLegsThatDoNotSumToZeroHoldOnlyTheCover(t *testing.T) {
	w := funded(t)
	lock := lockOf(1, protocol.Part{
		Legs:  []protocol.Leg{leg(w, "ada", cash, -100), leg(w, "bob", cash, 101)},
		Cover: []protocol.Leg{leg(w, "ada", cash, 40)},
	})
	report := tell(t, w, reserve, protocol.Refused, lock)
	story.Want(t, "the accounts with less than was asked", len(report.Changed)+len(report.Unchanged), 0)
	w.Holds("ada", cash, 60, 40)

	tell(t, w, reserve, protocol.Aborted, certify(w, lock, protocol.Abort))
	w.Holds("ada", cash, 100, 0)
	w.Holds("bob", cash, 0, 0)
}

func TestWrongLegs(t *testing.T) {
	w := funded(t)
	approved, swapped := payment(w, 1, 10), payment(w, 1, 10)
	swapped.Part = payment(w, 1, 90).Part
	genuine := cast.Instruction(reserve, 1, approved)
	wantDropped(t, w,
		// A relayer swaps the legs under the five signatures.
		machine.Entry{Attestation: w.Attest(genuine.Claim), Items: cast.Instruction(reserve, 1, swapped).Items}.Encode(),
		// Five sign legs that are not those of the digest.
		w.Entry(cast.Instruction(reserve, 1, swapped)),
		// Only four approve.
		w.Entry(genuine, 0, 1, 2, 3),
		// It is meant for the other ledger.
		w.Entry(cast.Instruction(titleNet, 1, approved)),
	)
	tell(t, w, reserve, protocol.Locked, approved)
	w.Holds("ada", cash, 90, 10)
}

// The ledgers apply a cycle at different moments, so a reader asks both for one cycle.
func TestTornRead(t *testing.T) {
	w := funded(t)
	w.Deposit("bob", "GILT", 10)
	w.Hear()
	w.Trade("ada", "bob", "GILT", 10, 100)
	w.Cut()
	w.Exchange()
	w.Instruct(titleNet)

	asOf := func(cycle uint64) (all []ledger.Position) {
		for _, g := range protocol.Ledgers {
			positions, included, ok := w.Ledgers[g].Positions(w.Account("ada", cash).Member(), w.Ledgers[g].LastVersionOf(cycle))
			if !ok || included != cycle {
				t.Fatalf("%s read as of cycle %d gives cycle %d", g, cycle, included)
			}
			all = append(all, positions...)
		}
		return all
	}
	before := []ledger.Position{{Asset: protocol.Cash, Locked: 100}}
	story.Want(t, "cycles applied", []uint64{w.Ledgers[titleNet].Settled(), w.Ledgers[reserve].Settled()}, []uint64{1, 0})
	story.Want(t, "Ada before the cycle", asOf(0), before)
	w.Run()
	story.Want(t, "Ada before the cycle", asOf(0), before)
	story.Want(t, "Ada after it", asOf(1), []ledger.Position{{Asset: w.Account("ada", "GILT").Asset(), Available: 10}})
}

func TestALockHasNoTimer(t *testing.T) {
	w := funded(t)
	lock := payment(w, 1, 100)
	tell(t, w, reserve, protocol.Locked, lock)
	for range 1000 {
		w.Block(reserve)
	}
	tell(t, w, reserve, protocol.Aborted, certify(w, payment(w, 2, 100), protocol.Abort))
	w.Holds("ada", cash, 0, 100)
	tell(t, w, reserve, protocol.Aborted, certify(w, lock, protocol.Abort))
	w.Holds("ada", cash, 100, 0)
}

func TestCoverIsHeldThoughTheLegsDoNotFit(t *testing.T) {
	w := funded(t)
	w.Deposit("cyd", cash, 50)
	part := payment(w, 1, 120).Part
	part.Cover = []protocol.Leg{leg(w, "ada", cash, 120), leg(w, "cyd", cash, 20), leg(w, "dee", cash, 5)}
	report := tell(t, w, reserve, protocol.Refused, lockOf(1, part))
	story.Want(t, "the accounts with less than was asked", append(report.Changed, report.Unchanged...), []protocol.Leg{leg(w, "ada", cash, 100), leg(w, "dee", cash, 0)})
	w.Holds("ada", cash, 0, 100)
	w.Holds("cyd", cash, 30, 20)

	tell(t, w, reserve, protocol.Locked, certify(w, lockOf(1, part), protocol.Abort), payment(w, 2, 70))
	w.Holds("ada", cash, 30, 70)
	w.Holds("cyd", cash, 50, 0)
}
