package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// ReserveLedger is away, so nothing commits. Nobody has halted settlement.
func TestAnOutageRenewsNoQuota(t *testing.T) {
	w := story.New(t)
	exchange := func() {
		w.Instruct(titleNet)
		w.Report(titleNet)
	}
	w.CheckBalances()
	exchange()
	w.Cut()
	exchange()

	var next protocol.Transaction
	for i := 0; i == 0 || !w.Ledgers[titleNet].Postponed(&next); i++ {
		if i > 0 {
			story.Want(t, "an unfunded transfer", w.Place(next), protocol.Shortfall)
		}
		next = w.Transaction(protocol.Transaction{
			Ledger: titleNet, Kind: protocol.Transfer, ID: fmt.Sprint("long-", i), From: "eve",
			Postings: slices.Repeat([]protocol.Posting{{Member: "ada", Asset: "GILT", Amount: 1}}, protocol.MaxPostings),
		})
	}
	w.CheckBalances()
	exchange()
	story.Want(t, "the cycles committed", w.Council.Overview().Settled, uint64(0))
	if !w.Ledgers[titleNet].Postponed(&next) {
		t.Error("a spent quota was renewed with neither a commit nor a halt")
	}
}
