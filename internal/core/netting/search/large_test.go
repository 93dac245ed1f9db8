package search

import (
	"math"
	"math/rand/v2"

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
