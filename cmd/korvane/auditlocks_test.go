package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"korvane.example/korvane/internal/tools/audit"
)

func TestLocksInDoubtAreNamedBesideTheBalancesAndNotAmongThem(t *testing.T) {
	var out, report strings.Builder
	cmd := new(cobra.Command)
	cmd.SetOut(&out)
	cmd.SetErr(&report)
	err := tellBalances(cmd, false, &audit.Report{Passed: true, Figures: &audit.Figures{
		Balances:     []audit.Balance{{Member: "ada", Asset: "CASH", Amount: 400}},
		LocksInDoubt: []audit.LockInDoubt{{Ledger: "reserve", Cycle: 3, Digest: "ab12", IfCommitted: make([]audit.Move, 2)}},
	}})
	if err != nil || out.String() != "member,asset,balance,pledged\nada,CASH,400,0\n" {
		t.Errorf("the list is %q (error: %v)", out.String(), err)
	}
	if want := "IN DOUBT: reserve holds a lock for cycle 3, of the proposal ab12"; !strings.Contains(report.String(), want) {
		t.Errorf("the report lacks %q:\n%s", want, report.String())
	}
}
