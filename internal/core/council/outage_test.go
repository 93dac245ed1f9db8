package council_test

import (
	"testing"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func wantOwed(t *testing.T, w *story.World, want ...council.Span) {
	t.Helper()
	owed, _ := w.Council.Owed()
	story.Want(t, "the time owed", owed, want)
}

func makeUpAll(w *story.World) {
	for owed, _ := w.Council.Owed(); len(owed) > 0; owed, _ = w.Council.Owed() {
		w.MakeUp()
		w.Run()
	}
}

func TestALastTryWaitsForTheTimeThatAnOutageTook(t *testing.T) {
	for away := uint64(1); away <= 3; away++ {
		w := story.New(t, versionThree, carry(2))
		w.Deposit("bob", "GILT", 2)
		funded, unfunded := w.Trade("ada", "bob", "GILT", 1, 10), w.Trade("cyd", "bob", "GILT", 1, 10)
		for cycle := uint64(1); cycle <= 3; cycle++ {
			if cycle == away {
				w.Away(cycle)
			}
			w.Settle()
		}
		wantOwed(t, w, council.Span{First: away, Last: 3})
		wantStates(t, w, outcome.Carried, funded, unfunded)
		w.Holds("bob", "GILT", 2, 0)
		w.Deposit("ada", cash, 10)
		w.MakeUp()
		w.Run()
		story.Want(t, "the funded one", w.Status(funded), outcome.Status{State: outcome.Settled, Cycle: 3})
		wantStates(t, w, outcome.Rejected, unfunded)
		story.Want(t, "that the cycle is disturbed", w.Council.Cycle(away).Disturbed, true)
	}
}

func TestATradeThatWasQueuedKeepsItsTimeToFund(t *testing.T) {
	w := roomForOne(t, carry(0))
	w.Away(1)
	sendQueue(w, 3, protocol.Timing{})
	short := w.VenueTrade(xams, "ada", "bob", "BUND", 1, 10)
	settleAndWant(t, w, []protocol.Obligation{short}, "q", "q", "q")
	w.Away(4)
	story.Want(t, "where its tries begin", w.Stakes().FirstTry, 4)
	w.Settle()
	wantOwed(t, w, council.Span{First: 4, Last: 4})
}

func TestATradeThatMetNoOutageWaitsForNothing(t *testing.T) {
	w := story.New(t, carry(0))
	w.Away(1)
	w.Settle()
	o := w.Trade("ada", "bob", "GILT", 1, 10)
	w.Settle()
	wantStates(t, w, outcome.Rejected, o)
}

// The trade was meant for the second cycle, and was saved just before the first one's overdue cut.
func TestATradeThatIsSavedBeforeAnOverdueCutKeepsItsTime(t *testing.T) {
	w := story.New(t, versionThree, carry(0))
	w.Away(2)
	w.Trade("ada", "bob", "GILT", 1, 10)
	w.Settle()
	wantOwed(t, w, council.Span{First: 2, Last: 2})
}

func TestWhatAnOutagePushesPastTheLastCutStillCounts(t *testing.T) {
	w := exchange(t, versionThree, carry(1))
	held, sale := w.DatedTrade(mayHold, "ada", "bob", "GILT", 1, 10), w.Trade("ada", "cyd", "GILT", 5, 50)
	w.Modify(held, buyer, hold)
	w.Settle()
	w.Away(3)
	w.Settle()
	w.Modify(held, buyer, protocol.Conditions{})
	cover := w.Trade("cyd", "bob", "GILT", 5, 50)
	wantOwed(t, w, council.Span{First: 3, Last: 3})
	w.Settle()
	wantStates(t, w, outcome.Settled, held, sale, cover)
}

func TestWordOfAnOutageStopsAnAttemptThatIsUnderWay(t *testing.T) {
	w := story.New(t, versionThree, carry(0))
	o := w.Trade("ada", "bob", "GILT", 1, 10)
	w.Cut()
	w.Exchange()
	w.Away(1)
	w.Run()
	wantAttempts(t, w, 1, "shortfall", "outage")
	_, stale := w.Council.Owed()

	// The next cut makes the cycle late, and so it rejects nothing and need not wait.
	w.Settle()
	story.Want(t, "settled", w.Council.Settled(), uint64(2))
	wantStates(t, w, outcome.Carried, o)
	w.Settle()
	w.Block(protocol.Council, w.Entry(machine.Bulletin{Claim: stale}))
	wantOwed(t, w, council.Span{First: 1, Last: 1})
}

func TestAMissedLastCycleWaitsForFundingAndKeepsItsDay(t *testing.T) {
	w := story.New(t, fourADay)
	w.Deposit("bob", "GILT", 2)
	timing := protocol.Timing{LastDay: w.Today()}
	funded, unfunded := w.DatedTrade(timing, "ada", "bob", "GILT", 1, 10), w.DatedTrade(timing, "cyd", "bob", "GILT", 1, 10)
	last := w.Net.FirstCycleFrom(1, timing.LastDay.AddDays(1)) - 1
	w.Away(last + 3)
	cutMore(w, last+2)
	w.Run()
	wantOwed(t, w, council.Span{First: last, Last: last})
	w.Deposit("ada", cash, 10)
	w.Settle()
	wantOwed(t, w, council.Span{First: last, Last: last})
	w.MakeUp()
	w.Run()
	story.Want(t, "the funded one", w.Status(funded), outcome.Status{State: outcome.Settled, Cycle: last})
	story.Want(t, "the other", []any{w.Status(unfunded).Reason, w.Status(unfunded).Cycle}, []any{protocol.Shortfall, last})
}

// The total of 40 lets a late cycle spare 20 of one member's trades.
func TestALateCycleWithoutPlacesWaitsForFunding(t *testing.T) {
	w := story.New(t, carry(1), func(g *protocol.Genesis) { g.ObligationTotal = 40 })
	w.Deposit("bob", "GILT", 1000)
	var trades []protocol.Obligation
	for cycle := range uint64(6) {
		for range 5 {
			trades = append(trades, w.Trade("eve", "bob", "GILT", 1, 10))
		}
		w.Away(cycle + 1)
		w.Cut()
	}
	w.Run()
	wantOwed(t, w, council.Span{First: 6, Last: 7})
	w.Deposit("eve", cash, 300)
	w.MakeUp()
	w.Run()
	wantStates(t, w, outcome.Settled, trades...)
}

// The network is so slow that its late cycles count, and each has a trade on its last try.
func TestABacklogThatHasHadItsTimeAbortsNothing(t *testing.T) {
	w := story.New(t, versionThree, carry(0))
	for range 30 {
		w.Trade("ada", "bob", "GILT", 1, 10)
		w.Cut()
	}
	w.Away(31)
	_, length := w.Council.Served()
	w.Block(protocol.Council, w.Entry(machine.Bulletin{Claim: council.ServedClaim(24, length)}), w.Entry(machine.Bulletin{Claim: council.ServedClaim(28, length/2)}))
	for !w.Quiet() {
		w.Cut()
		w.Exchange()
	}
	wantAttempts(t, w, 23, "shortfall", "commit")
	story.Want(t, "what that cycle rejects", w.Council.Cycle(23).Rejected, uint64(1))
	wantOwed(t, w, council.Span{First: 25, Last: 25})
}

func TestEarlierVersionsTakeNoWordOfAnOutage(t *testing.T) {
	w := story.New(t, carry(0), versionTwo)
	o := w.Trade("ada", "bob", "GILT", 1, 10)
	w.Away(1)
	w.Settle()
	wantStates(t, w, outcome.Rejected, o)
}

// awayAtTheEndOfADay opens tomorrow's last cycle but one. An outage covers that and the last.
func awayAtTheEndOfADay(t *testing.T, edits ...func(*protocol.Genesis)) *story.World {
	w := roomForOne(t, append(edits, fourADay)...)
	for w.Net.Day(w.Council.Closed()+3) <= tomorrow {
		w.Settle()
	}
	w.Away(w.Council.Closed() + 2)
	return w
}

// Without the outage, Bob would have delivered in the first cycle, and the second trade would have had the room in the day's last.
func TestAShortTradeThatAnOutageSparesCostsNoOtherItsLastDay(t *testing.T) {
	w := awayAtTheEndOfADay(t)
	w.VenueTrade(xams, "ada", "bob", "BUND", 1, 10)
	w.Cut()
	second := sendQueue(w, 1, until(tomorrow))[0]
	w.Settle()
	w.Deposit("bob", "BUND", 1)
	makeUpAll(w)
	story.Want(t, "the second trade", w.Status(second).State, outcome.Settled)
}

// The first cut is held into the third cycle's time, in which the trade is sent.
func TestATradeThatIsSavedLongAfterItsCutOffHasItsOwnCyclesTries(t *testing.T) {
	w := story.New(t, versionThree, carry(3))
	w.Away(3)
	w.Trade("ada", "bob", "GILT", 1, 10)
	for range 4 {
		w.Settle()
	}
	wantOwed(t, w, council.Span{First: 3, Last: 6})
}

// countsOf settles the cycles that are cut, and returns what each counted for.
func countsOf(w *story.World) (counts []uint64) {
	for cycle := w.Council.Settled() + 1; cycle <= w.Council.Closed(); cycle++ {
		counts = append(counts, w.Council.Absence().Counts(cycle))
		for w.Council.Settled() < cycle {
			w.Exchange()
		}
	}
	return counts
}

func TestEachDisturbedCycleCountsOnceAndAsEarlyAsItsRowsCame(t *testing.T) {
	w := story.New(t)
	w.Away(6)
	cutMore(w, 5)
	w.Away(8)
	cutMore(w, 3)
	story.Want(t, "after two outages of the council", countsOf(w), []uint64{6, 0, 0, 0, 0, 2, 0, 0})

	w = story.New(t)
	for cycle := range uint64(4) {
		w.Away(cycle + 1)
		w.Cut()
	}
	story.Want(t, "after one of a ledger", countsOf(w), []uint64{1, 1, 1, 1})
}

func TestNoWordIsTakenOfTheServiceSinceACycleThatHasNotOpened(t *testing.T) {
	w := story.New(t)
	w.Away(9)
	_, length := w.Council.Served()
	w.Block(protocol.Council, w.Entry(machine.Bulletin{Claim: council.ServedClaim(8, length)}))
	since, _ := w.Council.Served()
	story.Want(t, "the cycle since which the service has been there", since, 0)
}
