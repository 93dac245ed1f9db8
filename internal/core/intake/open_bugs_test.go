package intake_test

import (
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

func TestADatedTradeThatHasSettledGivesUpItsPlace(t *testing.T) {
	knownbug.Expect(t, "settled-trades-keep-their-places", `the answer to the next`, func(t *testing.T) {
		w := story.New(t, func(g *protocol.Genesis) { g.DatedLimit = 1 })
		w.Deposit("ada", protocol.CashName, 1)
		w.Deposit("bob", "GILT", 1)
		trades := dated(w, protocol.Timing{LastDay: w.Today().AddDays(4)}, "ada", "bob", 2)
		w.Submit(trades[0])
		w.Settle()
		story.Want(t, "the first", w.Status(trades[0]).State, outcome.Settled)
		w.Settle()
		story.Want(t, "the answer to the next", w.Submit(trades[1])[0].Reason, protocol.OK)
	})
}
