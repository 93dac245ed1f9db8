// Package netting turns a cycle's obligations into legs, and chooses what to
// leave out when members are short.
package netting

import (
	"slices"

	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/protocol"
)

// These are described in package search.
type (
	Obligation = search.Obligation
	Rule       = search.Rule
	Effort     = search.Effort
	Fit        = search.Fit
	Shortfall  = search.Shortfall
)

// These are the rules for what is left out.
const (
	ByObligation = search.ByObligation
	ByMember     = search.ByMember
)

// A Book is a cycle's obligations with their accounts indexed.
type Book struct {
	*search.Book
	marks []search.Mark
}

// Open indexes the obligations that earlier cycles carried, and then the new ones, in any number of lists. All are oldest first.
func Open(carried []Obligation, fresh ...[]Obligation) *Book {
	return &Book{
		Book:  search.Open(append([][]Obligation{carried}, fresh...)...),
		marks: slices.Repeat([]search.Mark{search.Carried}, len(carried)),
	}
}

// Fit leaves out obligations by the rule until no account is short.
func (b *Book) Fit(rule Rule, effort Effort, funds func(protocol.Account) int64) Fit {
	return b.Book.Fit(search.Request{
		Rule: rule, Effort: effort, Marks: b.marks,
		Funds: func(a protocol.Account) search.Sum { return search.SumOf(funds(a)) },
	})
}
