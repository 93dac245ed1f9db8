package netting

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/protocol"
)

// ringMarket returns rings and chains through accounts that hold next to nothing. A link in missing is not there, and cash has a percentage of its need.
// The higher the skew, the more of the trades a few members have.
func ringMarket(dice *rand.Rand, skew, rows, members, securities, missing int, cashPercent int64) market {
	m, net := market{held: map[protocol.Account]int64{}}, levels{}
	member := func() protocol.Member {
		n := members
		for range skew {
			n = 1 + dice.IntN(n)
		}
		return protocol.Member(n - 1)
	}
	for len(m.due) < rows {
		o := Obligation{Security: protocol.Asset(1 + dice.IntN(securities)), Quantity: 1 + dice.Int64N(1+dice.Int64N(40))}
		first := member()
		o.Buyer = first
		for left := 2 + dice.IntN(6); left > 0; left-- {
			o.Seller = o.Buyer
			o.Buyer = member()
			if left == 1 {
				o.Buyer = first
			}
			o.Cash = o.Quantity * (100 + dice.Int64N(3))
			if o.Buyer == o.Seller {
				continue
			}
			net.post(o, 1)
			if dice.IntN(missing) > 0 {
				m.due = append(m.due, o)
			} else if dice.IntN(20) == 0 {
				m.held[debited(&o, delivery)] += o.Quantity
			}
		}
	}
	dice.Shuffle(len(m.due), func(i, j int) { m.due[i], m.due[j] = m.due[j], m.due[i] })
	for member := range protocol.Member(members) {
		cash := protocol.AccountOf(member, protocol.Cash)
		m.held[cash] = (max(0, -net[cash].Capped()) + 1 + 200*dice.Int64N(2)) * cashPercent / 100
	}
	return m
}

func TestKnotsKeepEveryPromise(t *testing.T) {
	for seed := *firstRepair; seed < *firstRepair+*repairs; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dice := func(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, stream)) }
			d := dice(0)
			m := ringMarket(d, 3, 2+d.IntN(700), 3+d.IntN(30), 1+d.IntN(4), 2+d.IntN(30), []int64{0, 90, 100, 1e5}[d.IntN(4)])
			m.carried = d.IntN(len(m.due)) * d.IntN(2)
			for position := range uint32(len(m.due)) {
				if d.IntN(60) == 0 {
					m.struck = append(m.struck, position)
				}
			}
			book, fit := m.repairedBy(dice(1), dice(2), nil, 4)
			m.checkFair(t, book, fit)
			if _, other := m.repairedBy(dice(1), dice(3), nil, 4); !reflect.DeepEqual(fit, other) {
				t.Error("two authorities' fits differ")
			}
		})
	}
}

func deepRequest(m market, prompt bool) Request {
	request := m.request(ByObligation)
	request.Priced, request.Fairer, request.Bounded, request.Effort, request.Prompt = true, true, true, search.Deep, prompt
	return request
}

// The knots alone lose 2.7 points more than version 3 in the flatter market, and 0.7 in the other.
func TestOpenRingsSettleNoLess(t *testing.T) {
	for _, skew := range []int{2, 3} {
		m := ringMarket(rand.New(rand.NewPCG(1, 0)), skew, 20_000, 200, 8, 10, 1e8)
		m.struck = []uint32{7, 5000}
		for _, small := range []int{1000, 30_000, DefaultLimits().Small} {
			t.Run(fmt.Sprintf("skew %d, small up to %d", skew, small), func(t *testing.T) {
				t.Parallel()
				limits := DefaultLimits()
				limits.Small = small
				book := m.open(limits)
				before, now := book.Fit(deepRequest(m, false)), book.Fit(deepRequest(m, true))
				m.checkFair(t, book, now)
				if before.Lost.Less(now.Lost) || len(now.Spenders) > 0 || now.Unsearched {
					t.Errorf("version 4 loses %v and names %v, and version 3 loses %v", now.Lost, now.Spenders, before.Lost)
				}
			})
		}
	}
}

// The half point is of the rings' own value, and is beside the better of two searches: of the whole book, and of the rings alone.
func TestOpenRingsInAnOrdinaryMarketTakeFewStepsAndLoseUnderHalfAPointMore(t *testing.T) {
	m := ringMarket(rand.New(rand.NewPCG(1, 0)), 3, 20_000, 200, 8, 10, 1e8)
	rings := m.open(DefaultLimits())
	searched := rings.Fit(deepRequest(m, false))
	for range 40_000 {
		m.due = append(m.due, Obligation{Buyer: 200, Seller: 201, Security: 9, Quantity: 10, Cash: 1000})
	}
	m.held[protocol.AccountOf(200, protocol.Cash)] = 40_000 * 1000
	m.held[protocol.AccountOf(201, 9)] = 40_000 * 10
	for _, small := range []int{1000, 100_000} {
		limits := DefaultLimits()
		limits.Small = small
		book := m.open(limits)
		before, now := book.Fit(deepRequest(m, false)), book.Fit(deepRequest(m, true))
		m.checkFair(t, book, now)
		least := min(before.Lost.Capped(), searched.Lost.Capped())
		if now.Steps > before.Steps/4 || now.Steps > searched.Steps/3 || now.Lost.Capped() > least+rings.Value().Capped()/200 || len(now.Spenders) > 0 || now.Unsearched {
			t.Errorf("version 4 loses %v in %d steps, version 3 %v in %d, and its search of the rings alone %v in %d",
				now.Lost, now.Steps, before.Lost, before.Steps, searched.Lost, searched.Steps)
		}
	}
}

func TestNoKnotIsUntiedWhereMembersLackMuchCash(t *testing.T) {
	for _, cashPercent := range []int64{0, 1e8} {
		m := ringMarket(rand.New(rand.NewPCG(1, 0)), 1, 2000, 200, 8, 10, cashPercent)
		f := newFitting(m.open(Limits{}).large, deepRequest(m, true))
		short, _ := f.stand()
		if knots := f.findKnots(short, nil, f.length); (len(knots) > 0) != (cashPercent > 0) {
			t.Errorf("with %d%% of the cash that is needed, %d knots are untied", cashPercent, len(knots))
		}
	}
}
