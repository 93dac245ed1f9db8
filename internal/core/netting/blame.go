package netting

import (
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/protocol"
)

// blame lists the obligations that are left out, each with the shortfall that explain finds, and adds up their cash.
// Explain is also given the number of the seller's securities account.
func (f *fitting) blame(explain func(o *Obligation, seller uint32) protocol.Leg) (shortfalls []Shortfall, lost Sum) {
	shortfalls, lost = f.listShortfalls(func(_ uint32, o *Obligation, seller uint32) protocol.Leg { return explain(o, seller) })
	f.steps += int64(len(shortfalls))
	return shortfalls, lost
}

// listShortfalls is blame, and counts no steps. No two calls of explain that run at once share a word of a bitmap of positions.
func (f *fitting) listShortfalls(explain func(position uint32, o *Obligation, seller uint32) protocol.Leg) (shortfalls []Shortfall, lost Sum) {
	ranks := f.out.ranks(f.struck)
	shortfalls = make([]Shortfall, ranks[len(ranks)-1])
	values := make([]Sum, f.out.stripes())
	parallel.GuardedEach(len(values), func(stripe int) {
		part := shortfalls[ranks[stripe]:ranks[stripe+1]]
		var value Sum
		var terms [overlap]Obligation
		var sellers [overlap]uint32
		for positions := range slices.Chunk(f.out.inStripe(make([]uint32, 0, len(part)), stripe, f.struck), overlap) {
			f.readSellers(positions, &terms, &sellers)
			for i, position := range positions {
				short := explain(position, &terms[i], sellers[i])
				part[i] = Shortfall{Index: int(position), Account: short.Account, ShortfallAmount: short.Amount}
				value = value.Plus(terms[i].Cash)
			}
			part = part[len(positions):]
		}
		values[stripe] = value
	})
	for _, value := range values {
		lost = lost.Add(value)
	}
	return shortfalls, lost
}

// readSellers reads a few obligations, numbers their sellers' securities accounts, and brings those into
// the cache. It makes short passes, so that the processor can wait for many cache misses at once.
func (f *fitting) readSellers(positions []uint32, terms *[overlap]Obligation, sellers *[overlap]uint32) {
	for i, position := range positions {
		f.unpack(f.at(position), &terms[i])
	}
	for i := range positions {
		sellers[i] = f.assets[terms[i].Security].number(terms[i].Seller)
	}
	f.warm(sellers[:len(positions)])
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
