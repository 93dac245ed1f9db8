package audit_test

import (
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// A node notes only that an attempt gave up the search, and makes all of it without the search after a restart. It must then sign the same proposal.
func TestARefitThatGivesUpTheSearchDoesSoForItsWholeAttempt(t *testing.T) {
	attempt := func(givesUp func(netting.Request) bool) (protocol.Hash, []byte) {
		w, _ := lastCycleUnder(t, protocol.ExcludeObligation, [3]string{"cyd", "dee", "GILT"})
		w.Deposit("cyd", protocol.CashName, 100)
		w.Deposit("dee", "GILT", 1)
		w.Trade("ada", "cyd", "GILT", 1, 1)
		// Eve can pay for the oldest, or for the other two, which only the search finds.
		w.Deposit("ada", protocol.CashName, 1)
		w.Deposit("eve", protocol.CashName, 10)
		w.Deposit("bob", "BUND", 6)
		for i, cash := range []uint64{6, 5, 5} {
			w.Trade("eve", "bob", "BUND", uint64(1+i), cash)
		}
		w.SetChooser(chooserFunc(func(book netting.Book, request netting.Request) netting.Fit {
			request.WithoutSearch = request.WithoutSearch || givesUp(request)
			return book.Fit(request)
		}))
		w.CheckBalances()
		w.Run()
		w.Cut()
		digest, choice := w.Undecided(), w.Council.Choice()
		w.Run()
		passedAudit(t, w)
		return digest, choice
	}
	digest, choice := attempt(func(r netting.Request) bool { return r.Thrifty })
	again, _ := attempt(func(netting.Request) bool { return true })
	story.Want(t, "that the proposal after a restart is the same", again == digest, true)
	story.Want(t, "that a recovery reads it as unsearched", council.ReadChoice(wire.NewReader(choice)).Unsearched, true)
}
