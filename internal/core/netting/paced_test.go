//go:build long

package netting

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/sim/hostilebook"
	"korvane.example/korvane/protocol"
)

// Version 3 takes 351 million steps for this book.
func TestAHostilePairsMillionsHaveAFixedMostOfSteps(t *testing.T) {
	t.Parallel()
	const firstHostile = 600
	m, cast := drawMarket(5000, 90), hostilebook.Strangers(firstHostile, 3002)
	pattern := hostilebook.All[slices.IndexFunc(hostilebook.All, func(p hostilebook.Pattern) bool { return p.Name == "absurd-seesaw" })]
	for _, row := range pattern.Rows(cast, 2_200_000) {
		m.due = append(m.due, Obligation(row))
	}
	for _, l := range pattern.Holdings(cast) {
		m.held[l.Account] = l.Amount
	}
	book := m.open(DefaultLimits())
	fit := book.Fit(deepRequest(m, true))
	m.checkFairToOthers(t, book, fit)
	if fit.Steps > 250e6 || fit.Unsearched || len(fit.Spenders) > 0 && fit.Spenders[0] < firstHostile {
		t.Errorf("it takes %d steps, and names %v", fit.Steps, fit.Spenders)
	}
}

// Member 0 has more urgent failures than are looked at. Members 2 and 4 have more purchases than are listed, and an urgent one that fails.
// Only the oldest of 2's could give way to that, and none of 4's. Member 6 has a place to claim like any other.
func TestWhoeverMayBeOwedAnUrgentPlaceThatWasNotLookedForIsNamed(t *testing.T) {
	t.Parallel()
	m := market{held: map[protocol.Account]int64{}}
	var urgent []Urgency
	buy := func(buyer protocol.Member, security protocol.Asset, cash int64, count int, marked bool) {
		for range count {
			if marked {
				urgent = append(urgent, Urgency{Position: uint32(len(m.due)), By: protocol.BuyerParty})
			} else {
				m.held[protocol.AccountOf(buyer, protocol.Cash)] += cash
			}
			m.due = append(m.due, Obligation{Buyer: buyer, Seller: buyer + 1, Security: security, Quantity: 1, Cash: cash})
			if security == 1 {
				m.held[protocol.AccountOf(buyer+1, security)]++
			}
		}
	}
	buy(0, 2, 1, pacedClaimants+1, true)
	buy(2, 1, 10, 1, false)
	buy(2, 1, 1, pacedSeats/4, false)
	buy(4, 1, 1, pacedSeats/4+1, false)
	buy(4, 2, 1, 1, true)
	buy(2, 1, 5, 1, true)
	buy(6, 1, 10, 1, false)
	buy(6, 1, 5, 1, true)
	book, request := m.open(DefaultLimits()).WithUrgent(urgent), deepRequest(m, true)
	var first Fit // It leaves out just the urgent ones.
	kept := levels{}
	for position, o := range m.due {
		if _, marked := slices.BinarySearchFunc(urgent, position, func(u Urgency, p int) int { return int(u.Position) - p }); !marked {
			kept.post(o, 1)
			continue
		}
		first.Lost = first.Lost.Plus(o.Cash)
		first.Excluded = append(first.Excluded, Shortfall{Index: position, Account: debited(&o, payment), ShortfallAmount: o.Cash})
	}
	for account, level := range kept {
		first.Legs = append(first.Legs, protocol.Leg{Account: account, Amount: level.Capped()})
	}
	slices.SortFunc(first.Legs, func(a, b protocol.Leg) int { return compareLeg(a, b.Account) })
	fit := book.favourUrgent(first, request, false)
	if last := fit.Excluded[len(fit.Excluded)-1]; last.Index != len(m.due)-2 || !slices.Equal(fit.Spenders, []protocol.Member{0, 2}) {
		t.Errorf("the last that is left out is %+v, and %v are named", last, fit.Spenders)
	}
}
