package search

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"korvane.example/korvane/protocol"
)

// A tier is the size of a generated market.
type tier struct {
	members, securities, obligations int
	skew                             float64 // the Zipf exponent of members and securities
	lots                             bool    // round lots with a long tail, rather than 1 to 1,000 units
}

var (
	evenTier = tier{600, 3000, 40_000, 1.43, false}
	lotsTier = tier{600, 3000, 40_000, 1.3, true}
)

func zipf(r *rand.Rand, n int, skew float64) func() int {
	cumulative, total := make([]float64, n), 0.0
	for i := range cumulative {
		total += math.Pow(float64(i+1), -skew)
		cumulative[i] = total
	}
	return func() int { return sort.SearchFloat64s(cumulative, r.Float64()*total) }
}

// trades draws a cycle in which member 0 is the largest dealer.
func (s tier) trades(r *rand.Rand) []Obligation {
	member, security := zipf(r, s.members, s.skew), zipf(r, s.securities, s.skew)
	due := make([]Obligation, s.obligations)
	for i := range due {
		buyer, seller, asset := member(), member(), 1+security()
		for seller == buyer {
			seller = member()
		}
		quantity, price := 1+r.Int64N(1000), 9000+r.Int64N(2000)
		if s.lots {
			quantity = 100 * int64(1+math.Exp(2+1.3*r.NormFloat64()))
			price = 8000 + int64(asset*7919%4000) + r.Int64N(100)
		}
		due[i] = Obligation{protocol.Member(buyer), protocol.Member(seller), protocol.Asset(asset), quantity, quantity * price}
	}
	return due
}

// fund gives each account a percentage of its net need, and a percentage of
// the gap between that need and its gross outflow.
func fund(due []Obligation, ofNeed, ofGap int64) market {
	book, m := Open(due), market{due: due, funds: map[protocol.Account]int64{}}
	legs, _ := book.Whole()
	for _, l := range legs {
		if l.Amount < 0 {
			m.funds[l.Account] = -l.Amount
		}
	}
	for _, l := range book.Outflows() {
		need := m.funds[l.Account]
		m.funds[l.Account] = need*ofNeed/100 + (l.Amount-need)*ofGap/100
	}
	return m
}

// fails funds all but a random 3% of the trades, whose sellers lack the bonds.
func fails(r *rand.Rand, due []Obligation, ofGap int64) market {
	m := fund(due, 100, ofGap)
	legs, _ := Open(due).Whole()
	need, failed := map[protocol.Account]int64{}, map[protocol.Account]int64{}
	for _, l := range legs {
		need[l.Account] = -l.Amount
	}
	for n := 0; n < len(due)*3/100; {
		o := due[r.IntN(len(due))]
		if a := protocol.AccountOf(o.Seller, o.Security); failed[a] < need[a] {
			failed[a] += o.Quantity
			m.funds[a] = max(0, need[a]-failed[a])
			n++
		}
	}
	return m
}

// dealerWithout takes the largest dealer's cash, or else its bonds. Its trades
// are first turned so that it is mostly a buyer, or else a seller.
func dealerWithout(r *rand.Rand, due []Obligation, cash bool) market {
	for i := range due {
		if o := &due[i]; (cash && o.Seller == 0 || !cash && o.Buyer == 0) && r.IntN(4) == 0 {
			o.Buyer, o.Seller = o.Seller, o.Buyer
		}
	}
	m := fund(due, 100, 20)
	for a := range m.funds {
		if a.Member() == 0 && cash == (a.Asset() == protocol.Cash) {
			m.funds[a] = 0
		}
	}
	return m
}

// cascade adds a chain of 70 members, each selling on what it buys from the
// last. The first has nothing to deliver.
func cascade(r *rand.Rand, due []Obligation) market {
	const waves, security = 70, 3001
	due = slices.Clone(due)
	for k := range protocol.Member(waves) {
		due[r.IntN(len(due)/waves)*waves+int(k)] = Obligation{101 + k, 100 + k, security, 500, 5_000_000}
	}
	m := fund(due, 100, 100)
	for k := range protocol.Member(waves) {
		m.funds[protocol.AccountOf(100+k, security)] = 0
	}
	return m
}

// shapes are the ways in which a generated market is short.
var shapes = []struct {
	name  string
	short func(*rand.Rand, []Obligation) market
}{
	{"funded", func(_ *rand.Rand, due []Obligation) market { return fund(due, 100, 0) }},
	{"fails", func(r *rand.Rand, due []Obligation) market { return fails(r, due, 100) }},
	{"fails-lean", func(r *rand.Rand, due []Obligation) market { return fails(r, due, 10) }},
	{"fails-bare", func(r *rand.Rand, due []Obligation) market { return fails(r, due, 0) }},
	{"cascade", cascade},
	{"dealer-cash", func(r *rand.Rand, due []Obligation) market { return dealerWithout(r, due, true) }},
	{"dealer-bonds", func(r *rand.Rand, due []Obligation) market { return dealerWithout(r, due, false) }},
	{"ninety", func(_ *rand.Rand, due []Obligation) market { return fund(due, 90, 0) }},
}

func generate(s tier, short func(*rand.Rand, []Obligation) market, seed uint64) market {
	r := rand.New(rand.NewPCG(seed, 0))
	return short(r, s.trades(r))
}

func (m market) percentKept(fit Fit) float64 {
	var all, lost float64
	for _, o := range m.due {
		all += float64(o.Cash)
	}
	for _, s := range fit.Excluded {
		lost += float64(m.due[s.Index].Cash)
	}
	return 100 - 100*lost/all
}
