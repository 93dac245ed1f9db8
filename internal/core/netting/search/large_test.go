package search

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"testing"

	"korvane.example/korvane/protocol"
)

// hostile draws a book that is large enough for the lanes and the sweep. Member 0 buys
// half of it and is poor. The seed chooses how crowded it is, and how absurd its amounts.
func hostile(seed uint64) market {
	r := rand.New(rand.NewPCG(seed, 1))
	members, securities := []int{2, 5, 300}[seed%3], []int{40, 1, 2, 3000}[seed%4]
	amount := func() int64 {
		switch absurd := []int{1, 3, 5000, 2, 50}[seed%5]; {
		case r.IntN(absurd) != 0:
			return 1 + r.Int64N(12)
		case r.IntN(2) == 0:
			return math.MaxInt64 - r.Int64N(3)
		}
		return 1 + r.Int64N(math.MaxInt64)>>r.IntN(63)
	}
	m := market{funds: map[protocol.Account]int64{}}
	for range largeBook + 1 + r.IntN(leastShare) {
		buyer := r.IntN(members) * r.IntN(2)
		seller := (buyer + 1 + r.IntN(members-1)) % members
		o := Obligation{protocol.Member(buyer), protocol.Member(seller), protocol.Asset(1 + r.IntN(securities)), amount(), amount()}
		if buyer == 0 && seed%2 == 0 {
			o.Cash = 1 + r.Int64N(1<<(45-seed%3*20)) // A dealer is swept only if no few purchases dwarf the rest.
		}
		if seller == 0 && seed%2 == 0 {
			o.Cash = 1 + r.Int64N(4)
		}
		m.due = append(m.due, o)
		for _, p := range movements(o) {
			if p.Amount < 0 && r.IntN(8) != 0 && (p.Account != 0 || r.IntN(8) == 0) {
				m.funds[p.Account] = cappedAdd(m.funds[p.Account], -p.Amount)
			}
		}
	}
	return m
}

// Authorities differ in their cores, and in the chunks in which the obligations came to them.
func TestALargeHostileBookFitsAlikeHoweverItIsDivided(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := hostile(seed)
			runtime.GOMAXPROCS(1)
			fit := m.fit(ByObligation)
			m.check(t, ByObligation, fit)

			runtime.GOMAXPROCS(3 + int(seed%5))
			var lists [][]Obligation
			for r, rest := rand.New(rand.NewPCG(seed, 2)), m.due; len(rest) > 0; {
				n := min(len(rest), r.IntN(3)*r.IntN(20_000))
				lists, rest = append(lists, rest[:n]), rest[n:]
			}
			if again := Open(lists...).fitFunds(ByObligation, func(a protocol.Account) int64 { return m.funds[a] }); !reflect.DeepEqual(fit, again) {
				t.Fatal("the fit depends on the cores, or on how the obligations were divided")
			}
		})
	}
}

func TestALargeBookWithAmountsOfZero(t *testing.T) {
	for _, seed := range []uint64{2, 7} {
		m := hostile(seed).byPrices()
		for i := 1; i < len(m.due); i += 5 {
			m.due[i-1].Cash = 0
			m.due[i].Quantity = 0
		}
		m.checkHostile(t, ByObligation, m.fit(ByObligation))
	}
}
