package books

import (
	"testing"

	"korvane.example/korvane/internal/core/netting"
)

var small = size{rows: 8000, members: 150, securities: 600, cycles: 12}

func play(t *testing.T, name string, cycles int, clearer Clearer) Summary {
	t.Helper()
	market, err := small.markets(1)[name]()
	if err != nil {
		t.Fatal(err)
	}
	sum := Play(market, cycles, func(book netting.Book, funds netting.Funds) netting.Fit {
		fit := clearer(book, funds)
		for _, leg := range fit.Legs {
			if funds.Of(leg.Account)+leg.Amount < 0 {
				t.Fatalf("account %x is left short", leg.Account)
			}
		}
		return fit
	}).Summary()
	sum.Worst = 0
	return sum
}

func TestAShortageThatEasesCostsNoMoreThanUnderTheGreedyClearer(t *testing.T) {
	t.Parallel()
	greedy, ours := play(t, "squeeze", small.cycles, Greedy), play(t, "squeeze", small.cycles, version2)
	t.Logf("the greedy clearer has %+v, and version 2 %+v", greedy, ours)
	if greedy.Rejected == 0 || ours.Rejected > greedy.Rejected || ours.End < greedy.End || ours.First < greedy.First || ours.Spenders > 0 {
		t.Error("want no more rejections, no less value and no spender")
	}
}

func TestOrdinaryBooksSettleAsInVersion1(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"brief", "auction", "short"} {
		if first, second := play(t, name, 4, version1), play(t, name, 4, version2); first != second {
			t.Errorf("%s: version 1 has %+v, and version 2 %+v", name, first, second)
		}
	}
}
