package search

import (
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"korvane.example/korvane/protocol"
)

// cliffTier is small, so that a deep search takes a fraction of a second.
var cliffTier = tier{members: 150, securities: 400, obligations: 8000, skew: 1.1, lots: true}

// scarceCash gives every member all its securities, and a percentage of the cash that it needs.
func scarceCash(percent int64) func(*rand.Rand, []Obligation) market {
	return func(_ *rand.Rand, due []Obligation) market {
		m, scarce := fund(due, 100, 100), fund(due, percent, 0)
		for a := range m.funds {
			if a.Asset() == protocol.Cash {
				m.funds[a] = scarce.funds[a]
			}
		}
		return m
	}
}

// backToBack passes a tenth of the trades through a broker who holds nothing and earns a cent on each.
// One securities account in ten has half of what it needs.
func backToBack(r *rand.Rand, trades []Obligation) market {
	const broker = 599
	var due []Obligation
	for _, o := range trades {
		if r.IntN(10) == 0 {
			bought := o
			bought.Buyer = broker
			bought.Cash--
			due = append(due, bought)
			o.Seller = broker
		}
		due = append(due, o)
	}
	m := fund(due, 110, 0)
	for _, l := range Open(due).Outflows() {
		if l.Account.Asset() != protocol.Cash && r.IntN(10) == 0 {
			m.funds[l.Account] /= 2
		}
	}
	return m
}

func (m market) valueOf(out map[int]bool) (value Sum) {
	for i := range out {
		value = value.Plus(m.due[i].Cash)
	}
	return value
}

// pointsBelowBound is the percentage of the value that a better choice might yet settle.
func (m market) pointsBelowBound(fit Fit) float64 {
	return (100 - m.percentKept(fit)) * (1 - float64(fit.LeastLost.Capped())/float64(fit.Lost.Capped()))
}

func (m market) quickly() market {
	m.effort = Quick
	return m
}

func TestTheDeepSearchCuresCliffs(t *testing.T) {
	for _, c := range []struct {
		name      string
		short     func(*rand.Rand, []Obligation) market
		mostBelow float64
	}{
		{name: "cash at 1%", short: scarceCash(1), mostBelow: 3},
		{name: "cash at 10%", short: scarceCash(10), mostBelow: 1},
		{name: "a broker", short: backToBack, mostBelow: 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			m := generate(cliffTier, c.short, 1)
			deep, quick := m.fit(ByObligation), m.quickly().fit(ByObligation)
			m.check(t, ByObligation, deep)
			t.Logf("quick keeps %.2f%%, and deep %.2f%%, %.2f points below its bound", m.percentKept(quick), m.percentKept(deep), m.pointsBelowBound(deep))
			if m.pointsBelowBound(deep) > c.mostBelow || m.percentKept(deep) < m.percentKept(quick)+1 {
				t.Errorf("want at most %.1f points below the bound, and a point more than quick", c.mostBelow)
			}
		})
	}
}

func TestOrdinaryBooksAreNotSearchedDeeply(t *testing.T) {
	for _, shape := range shapes {
		for _, size := range []tier{evenTier, lotsTier} {
			m := generate(size, shape.short, 1)
			if shape.name != "ninety" && !reflect.DeepEqual(m.fit(ByObligation), m.quickly().fit(ByObligation)) {
				t.Errorf("%s is searched deeply", shape.name)
			}
		}
	}
}

// A ring of members passes one security round twice, at huge prices that differ by a cent, and has no funds.
// That looks like value to win, but a few members count for too little to start the deep search.
func TestAFewMembersCannotStartTheDeepSearch(t *testing.T) {
	const first, security, huge = 700, 4000, maxAmount / 2
	for _, size := range []protocol.Member{2, 3, 6} {
		m := generate(lotsTier, func(r *rand.Rand, due []Obligation) market { return fails(r, due, 10) }, 1)
		for n := range 2 * size {
			m.due = append(m.due, Obligation{Seller: first + n%size, Buyer: first + (n+1)%size, Security: security, Quantity: 1, Cash: huge + int64(n%size)})
		}
		fit := m.fit(ByObligation)
		if m.pointsBelowBound(fit) < 5 {
			t.Errorf("%d members leave the bound only %.1f points away, so this tests nothing", size, m.pointsBelowBound(fit))
		}
		if !reflect.DeepEqual(fit, m.quickly().fit(ByObligation)) {
			t.Errorf("%d members have started the deep search", size)
		}
	}
}

func TestTheDeepSearchStopsOnceItStopsWinning(t *testing.T) {
	m := generate(lotsTier, scarceCash(10), 1)
	deep, quick := m.fit(ByObligation), m.quickly().fit(ByObligation)
	if deep.Steps == quick.Steps || deep.Steps > annealShare*int64(len(m.due)) {
		t.Errorf("the deep search took %d steps, and the quick one %d", deep.Steps, quick.Steps)
	}
}

func TestTheDeepSearchIsAlikeOnAnyCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	m := generate(cliffTier, backToBack, 2)
	m.marks = slices.Repeat([]Mark{Carried}, 1000)
	runtime.GOMAXPROCS(1)
	fit := m.fit(ByObligation)
	runtime.GOMAXPROCS(7)
	if !reflect.DeepEqual(fit, m.fit(ByObligation)) {
		t.Error("the fit depends on the cores")
	}
}

// The largest obligation is just within what a core takes, then just beyond, and then near 2^63.
func TestTheDeepSearchIsSafeAtAnyScale(t *testing.T) {
	small := generate(tier{members: 30, securities: 20, obligations: 1500, skew: 1.1}, scarceCash(5), 1)
	for _, largest := range []int64{maxAmount, 2 * maxAmount, math.MaxInt64} {
		m := market{due: slices.Clone(small.due), funds: map[protocol.Account]int64{}}
		const mostCash = 11_000_000
		for i := range m.due {
			m.due[i].Cash *= largest / mostCash
		}
		for a, amount := range small.funds {
			m.funds[a] = amount
			if a.Asset() == protocol.Cash {
				m.funds[a] = cappedMulDiv(amount, largest/mostCash, 1, math.MaxInt64)
			}
		}
		fit := m.fit(ByObligation)
		m.check(t, ByObligation, fit)
		if largest == maxAmount && m.pointsBelowBound(fit) > 1 {
			t.Errorf("it is %.2f points below its bound", m.pointsBelowBound(fit))
		}
	}
}

func TestALimitOnStepsStopsTheDeepSearch(t *testing.T) {
	m := generate(cliffTier, scarceCash(1), 1)
	request := m.request(ByObligation)
	request.Steps = 400 * int64(len(m.due))
	fit := Open(m.due).Fit(request)
	m.check(t, ByObligation, fit)
	if fit.Steps > request.Steps+100*int64(len(m.due)) {
		t.Errorf("it took %d steps, with a limit of %d", fit.Steps, request.Steps)
	}
}

func TestBothBoundsAreTrue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := markets(10).Draw(t, "market")
		least := m.valueOf(m.best())
		if floor := m.fit(ByMember).LeastLost; least.Less(floor) {
			t.Fatalf("the floor is %v, but a choice loses %v", floor, least)
		}
		book := Open(m.due)
		s := &solver{draft: &draft{Book: book}}
		var prices []int64
		for _, a := range book.accounts {
			s.held = append(s.held, SumOf(m.funds[a]))
			prices = append(prices, rapid.OneOf(rapid.Just[int64](0), rapid.Int64Range(0, 2*one), rapid.Int64Min(0)).Draw(t, "price"))
		}
		if bound := s.leastLostAt(prices, make([]bool, len(m.due))); least.Less(bound) {
			t.Fatalf("the prices give %v, but a choice loses %v", bound, least)
		}
	})
}

// BenchmarkCliffs shows what the deep search buys, and what it costs, in cycles of the brief's size.
func BenchmarkCliffs(b *testing.B) {
	for name, short := range map[string]func(*rand.Rand, []Obligation) market{"cash1": scarceCash(1), "cash10": scarceCash(10), "broker": backToBack} {
		m := generate(lotsTier, short, 1)
		for effort, m := range map[string]market{"deep": m, "quick": m.quickly()} {
			b.Run(name+"/"+effort, func(b *testing.B) {
				var fit Fit
				for b.Loop() {
					fit = m.fit(ByObligation)
				}
				b.ReportMetric(m.percentKept(fit), "%kept")
				b.ReportMetric(m.pointsBelowBound(fit), "points-below-bound")
			})
		}
	}
}
