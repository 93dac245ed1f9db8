package credit

import (
	"cmp"
	"slices"

	"korvane.example/korvane/internal/tools/gateway/store"
)

// A Standing is how much of a line is used, as of the last cycle that a gateway has followed.
type Standing struct {
	store.Line
	// Lent has been paid out, and Overdue is the part of it whose close a cycle has carried. Agreed may yet be paid out.
	Lent, Overdue, Agreed uint64
	Loans                 int
}

// Left is what new loans can have.
func (s Standing) Left() uint64 { return minus(s.Limit, plus(s.Lent, s.Agreed)) }

// Standings has each of a role's parties that has a line or a loan, by name.
func Standings(tx *store.Tx, r store.Role) (all []Standing) {
	place := map[string]int{}
	for i, line := range tx.Lines(r) {
		all = append(all, Standing{Line: line})
		place[line.Party] = i
	}
	for _, l := range tx.Loans(r) {
		if _, has := place[l.Party]; !has {
			place[l.Party] = len(all)
			all = append(all, Standing{Line: store.Line{Party: l.Party}})
		}
		s := &all[place[l.Party]]
		s.Loans++
		if l.State == store.Agreed {
			s.Agreed = plus(s.Agreed, l.Cash)
		} else {
			s.Lent = plus(s.Lent, l.Cash)
		}
		if l.State == store.Overdue {
			s.Overdue = plus(s.Overdue, l.Cash)
		}
	}
	slices.SortFunc(all, func(a, b Standing) int { return cmp.Compare(a.Party, b.Party) })
	return all
}
