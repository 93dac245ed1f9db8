package link

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestACorruptLedgerCanInventOnlyAccountsThatAnHonestOneCouldHave(t *testing.T) {
	net := cast.New().Net
	var report protocol.Report
	for asset := range protocol.Asset(100) {
		for member := range protocol.Member(100) {
			report.Changed = append(report.Changed, protocol.Leg{Account: protocol.AccountOf(member, asset), Amount: 1})
		}
	}
	report.Unchanged = report.Changed
	for _, ledger := range protocol.Ledgers {
		var l Ledgers
		l.learn(net, ledger, report, expectation{})
		if got, want := len(l.Funds.Legs()), possibleAccounts(net, ledger); got != want {
			t.Errorf("%s has put %d accounts in the table, and can have %d", ledger, got, want)
		}
	}
}
