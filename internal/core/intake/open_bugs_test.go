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

func TestALeagueOfEqualWeightsLeavesOthersTheRoomOfMissedCycles(t *testing.T) {
	knownbug.Expect(t, "league-takes-the-room", `Ada's trades that are saved beside the league`, func(t *testing.T) {
		saved := func(league ...[2]string) int {
			w := story.New(t, func(g *protocol.Genesis) { g.ObligationTotal = 80 })
			miss(w, 10)
			for _, pair := range league {
				w.Submit(between(w, pair[0], pair[1], 500)...)
			}
			return countOf(w.Submit(between(w, "ada", "bob", 80)...), protocol.OK)
		}
		story.Want(t, "those that are saved without it", saved(), 80)
		story.Want(t, "Ada's trades that are saved beside the league", saved([2]string{"cyd", "dee"}, [2]string{"eve", "bob"}), 80)
	})
}
