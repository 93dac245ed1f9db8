// Package netting turns a cycle's obligations into legs, and chooses what to
// leave out when members are short.
package netting

import (
	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/protocol"
)

// These are described in package search.
type (
	Obligation = search.Obligation
	Rule       = search.Rule
	Fit        = search.Fit
	Shortfall  = search.Shortfall
)

// These are the rules for what is left out.
const (
	ByObligation = search.ByObligation
	ByMember     = search.ByMember
)

// A Book is a cycle's obligations with their accounts indexed.
type Book struct{ *search.Book }

// Open indexes the obligations, which are given oldest first, in any number of lists.
func Open(due ...[]Obligation) *Book { return &Book{Book: search.Open(due...)} }

// Fit leaves out obligations by the rule until no account is short.
func (b *Book) Fit(rule Rule, funds func(protocol.Account) int64) Fit {
	return b.Book.Fit(search.Request{Rule: rule, Funds: func(a protocol.Account) search.Sum { return search.SumOf(funds(a)) }})
}
