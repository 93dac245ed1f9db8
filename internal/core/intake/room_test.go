package intake_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

func twiceADay(g *protocol.Genesis) { g.CycleMS = (12 * time.Hour).Milliseconds() }

func dated(w *story.World, timing protocol.Timing, buyer, seller string, count int) (trades []protocol.Obligation) {
	for range count {
		trades = append(trades, w.NewDatedTrade(timing, buyer, seller, "GILT", 1, 1))
	}
	return trades
}

// miss closes the open cycle, and so many more, with one cut.
func miss(w *story.World, cycles uint64) {
	w.Block(protocol.Council, w.ClockVote(protocol.Cut, w.Council.Closed()+1+cycles))
}

func TestADatedTradeWithoutAPlaceIsPutOffAndNeverRejected(t *testing.T) {
	w := story.New(t, twiceADay, func(g *protocol.Genesis) { g.DatedLimit, g.FailDays = 3, 0 })
	soon, later := protocol.Timing{SettlementDate: w.Today().AddDays(1)}, protocol.Timing{LastDay: w.Today().AddDays(4)}
	first, others := dated(w, soon, "ada", "bob", 3), dated(w, later, "ada", "cyd", 4)
	story.Want(t, "the answers", reasonsOf(w.Submit(append(first, others[0])...)), "[   OBLIGATION_LIMIT]")
	before := w.Shards[0].Snapshot()
	restart(t, w)
	story.Want(t, "that a restart changes nothing", bytes.Equal(w.Shards[0].Snapshot(), before), true)
	story.Want(t, "the limit is noticed", w.Shards[0].LimitReached(), true)
	story.Want(t, "the headroom", w.Shards[0].Headroom(&others[0]), [2]int64{0, 3})
	story.Want(t, "a retry, and a trade without dates", reasonsOf(w.Submit(first[0], w.NewTrade("ada", "bob", "GILT", 1, 1))), "[ ]")
	w.Settle()
	story.Want(t, "in the next cycle", reasonsOf(w.Submit(others[0])), "[OBLIGATION_LIMIT]")

	cancellation := w.Obligation(first[0].Cancellation())
	overtaking := w.Obligation(others[3].Cancellation())
	story.Want(t, "after cancellations, of which one frees a place", reasonsOf(w.Submit(overtaking, cancellation, cancellation, others[0], others[1])), "[    OBLIGATION_LIMIT]")
	w.SettleUntil(soon.SettlementDate.AddDays(1))
	story.Want(t, "once the last day is over", reasonsOf(w.Submit(others[1:3]...)), "[ ]")
	w.Settle()
	for _, o := range others[:3] {
		story.Want(t, "a trade that was acknowledged", w.Status(o).State, outcome.Carried)
	}
}

// Of a total of 40, twenty are common. The five members' portions are four, until Ada's weight is six of ten.
func TestPlacesAreKeptForMembersByTheirWeights(t *testing.T) {
	w := mandated(t, func(g *protocol.Genesis) { g.DatedTotal = 40 })
	timing := protocol.Timing{SettlementDate: cast.Today.AddDays(2)}
	saved := func(buyer, seller string) int {
		return countOf(w.Submit(dated(w, timing, buyer, seller, 30)...), protocol.OK)
	}
	story.Want(t, "the league's", saved("cyd", "dee"), 20)
	story.Want(t, "Ada's, with a counterparty that has no portion left", saved("ada", "dee"), 4)
	w.Enact(protocol.SetWeight{Member: "ada", Weight: 6})
	restart(t, w)
	story.Want(t, "Ada's, by her new weight", saved("ada", "dee"), 8)
	story.Want(t, "Bob's", saved("bob", "dee"), 2)

	var bundled []protocol.Obligation
	for range 21 {
		o := w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 1)
		o.Timing = timing
		bundled = append(bundled, o)
	}
	story.Want(t, "a venue's that are put off", countOf(w.SubmitBundle(bundled...), protocol.VenueLimit), 1)
}

func TestATradeFromBeforeTheSwitchFreesNoPlace(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Version, g.DatedLimit = protocol.FirstVersion, 2 })
	trades := dated(w, protocol.Timing{SettlementDate: cast.Today.AddDays(2)}, "ada", "bob", 4)
	w.Submit(trades[0])
	w.Enact(w.Net.SwitchTo(2))
	story.Want(t, "the answers", reasonsOf(w.Submit(trades[1], trades[2], w.Obligation(trades[0].Cancellation()), trades[3])), "[   OBLIGATION_LIMIT]")
}

// Of a total of 1,600, 800 are common, and 600 are for those who leave four times their own count.
func TestALeagueLeavesRoomForAMemberThatComesLater(t *testing.T) {
	w := story.New(t, cast.WithSize(200, 1), func(g *protocol.Genesis) { g.ObligationTotal = 1600 })
	saved := func(buyer, count int) int {
		var rows []protocol.Obligation
		for range count {
			rows = append(rows, w.NewTrade(w.Net.Members[buyer].Name, w.Net.Members[buyer+1].Name, w.Net.Securities[0], 1, 1))
		}
		return countOf(w.Submit(rows...), protocol.OK)
	}
	story.Want(t, "what each pair in turn saves", []int{saved(0, 900), saved(2, 200), saved(4, 200)}, []int{800, 120, 96})
}

func TestMissedCyclesHandOnTheirRoomUntilItIsUsedOrLapses(t *testing.T) {
	for version, want := range map[int][]int{protocol.FirstVersion: {2, 2, 2, 2}, protocol.Version: {12, 2, 8, 2}} {
		w := story.New(t, func(g *protocol.Genesis) { g.Version, g.ObligationLimit = version, 2 })
		var saved []int
		flood := func() {
			restart(t, w)
			saved = append(saved, countOf(w.Submit(between(w, "ada", "bob", 20)...), protocol.OK))
			w.Cut()
		}
		miss(w, 5)
		flood()
		flood()
		miss(w, 5)
		w.Cut()
		w.Cut()
		flood()
		for range 10 {
			w.Cut() // A quiet cycle is not a missed one.
		}
		flood()
		story.Want(t, "what two members save", saved, want)
	}
}

// The common half is 4, for the members and again for the venues, and 64 can be handed on.
func TestMembersAndVenuesShareWhatIsHandedOn(t *testing.T) {
	w := mandated(t, func(g *protocol.Genesis) { g.ObligationTotal = 8 })
	w.Give(w.NextMandate("ada", xams, protocol.NoLimit, 0), w.NextMandate("bob", xams, protocol.NoLimit, protocol.NoLimit))
	miss(w, 1000)
	story.Want(t, "the members'", countOf(w.Submit(slices.Concat(between(w, "ada", "bob", 22), between(w, "cyd", "dee", 22))...), protocol.OK), 44)
	var bundled []protocol.Obligation
	for range 50 {
		bundled = append(bundled, w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 1))
	}
	story.Want(t, "the venue's", countOf(w.SubmitBundle(bundled...), protocol.OK), 28)
	story.Want(t, "more of the members'", countOf(w.Submit(between(w, "ada", "bob", 9)...), protocol.OK), 0)
	w.Cut()
	story.Want(t, "the members' in the next cycle", countOf(w.Submit(between(w, "ada", "bob", 9)...), protocol.OK), 4)
}

// The venue sends four trades in each cycle, under a mandate that has room for ten.
func TestAVenuesQueueIsNotRejectedAfterAnOutageOfTheCouncil(t *testing.T) {
	w := allowing(t)
	w.Deposit("ada", protocol.CashName, 1_000_000)
	w.Deposit("bob", "GILT", 1000)
	var all, queue []protocol.Obligation
	trade := func(cycles int) {
		for range 4 * cycles {
			all = append(all, w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 100))
			queue = append(queue, all[len(all)-1])
		}
	}
	miss(w, 6)
	trade(6)
	for range 10 {
		trade(1)
		restart(t, w)
		queue = queue[countOf(w.SubmitBundle(slices.Clone(queue)...), protocol.OK):]
		w.Settle()
	}
	story.Want(t, "the queue", len(queue), 0)
	for _, o := range all {
		story.Want(t, "a trade", w.Status(o).State, outcome.Settled)
	}
	w.Settle()
	trade(3)
	story.Want(t, "what is saved once the queue is gone", countOf(w.SubmitBundle(queue...), protocol.OK), 12)
}

func TestALeagueOfEqualWeightsLeavesOthersTheRoomOfMissedCycles(t *testing.T) {
	saved := func(missed uint64, league ...[2]string) int {
		w := story.New(t, func(g *protocol.Genesis) { g.ObligationTotal = 80 })
		miss(w, missed)
		for _, pair := range league {
			w.Submit(between(w, pair[0], pair[1], 500)...)
		}
		return countOf(w.Submit(between(w, "ada", "bob", 80)...), protocol.OK)
	}
	story.Want(t, "those that are saved without it", saved(10), 80)
	league := [][2]string{{"cyd", "dee"}, {"eve", "bob"}}
	story.Want(t, "Ada's trades that are saved beside the league", saved(10, league...), 80)
	t.Run("after a long outage", func(t *testing.T) {
		knownbug.Expect(t, "league-takes-the-room", `beside the league`, func(t *testing.T) {
			story.Want(t, "Ada's trades that are saved beside the league", saved(20, league...), 80)
		})
	})
}

// The league goes first in every cycle. A book has room for what one outage hands on, so the spare waits until the league's first trades have had their tries.
func TestTheSpareOfALongOutageIsHandedOnOnceABookCanHoldIt(t *testing.T) {
	for carry := range 4 {
		w := story.New(t, func(g *protocol.Genesis) { g.ObligationTotal, g.CarryCycles = 80, carry })
		miss(w, 20)
		var all []int
		queue := 80
		for range carry + 3 {
			league := countOf(w.Submit(slices.Concat(between(w, "cyd", "dee", 500), between(w, "eve", "bob", 500))...), protocol.OK)
			own := countOf(w.Submit(between(w, "ada", "bob", max(1, queue))...), protocol.OK)
			all, queue = append(all, league+own), max(0, queue-own)
			w.Cut()
			restart(t, w)
			if book := all[max(0, len(all)-carry-1):]; int64(sumOf(book)) > int64(carry+1)*w.Net.ObligationTotal+w.Net.CatchUpTotal() {
				t.Errorf("with %d carries, the cycles have %v", carry, all)
			}
		}
		story.Want(t, "what is left of Ada's queue", queue, 0)
	}
}

func sumOf(counts []int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

// Eight missed cycles leave a spare of 1,600, and a fortieth of a quarter of that is 10.
func TestNoLeagueTakesAMembersPortionOfTheSpare(t *testing.T) {
	w := story.New(t, cast.WithSize(40, 1), func(g *protocol.Genesis) { g.ObligationTotal = 400 })
	miss(w, 8)
	var saved []int
	for buyer := 0; buyer < 40; buyer += 2 {
		var rows []protocol.Obligation
		for range 300 {
			rows = append(rows, w.NewTrade(w.Net.Members[buyer].Name, w.Net.Members[buyer+1].Name, w.Net.Securities[0], 1, 1))
		}
		saved = append(saved, countOf(w.Submit(rows...), protocol.OK))
	}
	if slices.Min(saved) != 10 || int64(sumOf(saved)) > w.Net.ObligationTotal+w.Net.CatchUpTotal() {
		t.Errorf("the pairs in turn save %v", saved)
	}
}
