package search

import (
	"math"
	"slices"
)

// wholesale is how many payments a member must be about to leave out, for it to pay to sweep the book.
const wholesale = 1024

// sweep does most of the auction's work for a dealer that lacks the cash for thousands
// of purchases. It finds how far back in age the lack reaches, and leaves out those
// purchases since then that nobody relies on. Going through them in the book's order,
// and not by age, is what makes it quick: that order is the one in memory.
func (s *solver) sweep(short []int32) {
	s.look(len(short))
	dealers := slices.DeleteFunc(slices.Clone(short), func(a int32) bool {
		return a >= s.members || len(s.debits(a)) < wholesale || !s.short(a) || len(s.narrow(a)) < len(s.debits(a))
	})
	if len(dealers) == 0 {
		return
	}
	since := make([]int32, s.members)
	for {
		for a := range since {
			since[a] = math.MaxInt32
		}
		s.look(len(since))
		reached := 0
		for _, a := range dealers {
			own := &s.standings[a]
			debits := s.debits(a)[own.nextDebit:]
			// The last of the lack is left to the auction, which chooses with more care.
			lack, n := -own.level, 0
			for lack -= lack / 32; n < len(debits); n++ {
				if i := debits[n]; !s.out[i] {
					lack -= s.entries[i].value()
					if lack <= 0 {
						break
					}
				}
			}
			s.look(n)
			if n >= wholesale {
				since[a] = s.index[debits[n-1]]
				own.nextDebit += int32(n)
				reached += n
			}
		}
		// A sweep reads every entry, so it is worth it only for a fair share of them.
		// Each goes on from where the last ended, so there are at most 64.
		if reached <= len(s.entries)/64 {
			return
		}
		s.look(len(s.entries))
		for i := int32(len(s.entries)) - 1; i >= 0; i-- {
			e := &s.entries[i]
			cash, bonds := &e[payment], &e[delivery]
			if s.index[i] >= since[cash.from] && !s.out[i] && s.standings[cash.to].level >= cash.amount && s.standings[bonds.to].level >= bonds.amount {
				s.flip(i)
			}
		}
	}
}
