package search

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"korvane.example/korvane/protocol"
)

// A Rule says what is left out when members are short.
type Rule uint8

const (
	// ByObligation leaves out single obligations, keeping as much cash value as it can. But an older
	// delivery takes the place of a newer one of the same quantity, and a [Mark] takes precedence too. Nothing that it
	// leaves out would fit on its own, unless both its parties are among the Spenders.
	ByObligation Rule = iota
	// ByMember leaves out every obligation to which a short member is party,
	// in waves, until nobody is short.
	ByMember
)

// An Effort says how long ByObligation may search for value.
type Effort uint8

const (
	// Deep searches for seconds, but only when a bound shows that there may be value to win.
	Deep Effort = iota
	// Quick never does.
	Quick
)

// A Mark lets an obligation take the place of a later debit of the same account, whatever
// their values, whenever that exchange alone leaves no account short.
type Mark uint8

const (
	// AheadForBuyer applies to the buyer's cash, and AheadForSeller to the seller's securities.
	AheadForBuyer Mark = 1 << iota
	AheadForSeller
	// Carried is the mark of an obligation that an earlier cycle left out.
	Carried = AheadForBuyer | AheadForSeller
)

// A Request says how to fit a book.
type Request struct {
	Rule   Rule
	Effort Effort
	// Funds gives an account's level before any obligation of the book, which must not be negative.
	// Fit calls it once for each account that has an outflow, in order and from the calling goroutine.
	Funds func(protocol.Account) Sum
	// Marks is by position in what Open was given. Obligations beyond its end have no mark.
	Marks []Mark
	// Pledges has the priced search begin with some purchases kept, as version 3 does.
	// Pressing is then how many of the oldest obligations have at most one more try after this.
	Pledges  bool
	Pressing int
	// Purchases is, by member, the cash of all its purchases in the cycle, capped. It is the yardstick for
	// whether there is value to win. It is needed only if the book is a part of the cycle.
	Purchases []int64
	// Steps, unless it is zero, is when the stages that only improve a choice stop.
	// The stages that must finish still do, within [Book.Budget].
	Steps int64
	// Rough says that the caller will put back what fits, and make the exchanges of fairness, by itself. Under ByObligation
	// a book of over 250,000 obligations then gets far fewer steps for that work, and Excluded may have obligations that would fit.
	Rough bool
	// Priced gives a contested book the priced search, at the Deep effort. Version 1 of the protocol does without it.
	Priced bool
	// Bounded limits the steps of the priced search's drain, whatever the book's size. Versions 1 and 2 do without that.
	Bounded bool
	// Thrifty leaves nearly all the exchanges of a Rough request to its caller.
	Thrifty bool
	// Crowded says that the caller has found much of the book to be contested.
	Crowded bool
	// Others counts the cycle's obligations that are not in the book. The quick search gets time for those too, before the priced one takes over.
	Others int
	// Prompt gives the stages that run on one core a fixed most, whatever the book's size (budget.go).
	Prompt bool
	// Stop, unless it is nil, has the search give itself up once it is set, as it does after a panic.
	Stop *atomic.Bool
}

// A Fit is the part of a book that members' funds can settle.
//
// Netting asserts that a fit is safe, and not that it is good. If a bug left out an obligation that fits, a panic would stop
// all seven authorities, again at each restart, for a choice that harms no balance. So the search reports such an obligation
// like one that the budget left out, though its parties are not among the Spenders, and package netting puts it back.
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
	// Spenders lists, sorted, the members whose obligations or accounts spent their whole share
	// of the budget. It is empty unless the budget bound.
	Spenders []protocol.Member
	// Lost is the cash value of Excluded. No choice among this book's obligations that leaves no account
	// short loses less than LeastLost.
	Lost, LeastLost Sum
	// Reordered says that package netting has moved obligations for the sake of urgent ones. Exchanges by age may then be left unmade.
	Reordered bool
	// Finished says that a Rough request has left its caller nothing to put back or to exchange after all.
	Finished bool

	// The rest is set only if netting has a bug. Unsearched says that the search was given up. [Book.Fit] then
	// makes no choice at all, and package netting makes one without it.
	Unsearched bool
	// Mended says that package netting has put back obligations that were left out for no reason.
	Mended bool
	// Panic describes the search's panics for a log. It alone may differ from one host to another.
	Panic string
	// Doubtful is the caller's to set. It says that a shortcut may have cost much value.
	Doubtful bool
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
// together, none is left out.
func (b *Book) Fit(request Request) Fit {
	rule := request.Rule
	if rule != ByObligation && rule != ByMember {
		panic(fmt.Sprintf("netting: unknown rule %d", rule))
	}
	d := &draft{Book: b, balance: slices.Clone(b.net), abandoned: request.Stop}
	held := make([]Sum, len(b.accounts))
	d.held = held
	var short []int32
	for a, outflow := range b.outflow {
		if outflow == 0 {
			continue
		}
		// Ledgers report no more than the outflow, so nothing may depend on more.
		held[a] = request.Funds(b.accounts[a])
		if outflow < math.MaxInt64 && SumOf(outflow).Less(held[a]) {
			held[a] = SumOf(outflow)
		}
		if held[a].Negative() {
			panic(fmt.Sprintf("netting: account %#x has negative funds", b.accounts[a]))
		}
		d.balance[a] = d.balance[a].Add(held[a])
		if d.balance[a].Negative() {
			short = append(short, int32(a))
		}
	}

	var fit Fit
	if len(short) > 0 {
		d.out = make([]bool, len(b.entries))
		d.wanting = make([]bool, len(b.accounts))
		if rule == ByMember {
			fit = d.byMember(short)
		} else {
			fit = d.search(short, request)
		}
		if fit.Unsearched {
			return fit
		}
		for a, wanting := range d.wanting {
			if wanting {
				fit.Wanting = append(fit.Wanting, b.accounts[a])
			}
		}
	}
	for a, balance := range d.balance {
		if balance.Negative() {
			panic(fmt.Sprintf("netting: account %#x is still short", b.accounts[a]))
		}
		d.balance[a] = balance.Sub(held[a])
	}
	fit.Steps += int64(len(b.accounts)) // for the passes above, and the one below
	fit.Legs, _ = b.legs(d.balance)
	return fit
}

// A draft is a choice of obligations to keep, which may leave accounts short.
type draft struct {
	*Book
	balance   []Sum        // by account: funds, plus the net of what is kept
	held      []Sum        // by account: funds
	out       []bool       // by entry: whether it is left out
	wanting   []bool       // by account: whether it belongs in Fit.Wanting
	alone     bool         // whether the search keeps to one goroutine
	abandoned *atomic.Bool // [Request.Stop]
}

func (d *draft) clone() *draft {
	twin := *d
	twin.balance = slices.Clone(d.balance)
	twin.out = slices.Clone(d.out)
	twin.wanting = slices.Clone(d.wanting)
	return &twin
}

// flip leaves out an entry that is kept, or puts back one that is left out.
func (d *draft) flip(i int32) {
	d.out[i] = !d.out[i]
	for _, t := range &d.entries[i] {
		if d.out[i] {
			t.amount = -t.amount
		}
		d.balance[t.from] = d.balance[t.from].Plus(-t.amount)
		d.balance[t.to] = d.balance[t.to].Plus(t.amount)
	}
}
