package netting

import (
	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/protocol"
)

// blame lists the obligations that are left out, each with the shortfall that explain finds, and adds up their cash.
// Explain is also given the number of the seller's securities account.
func (f *fitting) blame(explain func(o *Obligation, seller uint32) protocol.Leg) (shortfalls []Shortfall, lost Sum) {
	shortfalls, lost = f.listShortfalls(nil, func(_ uint32, o *Obligation, seller uint32) protocol.Leg { return explain(o, seller) })
	f.steps += int64(len(shortfalls))
	return shortfalls, lost
}

// sellerNumbers has some positions of one stripe in order, and for each the number of the seller's securities account.
// To look one up takes three cache misses in a row, so a draft keeps those of its failures.
type sellerNumbers struct{ positions, numbers []uint32 }

// listShortfalls is blame, and counts no steps. No two calls of explain that run at once share a word of a bitmap of positions.
// Unless known is nil, it has the last call's failures by stripe, and gets this one's.
func (f *fitting) listShortfalls(known []sellerNumbers, explain func(position uint32, o *Obligation, seller uint32) protocol.Leg) (shortfalls []Shortfall, lost Sum) {
	ranks := f.out.ranks(f.struck)
	shortfalls = make([]Shortfall, ranks[len(ranks)-1])
	values := make([]Sum, f.out.stripes())
	parallel.GuardedEach(len(values), func(stripe int) {
		part := shortfalls[ranks[stripe]:ranks[stripe+1]]
		now := sellerNumbers{positions: f.out.inStripe(make([]uint32, 0, len(part)), stripe, f.struck), numbers: make([]uint32, len(part))}
		if known != nil {
			now.copyFrom(known[stripe])
			known[stripe] = now
		}
		var value Sum
		var terms [overlap]Obligation
		for start := 0; start < len(part); start += overlap {
			end := min(start+overlap, len(part))
			positions, sellers := now.positions[start:end], now.numbers[start:end]
			f.readSellers(positions, &terms, sellers)
			for i, position := range positions {
				short := explain(position, &terms[i], sellers[i])
				part[start+i] = Shortfall{Index: int(position), Account: short.Account, ShortfallAmount: short.Amount}
				value = value.Plus(terms[i].Cash)
			}
		}
		values[stripe] = value
	})
	for _, value := range values {
		lost = lost.Add(value)
	}
	return shortfalls, lost
}

// copyFrom takes the numbers of the positions that both lists have.
func (s sellerNumbers) copyFrom(old sellerNumbers) {
	next := 0
	for i, position := range s.positions {
		for next < len(old.positions) && old.positions[next] < position {
			next++
		}
		if next < len(old.positions) && old.positions[next] == position {
			s.numbers[i] = old.numbers[next]
		}
	}
}

// readSellers reads a few obligations, numbers those of their sellers' securities accounts that are still zero, and brings all
// into the cache. It makes short passes, so that the processor can wait for many cache misses at once.
func (f *fitting) readSellers(positions []uint32, terms *[overlap]Obligation, sellers []uint32) {
	for i, position := range positions {
		f.unpack(f.at(position), &terms[i])
	}
	for i, seller := range sellers {
		if seller == 0 {
			sellers[i] = f.assets[terms[i].Security].number(terms[i].Seller)
		}
	}
	f.warm(sellers)
}

// lackingAccount says which account lacks how much for an obligation that ByObligation has left out.
// If both parties lack something, it is the seller's, unless only the buyer was short before anything was left out.
// If neither does, it returns zero. [Fit] says when that can be.
func (f *fitting) lackingAccount(o *Obligation, seller uint32) protocol.Leg {
	buyer := uint32(o.Buyer)
	buyerLacks, sellerLacks := !f.has(buyer, o.Cash), !f.has(seller, o.Quantity)
	switch {
	case buyerLacks && (!sellerLacks || f.shortAtFirst.has(buyer) && !f.shortAtFirst.has(seller)):
		f.wanting.addShared(buyer)
		return protocol.Leg{Account: protocol.AccountOf(o.Buyer, protocol.Cash), Amount: o.Cash - f.standings[buyer].level.Capped()}
	case sellerLacks:
		f.wanting.addShared(seller)
		return protocol.Leg{Account: protocol.AccountOf(o.Seller, o.Security), Amount: o.Quantity - f.standings[seller].level.Capped()}
	}
	return protocol.Leg{}
}

// Unblamed returns those of some shortfalls in which no account lacked anything. There are seldom any, among millions.
func Unblamed(shortfalls []Shortfall) []Shortfall {
	const stretch = 1 << 16
	parts := make([][]Shortfall, len(shortfalls)/stretch+1)
	parallel.Stretches(len(shortfalls), stretch, func(start, end int) {
		for i := start; i < end; i++ {
			if shortfalls[i].ShortfallAmount == 0 {
				parts[start/stretch] = append(parts[start/stretch], shortfalls[i])
			}
		}
	})
	return parallel.Concat(parts)
}
