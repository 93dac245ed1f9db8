package audit_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

func balancesOf(t *testing.T, w *story.World, cycle uint64) []audit.Balance {
	e := exportOf(t, w)
	a, err := audit.New(e.network, e.dir)
	must(t, err)
	a.ListBalances(cycle)
	report, err := a.Run(t.Context())
	must(t, err)
	story.Want(t, "the audit's finding", report.Finding, nil)
	return report.Figures.Balances
}

// The remedy for a stolen issuer's key mints these balances again, so they must have nothing that a thief did after the cycle.
func TestTheBalancesOfACycleHaveNothingThatCameAfterItSettled(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", "CASH", 1000)
	w.Deposit("bob", "GILT", 10)
	w.Trade("ada", "bob", "GILT", 10, 100)
	w.Settle()
	closing := []audit.Balance{
		{Member: "ada", Asset: "CASH", Amount: 900},
		{Member: "bob", Asset: "CASH", Amount: 100},
		{Member: "ada", Asset: "GILT", Amount: 10},
	}
	story.Want(t, "the balances of cycle 1", balancesOf(t, w, 1), closing)

	w.Deposit("cyd", "CASH", 999_999)
	w.Withdraw("ada", "GILT", 10)
	story.Want(t, "the balances of cycle 1, where the history ends before the next", balancesOf(t, w, 1), closing)
	w.Settle()
	story.Want(t, "the balances of cycle 1, where the history goes on", balancesOf(t, w, 1), closing)
}

// A statement closes with the block that commits its cycle, and so has whatever waited for that cycle's lock.
func TestTheBalancesOfACycleAreThoseWithWhichItsStatementsClose(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", "CASH", 100)
	w.Trade("ada", "bob", "GILT", 10, 100) // Bob cannot deliver, so the second attempt only holds Ada's cash as cover.
	w.Cut()
	w.Exchange()
	w.Instruct(protocol.Ledgers[:]...)
	story.Want(t, "the withdrawal", w.Withdraw("ada", "CASH", 30), protocol.WaitingForLock)
	w.Reserve("ada", "cyd", "CASH", 5)
	w.Instruct(protocol.ReserveLedger)
	w.Report(protocol.ReserveLedger)
	w.Run()
	w.Settle()

	records := w.Records[w.Ledgers[protocol.ReserveLedger]]
	statement := ledger.Balances(records, w.Account("ada", "CASH").Member(), 1)
	story.Want(t, "Ada's statement", statement, []ledger.Amount{{Asset: protocol.Cash, Amount: 70, Pledged: 5}})
	story.Want(t, "the audit's list", balancesOf(t, w, 1), []audit.Balance{{Member: "ada", Asset: "CASH", Amount: 70, Pledged: 5}})
}

// lastBalances audits the ledgers as they stand, with the council's part of an earlier export.
func lastBalances(t *testing.T, w *story.World, earlier string, list func(*audit.Audit)) *audit.Figures {
	now := exportOf(t, w)
	for _, g := range protocol.Ledgers {
		file := auditlog.Ledger(g).File()
		must(t, os.Rename(filepath.Join(now.dir, file), filepath.Join(earlier, file)))
	}
	a, err := audit.New(now.network, earlier)
	must(t, err)
	list(a)
	report, err := a.Run(t.Context())
	must(t, err)
	story.Want(t, "the audit's finding", report.Finding, nil)
	return report.Figures
}

// A new genesis mints these, when the council has only an old export.
func TestTheLastBalancesHaveAllThatEitherLedgerHasMadeFinal(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", "CASH", 1000)
	w.Deposit("bob", "GILT", 10)
	w.Settle()
	old := exportOf(t, w).dir
	w.Trade("ada", "bob", "GILT", 4, 600)
	w.Settle()
	w.Withdraw("bob", "CASH", 600)
	held := func(cash, bonds int64) []audit.Balance {
		return []audit.Balance{{Member: "ada", Asset: "CASH", Amount: cash}, {Member: "ada", Asset: "GILT", Amount: bonds}, {Member: "bob", Asset: "GILT", Amount: 10 - bonds}}
	}
	paid := func(amount int64) audit.Balance { return audit.Balance{Member: "bob", Asset: "CASH", Amount: amount} }
	f := lastBalances(t, w, old, func(a *audit.Audit) { a.ListBalances(2) })
	story.Want(t, "a cycle after the council's last", f.Balances, slices.Insert(held(400, 4), 1, paid(600)))
	story.Want(t, "they have moved since", f.MovedSince, true)
	story.Want(t, "after a withdrawal", lastBalances(t, w, old, (*audit.Audit).ListLastBalances).Balances, held(400, 4))

	w.Trade("ada", "bob", "GILT", 1, 50)
	w.Cut()
	w.Exchange()
	f = lastBalances(t, w, old, (*audit.Audit).ListLastBalances)
	story.Want(t, "under a lock", f.Balances, held(400, 4))
	if len(f.LocksInDoubt) != 2 {
		t.Fatalf("the lost council has committed cycle 3, and the locks in doubt are %+v", f.LocksInDoubt)
	}
	digest := f.LocksInDoubt[0].Digest
	story.Want(t, "the locks in doubt", f.LocksInDoubt, []audit.LockInDoubt{
		{Ledger: protocol.TitleNet.String(), Cycle: 3, Digest: digest, IfCommitted: []audit.Move{{Member: "ada", Asset: "GILT", Amount: 1}, {Member: "bob", Asset: "GILT", Amount: -1}}},
		{Ledger: protocol.ReserveLedger.String(), Cycle: 3, Digest: digest, IfCommitted: []audit.Move{{Member: "ada", Asset: "CASH", Amount: -50}, {Member: "bob", Asset: "CASH", Amount: 50}}},
	})
	w.Instruct(protocol.TitleNet)
	f = lastBalances(t, w, old, (*audit.Audit).ListLastBalances)
	story.Want(t, "with a commit at one ledger", f.Balances, slices.Insert(held(350, 5), 1, paid(50)))
	story.Want(t, "the locks in doubt then", len(f.LocksInDoubt), 0)
}

// Members have been told of these certificates, and both ledgers are lost before any reaches them.
func TestTheLastBalancesHaveAllThatTheCouncilHasMadeFinal(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", "CASH", 1000)
	w.Deposit("bob", "GILT", 10)
	drawn, released := w.Reserve("ada", "cyd", "CASH", 7), w.Reserve("ada", "cyd", "CASH", 20)
	w.Reserve("ada", "cyd", "CASH", 1)
	w.Run()
	w.Trade("ada", "bob", "GILT", 10, 600)
	w.Cut()
	w.Exchange()
	w.End(protocol.Draw, drawn)
	w.End(protocol.Release, released)
	story.Want(t, "the cycles that the council and a ledger have settled", []uint64{w.Council.Settled(), w.Ledgers[protocol.TitleNet].Settled()}, []uint64{1, 0})
	story.Want(t, "the balances", lastBalances(t, w, exportOf(t, w).dir, (*audit.Audit).ListLastBalances).Balances, []audit.Balance{
		{Member: "ada", Asset: "CASH", Amount: 393, Pledged: 1},
		{Member: "bob", Asset: "CASH", Amount: 600},
		{Member: "cyd", Asset: "CASH", Amount: 7},
		{Member: "ada", Asset: "GILT", Amount: 10},
	})
}
