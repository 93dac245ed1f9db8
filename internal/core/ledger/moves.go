package ledger

import (
	"cmp"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/protocol"
)

// manyLegs is where it begins to pay to wake other cores, or to sort by counting.
const manyLegs = 1 << 15

// legBytes is what a leg takes in memory.
const legBytes = 16

// eachMember calls work for every member, on all cores if there are many legs to see to.
func eachMember(members, legs int, work func(m protocol.Member)) {
	if legs >= manyLegs {
		parallel.Each(members, func(m int) { work(protocol.Member(m)) })
		return
	}
	for m := range protocol.Member(members) {
		work(m)
	}
}

// A spread is legs by member, and for each member by asset. It never changes once
// it is made. Working through one member's at a time keeps its accounts in the cache.
type spread [][]protocol.Leg

// spreadOut takes legs that are sorted by account.
func spreadOut(legs []protocol.Leg, members int) spread {
	sorted, ends := sortBy(legs, members, func(a protocol.Account) int { return int(a.Member()) })
	s, start := make(spread, members), 0
	for m, end := range ends {
		s[m] = sorted[start:end:end]
		start = end
	}
	return s
}

// sortBy is a stable sort by a key below limit. It also returns where each key's legs end.
func sortBy(legs []protocol.Leg, limit int, key func(protocol.Account) int) (sorted []protocol.Leg, ends []int) {
	sorted = make([]protocol.Leg, len(legs))
	starts := parallel.Group(len(legs), limit, func(i int) int { return key(legs[i].Account) }, func(i, at int) { sorted[at] = legs[i] })
	return sorted, starts[1:]
}

// of returns a member's legs. One who joined after the spread was made has none.
func (s spread) of(m protocol.Member) []protocol.Leg {
	if int(m) >= len(s) {
		return nil
	}
	return s[m]
}

func (s spread) amount(a protocol.Account) int64 {
	legs := s.of(a.Member())
	if i, ok := protocol.FindLeg(legs, a); ok {
		return legs[i].Amount
	}
	return 0
}

// byAccount undoes spreadOut.
func (s spread) byAccount() []protocol.Leg {
	t := tab{legs: slices.Concat(s...)}
	return t.sum()
}

func (s spread) count() (legs int) {
	for _, some := range s {
		legs += len(some)
	}
	return legs
}

// bytes is roughly what the spread takes in memory.
func (s spread) bytes() int { return legBytes*s.count() + 24*len(s) }

// gather makes a spread of about so many legs, given each member's.
func (b *books) gather(legs int, of func(protocol.Member) []protocol.Leg) spread {
	s := make(spread, len(b.portfolios))
	eachMember(len(s), legs, func(m protocol.Member) { s[m] = of(m) })
	return s
}

// A movement is a proposal's legs, as the sum of those that were staged and the rest. Every sum is in range.
type movement struct {
	staged, rest spread
	count        int // of the sums that are not zero
}

func (v movement) amount(a protocol.Account) int64 { return v.staged.amount(a) + v.rest.amount(a) }
func (v movement) bytes() int                      { return v.staged.bytes() + v.rest.bytes() }

// of returns a member's legs, which the caller must not modify.
func (v movement) of(m protocol.Member) []protocol.Leg {
	legs, _ := protocol.AddLegs(v.rest.of(m), v.staged.of(m))
	return legs
}

func byAccount(a, b protocol.Leg) int { return cmp.Compare(a.Account, b.Account) }

// A tab adds up movements on accounts. Noting one costs only an append.
type tab struct {
	legs   []protocol.Leg
	summed int // how many of them are sorted by account, each once and none zero
}

func (t *tab) add(leg protocol.Leg) {
	t.legs = append(t.legs, leg)
	if len(t.legs) >= 4*t.summed+manyLegs {
		t.sum()
	}
}

// sum returns each account's net movement, by account. The caller must not modify it.
func (t *tab) sum() []protocol.Leg {
	legs := t.legs
	if len(legs) == t.summed {
		return legs
	}
	if len(legs) < manyLegs {
		slices.SortFunc(legs, byAccount)
	} else {
		var members, assets int
		for _, leg := range legs {
			members = max(members, int(leg.Account.Member())+1)
			assets = max(assets, int(leg.Account.Asset())+1)
		}
		legs, _ = sortBy(legs, members, func(a protocol.Account) int { return int(a.Member()) })
		legs, _ = sortBy(legs, assets, func(a protocol.Account) int { return int(a.Asset()) })
	}
	sums := legs[:0]
	for _, leg := range legs {
		if last := len(sums) - 1; last >= 0 && sums[last].Account == leg.Account {
			sums[last].Amount += leg.Amount
		} else {
			sums = append(sums, leg)
		}
	}
	t.legs = slices.DeleteFunc(sums, func(leg protocol.Leg) bool { return leg.Amount == 0 })
	t.summed = len(t.legs)
	return t.legs
}
