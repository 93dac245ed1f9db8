package council

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// TestTheFullestBookOfTheDefaultRulesFitsItsHost shows that the estimate is true.
func TestTheDefaultRulesKeepTheCouncilWithinEightGigabytes(t *testing.T) {
	const host, sidesAndCaches = 8e9, 1.7e9
	net := defaultNetwork()
	if need := WorstMemory(net); need > host-sidesAndCaches {
		t.Errorf("with a book of %d, the council needs %.1f GB at the worst", fullestBook(net), float64(need)/1e9)
	}
}

// These are the totals and the hosts of docs/operators/CAPACITY.md, under "What the rules allow".
func TestTheHostsThatTheManualGivesForLargerTotalsHoldThem(t *testing.T) {
	const sidesAndCaches = 1.7e9
	for _, tier := range []struct{ obligations, book, host int64 }{{4e6, 13e6, 16e9}, {6e6, 13e6, 20e9}, {60e6, 60e6, 160e9}} {
		net := cast.New(cast.WithSize(600, 1), defaultRules, func(g *protocol.Genesis) { g.ObligationTotal, g.BookTotal = tier.obligations, tier.book }).Net
		if need := WorstMemory(net); need > tier.host-sidesAndCaches {
			t.Errorf("with %+v, the council needs %.1f GB at the worst", tier, float64(need)/1e9)
		}
	}
}

// docs/operators/CAPACITY.md gives the tier of 10,000 a second the same host.
func TestTheNextTiersTotalsFitItsHost(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "large-tiers-outgrow-hosts", `GB at the worst`, func(t *testing.T) {
		net := cast.New(cast.WithSize(600, 1), defaultRules, func(g *protocol.Genesis) { g.ObligationTotal = 6_000_000 }).Net
		if need := WorstMemory(net); need > 8e9 {
			t.Errorf("with a book of %d, the council needs %.1f GB at the worst", fullestBook(net), float64(need)/1e9)
		}
	})
}

// BenchmarkSlowestBooks times every hostile book at this size, and at the smaller ones that take longest.
const measuredPairBook = 13_200_000

func TestTwoMembersCannotHaveALargerBookThanTheHostileOnesThatAreMeasured(t *testing.T) {
	g := protocol.DefaultGenesis("defaults")
	if book := int64(g.CarryCycles+1)*g.ObligationLimit + min(g.DatedLimit, g.BookLimit()); book > measuredPairBook {
		t.Errorf("two members can have %d obligations due in one cycle", book)
	}
}

// A step has never taken less than 20 ns in a book of millions. BenchmarkSlowestBooks has the times of the books that are known.
func TestNettingsBudgetHoldsTheFullestBookToItsCycle(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "large-books-net-for-minutes", `three attempts may take`, func(t *testing.T) {
		net := defaultNetwork()
		if longest := 3 * time.Duration(search.Budget(int(fullestBook(net)), 0)) * 20; longest.Milliseconds() > net.CycleMS {
			t.Errorf("three attempts may take %v", longest.Round(time.Minute))
		}
	})
}

func defaultNetwork() *protocol.Network {
	return cast.New(cast.WithSize(600, 1), cast.WithVenues, defaultRules).Net
}

func defaultRules(g *protocol.Genesis) {
	cast.DefaultLimits(g)
	defaults := protocol.DefaultGenesis("")
	g.CycleMS = defaults.CycleMS
	g.CarryCycles = defaults.CarryCycles
}
