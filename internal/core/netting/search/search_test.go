package search

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"korvane.example/korvane/internal/lab/sim/hostilebook"
)

const (
	// searchRows is the size of the books that a search compares. The best of each climb is netted again at confirmRows.
	searchRows, confirmRows = 2000, 60_000
	// turnsPerStep is the most turns of loops that a step may stand for.
	turnsPerStep = 2 * looksPerStep
)

// loopTurns counts every turn of every loop, in the copy of the package that TestStepsCountEveryLoop compiles.
var loopTurns atomic.Int64

// deepAndPriced stands, in net and climb, for the Deep effort of version 2.
const deepAndPriced = Quick + 1

// A bill is what one book cost.
type bill struct{ rows, steps, budget, turns int64 }

// net fits a pattern under both rules, holds it to the budget, and returns the cost of the dearer rule.
// In a book of an odd length, the older half is carried.
func net(t *testing.T, p hostilebook.Pattern, rows int, effort Effort) (cost bill) {
	t.Helper()
	m, _ := market{}.beside(p, hostilebook.Strangers(0, 1), rows, false)
	m.effort = effort
	if effort == deepAndPriced {
		m.effort = Deep
		m.priced = true
	}
	m.marks = slices.Repeat([]Mark{Carried}, len(m.due)%2*len(m.due)/2)
	book := Open(m.due)
	for _, rule := range []Rule{ByMember, ByObligation} {
		before := loopTurns.Load()
		fit := book.Fit(m.request(rule))
		cost = bill{rows: int64(len(m.due)), steps: fit.Steps, budget: m.budget(book), turns: loopTurns.Load() - before}
		if fit.Panic != "" || cost.steps > cost.budget || cost.turns > turnsPerStep*(cost.steps+100) {
			t.Fatalf("under rule %d this cost %+v:\n%#v\n%s", rule, cost, p, fit.Panic)
		}
	}
	return cost
}

func randomAmount(r *rand.Rand) int64 {
	switch r.IntN(12) {
	case 0:
		return 1 << r.IntN(63)
	case 1:
		return 1 + r.Int64N(5000)
	case 2:
		return 1 + r.Int64N(100)
	}
	return 1 + r.Int64N(8)
}

func randomKind(r *rand.Rand, parties int) hostilebook.Kind {
	buyer := r.IntN(parties)
	return hostilebook.Kind{
		Buyer: buyer, Seller: (buyer + 1 + r.IntN(parties-1)) % parties, Security: 1 + r.IntN(1+r.IntN(hostilebook.Securities)),
		Quantity: randomAmount(r), Cash: randomAmount(r), Block: r.IntN(hostilebook.Blocks),
		Copies: []int{0, 0, 1, 1, 1, 2, 3, 9}[r.IntN(8)], Spread: []int64{0, 0, 0, 2, 7, 1000}[r.IntN(6)],
	}
}

// mutate returns a pattern with one small change.
func mutate(r *rand.Rand, p hostilebook.Pattern, parties int) hostilebook.Pattern {
	p.Kinds = slices.Clone(p.Kinds)
	other := randomKind(r, parties)
	if len(p.Kinds) < 3 {
		p.Kinds = append(p.Kinds, other)
		return p
	}
	i := r.IntN(len(p.Kinds))
	switch kind := &p.Kinds[i]; r.IntN(11) {
	case 0:
		p.Kinds = append(p.Kinds[:min(len(p.Kinds), 11)], other)
	case 1:
		p.Kinds = slices.Delete(p.Kinds, i, i+1)
	case 2:
		*kind = other
	case 3:
		kind.Quantity = other.Quantity
	case 4:
		kind.Cash = other.Cash
	case 5:
		kind.Block = other.Block
	case 6:
		kind.Copies = other.Copies
	case 7:
		kind.Spread = other.Spread
	default:
		p.Funds[r.IntN(parties)][r.IntN(1+hostilebook.Securities)] = randomAmount(r) - 1
	}
	return p
}

// FuzzBudget lets Go's fuzzer guide the mutations. Each byte seeds one.
func FuzzBudget(f *testing.F) {
	for known := range hostilebook.All {
		f.Add(uint8(known), uint16(5000), []byte{})
		f.Add(uint8(known), uint16(300), []byte("a few changes"))
	}
	f.Fuzz(func(t *testing.T, known uint8, rows uint16, changes []byte) {
		p := hostilebook.All[int(known)%len(hostilebook.All)]
		for i, change := range changes {
			p = mutate(rand.New(rand.NewPCG(uint64(change), uint64(i))), p, 2+int(change)%(hostilebook.Parties-1))
		}
		net(t, p, int(rows), Quick)
		net(t, p, int(rows), Deep)
		m, _ := market{}.beside(p, strangers, int(rows), false)
		m.checkHostile(t, ByObligation, m.fit(ByObligation))
		m.checkHostile(t, ByObligation, m.byPrices().fit(ByObligation))
		m.effort = Quick
		m.checkHostile(t, ByObligation, m.fit(ByObligation))
	})
}
