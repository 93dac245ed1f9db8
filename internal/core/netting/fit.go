package netting

import (
	"fmt"
	"math"
	"math/bits"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/protocol"
)

// A fitting is one call of Fit on a large book. It has all that the call changes.
type fitting struct {
	largeBook
	Request
	standings []standing // by the account's number
	// out has the obligations that do not settle, which include those that are struck.
	out bitmap
	// aside has those that need no thought: the struck, and the hopeless. An obligation is hopeless if
	// one of its accounts could not cover it even with every credit and no other debit.
	aside bitmap
	// urgent has those that may not give way, and is nil in a first choice.
	urgent bitmap
	steps  int64
	// searched says that the search has chosen among the obligations that were opened, or some of them.
	searched bool
	// finished says that it had the whole book, and has left nothing to put back or to exchange.
	finished bool
	// hurried says that a search was cut short for the sake of time, so that a whole draft may settle more.
	hurried bool
	// gaveUp and panics are the search's Unsearched and Panic.
	gaveUp bool
	panics string
	// spent says, by member, whether one of its obligations or accounts has spent its share of the budget.
	spent []bool
	// shortAtFirst and wanting are sets of accounts' numbers.
	shortAtFirst, wanting bitmap
	// tied says, by asset, whether it is a knot whose deliveries have been chosen (knots.go).
	// unwound has the deliveries that were left out there.
	tied    []bool
	unwound bitmap
	// measures has each vast knot as it was when it was last chosen in afresh (vast.go).
	measures map[protocol.Asset]measure
	// wastes is by asset, and counts only where that is tied (doubt.go).
	wastes []int64
	// deferred has each peel worker's list of cash, which is all zeros between peels. Fresh memory would be a sixth of a small repair.
	deferred [2][lanes][]Sum
	// touched is nil except in a draft.
	touched *accountSet
}

// A standing is what a fitting knows about one account.
type standing struct {
	level Sum  // its funds, plus the net of what is not out
	next  link // all its debits that are newer than this one are out, unless the search has kept them
	queue uint32
}

func newFitting(b largeBook, request Request) *fitting {
	return &fitting{largeBook: b, Request: request, out: slices.Clone(b.struck), aside: slices.Clone(b.struck), spent: make([]bool, b.members()), measures: map[protocol.Asset]measure{}}
}

func (b largeBook) fit(request Request) Fit {
	if request.Rule != ByObligation && request.Rule != ByMember {
		panic(fmt.Sprintf("netting: unknown rule %d", request.Rule))
	}
	f := newFitting(b.undrafted(), request)
	short, leastLost := f.stand()
	fit := Fit{LeastLost: leastLost}
	switch {
	case len(short) == 0:
	case request.Rule == ByMember:
		fit.Excluded, fit.Lost = f.byMember(short)
	default:
		fit.Excluded, fit.Lost = f.byObligation(short)
	}
	if f.gaveUp {
		return Fit{Unsearched: true, Panic: f.panics}
	}
	fit.Panic = f.panics
	fit.Legs, fit.Wanting = f.movements()
	fit.Spenders = f.spenders()
	fit.Doubtful = f.doubtful()
	fit.Steps = f.steps + 2*int64(b.count)
	return fit
}

// undrafted drops any draft's numbering. An authority that has restarted may have none, and must choose alike.
func (b largeBook) undrafted() largeBook {
	if b.draft != nil {
		b.renumber(0)
	}
	return b
}

func (f *fitting) spenders() (members []protocol.Member) {
	for member, spent := range f.spent {
		if spent {
			members = append(members, protocol.Member(member))
		}
	}
	return members
}

func (f *fitting) isUrgent(position uint32) bool { return f.urgent != nil && f.urgent.has(position) }

func (f *fitting) byObligation(short []shortAccount) ([]Shortfall, Sum) {
	short = f.untie(short, nil, f.length)
	room := newWaitingRoom(f)
	room.peelWhole(short)
	complete := !f.WithoutSearch && f.contest()
	if f.gaveUp {
		return nil, Sum{}
	}
	for w, word := range f.unwound {
		f.aside[w] &^= word // They must wait like the rest.
	}
	if f.finished && (!f.Fairer || f.claimsEnd() == 0) {
		return f.blame(f.lackingAccount)
	}
	if !complete {
		room.sweep()
	}
	room.fill()
	room.exchange()
	return f.blame(f.lackingAccount)
}

// A shortAccount is an account whose level is below zero, or was when it was listed.
type shortAccount struct {
	name   protocol.Account
	number uint32
}

// stand sets each account's level with nothing left out, and lists in order those that are short.
//
// It also returns a bound on the value that any fit must lose. A short account must leave out at least its
// lack of its own debits. No obligation debits two cash accounts or two securities accounts,
// so the lacks of cash add up, and so do those of securities, each at its lowest price.
func (f *fitting) stand() (short []shortAccount, leastLost Sum) {
	f.standings = make([]standing, f.count)
	f.shortAtFirst = newBitmap(f.count)
	f.wanting = newBitmap(f.count)
	parts := make([][]shortAccount, len(f.sections)-1)
	lacks := make([][2]Sum, len(parts))
	parallel.GuardedEach(len(parts), func(section int) {
		var part []shortAccount
		var lack [2]Sum
		f.inOrder(section, f.Funds, func(v *visit) {
			level := v.net.Plus(v.funds)
			f.standings[v.number] = standing{level: level, next: v.newest}
			if !level.Negative() {
				return
			}
			part = append(part, shortAccount{name: v.name, number: v.number})
			f.shortAtFirst.addShared(v.number)
			lack[sideOf(v.name)] = lack[sideOf(v.name)].Add(f.lackOf(v.name.Asset(), level))
		})
		parts[section] = part
		lacks[section] = lack
	})
	return parallel.Concat(parts), greaterLack(lacks)
}

// lackOf returns the value that an account with a negative level lacks.
func (f *fitting) lackOf(asset protocol.Asset, level Sum) Sum {
	if asset == protocol.Cash {
		return Sum{}.Sub(level)
	}
	return search.SumOf(worth(-level.Capped(), f.assets[asset].cheapest))
}

// greaterLack adds up the lacks of each side, and returns the greater sum.
func greaterLack(lacks [][2]Sum) Sum {
	var ofCash, ofSecurities Sum
	for _, lack := range lacks {
		ofCash = ofCash.Add(lack[payment])
		ofSecurities = ofSecurities.Add(lack[delivery])
	}
	if ofCash.Less(ofSecurities) {
		return ofSecurities
	}
	return ofCash
}

// worth returns the cash of a quantity at an obligation's price, rounded down and capped at 2^63-1.
func worth(quantity int64, price wideAmounts) int64 {
	high, low := bits.Mul64(uint64(quantity), uint64(price.cash))
	if high >= uint64(price.quantity) {
		return math.MaxInt64
	}
	cash, _ := bits.Div64(high, low, uint64(price.quantity))
	return int64(min(cash, math.MaxInt64))
}

// movements returns the legs of what is not out, and the accounts that are wanting.
func (f *fitting) movements() (legs []protocol.Leg, wanting []protocol.Account) {
	legs, _ = f.legs(f.Funds, true, func(v *visit) Sum {
		level := f.standings[v.number].level
		if level.Negative() {
			panic(fmt.Sprintf("netting: account %#x is still short", v.name))
		}
		return level.Plus(-v.funds)
	})
	none := newBitmap(f.count)
	ranks := f.wanting.ranks(none)
	wanting = make([]protocol.Account, ranks[len(ranks)-1])
	parallel.GuardedEach(f.wanting.stripes(), func(stripe int) {
		id := 0
		for i, number := range f.wanting.inStripe(nil, stripe, none) {
			if i == 0 {
				id = f.assetOf(number)
			}
			for int(number-f.assets[id].first) >= len(f.assets[id].accounts) {
				id++
			}
			wanting[ranks[stripe]+i] = protocol.AccountOf(f.assets[id].accounts[number-f.assets[id].first].member, protocol.Asset(id))
		}
	})
	return legs, wanting
}

// An entry is an obligation as two transfers between numbered accounts, indexed by side.
type entry struct {
	transfers [2]transfer
	position  uint32
}

type transfer struct {
	from, to uint32
	amount   int64
}

// load reads the obligation at a position, and looks up its accounts.
func (f *fitting) load(position uint32, e *entry) {
	var o Obligation
	f.unpack(f.at(position), &o)
	f.resolve(position, &o, e)
}

// loadAll is load for a few. It makes short passes, so that the processor can wait for many cache misses at once.
func (f *fitting) loadAll(positions []uint32, entries []entry) {
	var terms [overlap]Obligation
	var names [2 * overlap]protocol.Account
	for i, position := range positions {
		f.unpack(f.at(position), &terms[i])
	}
	for i := range positions {
		names[2*i] = protocol.AccountOf(terms[i].Seller, terms[i].Security)
		names[2*i+1] = protocol.AccountOf(terms[i].Buyer, terms[i].Security)
	}
	f.warmSlots(names[:2*len(positions)])
	for i, position := range positions {
		f.resolve(position, &terms[i], &entries[i])
	}
}

func (f *fitting) resolve(position uint32, o *Obligation, e *entry) {
	security := &f.assets[o.Security]
	e.position = position
	e.transfers[payment] = transfer{from: uint32(o.Buyer), to: uint32(o.Seller), amount: o.Cash}
	e.transfers[delivery] = transfer{from: security.number(o.Seller), to: security.number(o.Buyer), amount: o.Quantity}
}

// has reports whether an account's level is at least an amount.
func (f *fitting) has(number uint32, amount int64) bool {
	return !f.standings[number].level.Less(search.SumOf(amount))
}

// covered reports whether the source of a transfer that is out could make it.
func (f *fitting) covered(t *transfer) bool { return f.has(t.from, t.amount) }

// fits reports whether an obligation that is out could be put back on its own.
func (f *fitting) fits(e *entry) bool {
	return f.covered(&e.transfers[payment]) && f.covered(&e.transfers[delivery])
}

func (f *fitting) credit(number uint32, amount int64) {
	level := &f.standings[number].level
	*level = level.Plus(amount)
}

func (f *fitting) putBack(e *entry) {
	f.out.remove(e.position)
	f.touched.addAll(e)
	for _, t := range &e.transfers {
		f.credit(t.from, -t.amount)
		f.standings[t.from].next = max(f.standings[t.from].next, e.position+1)
		f.credit(t.to, t.amount)
	}
}

func (f *fitting) leaveOut(e *entry) {
	f.out.add(e.position)
	f.touched.addAll(e)
	for _, t := range &e.transfers {
		f.credit(t.from, t.amount)
		f.credit(t.to, -t.amount)
	}
}

// warm reads some accounts' standings, so that they come into the cache together. Its result means nothing.
//
//go:noinline
func (f *fitting) warm(numbers []uint32) (sum uint32) {
	for _, number := range numbers {
		sum += f.standings[number].queue
	}
	return sum
}
