package check

import (
	"cmp"
	"slices"
	"sync"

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

// flows returns the book's events, to be added to.
func (b *book) flows() *eventFlows {
	if b.eventFlows == noEvents {
		b.eventFlows = new(eventFlows)
	}
	return b.eventFlows
}

// sortBooks gives an order to reports that would otherwise follow a map's.
func sortBooks(books []*book) {
	slices.SortFunc(books, func(a, b *book) int { return cmp.Compare(a.account, b.account) })
}

// sortedBooks returns the wanted books in order.
func (c *checker) sortedBooks(wanted func(*book) bool) (books []*book) {
	for _, b := range c.books {
		if wanted(b) {
			books = append(books, b)
		}
	}
	sortBooks(books)
	return books
}

func (c *checker) openBooks() {
	c.supply = make([]sum, len(c.w.Securities)+1)
	for _, line := range c.w.Balances {
		b := c.book(line.Member, line.Asset)
		b.opening = b.opening.plus(wide(line.Amount))
		c.supply[line.Asset] = c.supply[line.Asset].plus(wide(line.Amount))
	}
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
	from, to *book
	amount   sum
}

func (c *checker) transfers(i int32) [2]transfer {
	t := c.obligations[i].Trade
	return [2]transfer{
		{from: c.book(t.Seller, t.ISIN), to: c.book(t.Buyer, t.ISIN), amount: wide(t.Quantity)},
		{from: c.book(t.Buyer, workload.Cash), to: c.book(t.Seller, workload.Cash), amount: wide(t.Cash)},
	}
}

// postSettled posts what settled in a cycle to the books, and returns those that it touched.
func (c *checker) postSettled(index int) (moved []*book) {
	// Each core sums accounts of its own.
	type movement struct {
		account
		amount sum
	}
	var mu sync.Mutex
	workload.OnAllCores(func(core, cores int) {
		var movements []movement
		at := map[account]int32{}
		post := func(m workload.Member, a workload.Asset, amount workload.Amount) {
			if int((uint32(m)+uint32(a))%uint32(cores)) != core {
				return
			}
			i, ok := at[accountOf(m, a)]
			if !ok {
				i = int32(len(movements))
				movements = append(movements, movement{account: accountOf(m, a)})
				at[accountOf(m, a)] = i
			}
			movements[i].amount = movements[i].amount.plus(wide(amount))
		}
		for _, i := range c.cycles[index].settled {
			t := c.obligations[i].Trade
			post(t.Seller, t.ISIN, -t.Quantity)
			post(t.Buyer, t.ISIN, t.Quantity)
			post(t.Buyer, workload.Cash, -t.Cash)
			post(t.Seller, workload.Cash, t.Cash)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, m := range movements {
			b := c.book(m.member(), m.asset())
			b.settled.add(index, m.amount)
			moved = append(moved, b)
		}
	})
	sortBooks(moved)
	return moved
}

// checkSettlement posts each cycle's settled obligations to the books, and holds the cycle against them.
func (c *checker) checkSettlement() {
	for index := range c.cycles {
		y := &c.cycles[index]
		moved := c.postSettled(index)
		legs := 0
		for _, b := range moved {
			leg := b.after(index).minus(b.after(index - 1))
			if leg != (sum{}) {
				legs++
			}
			if most := b.most(index, y.applied(b.ledger())); leg.negative() && most.negative() {
				c.broke(Supply, "cycle %d overdrew %s by at least %v", c.number(index), c.name(b.account), most.negated())
			}
		}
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
