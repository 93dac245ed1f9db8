package netting

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/protocol"
)

// The test stands in for a bug in an earlier stage.
func TestAnObligationLeftOutForNoReasonStopsNothing(t *testing.T) {
	m := market{
		due:  []Obligation{{Buyer: 0, Seller: 1, Security: 1, Quantity: 1, Cash: 1}},
		held: map[protocol.Account]int64{protocol.AccountOf(0, protocol.Cash): 1, protocol.AccountOf(1, 1): 1},
	}
	b := m.open(Limits{}).large
	f := &fitting{largeBook: b, Request: m.request(ByObligation), out: slices.Clone(b.struck), spent: make([]bool, b.members())}
	f.stand()
	var e entry
	f.load(0, &e)
	f.leaveOut(&e)
	if shortfalls, _ := f.blame(f.lackingAccount); !slices.Equal(shortfalls, []Shortfall{{Index: 0}}) {
		t.Errorf("the shortfalls are %+v, and nobody should be blamed", shortfalls)
	}
}

// The test stands in for a bug that has left out a purchase, and so the sale that depends on it.
func TestAnObligationLeftOutForNoReasonIsPutBack(t *testing.T) {
	m := market{
		due: []Obligation{
			{Buyer: 2, Seller: 0, Security: 1, Quantity: 1, Cash: 1},
			{Buyer: 0, Seller: 1, Security: 1, Quantity: 1, Cash: 1},
			{Buyer: 0, Seller: 1, Security: 2, Quantity: 1, Cash: 9},
		},
		held: map[protocol.Account]int64{protocol.AccountOf(0, protocol.Cash): 1, protocol.AccountOf(2, protocol.Cash): 1, protocol.AccountOf(1, 1): 1},
	}
	for _, limits := range []Limits{whole, {}} {
		book := m.open(limits)
		fit := book.putBackTheForgotten(Fit{
			Excluded: []Shortfall{{Index: 0, Account: protocol.AccountOf(0, 1), ShortfallAmount: 1}, {Index: 1}, {Index: 2, Account: protocol.AccountOf(1, 2), ShortfallAmount: 1}},
			Lost:     search.SumOf(11),
			Wanting:  []protocol.Account{protocol.AccountOf(0, 1), protocol.AccountOf(1, 2)},
		}, m.request(ByObligation).Funds)
		if !fit.Mended || len(fit.Excluded) != 1 {
			t.Fatalf("the fit is %+v, and only the last obligation should be left out", fit)
		}
		fit.Mended = false
		m.checkFair(t, book, fit)
	}
}

func TestAFitWithoutTheSearchKeepsEveryPromise(t *testing.T) {
	same := func(t failer, m market, _ uint64) []protocol.Member {
		request := m.request(ByObligation)
		request.WithoutSearch = true
		small, large := m.open(whole), m.open(ways["crowded"])
		fit := small.Fit(request)
		m.checkFairToOthers(t, small, fit)
		if !slices.Equal(fit.Excluded, large.Fit(request).Excluded) {
			t.Fatalf("a small book and a large one leave out different obligations")
		}
		return fit.Spenders
	}
	forMarkets(t, same)
	if spenders := same(t, drawMarket(20_000, 50), 0); len(spenders) > 0 {
		t.Errorf("members %v spent their share of the budget", spenders)
	}
}
