package netting

import (
	"maps"
	"math/rand/v2"
	"testing"

	"korvane.example/korvane/protocol"
)

// issueMarket has member 0 sell a new bond along chains of resellers, who hold none, to buyers who keep it. The first seller
// has a percentage of what it sells. If cash is tight, each reseller has just what it would need if all settled.
// A third of the rows are small and ordinary, or else the book would be searched too (doubt.go).
func issueMarket(rows int, heldPercent int64, tight bool) market {
	const resellers, keepers = 150, 40
	dice, m, net := rand.New(rand.NewPCG(1, 0)), market{held: map[protocol.Account]int64{}}, levels{}
	for len(m.due) < rows {
		o := Obligation{Security: 1, Quantity: 10 * (1 + dice.Int64N(1+dice.Int64N(12)))}
		for left := 4 + dice.IntN(12); left > 0; left-- {
			o.Seller = o.Buyer
			for o.Buyer == o.Seller {
				o.Buyer = protocol.Member(1 + dice.IntN(resellers))
			}
			if left == 1 {
				o.Buyer = protocol.Member(1 + resellers + dice.IntN(keepers))
			}
			o.Cash = o.Quantity * (9950 + dice.Int64N(100))
			m.due = append(m.due, o)
			net.post(o, 1)
		}
	}
	for range rows / 2 {
		m.due = append(m.due, Obligation{Buyer: 198, Seller: 199, Security: 3, Quantity: 1, Cash: 1000})
	}
	m.held[protocol.AccountOf(198, protocol.Cash)] = int64(rows) * 1000
	m.held[protocol.AccountOf(199, 3)] = int64(rows)
	dice.Shuffle(len(m.due), func(i, j int) { m.due[i], m.due[j] = m.due[j], m.due[i] })
	m.held[protocol.AccountOf(0, 1)] = -net[protocol.AccountOf(0, 1)].Capped() * heldPercent / 100
	for member := range protocol.Member(1 + resellers + keepers) {
		cash := protocol.AccountOf(member, protocol.Cash)
		m.held[cash] = 1 << 40
		if tight && member <= resellers {
			m.held[cash] = max(0, -net[cash].Capped())
		}
	}
	return m
}

// smallTo returns the default limits, but for which books are small and which knots are vast.
func smallTo(small int) Limits {
	limits := DefaultLimits()
	limits.Small = small
	return limits
}

func TestResellersThatLackAFewCentsDoNotUnravelAnIssue(t *testing.T) {
	t.Parallel()
	m := issueMarket(40_000, 98, true)
	book := m.open(smallTo(1000))
	before, now := book.Fit(deepRequest(m, false)), book.Fit(deepRequest(m, true))
	m.checkFair(t, book, now)
	if now.Steps > before.Steps/4 || before.Lost.Plus(book.Value().Capped()/2000).Less(now.Lost) || len(now.Spenders) > 0 || now.Unsearched {
		t.Errorf("version 4 loses %v in %d steps, and version 3 loses %v in %d", now.Lost, now.Steps, before.Lost, before.Steps)
	}
}

func TestAVastKnotIsChosenFromASample(t *testing.T) {
	t.Parallel()
	m := issueMarket(60_000, 90, false)
	book := m.open(smallTo(1000))
	f := newFitting(book.large, deepRequest(m, true))
	short, _ := f.stand()
	if knots := f.findKnots(short, nil, f.length); len(knots) != 1 || f.rowsOf(&knots[0]) > len(m.due)/6 {
		t.Errorf("%d knots are found, or too much of one is sampled", len(knots))
	}
	before, now := book.Fit(deepRequest(m, false)), book.Fit(deepRequest(m, true))
	m.checkFair(t, book, now)
	if before.Lost.Plus(book.Value().Capped()/2000).Less(now.Lost) || len(now.Spenders) > 0 || now.Unsearched {
		t.Errorf("version 4 loses %v, and version 3 %v", now.Lost, before.Lost)
	}
}

func TestARepairOfAVastKnotFollowsWhatHasChanged(t *testing.T) {
	t.Parallel()
	drafted := issueMarket(60_000, 90, false)
	repair := func(m market) Fit {
		tally := NewTally(smallTo(1000), nil)
		tally.Add(drafted.due)
		tally.Draft(nil, deepRequest(drafted, true), 200)
		tally.Add(m.due[len(drafted.due):])
		book, request := tally.Open(nil), deepRequest(m, true)
		request.FromDraft = true
		fit := book.Fit(request)
		m.checkFair(t, book, fit)
		return fit
	}
	unchanged := repair(drafted)

	oneMore := market{due: append(drafted.due[:len(drafted.due):len(drafted.due)], Obligation{Buyer: 160, Seller: 7, Security: 1, Quantity: 10, Cash: 100_000}), held: drafted.held}
	if fit := repair(oneMore); fit.Steps > int64(len(drafted.due))/10 || unchanged.Lost.Plus(1_000_000).Less(fit.Lost) {
		t.Errorf("one more sale costs %d steps, and the loss goes from %v to %v", fit.Steps, unchanged.Lost, fit.Lost)
	}

	// The last row is hopeless, so the book does not fit whole.
	funded := market{due: append(drafted.due[:len(drafted.due):len(drafted.due)], Obligation{Buyer: 160, Seller: 7, Security: 2, Quantity: 1, Cash: 1}), held: maps.Clone(drafted.held)}
	funded.held[protocol.AccountOf(0, 1)] *= 2
	if fit := repair(funded); len(fit.Excluded) != 1 {
		t.Errorf("after the first seller's deposit, %d obligations are left out", len(fit.Excluded))
	}
}
