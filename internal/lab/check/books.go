package check

import (
	"cmp"
	"slices"

	"korvane.example/korvane/internal/lab/workload"
)

// account packs a member and an asset into one word, since a day looks up tens of millions of them.
type account uint64

func accountOf(m workload.Member, a workload.Asset) account { return account(m)<<32 | account(a) }
func (a account) member() workload.Member                   { return workload.Member(a >> 32) }
func (a account) asset() workload.Asset                     { return workload.Asset(uint32(a)) }
func (a account) ledger() int                               { return ledgerOf(a.asset()) }

func (c *checker) name(a account) string {
	return c.w.MemberName(a.member()) + "'s " + c.w.AssetName(a.asset())
}

// book is the history of one account, as the record implies it.
type book struct {
	account
	opening sum
	settled series // Its legs.
	*eventFlows
}

// eventFlows is what applied events did to an account. Reserving changes what is available but not the total,
// and drawing changes the total but not what is available.
type eventFlows struct {
	freed, taken flow // What is available.
	gained, lost flow // The total.
	reserved     sum  // At the end.
}

// noEvents is shared by the many accounts that have none, and is never changed.
var noEvents = new(eventFlows)

func (c *checker) book(m workload.Member, a workload.Asset) *book {
	key := accountOf(m, a)
	b := c.books[key]
	if b == nil {
		b = &book{account: key, eventFlows: noEvents}
		c.books[key] = b
	}
	return b
}

// existingBook is like book, but returns an empty book that is not kept for an account that has none.
func (c *checker) existingBook(a account) *book {
	if b := c.books[a]; b != nil {
		return b
	}
	return &book{account: a, eventFlows: noEvents}
}

// flows returns the book's events, to be added to.
func (b *book) flows() *eventFlows {
	if b.eventFlows == noEvents {
		b.eventFlows = new(eventFlows)
	}
	return b.eventFlows
}

// sortedBooks returns the wanted books in the order of their accounts.
func (c *checker) sortedBooks(wanted func(*book) bool) (books []*book) {
	for _, b := range c.books {
		if wanted(b) {
			books = append(books, b)
		}
	}
	slices.SortFunc(books, func(a, b *book) int { return cmp.Compare(a.account, b.account) })
	return books
}

func (c *checker) openBooks() {
	c.supply = make([]sum, len(c.w.Securities)+1)
	for _, p := range c.joined.opening {
		asset := p.Account.asset()
		c.book(p.Account.member(), asset).opening = p.Amount
		c.supply[asset] = c.supply[asset].plus(p.Amount)
	}
	c.joined.opening = nil
}

// after returns the opening balance plus the legs up to a cycle index, without events.
func (b *book) after(index int) sum { return b.opening.plus(b.settled.through(index)) }

// most and least bound what was available at any time in the window, if the ledger then stood at a cycle index
// and held no cycle's locks.
func (b *book) most(index int, w window) sum {
	return b.after(index).plus(b.freed.possibly(w)).minus(b.taken.surely(w))
}

func (b *book) least(index int, w window) sum {
	return b.after(index).plus(b.freed.surely(w)).minus(b.taken.possibly(w))
}

// transfer is half of an obligation: its bonds or its cash.
type transfer struct {
	from, to account
	amount   sum
}

func transfersOf(buyer, seller workload.Member, isin workload.Asset, quantity, cash workload.Amount) [2]transfer {
	return [2]transfer{
		{from: accountOf(seller, isin), to: accountOf(buyer, isin), amount: wide(quantity)},
		{from: accountOf(buyer, workload.Cash), to: accountOf(seller, workload.Cash), amount: wide(cash)},
	}
}

func (o *leftOut) transfers() [2]transfer {
	return transfersOf(o.Buyer, o.Seller, o.ISIN, o.Quantity, o.Cash)
}

// checkSettlement posts each cycle's legs to the books, and holds the cycle against them.
func (c *checker) checkSettlement() {
	for index := range c.cycles {
		y := &c.cycles[index]
		for _, leg := range y.legs {
			b := c.book(leg.Account.member(), leg.Account.asset())
			b.settled.add(index, leg.Amount)
			if most := b.most(index, y.applied(b.ledger())); leg.Amount.negative() && most.negative() {
				c.broke(Supply, "cycle %d overdrew %s by at least %v", c.number(index), c.name(b.account), most.negated())
			}
		}
		legs := len(y.legs)
		y.legs = nil
		if y.commit != nil && y.commit.Legs != legs {
			c.broke(Certificates, "cycle %d committed %d legs, but what settled in it nets to %d", c.number(index), y.commit.Legs, legs)
		}
		c.checkExclusions(index)
	}
}

// checkDebitEvents finds withdrawals and reservations that were applied without cover, even if they raced a
// cycle for it. It takes every credit as early, and every debit as late, as it can have been.
func (c *checker) checkDebitEvents() {
	for _, b := range c.sortedBooks(func(b *book) bool { return len(b.taken.byEnd) > 0 }) {
		credits, debits := flow{byStart: slices.Clone(b.freed.byStart)}, flow{byStart: slices.Clone(b.taken.byStart)}
		for i, point := range b.settled {
			leg, when := point.total.minus(b.settled[:i].total()), c.cycles[point.index].applied(b.ledger())
			if leg.negative() {
				debits.add(when, leg.negated())
			} else {
				credits.add(when, leg)
			}
		}
		credits.seal()
		debits.seal()
		for _, debit := range debits.byEnd {
			if most := b.opening.plus(credits.possibly(debit.window)).minus(debit.total); most.negative() {
				c.broke(Supply, "by %v ms, events and cycles together overdrew %s by at least %v", debit.toMs, c.name(b.account), most.negated())
				break
			}
		}
	}
}
