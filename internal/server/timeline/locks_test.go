package timeline

import (
	"fmt"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestALockIsListedUntilItsLedgerReportsTheVerdict(t *testing.T) {
	w, r := story.New(t), New(nil)
	w.Deposit("ada", protocol.CashName, 10)
	w.Deposit("bob", "GILT", 10)
	w.Trade("ada", "bob", "GILT", 1, 1)
	after := func(step func(), want ...string) {
		t.Helper()
		step()
		r.Observe(w.Council.Overview(), time.UnixMilli(1), true)
		r.NoteLocks(w.Council.Locks)
		var got []string
		for _, l := range r.Locks() {
			got = append(got, fmt.Sprint(l.Ledger, len(l.Legs), l.Reply == protocol.Locked, l.Verdict == protocol.Commit))
		}
		story.Want(t, "the ledger, its legs, that it has locked, and that they are committed", got, want)
	}
	after(w.Cut, "titlenet 2 false false", "reserve 2 false false")
	after(w.Exchange, "titlenet 2 true true", "reserve 2 true true")
	w.Instruct(protocol.TitleNet)
	after(func() { w.Report(protocol.TitleNet) }, "reserve 2 true true")
	after(w.Exchange)
}
