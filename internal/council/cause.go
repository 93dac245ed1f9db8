package council

import (
	"math"
	"math/bits"
	"slices"

	"korvane.example/korvane/internal/netting"
	"korvane.example/korvane/protocol"
)

// A shortage is what is known about an account for whose lack a fit left obligations out.
type shortage struct {
	// rootCause says that the account would be short even if every other member had paid and delivered.
	rootCause bool
	// These are the two sides of the account with nothing left out. Credits include the funds.
	credits, debits total
}

// A total is a sum of amounts, which may pass 64 bits.
type total struct{ high, low uint64 }

func (t *total) add(amount int64) {
	var carry uint64
	t.low, carry = bits.Add64(t.low, uint64(amount), 0)
	t.high += carry
}

func (t total) less(other total) bool {
	return t.high < other.high || t.high == other.high && t.low < other.low
}

// shortMembers lists, sorted, the members who would be overdrawn if nothing were left out.
func shortMembers(book *netting.Book, funds funds) (short []protocol.Member) {
	legs, exact := book.Whole()
	for _, leg := range legs {
		if leg.Amount < 0 && funds.of(leg.Account) < -leg.Amount || !exact && leg.Amount == -math.MaxInt64 {
			short = append(short, leg.Account.Member())
		}
	}
	slices.Sort(short)
	return slices.Compact(short)
}

// rootCauses returns a function that tells whether the lack of an account that the fit blames is its owner's own
// doing. If not, it is a knock-on: the owner had funded all that it owed on balance, and others failed it.
func (s *settlement) rootCauses(rules *protocol.Network) func(protocol.Account) bool {
	if rules.Exclusion != protocol.ExcludeMember {
		return s.due.rootCauses(s.fit.LeftOut)
	}
	// A member is left out whole, so one that was not short at first lost only what others owed it.
	return func(account protocol.Account) bool {
		_, short := slices.BinarySearch(s.shortMembers, account.Member())
		return short
	}
}

// rootCauses is for the rule that leaves out single obligations. There the amounts lacked give away
// the balances, so it needs no funds, and can run while the ledgers lock and the funds change.
func (d *due) rootCauses(leftOut []netting.Shortfall) func(protocol.Account) bool {
	// First find what each blamed account has beside the obligations that are kept.
	shortages := map[protocol.Account]*shortage{}
	d.leftOut(leftOut, func(o *Outcome, terms *netting.Obligation) {
		if o.Lacked.Amount == 0 || shortages[o.Lacked.Account] != nil {
			return
		}
		owed := terms.Quantity
		if o.Lacked.Account.Asset() == protocol.Cash {
			owed = terms.Cash
		}
		s := new(shortage)
		s.credits.add(owed - o.Lacked.Amount)
		shortages[o.Lacked.Account] = s
	})

	// Then add what was left out. Each such obligation also takes a credit from the party
	// that is blamed for it: a buyer who cannot pay does not get the bonds that it has sold on.
	type forfeit struct {
		blamed, credited *shortage
		amount           int64
	}
	var forfeits []forfeit
	d.leftOut(leftOut, func(o *Outcome, terms *netting.Obligation) {
		if terms == nil {
			return
		}
		book := func(member protocol.Member, gives, gets protocol.Asset, given, got int64) {
			debited, credited := shortages[protocol.AccountOf(member, gives)], shortages[protocol.AccountOf(member, gets)]
			if debited != nil {
				debited.debits.add(given)
			}
			if credited == nil {
				return
			}
			credited.credits.add(got)
			if o.Lacked.Amount > 0 && o.Lacked.Account.Member() == member {
				forfeits = append(forfeits, forfeit{blamed: debited, credited: credited, amount: got})
			}
		}
		book(terms.Buyer, protocol.Cash, terms.Security, terms.Cash, terms.Quantity)
		book(terms.Seller, terms.Security, protocol.Cash, terms.Quantity, terms.Cash)
	})

	for _, s := range shortages {
		s.rootCause = s.credits.less(s.debits)
	}

	// A member answers for the credits that its own root causes forfeit. That spreads from its
	// securities to its cash, and from its cash to its securities, so two passes reach everything.
	for range 2 {
		var waiting, spread []forfeit
		for _, f := range forfeits {
			if f.blamed.rootCause {
				f.credited.debits.add(f.amount)
				spread = append(spread, f)
			} else {
				waiting = append(waiting, f)
			}
		}
		for _, f := range spread {
			f.credited.rootCause = f.credited.credits.less(f.credited.debits)
		}
		forfeits = waiting
	}
	return func(account protocol.Account) bool { return shortages[account].rootCause }
}
