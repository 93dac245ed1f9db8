package council

import (
	"math"
	"math/bits"
	"slices"

	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A shortfall is a root cause if the account would be short even had every other member paid and
// delivered. Otherwise it is a knock-on: its owner had funded all that it owed on balance, and others failed it.

// shortMembers lists, sorted, the members who would be overdrawn if nothing were left out.
func shortMembers(book netting.Book, funds funds) (short []protocol.Member) {
	legs, exact := book.Whole()
	for _, leg := range legs {
		if leg.Amount < 0 && funds.of(leg.Account) < -leg.Amount || !exact && leg.Amount == -math.MaxInt64 {
			short = append(short, leg.Account.Member())
		}
	}
	slices.Sort(short)
	return slices.Compact(short)
}

// rootCauses says of each of the fit's shortfalls whether it is a root cause.
func (s *settlement) rootCauses(rules *protocol.Network) []bool {
	if rules.Exclusion != protocol.ExcludeMember {
		return s.due.rootCauses(s.fit.Excluded)
	}
	// A member is left out whole, so one that was not short at first lost only what others owed it.
	roots := make([]bool, len(s.fit.Excluded))
	for i, short := range s.fit.Excluded {
		_, roots[i] = slices.BinarySearch(s.shortMembers, short.Account.Member())
	}
	return roots
}

// A total is a sum of amounts, which may pass 64 bits.
type total struct{ high, low uint64 }

func (t total) plus(other total) total {
	low, carry := bits.Add64(t.low, other.low, 0)
	return total{high: t.high + other.high + carry, low: low}
}

func (t *total) add(amount int64) { *t = t.plus(total{low: uint64(amount)}) }

func (t total) less(other total) bool {
	return t.high < other.high || t.high == other.high && t.low < other.low
}

// A standing is how an account would stand if the obligations that were excluded settled after all.
type standing struct {
	// balance is what it has beside the obligations that are kept. It is known only if the account is blamed.
	balance         int64
	credits, debits total
	// forfeited is the part of the credits that its owner loses by being short of another asset:
	// a buyer who cannot pay does not get the bonds that it has sold on.
	forfeited total
}

func (s *standing) short(withForfeits bool) bool {
	has, owes := s.credits, s.debits
	has.add(s.balance)
	if withForfeits {
		owes = owes.plus(s.forfeited)
	}
	return has.less(owes)
}

// A failure is an obligation that the fit excluded, with its parties' shortfalls. At most one party has a shortfall.
type failure struct {
	netting.Obligation
	buyerShortfall, sellerShortfall int64
}

// rootCauses is for the rule that excludes single obligations. There the shortfall amounts give away
// the balances, so it needs no funds, and can run while the ledgers lock and the funds change.
//
// A member answers for the credits that its own root causes forfeit. That spreads from its securities
// to its cash, and from its cash to its securities, and there it ends.
func (d *due) rootCauses(excluded []netting.Shortfall) []bool {
	failures, members := d.failures(excluded)
	cash, bonds := make([]standing, members), make([]standing, members)
	roots := make([]bool, len(failures))
	rootsIfCashIs := make([]bool, len(failures)) // whether the seller is a root cause, should its cash be one

	// There may be millions of accounts, so the securities take turns at one table by member.
	for _, indexes := range bySecurity(failures) {
		for _, i := range indexes {
			f := &failures[i]
			cash[f.Buyer].debits.add(f.Cash)
			cash[f.Seller].credits.add(f.Cash)
			bonds[f.Seller].debits.add(f.Quantity)
			bonds[f.Buyer].credits.add(f.Quantity)
			if f.buyerShortfall > 0 {
				cash[f.Buyer].balance = f.Cash - f.buyerShortfall
				bonds[f.Buyer].forfeited.add(f.Quantity)
			}
			if f.sellerShortfall > 0 {
				bonds[f.Seller].balance = f.Quantity - f.sellerShortfall
			}
		}
		for _, i := range indexes {
			if f := &failures[i]; f.sellerShortfall > 0 {
				roots[i] = bonds[f.Seller].short(false)
				rootsIfCashIs[i] = bonds[f.Seller].short(true)
				if roots[i] {
					cash[f.Seller].forfeited.add(f.Cash)
				}
			}
		}
		for _, i := range indexes {
			bonds[failures[i].Buyer] = standing{}
			bonds[failures[i].Seller] = standing{}
		}
	}

	for i := range failures {
		if f := &failures[i]; f.buyerShortfall > 0 {
			roots[i] = cash[f.Buyer].short(true)
		} else if rootsIfCashIs[i] && !roots[i] {
			// The forfeits made the difference, so the seller's cash is blamed somewhere, and its balance is known.
			roots[i] = cash[f.Seller].short(true)
		}
	}
	return roots
}

// failures lists the fit's shortfalls with their terms, and says how many members a table needs for their parties.
func (d *due) failures(excluded []netting.Shortfall) (failures []failure, members int) {
	failures = make([]failure, len(excluded))
	for i, short := range excluded {
		f := &failures[i]
		f.Obligation = d.rows.Terms(short.Index)
		if short.Account.Asset() == protocol.Cash {
			f.buyerShortfall = short.ShortfallAmount
		} else {
			f.sellerShortfall = short.ShortfallAmount
		}
		members = max(members, int(f.Buyer)+1, int(f.Seller)+1)
	}
	return failures, members
}

// bySecurity lists, for each security, the indexes of its failures.
func bySecurity(failures []failure) (indexes [][]int32) {
	for i := range failures {
		security := int(failures[i].Security)
		if security >= len(indexes) {
			indexes = append(indexes, make([][]int32, security+1-len(indexes))...)
		}
		indexes[security] = append(indexes[security], int32(i))
	}
	return indexes
}
