// Package netting turns a cycle's obligations into legs, and chooses what to leave out when members are short.
//
// A [Tally] takes the obligations as they arrive, oldest first, and keeps each account's sums. After the cut-off
// a small book goes whole to package search. A large book is fitted in four stages:
//
//  1. Peel (peel.go). From version 4, rings and chains through empty accounts are untied first (knots.go). Each short account opens its newest debits until it is whole, and so does each
//     account that this makes short. The obligations that stay closed can settle on their own.
//  2. Search (contest.go). Package search chooses among the obligations that were opened. If there are too many,
//     it is spared those between the busiest members, and if there are still too many, it gets only the most valuable.
//  3. Finish (putback.go, exchange.go). Over the whole book, an obligation that fits is put back, and an
//     older obligation takes the place of a newer one where the rules of fairness say so.
//  4. Blame (blame.go). Each obligation that is left out is told which account lacked how much.
//
// In a book of either size, urgent obligations then take the places that are due to them (urgent.go).
// From version 3, exchanges by age follow those (rounds.go), and a carried delivery may displace several debits (pieces.go).
// An obligation may lack cash or a quantity. One without cash has places by right, since it has no value to be ranked by (free.go).
//
// A large book may be fitted while it still grows (draft.go). Only what has changed since is then repaired after the cut-off.
//
// Seven authorities must reach one digest. So the result depends only on the obligations, their order, the
// funds and the drafts. It does not depend on the number of cores, or on how the obligations were divided among calls of Add.
package netting

import (
	"slices"
	"sync/atomic"

	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/protocol"
)

// These are described in package search. A Shortfall's Index is the obligation's position in the Tally.
type (
	Obligation = search.Obligation
	Rule       = search.Rule
	Effort     = search.Effort
	Fit        = search.Fit
	Shortfall  = search.Shortfall
	Sum        = search.Sum
)

// These are the rules for what is left out.
const (
	ByObligation = search.ByObligation
	ByMember     = search.ByMember
)

// A Request says how to fit a book.
type Request struct {
	Rule   Rule
	Effort Effort
	Funds  Funds
	// WithoutSearch asks for the fit that ByObligation gives if the search panics.
	WithoutSearch bool
	// Priced chooses as version 2 of the protocol does. That is quicker on a contested book, and counts age as well as value.
	Priced bool
	// Bounded chooses as version 3 does. The stages that only improve a choice then get no more steps in the largest books than in one of a million or so.
	Bounded bool
	// Fairer chooses as version 3 does, with the claims of pieces.go, the turns of rounds.go and the search's pledges.
	// Pressing is then how many of the carried obligations, from the oldest, have at most one more try after this.
	Fairer   bool
	Pressing int
	// FromDraft repairs the tally's draft, if it has one. The funds must then be the same at each call.
	FromDraft bool
	// Thrifty is for the later attempts of a cycle that is [Book.Costly].
	Thrifty bool
	// Prompt chooses as version 4 does. It unties knots (knots.go), and searches less while a cut-off waits for a book of millions (prompt.go).
	Prompt bool
	// Stop, unless it is nil, ends a whole draft early once it is set. The caller must then call [Tally.AbandonDraft].
	Stop *atomic.Bool
	// leisurely is set for a whole draft of version 4, for which no cut-off waits.
	leisurely bool
	// knotless is set for the second fit of doubt.go.
	knotless bool
}

// Funds lists, for each asset, what accounts can pay. Each list is sorted by account, and has no negative amount.
type Funds [][]protocol.Leg

func (f Funds) in(asset protocol.Asset) []protocol.Leg {
	if int(asset) >= len(f) {
		return nil
	}
	return f[asset]
}

// SameList reports whether two funds have the same in an asset. The marks of a cycle share most of their lists, and those are not read.
func SameList(a, b []protocol.Leg) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || slices.Equal(a, b))
}

// Of returns what one account can pay.
func (f Funds) Of(account protocol.Account) int64 {
	list := f.in(account.Asset())
	low, high := 0, len(list)
	for low < high {
		middle := (low + high) / 2
		if list[middle].Account < account {
			low = middle + 1
		} else {
			high = middle
		}
	}
	if low < len(list) && list[low].Account == account {
		return list[low].Amount
	}
	return 0
}

// A Book is the obligations that a cycle tries. Fit does not change it, so it serves every attempt.
type Book struct {
	small  *smallBook // or nil
	large  largeBook
	tally  *Tally
	urgent []Urgency
}

// Whole nets every obligation. The legs are sorted by account, and none is zero.
// If one is beyond ±(2^63-1), it is capped and exact is false.
func (b Book) Whole() (legs []protocol.Leg, exact bool) {
	if b.small != nil {
		return b.small.Whole()
	}
	return b.large.legs(nil, true, func(v *visit) Sum { return v.net })
}

// Outflows returns each account's gross outflow, capped at 2^63-1. It is sorted by account
// and omits zeros. Funds beyond these amounts make no difference to Fit.
func (b Book) Outflows() []protocol.Leg {
	if b.small != nil {
		return b.small.Outflows()
	}
	legs, _ := b.large.legs(nil, false, func(v *visit) Sum { return v.outflow })
	return legs
}

// Value returns the cash of all the obligations.
func (b Book) Value() Sum {
	if b.small != nil {
		return b.small.Value()
	}
	return b.large.value
}

// Budget returns the most steps that one call of Fit takes, under either rule and whatever the funds.
// A large book has that of a search of all of it, and as much again for the stages around
// the search. journal/36-tally-and-peel.md adds those up.
func (b Book) Budget() int64 {
	if b.small != nil {
		return b.small.Budget() + b.urgentBudget()
	}
	return 2*search.Budget(b.large.length, b.large.count-b.large.members()+b.large.parties()) + b.urgentBudget()
}

// Fit leaves out obligations by the rule until no account is short.
func (b Book) Fit(request Request) Fit {
	fit := b.choose(request)
	if request.Rule != ByObligation {
		return fit
	}
	if fit.Doubtful {
		fit = b.betterWithoutKnots(fit, request)
	}
	if fit.Unsearched {
		panics := fit.Panic
		fit = b.fitWithoutSearch(request)
		fit.Panic = panics
	}
	return b.putBackTheForgotten(b.makeFair(fit, request), request.Funds)
}

// choose makes the first choice, in the way that suits the book's size.
func (b Book) choose(request Request) (fit Fit) {
	switch {
	case request.WithoutSearch && request.Rule == ByObligation:
		fit.Unsearched = true
	case b.small != nil && b.small.Len() > b.tally.limits.Small/quickPart && b.small.knotted(request):
		limits := b.tally.limits
		limits.Small = leastKnot
		fit = b.enlarged(limits).fit(request)
	case b.small != nil:
		fit = b.small.fit(request)
	case request.FromDraft && request.Rule == ByObligation:
		fit = b.large.fitFromDraft(request)
	default:
		b.large.repaired = nil // No later attempt asks for it.
		b.large.lastBlame = nil
		fit = b.large.fit(request)
	}
	return fit
}

// Limits says how many obligations package search is given, and how long the rest may take. All authorities must use the same.
type Limits struct {
	// Small is the size up to which a book always goes whole to the search.
	Small int
	// Crowded is the size up to which a book goes whole to the search if the peel opens a quarter of it.
	Crowded int
	// Contested is the most opened obligations that the search is given.
	Contested int
	// Waits is divided among the members by how many obligations each has signed. It says how
	// often those may be tried again in vain, and binds only in a book of millions of obligations.
	Waits int64
	// Exchanges is the most steps that all accounts share for the exchanges by age. Zero stands for the default.
	Exchanges int64
}

// DefaultLimits returns the limits of a real network. journal/36-tally-and-peel.md has the figures behind them.
func DefaultLimits() Limits {
	return Limits{Small: 1 << 18, Crowded: 1 << 22, Contested: 6 << 20, Waits: 1 << 24}
}
