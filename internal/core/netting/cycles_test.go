package netting

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/protocol"
)

var (
	seedCount = flag.Uint64("seeds", 60, "how many markets TestManyCyclesOfCarriedObligations plays")
	firstSeed = flag.Uint64("from", 1, "the seed of the first")
)

// A season is a market over several cycles. What one cycle leaves out is carried into the next, which starts from its balances.
type season struct {
	*rand.Rand
	members, securities int
	amount              func() int64
	limits              Limits
}

func oneOf[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

func newSeason(seed uint64) season {
	dice := rand.New(rand.NewPCG(seed, 0))
	return season{
		Rand: dice, members: oneOf(dice, 2, 3, 5, 12, 40, 150), securities: oneOf(dice, 1, 2, 5, 40),
		amount: oneOf(dice,
			func() int64 { return 1 + dice.Int64N(4) },
			func() int64 { return 1 + dice.Int64N(1000) },
			func() int64 { return 1 + int64(math.Exp(2+1.5*dice.NormFloat64())) },
			func() int64 { return 1 + dice.Int64N(math.MaxInt64>>(20*dice.IntN(4))) },
		),
		limits: oneOf(dice, whole, whole, whole, ways["searched"], ways["crowded"], ways["unsearched"], Limits{Contested: 1 << dice.IntN(10)}, Limits{Small: 300, Contested: 200, Waits: 1 << 24}),
	}
}

// next returns the market of a cycle that begins with some carried obligations.
func (s season) next(carried []Obligation, held map[protocol.Account]int64) market {
	m := market{due: carried, carried: len(carried), held: held}
	priced, funded := s.IntN(2) == 0, s.IntN(12)
	for range s.IntN(oneOf(s.Rand, 20, 100, 400, 1500)) {
		buyer := min(s.IntN(s.members), s.IntN(s.members))
		o := Obligation{
			Buyer: protocol.Member(buyer), Seller: protocol.Member((buyer + 1 + s.IntN(s.members-1)) % s.members),
			Security: protocol.Asset(1 + s.IntN(s.securities)), Quantity: s.amount(), Cash: s.amount(),
		}
		if priced && o.Quantity < 1<<40 {
			o.Cash = o.Quantity * (95 + s.Int64N(10))
		}
		m.due = append(m.due, o)
		for _, p := range postings(o) {
			if p.Amount < 0 && s.IntN(40) < funded {
				held[p.Account] = search.SumOf(held[p.Account]).Plus(-p.Amount).Capped()
			}
		}
	}
	for position, struck := 0, oneOf(s.Rand, 0, 1, 10, 60); position < len(m.due); position++ {
		if s.IntN(100) < struck {
			m.struck = append(m.struck, uint32(position))
		}
	}
	return m
}

// openAsTheCouncilDoes strikes some obligations while the tally fills, as a mandate's limit does.
func (s season) openAsTheCouncilDoes(m market) Book {
	t := NewTally(s.limits, m.due[:m.carried])
	var over []uint32
	for list := range slices.Chunk(m.due[m.carried:], 1+s.IntN(200)) {
		for _, position := range m.struck {
			if int(position) >= t.Len() && int(position) < t.Len()+len(list) && position%3 > 0 {
				over = append(over, position)
			}
		}
		t.Add(list)
		t.StrikeEarly(over)
	}
	return t.Open(m.struck)
}

func TestManyCyclesOfCarriedObligations(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSeason(seed)
			var carried []Obligation
			held := map[protocol.Account]int64{}
			for cycle := range 6 {
				m := s.next(carried, held)
				request := m.request(ByObligation)
				if s.IntN(40) == 0 {
					request.Effort = search.Deep
				}
				book := s.openAsTheCouncilDoes(m)
				fit := book.Fit(request)
				end, _ := m.check(t, book, fit)
				if s.IntN(4) == 0 && !reflect.DeepEqual(fit, m.open(s.limits).Fit(request)) {
					t.Fatal("an authority that tallied other lists has another fit")
				}
				if cycle == int(seed%6) {
					m.checkFairToOthers(t, book, book.Fit(m.priced()))
				}
				carried = nil
				for _, short := range fit.Excluded {
					carried = append(carried, m.due[short.Index])
				}
				for account, level := range end {
					held[account] = level.Capped()
				}
			}
		})
	}
}
