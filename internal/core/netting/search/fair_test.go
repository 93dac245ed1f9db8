package search

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"korvane.example/korvane/internal/lab/sim/hostilebook"
	"korvane.example/korvane/protocol"
)

// unfairness tries every exchange that fairness speaks of, and describes the first that would leave no account short.
func (m market) unfairness(out map[int]bool) string {
	levels := map[protocol.Account]Sum{}
	for a, amount := range m.funds {
		levels[a] = SumOf(amount)
	}
	kept := map[protocol.Account][]int{} // by the account debited
	for j, o := range m.due {
		for _, l := range movements(o) {
			if !out[j] {
				levels[l.Account] = levels[l.Account].Plus(l.Amount)
			}
			if !out[j] && l.Amount < 0 {
				kept[l.Account] = append(kept[l.Account], j)
			}
		}
	}
	harmless := func(i, j int) bool {
		in, gone := movements(m.due[i]), movements(m.due[j])
		for _, l := range [...]protocol.Leg{in[0], in[1], gone[2], gone[3]} {
			level := levels[l.Account]
			for k := range in {
				if in[k].Account == l.Account {
					level = level.Plus(in[k].Amount)
				}
				if gone[k].Account == l.Account {
					level = level.Plus(-gone[k].Amount)
				}
			}
			if level.Negative() {
				return false
			}
		}
		return true
	}
	for i, o := range m.due {
		var mark Mark
		if i < len(m.marks) {
			mark = m.marks[i]
		}
		for _, j := range kept[protocol.AccountOf(o.Seller, o.Security)] {
			if out[i] && j > i && (mark&AheadForSeller != 0 || m.due[j].Quantity == o.Quantity) && harmless(i, j) {
				return fmt.Sprintf("delivery %d %+v could take the place of %d %+v", i, o, j, m.due[j])
			}
		}
		if !out[i] || mark&AheadForBuyer == 0 {
			continue
		}
		for _, j := range kept[protocol.AccountOf(o.Buyer, protocol.Cash)] {
			if j > i && harmless(i, j) {
				return fmt.Sprintf("payment %d %+v could take the place of %d %+v", i, o, j, m.due[j])
			}
		}
	}
	return ""
}

func (m market) wantFair(t failer) {
	t.Helper()
	fit := m.fit(ByObligation)
	m.check(t, ByObligation, fit)
	if problem := m.unfairness(excluded(fit)); problem != "" {
		t.Fatalf("%s", problem)
	}
}

func TestAnOlderDeliveryOfTheSameQuantityGoesFirst(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := markets(rapid.SampledFrom([]int{8, 40, 400}).Draw(t, "most")).Draw(t, "market")
		for i := range m.due {
			m.due[i].Quantity = m.due[rapid.IntRange(0, min(i, 3)).Draw(t, "like")].Quantity
		}
		m.wantFair(t)
	})
}

func TestACarriedObligationTakesThePlaceOfANewerDebit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := markets(rapid.SampledFrom([]int{8, 40, 400}).Draw(t, "most")).Draw(t, "market")
		mark := rapid.SampledFrom([]Mark{Carried, Carried, Carried, AheadForBuyer, AheadForSeller, 0})
		m.marks = rapid.SliceOfN(mark, len(m.due)/2, len(m.due)).Draw(t, "marks")
		m.wantFair(t)
	})
}

// The steps suffice for full cycles, of which a third is carried.
func TestFullCyclesAreFair(t *testing.T) {
	for _, shape := range shapes {
		t.Run(shape.name, func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(3, 0))
			m := shape.short(r, tier{members: 600, securities: 3000, obligations: 20_000, skew: 1.3, lots: true}.trades(r))
			m.effort = Quick
			m.marks = slices.Repeat([]Mark{Carried}, len(m.due)/3)
			m.wantFair(t)
		})
	}
}

// Most of what a dealer without cash has bought is carried. Its exchanges take many rounds, of which the later ones must be cheap.
func TestADealersBacklogIsFairInFewSteps(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 0))
	m := dealerWithout(r, tier{members: 600, securities: 3000, obligations: 30_000, skew: 1.3, lots: true}.trades(r), true).quickly()
	unmarked := m.fit(ByObligation)
	m.marks = slices.Repeat([]Mark{Carried}, len(m.due)*3/4)
	m.wantFair(t)
	if extra := (m.fit(ByObligation).Steps - unmarked.Steps) / int64(len(m.due)); extra > 8 {
		t.Errorf("the marks cost %d steps for each obligation", extra)
	}
}

// crowdedMarket has a few members with little of anything, and most of its obligations are carried.
func crowdedMarket(seed uint64, most int) market {
	r := rand.New(rand.NewPCG(seed, 5))
	members, securities := 3+r.IntN(8), 1+r.IntN(4)
	due := make([]Obligation, 100+r.IntN(most-100))
	for i := range due {
		buyer, quantity := r.IntN(members), 1+r.Int64N(1+r.Int64N(1+r.Int64N(200)))
		due[i] = Obligation{
			Buyer: protocol.Member(buyer), Seller: protocol.Member((buyer + 1 + r.IntN(members-1)) % members),
			Security: protocol.Asset(1 + r.IntN(securities)), Quantity: quantity, Cash: quantity * (90 + r.Int64N(20)),
		}
	}
	m := fund(due, r.Int64N(90), 0).quickly()
	m.marks = slices.Repeat([]Mark{Carried}, len(due)*2/3)
	return m
}

// Exchanges here free funds that several obligations compete for. With seeds 392 and 2196, one
// of those loses its turn and then fits again, though none of its accounts has risen on balance.
func TestWhatTheExchangesMakeRoomForIsPutBack(t *testing.T) {
	for seed := range uint64(2500) {
		crowdedMarket(seed, 400).wantFair(t)
	}
}

func TestALaterSaleAtAHigherPriceDoesNotJumpTheQueue(t *testing.T) {
	const seller, first, friend = 0, 1, 2
	m := market{
		due: []Obligation{
			{Buyer: first, Seller: seller, Security: 1, Quantity: 100, Cash: 9_000},
			{Buyer: friend, Seller: seller, Security: 1, Quantity: 100, Cash: 9_900},
		},
		funds: map[protocol.Account]int64{
			protocol.AccountOf(seller, 1): 100, protocol.AccountOf(first, protocol.Cash): 9_000, protocol.AccountOf(friend, protocol.Cash): 9_900,
		},
	}
	if out := excluded(m.fit(ByObligation)); out[0] || !out[1] {
		t.Errorf("left out %v, want only the later sale", out)
	}
	// With another quantity it wins once, and then the first sale is carried and goes ahead.
	m.due[1].Quantity = 99
	if out := excluded(m.fit(ByObligation)); !out[0] || out[1] {
		t.Errorf("left out %v, want only the less valuable sale", out)
	}
	m.marks = []Mark{Carried}
	if out := excluded(m.fit(ByObligation)); out[0] || !out[1] {
		t.Errorf("left out %v, want the carried sale kept", out)
	}
}

// Beside several of these markets the strangers spend all the steps that the accounts share, before any cash account has had a turn.
func TestStrangersCannotSpendAnotherAccountsExchanges(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 0))
	small := tier{members: 600, securities: 3000, obligations: 3000, skew: 1.3, lots: true}
	markets := map[string]market{"a dealer's backlog": dealerWithout(r, small.trades(r), true), "crowded": crowdedMarket(392, 400)}
	for _, shape := range shapes {
		markets[shape.name] = shape.short(r, small.trades(r))
	}
	for name, honest := range markets {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			honest.marks = slices.Repeat([]Mark{Carried}, len(honest.due)*2/3)
			m, _ := honest.beside(hostilebook.EndlessDeliveries, strangers, 6000, false)
			m.marks = honest.marks
			fit := m.quickly().fit(ByObligation)
			m.quickly().checkHostile(t, ByObligation, fit)
			if problem := honest.unfairness(excluded(fit)); problem != "" {
				t.Error(problem)
			}
			if len(fit.Spenders) > 0 && fit.Spenders[0] < strangers.Members[0] {
				t.Errorf("the spenders are %v, and should all be strangers", fit.Spenders)
			}
		})
	}
}

func TestAnExchangeIsMissedOnlyIfASpenderIsNamed(t *testing.T) {
	m, _ := market{}.beside(hostilebook.EndlessDeliveries, strangers, 6000, false)
	fit := m.fit(ByObligation)
	if m.unfairness(excluded(fit)) == "" {
		t.Fatal("no exchange was missed, so the book tests nothing")
	}
	if len(fit.Spenders) == 0 {
		t.Error("an exchange was missed, and the budget is not said to bind")
	}
}
