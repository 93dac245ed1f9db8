package netting

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

func (m market) latest() Request {
	request := m.priced()
	request.Bounded = true
	request.Fairer = true
	return request
}

func TestARefitKeepsEveryPromise(t *testing.T) {
	all := maps.Clone(ways)
	all["searched in part"] = Limits{Contested: 20 * thriftDivisor, Waits: 1 << 24}
	for name, limits := range all {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			m := markets.Draw(t, "market")
			then := m.earlier(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "changes"), 0)), len(m.due), 3)
			first, book, request := then.open(limits), m.open(limits), m.latest()
			whole, last := book.Fit(request), first.ChoiceOf(new(first.Fit(then.latest())))
			request.Last = last
			fit := book.Fit(request)
			m.checkFair(t, book, fit)
			if len(whole.Excluded) == 0 && len(fit.Excluded) > 0 {
				t.Fatal("all fit together, and some are left out")
			}
			var err error
			request.Last, err = wire.Parse(last.Append(nil), ReadChoice)
			if err != nil || !reflect.DeepEqual(book.Fit(request), fit) {
				t.Fatalf("the refit differs after a restart: %v", err)
			}
		}))
	}
}

// contestedBook is to its limits as one of 4 million is to the defaults.
func contestedBook() (market, Limits) {
	m := drawMarket(64_000, 50)
	m.carried = len(m.due) / 4 * 3
	return m, Limits{Crowded: 1 << 16, Contested: 6 << 14, Waits: 1 << 18, Exchanges: maxExchangeSteps / 64}
}

func TestARefitCostsAPartOfAFitAndKeepsItsValue(t *testing.T) {
	m, limits := contestedBook()
	book := m.open(limits)
	first := book.Fit(m.latest())
	m.held[protocol.AccountOf(7, protocol.Cash)] /= 2
	m.held[protocol.AccountOf(8, protocol.Cash)] /= 2
	request := m.latest()
	afresh := book.Fit(request)
	request.Last = book.ChoiceOf(&first)
	fit := book.Fit(request)
	m.check(t, book, fit)
	if !book.Costly(uint64(first.Steps)) || fit.Steps > afresh.Steps/3 || fit.Lost.Capped()-afresh.Lost.Capped() > book.Value().Capped()/200 || len(fit.Spenders) > len(afresh.Spenders) {
		t.Errorf("a refit takes %d steps, loses %v and names %v; a fresh fit %d, %v and %v", fit.Steps, fit.Lost, fit.Spenders, afresh.Steps, afresh.Lost, afresh.Spenders)
	}
}

func TestARefitSettlesARingThatADepositFreesBesideAHostilePair(t *testing.T) {
	m := market{held: map[protocol.Account]int64{}}
	for i := range 4000 {
		m.due = append(m.due, Obligation{Buyer: protocol.Member(i % 2), Seller: protocol.Member(1 - i%2), Security: 1, Quantity: int64(1000 + i), Cash: int64(1000 + i)})
	}
	m.due = append(m.due, Obligation{Buyer: 2, Seller: 3, Security: 2, Quantity: 1, Cash: 100}, Obligation{Buyer: 3, Seller: 2, Security: 2, Quantity: 1, Cash: 101})
	book, request := m.open(Limits{Contested: 6000, Waits: 1 << 24}), m.latest()
	first := book.Fit(request)
	m.held[protocol.AccountOf(3, protocol.Cash)] = 1
	request = m.latest()
	request.Last = book.ChoiceOf(&first)
	inRing := func(s Shortfall) bool { return s.Index >= 4000 }
	if !slices.ContainsFunc(first.Excluded, inRing) || slices.ContainsFunc(book.Fit(request).Excluded, inRing) {
		t.Error("the ring settles without the deposit, or not with it")
	}
}
