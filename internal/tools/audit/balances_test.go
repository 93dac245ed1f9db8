package audit_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/tools/audit"
)

// The remedy for a stolen issuer's key mints these balances again, so they must have nothing that a thief did after the cycle.
func TestTheBalancesOfACycleHaveNothingThatCameAfterItSettled(t *testing.T) {
	balances := func(w *story.World, cycle uint64) []audit.Balance {
		e := exportOf(t, w)
		a, err := audit.New(e.network, e.dir)
		must(t, err)
		a.ListBalances(cycle)
		report, err := a.Run(t.Context())
		must(t, err)
		story.Want(t, "the audit's finding", report.Finding, nil)
		return report.Figures.Balances
	}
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
	story.Want(t, "the balances of cycle 1", balances(w, 1), closing)

	w.Deposit("cyd", "CASH", 999_999)
	w.Withdraw("ada", "GILT", 10)
	story.Want(t, "the balances of cycle 1, where the history ends before the next", balances(w, 1), closing)
	w.Settle()
	story.Want(t, "the balances of cycle 1, where the history goes on", balances(w, 1), closing)
}
