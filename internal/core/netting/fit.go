package netting

import (
	"fmt"
	"slices"

	"korvane.example/korvane/protocol"
)

// A Rule says what is left out when members are short.
type Rule uint8

const (
	// ByObligation leaves out single obligations, keeping as much cash value as
	// it can and the older of two that are otherwise alike. Nothing that it
	// leaves out would fit on its own, unless both its parties are among the Spenders.
	ByObligation Rule = iota
	// ByMember leaves out every obligation to which a short member is party,
	// in waves, until nobody is short.
	ByMember
)

// A Fit is the part of a book that members' funds can settle.
type Fit struct {
	// Legs nets what is kept. It is sorted by account, has no zeros, and debits
	// no account beyond its funds. A credit past 2^63-1 is capped; that takes
	// funds which add up to more than an asset's supply can be.
	Legs []protocol.Leg
	// Excluded is sorted by Index.
	Excluded []Shortfall
	// Wanting lists, sorted, the accounts whose lack shaped the result: all that Excluded blames, and any
	// that was short along the way and still binds. Unless one of them gets more funds, nothing left out
	// could be put back, except what the budget left out.
	Wanting []protocol.Account
	// Steps is the work that it took, which is at most [Book.Budget].
	Steps int64
	// Spenders lists, sorted, the members whose obligations spent their whole share
	// of the budget. It is empty unless the budget bound.
	Spenders []protocol.Member
}

// A Shortfall says why an obligation was left out.
type Shortfall struct {
	// Index is the obligation's position in what Open was given.
	Index int
	// Account belongs to one of the obligation's parties.
	Account protocol.Account
	// ShortfallAmount is capped at 2^63-1. Under ByObligation it is what the account needed to settle this
	// obligation beside those kept. Under ByMember it is what the account was short by when its member was
	// left out.
	//
	// If the obligation would have fitted, and only the budget left it out, then
	// nobody was short, and ShortfallAmount and Account are both zero.
	ShortfallAmount int64
}

// Fit leaves out obligations by the rule until no account is short. If all fit
// together, none is left out. It calls funds once for each account that has an
// outflow, in order and from the calling goroutine; no answer may be negative.
func (b *Book) Fit(rule Rule, funds func(protocol.Account) int64) Fit {
	if rule != ByObligation && rule != ByMember {
		panic(fmt.Sprintf("netting: unknown rule %d", rule))
	}
	d := &draft{Book: b, balance: slices.Clone(b.net)}
	held := make([]int64, len(b.accounts))
	var short []int32
	for a, outflow := range b.outflow {
		if outflow == 0 {
			continue
		}
		// Ledgers report no more than the outflow, so nothing may depend on more.
		held[a] = min(funds(b.accounts[a]), outflow)
		if held[a] < 0 {
			panic(fmt.Sprintf("netting: account %#x has negative funds", b.accounts[a]))
		}
		d.balance[a] = d.balance[a].plus(held[a])
		if d.balance[a].negative() {
			short = append(short, int32(a))
		}
	}

	var fit Fit
	if len(short) > 0 {
		d.out, d.wanting = make([]bool, len(b.entries)), make([]bool, len(b.accounts))
		if rule == ByMember {
			fit.Excluded, fit.Steps = d.byMember(short)
		} else {
			fit = d.byObligation(short)
		}
		for a, wanting := range d.wanting {
			if wanting {
				fit.Wanting = append(fit.Wanting, b.accounts[a])
			}
		}
	}
	for a, balance := range d.balance {
		if balance.negative() {
			panic(fmt.Sprintf("netting: account %#x is still short", b.accounts[a]))
		}
		d.balance[a] = balance.plus(-held[a])
	}
	fit.Steps += int64(len(b.accounts)) // for the passes above, and the one below
	fit.Legs, _ = b.legs(d.balance)
	return fit
}

// A draft is a choice of obligations to keep, which may leave accounts short.
type draft struct {
	*Book
	balance []sum  // by account: funds, plus the net of what is kept
	out     []bool // by entry: whether it is left out
	wanting []bool // by account: whether it belongs in Fit.Wanting
}

// flip leaves out an entry that is kept, or puts back one that is left out.
func (d *draft) flip(i int32) {
	d.out[i] = !d.out[i]
	for _, t := range &d.entries[i] {
		if d.out[i] {
			t.amount = -t.amount
		}
		d.balance[t.from] = d.balance[t.from].plus(-t.amount)
		d.balance[t.to] = d.balance[t.to].plus(t.amount)
	}
}
