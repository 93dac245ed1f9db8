package netting

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"korvane.example/korvane/protocol"
)

// Two members sign more than the search may be given, and have the funds for only one of those obligations.
func TestAFewMembersCannotTurnTheSearchOff(t *testing.T) {
	const buyer, seller, security, contested = 600, 601, 3001, 160_000
	limits := Limits{Contested: contested, Waits: 1 << 25}
	honest := drawMarket(5000, 90)
	m := honest
	m.due = slices.Concat(m.due, slices.Repeat([]Obligation{{Buyer: buyer, Seller: seller, Security: security, Quantity: 1, Cash: 1}}, contested+1))
	m.held = maps.Clone(m.held)
	m.held[protocol.AccountOf(buyer, protocol.Cash)] = 1
	m.held[protocol.AccountOf(seller, security)] = 1

	book := m.open(limits)
	fit := book.Fit(m.request(ByObligation))
	m.check(t, book, fit)
	alone := honest.open(limits)
	lostAlone := alone.Fit(honest.request(ByObligation)).Lost.Capped()
	if lost := fit.Lost.Capped() - contested; lost > lostAlone+alone.Value().Capped()/1000 {
		t.Errorf("the other members lose %d beside them, and %d alone", lost, lostAlone)
	}
}

// The limit is below what the peel opens, so the search has only the obligations of the quieter members.
func TestAPartlySearchedBookKeepsEveryPromise(t *testing.T) {
	m := drawMarket(20_000, 50)
	book := m.open(Limits{Contested: 10_000, Waits: 1 << 25})
	fit := book.Fit(m.request(ByObligation))
	m.checkFair(t, book, fit)
	for _, other := range []string{"searched", "unsearched"} {
		if m.open(ways[other]).Fit(m.request(ByObligation)).Lost == fit.Lost {
			t.Errorf("the book was fitted as if it were %s", other)
		}
	}
}

// Every member is quiet, and still too many obligations are opened, so the search has the most valuable.
func TestTheMostValuableOfTooManyAreSearched(t *testing.T) {
	const members, securities, contested = 400, 8, 8000
	dice, m := rand.New(rand.NewPCG(1, 0)), market{held: map[protocol.Account]int64{}}
	for range 30_000 {
		buyer, quantity := dice.IntN(members), int64(1+math.Exp(3+1.5*dice.NormFloat64()))
		m.due = append(m.due, Obligation{
			Buyer: protocol.Member(buyer), Seller: protocol.Member((buyer + 1 + dice.IntN(members-1)) % members),
			Security: protocol.Asset(1 + dice.IntN(securities)), Quantity: quantity, Cash: 100 * quantity,
		})
	}
	needs, _ := m.open(whole).Whole()
	for _, need := range needs {
		m.held[need.Account] = max(0, -need.Amount) * 9 / 10
	}
	book := m.open(Limits{Contested: contested, Waits: 1 << 25})
	fit := book.Fit(m.request(ByObligation))
	m.checkFair(t, book, fit)
	unsearched := m.open(ways["unsearched"]).Fit(m.request(ByObligation))
	if won := unsearched.Lost.Sub(fit.Lost).Capped(); won < book.Value().Capped()/100 {
		t.Errorf("the search has won %d of %d, which is less than a point", won, book.Value().Capped())
	}
}
