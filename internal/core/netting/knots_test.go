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
func ringMarket(dice *rand.Rand, rows, members, securities, missing int, cashPercent int64) market {
	m, net := market{held: map[protocol.Account]int64{}}, levels{}
	for len(m.due) < rows {
		o := Obligation{Security: protocol.Asset(1 + dice.IntN(securities)), Quantity: 1 + dice.Int64N(1+dice.Int64N(40))}
		first := protocol.Member(dice.IntN(1 + dice.IntN(1+dice.IntN(members))))
		o.Buyer = first
		for left := 2 + dice.IntN(6); left > 0; left-- {
			o.Seller = o.Buyer
			o.Buyer = protocol.Member(dice.IntN(1 + dice.IntN(1+dice.IntN(members))))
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
			m := ringMarket(d, 2+d.IntN(700), 3+d.IntN(30), 1+d.IntN(4), 2+d.IntN(30), []int64{0, 90, 100, 1e5}[d.IntN(4)])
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

// Such small lots suit the search best, so here it still settles 0.7 points more.
func TestOpenRingsTakeFewStepsAndLoseLittleMore(t *testing.T) {
	m := ringMarket(rand.New(rand.NewPCG(1, 0)), 20_000, 200, 8, 10, 1e8)
	m.struck = []uint32{7, 5000}
	for _, small := range []int{1000, DefaultLimits().Small} {
		limits := DefaultLimits()
		limits.Small = small
		book, request := m.open(limits), m.request(ByObligation)
		request.Priced, request.Fairer, request.Bounded, request.Effort = true, true, true, search.Deep
		before := book.Fit(request)
		request.Prompt = true
		now := book.Fit(request)
		m.checkFair(t, book, now)
		if now.Steps > before.Steps/3 || before.Lost.Plus(book.Value().Capped()/100).Less(now.Lost) || len(now.Spenders) > 0 || now.Unsearched {
			t.Errorf("version 4 loses %v in %d steps, and version 3 loses %v in %d", now.Lost, now.Steps, before.Lost, before.Steps)
		}
	}
}
