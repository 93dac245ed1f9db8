package books

import (
	"testing"

	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

var small = size{rows: 8000, members: 150, securities: 600, cycles: 12}

func play(t *testing.T, name string, seed uint64, cycles int, clearer Clearer) Summary {
	t.Helper()
	market, err := small.markets(seed)[name]()
	if err != nil {
		t.Fatal(err)
	}
	sum := Play(market, cycles, func(book netting.Book, request netting.Request) netting.Fit {
		fit := clearer(book, request)
		for _, leg := range fit.Legs {
			if request.Funds.Of(leg.Account)+leg.Amount < 0 {
				t.Fatalf("account %x is left short", leg.Account)
			}
		}
		return fit
	}, nil).Summary()
	sum.Worst = 0
	return sum
}

func checkBesideGreedy(t *testing.T, seed uint64) {
	t.Helper()
	greedy, ours := play(t, "squeeze", seed, small.cycles, Greedy), play(t, "squeeze", seed, small.cycles, version3)
	t.Logf("the greedy clearer has %+v, and version 3 %+v", greedy, ours)
	if greedy.Rejected == 0 || ours.Rejected > greedy.Rejected || ours.End < greedy.End || ours.First < greedy.First || ours.Spenders > 0 {
		t.Error("want no more rejections, no less value and no spender")
	}
}

func TestAShortageThatEasesCostsNoMoreThanUnderTheGreedyClearer(t *testing.T) {
	t.Parallel()
	checkBesideGreedy(t, 1)
}

func TestTheWorstOfTwentyFourShortagesCostsNoMoreThanUnderTheGreedyClearer(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "netting-behind-greedy", `want no more rejections`, func(t *testing.T) { checkBesideGreedy(t, 21) })
}

func TestFourShortagesTogetherCostLessThanUnderTheGreedyClearer(t *testing.T) {
	t.Parallel()
	spared, gained := 0, 0.0
	for seed := uint64(1); seed <= 4; seed++ {
		greedy, ours := play(t, "squeeze", seed, small.cycles, Greedy), play(t, "squeeze", seed, small.cycles, version2)
		spared += greedy.Rejected - ours.Rejected
		gained += ours.End - greedy.End
		if ours.First < greedy.First || ours.Spenders > 0 {
			t.Errorf("seed %d: the greedy clearer has %+v, and version 2 %+v", seed, greedy, ours)
		}
	}
	if spared <= 0 || gained < 0 {
		t.Errorf("beside the greedy clearer, version 2 spares %d rejections and gains %.3f points", spared, gained)
	}
}

func TestOrdinaryBooksSettleAsInVersion1(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"brief", "auction", "short"} {
		if first, second, third := play(t, name, 1, 4, version1), play(t, name, 1, 4, version2), play(t, name, 1, 4, version3); first != second || first != third {
			t.Errorf("%s: version 1 has %+v, version 2 %+v, and version 3 %+v", name, first, second, third)
		}
	}
}

// spenders plays two cycles in which cash is a tenth of what is needed. The limits are to this book as the defaults are to one of tens of millions.
func spenders(t *testing.T, stepsEach int64, fairer bool) []protocol.Member {
	const rows = 30_000
	market, err := size{rows: rows, members: 600, securities: 100}.markets(1)["cash10"]()
	if err != nil {
		t.Fatal(err)
	}
	var carried []netting.Obligation
	var fit netting.Fit
	for cycle := range 2 {
		stream, funds := market(cycle, nil)
		request := netting.Request{Funds: funds, Priced: true, Fairer: fairer, FromDraft: true}
		tally := netting.NewTally(netting.Limits{Contested: rows / 5, Waits: netting.DefaultLimits().Waits, Exchanges: stepsEach * rows}, carried)
		stream.addTo(tally, 0, rows*9/10)
		tally.Draft(nil, request, 700)
		stream.addTo(tally, rows*9/10, rows)
		fit = tally.Open(nil).Fit(request)
		carried, _ = new(Cycle).carry(tally, fit.Excluded, nil)
	}
	return fit.Spenders
}

// A book of 7 million has 19 steps for each obligation, and one of 30 million has 4.
func TestHonestDealersAreNotNamedAsSpenders(t *testing.T) {
	t.Parallel()
	if before, now := spenders(t, 19, false), spenders(t, 19, true); len(before) == 0 || len(now) > 0 {
		t.Errorf("version 2 names %v, and version 3 %v", before, now)
	}
}

func TestHonestDealersAreNotNamedAsSpendersInTheLargestBooks(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "honest-members-named-spenders", `are named`, func(t *testing.T) {
		if named := spenders(t, 4, true); len(named) > 0 {
			t.Errorf("%v are named", named)
		}
	})
}
