package council

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/base/wide"
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A shortfall is a root cause if the account would be short even had every other member paid and
// delivered. Otherwise it is a knock-on: its owner had funded all that it owed on balance, and others failed it.

// unfailed returns the legs as they would be if nobody failed another, as [netting.Book.Whole] does. Those have the obligations that only the counterparty holds.
func (d *due) unfailed() (legs []protocol.Leg, exact bool) {
	legs, exact = d.book.Whole()
	if !d.dates.rules.BlamesHoldsUnderEitherRule() || len(d.held) == 0 {
		return legs, exact
	}
	owed := map[protocol.Account]netting.Sum{}
	add := func(member protocol.Member, asset protocol.Asset, amount int64) {
		owed[protocol.AccountOf(member, asset)] = owed[protocol.AccountOf(member, asset)].Plus(amount)
	}
	for _, position := range d.held {
		switch o := d.rows.Terms(int(position)); d.noteAt(int(position)).heldBy {
		case protocol.SellerParty:
			add(o.Buyer, o.Security, o.Quantity)
			add(o.Buyer, protocol.Cash, -o.Cash)
		case protocol.BuyerParty:
			add(o.Seller, o.Security, -o.Quantity)
			add(o.Seller, protocol.Cash, o.Cash)
		}
	}
	var more []protocol.Leg
	for _, account := range slices.Sorted(maps.Keys(owed)) {
		if amount := owed[account].Capped(); amount != 0 {
			more = append(more, protocol.Leg{Account: account, Amount: amount})
		}
	}
	if sum, fits := protocol.AddLegs(legs, more); fits && exact {
		return sum, true
	}
	return legs, exact
}

// shortMembers lists, sorted, the members who would be overdrawn even then.
func (d *due) shortMembers(funds link.Funds) (short []protocol.Member) {
	legs, exact := d.unfailed()
	for _, leg := range legs {
		if leg.Amount < 0 && funds.Of(leg.Account) < -leg.Amount || !exact && leg.Amount == -math.MaxInt64 {
			short = append(short, leg.Account.Member())
		}
	}
	slices.Sort(short)
	return slices.Compact(short)
}

// rootCauses says of each of the fit's failures whether it is a root cause, given what is missing from the balances that excuses lists.
func (s *settlement) rootCauses(rules *cycleRules, failed failures, missing []protocol.Leg) []bool {
	if rules.Exclusion != protocol.ExcludeMember {
		return failed.without(missing).rootCauses()
	}
	// A member is left out whole, so one that was not short at first lost only what others owed it.
	members := slices.Clone(s.shortMembers)
	for _, l := range missing {
		members = append(members, l.Account.Member())
	}
	slices.Sort(members)
	roots := make([]bool, len(s.fit.Excluded))
	for i, short := range s.fit.Excluded {
		_, roots[i] = slices.BinarySearch(members, short.Account.Member())
	}
	return roots
}

// excuses lists, sorted, the balances on which the knock-ons rest. A lock may find less, and still succeed.
func (s *settlement) excuses(rules *cycleRules, failed failures, roots []bool) (balances []protocol.Leg) {
	if !slices.Contains(roots[:len(failed.shortfalls)], false) {
		return nil
	}
	if rules.Exclusion == protocol.ExcludeMember {
		legs, _ := s.due.unfailed()
		for _, leg := range legs {
			if _, short := slices.BinarySearch(s.shortMembers, leg.Account.Member()); !short && leg.Amount < 0 {
				balances = append(balances, protocol.Leg{Account: leg.Account, Amount: -leg.Amount})
			}
		}
		return balances
	}
	// Many failures share an account, and all of those give the same balance.
	byAccount := func(a, b protocol.Leg) int { return cmp.Compare(a.Account, b.Account) }
	parts := make([][]protocol.Leg, len(failed.shortfalls)/longStretch+1)
	parallel.Stretches(len(failed.shortfalls), longStretch, func(start, end int) {
		var part []protocol.Leg
		for i := start; i < end; i++ {
			if short := &failed.shortfalls[i]; !roots[i] && short.ShortfallAmount > 0 {
				part = append(part, protocol.Leg{Account: short.Account, Amount: failed.leftOver(i)})
			}
		}
		slices.SortFunc(part, byAccount)
		parts[start/longStretch] = slices.Compact(part)
	})
	balances = sorted.OverlayAll(parts, byAccount)
	parallel.Stretches(len(balances), leastStretch, func(start, end int) {
		for i := start; i < end; i++ {
			if at, moves := protocol.FindLeg(s.fit.Legs, balances[i].Account); moves {
				balances[i].Amount -= s.fit.Legs[at].Amount
			}
		}
	})
	return balances
}

// A standing is how an account would stand if the obligations that were excluded settled after all.
type standing struct {
	// balance is what it has beside the obligations that are kept. It is known only if the account is blamed.
	balance         int64
	credits, debits wide.Uint
	// forfeited is the part of the credits that its owner loses by being short of another asset:
	// a buyer who cannot pay does not get the bonds that it has sold on.
	forfeited wide.Uint
}

func (s *standing) short(withForfeits bool) bool {
	has, owes := s.credits, s.debits
	has.Add(s.balance)
	if withForfeits {
		owes = owes.Plus(s.forfeited)
	}
	return has.Less(owes)
}

// A failure is an obligation that the fit excluded, with its parties' shortfalls. At most one party has a shortfall.
type failure struct {
	*netting.Obligation
	buyerShortfall, sellerShortfall int64
	heldBy                          protocol.Party
}

// failures are a fit's shortfalls, and the terms of each. The terms of the held obligations follow those, since a hold fails the counterparty too.
type failures struct {
	shortfalls []netting.Shortfall
	terms      []netting.Obligation
	heldBy     []protocol.Party
}

func (d *due) failures(shortfalls []netting.Shortfall) failures {
	terms := make([]netting.Obligation, len(shortfalls), len(shortfalls)+len(d.held))
	parallel.Stretches(len(terms), leastStretch, func(start, end int) {
		for i := start; i < end; i++ {
			terms[i] = d.rows.Terms(shortfalls[i].Index)
		}
	})
	heldBy := make([]protocol.Party, len(d.held))
	for i, position := range d.held {
		terms = append(terms, d.rows.Terms(int(position)))
		heldBy[i] = d.noteAt(int(position)).heldBy
	}
	return failures{shortfalls: shortfalls, terms: terms, heldBy: heldBy}
}

// leftOver returns what the account of a shortfall has beside the obligations that are kept.
func (fs failures) leftOver(i int) int64 {
	short := &fs.shortfalls[i]
	if short.Account.Asset() == protocol.Cash {
		return fs.terms[i].Cash - short.ShortfallAmount
	}
	return fs.terms[i].Quantity - short.ShortfallAmount
}

// without returns the failures as they are if some sorted accounts have so much less.
func (fs failures) without(missing []protocol.Leg) failures {
	if len(missing) == 0 {
		return fs
	}
	fs.shortfalls = slices.Clone(fs.shortfalls)
	for i := range fs.shortfalls {
		short := &fs.shortfalls[i]
		if at, found := protocol.FindLeg(missing, short.Account); found && short.ShortfallAmount > 0 {
			short.ShortfallAmount += min(missing[at].Amount, fs.leftOver(i))
		}
	}
	return fs
}

func (fs *failures) at(i int32) failure {
	if hold := int(i) - len(fs.shortfalls); hold >= 0 {
		return failure{Obligation: &fs.terms[i], heldBy: fs.heldBy[hold]}
	}
	f, short := failure{Obligation: &fs.terms[i]}, &fs.shortfalls[i]
	if short.Account.Asset() == protocol.Cash {
		f.buyerShortfall = short.ShortfallAmount
	} else {
		f.sellerShortfall = short.ShortfallAmount
	}
	return f
}

const (
	// leastStretch is the fewest failures that are worth waking another core for.
	leastStretch = 1 << 12
	// longStretch is for work that takes only nanoseconds for each.
	longStretch = 1 << 16
	// maxInquests is how many groups the securities may be divided into, each with its own tables of members.
	maxInquests = 16
)

// An inquest finds the root causes in some securities. There may be millions
// of accounts, so its securities take turns at one table by member.
type inquest struct {
	failures
	cash, bonds []standing
	// roots and rootsIfCashIs are shared. The second says whether the seller is a root cause, should its cash be one.
	roots, rootsIfCashIs []bool
}

// rootCauses is for the rule that excludes single obligations. There the shortfall amounts give away
// the balances, so it needs no funds, and can run after they have changed.
//
// A member answers for the credits that its own root causes forfeit. That spreads from its securities
// to its cash, and from its cash to its securities, and there it ends.
func (fs failures) rootCauses() []bool {
	order, starts, members := fs.bySecurity()
	roots, rootsIfCashIs := make([]bool, len(order)), make([]bool, len(order))
	inquests := make([]inquest, min(maxInquests, 1+len(order)/leastStretch))
	parallel.Each(len(inquests), func(n int) {
		q := inquest{failures: fs, cash: make([]standing, members), bonds: make([]standing, members), roots: roots, rootsIfCashIs: rootsIfCashIs}
		for security := n; security+1 < len(starts); security += len(inquests) {
			q.examine(order[starts[security]:starts[security+1]])
		}
		inquests[n] = q
	})
	cash := inquests[0].cash
	for _, q := range inquests[1:] {
		for member := range cash {
			cash[member].include(&q.cash[member])
		}
	}
	parallel.Stretches(len(roots), leastStretch, func(start, end int) {
		for i := start; i < end; i++ {
			if f := fs.at(int32(i)); f.buyerShortfall > 0 {
				roots[i] = cash[f.Buyer].short(true)
			} else if rootsIfCashIs[i] && !roots[i] {
				// The forfeits made the difference, so the seller's cash is blamed somewhere, and its balance is known.
				roots[i] = cash[f.Seller].short(true)
			}
		}
	})
	return roots
}

// include adds what other securities have shown of the same account. Those that know its balance agree on it.
func (s *standing) include(other *standing) {
	s.balance = max(s.balance, other.balance)
	s.credits = s.credits.Plus(other.credits)
	s.debits = s.debits.Plus(other.debits)
	s.forfeited = s.forfeited.Plus(other.forfeited)
}

// warmed is how many failures are brought into the cache together.
const warmed = 64

// warm reads some failures, so that the processor can wait for many cache misses at once. Its result means nothing.
//
//go:noinline
func (fs *failures) warm(indexes []int32) (sum int64) {
	for _, i := range indexes {
		sum += fs.terms[i].Cash + int64(fs.terms[i].Buyer)
		if int(i) < len(fs.shortfalls) {
			sum += fs.shortfalls[i].ShortfallAmount + int64(fs.shortfalls[i].Account)
		}
	}
	return sum
}

// examine takes the failures of one security.
func (q *inquest) examine(indexes []int32) {
	cash, bonds := q.cash, q.bonds
	for at, i := range indexes {
		if at%warmed == 0 {
			q.warm(indexes[at:min(len(indexes), at+warmed)])
		}
		f := q.at(i)
		// Nobody has failed a party that holds the obligation itself.
		if f.heldBy&protocol.BuyerParty == 0 {
			cash[f.Buyer].debits.Add(f.Cash)
			bonds[f.Buyer].credits.Add(f.Quantity)
		}
		if f.heldBy&protocol.SellerParty == 0 {
			cash[f.Seller].credits.Add(f.Cash)
			bonds[f.Seller].debits.Add(f.Quantity)
		}
		if f.buyerShortfall > 0 {
			cash[f.Buyer].balance = f.Cash - f.buyerShortfall
			bonds[f.Buyer].forfeited.Add(f.Quantity)
		}
		if f.sellerShortfall > 0 {
			bonds[f.Seller].balance = f.Quantity - f.sellerShortfall
		}
	}
	for _, i := range indexes {
		if f := q.at(i); f.sellerShortfall > 0 {
			q.roots[i] = bonds[f.Seller].short(false)
			q.rootsIfCashIs[i] = bonds[f.Seller].short(true)
			if q.roots[i] {
				cash[f.Seller].forfeited.Add(f.Cash)
			}
		}
	}
	if len(indexes) >= len(bonds) {
		clear(bonds)
		return
	}
	for _, i := range indexes {
		bonds[q.terms[i].Buyer] = standing{}
		bonds[q.terms[i].Seller] = standing{}
	}
}

// bySecurity sorts the failures' indexes by security. It says where each security's
// begin, and where the last end, and how many members a table needs for their parties.
func (fs *failures) bySecurity() (order []int32, starts []int, members int) {
	var securities int
	var mu sync.Mutex
	parallel.Stretches(len(fs.terms), longStretch, func(start, end int) {
		var security protocol.Asset
		var member protocol.Member
		for i := start; i < end; i++ {
			o := &fs.terms[i]
			security = max(security, o.Security)
			member = max(member, o.Buyer, o.Seller)
		}
		mu.Lock()
		defer mu.Unlock()
		securities = max(securities, int(security)+1)
		members = max(members, int(member)+1)
	})
	order = make([]int32, len(fs.terms))
	starts = parallel.Group(len(order), securities, func(i int) int { return int(fs.terms[i].Security) }, func(i, at int) { order[at] = int32(i) })
	return order, starts, members
}
