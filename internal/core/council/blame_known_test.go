package council_test

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

func TestAHoldMakesAKnockOnUnderTheMemberRuleToo(t *testing.T) {
	knownbug.Expect(t, "shortfall-details-wrong", `is a knock-on: got false`, func(t *testing.T) {
		w := story.New(t, hourly, func(g *protocol.Genesis) { g.Exclusion = protocol.ExcludeMember })
		w.Deposit("ada", "GILT", 10)
		w.Deposit("bob", protocol.CashName, 100)
		w.Deposit("cyd", protocol.CashName, 100)
		bought, soldOn := w.DatedTrade(mayHold, "bob", "ada", "GILT", 10, 100), w.Trade("cyd", "bob", "GILT", 10, 100)
		w.Modify(bought, seller, hold)
		w.Settle()
		story.Want(t, "the sale's failure is a knock-on", w.Status(soldOn).KnockOn, true)
	})
}
