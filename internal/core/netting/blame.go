package netting

import (
	"math/bits"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/protocol"
)

// blame lists the obligations that are left out, each with the shortfall that explain finds, and adds up their cash.
// Explain is also given the number of the seller's securities account.
func (f *fitting) blame(explain func(o *Obligation, seller uint32) protocol.Leg) (shortfalls []Shortfall, lost Sum) {
	list := f.listShortfalls(shortfallList{}, shortfallList{}, nil, func(_ uint32, o *Obligation, seller uint32) protocol.Leg { return explain(o, seller) })
	f.steps += int64(len(list.shortfalls))
	return list.shortfalls, list.lost
}

// A shortfallList has the obligations that are left out, and their cash.
type shortfallList struct {
	shortfalls []Shortfall
	lost       Sum
	// ranks says where each stripe's begin.
	ranks []int
	// sellers is nil, or has for each the number of the seller's securities account. To look one up takes three cache misses in a row.
	sellers []uint32
}

// inStripe returns the part of the list that is in one stripe.
func (l *shortfallList) inStripe(stripe int) ([]Shortfall, []uint32) {
	if stripe+1 >= len(l.ranks) {
		return nil, nil
	}
	start, end := l.ranks[stripe], l.ranks[stripe+1]
	if l.sellers == nil {
		return l.shortfalls[start:end], make([]uint32, end-start)
	}
	return l.shortfalls[start:end], l.sellers[start:end]
}

// listShortfalls is blame, and counts no steps. It copies from an old list each shortfall whose account is not stale, and uses the memory of a
// spare one. No two calls of explain that run at once share a word of a bitmap of positions.
func (f *fitting) listShortfalls(old, spare shortfallList, stale bitmap, explain func(position uint32, o *Obligation, seller uint32) protocol.Leg) shortfallList {
	list := shortfallList{ranks: f.out.ranks(f.struck), lost: old.lost}
	count := list.ranks[len(list.ranks)-1]
	list.shortfalls = slices.Grow(spare.shortfalls[:0], count)[:count]
	if spare.sellers != nil {
		list.sellers = slices.Grow(spare.sellers[:0], count)[:count]
	}
	changes := make([]Sum, f.out.stripes())
	parallel.GuardedEach(len(changes), func(stripe int) {
		b := blamer{fitting: f, explain: explain}
		b.shortfalls, b.sellers = list.inStripe(stripe)
		before, sellers := old.inStripe(stripe)
		b.take(stripe, before, sellers, stale)
		changes[stripe] = b.change
	})
	for _, change := range changes {
		list.lost = list.lost.Add(change)
	}
	return list
}

// A blamer fills one stripe's part of a list.
type blamer struct {
	*fitting
	explain    func(position uint32, o *Obligation, seller uint32) protocol.Leg
	shortfalls []Shortfall
	sellers    []uint32
	// pending has the indexes of a few that are yet to be explained, and change is what the stripe has gained in cash.
	pending [overlap]int
	count   int
	change  Sum
}

// take goes through a stripe, beside its part of the old list.
func (b *blamer) take(stripe int, old []Shortfall, oldSellers []uint32, stale bitmap) {
	at, next := 0, 0
	for w := stripe * stripeWords; w < min(len(b.out), (stripe+1)*stripeWords); w++ {
		for word := b.out[w] &^ b.struck[w]; word != 0; word &= word - 1 {
			position := w*64 + bits.TrailingZeros64(word)
			for ; next < len(old) && old[next].Index < position; next++ {
				b.change = b.change.Plus(-b.Terms(old[next].Index).Cash)
			}
			if next == len(old) || old[next].Index != position {
				b.shortfalls[at].Index = position
				b.sellers[at] = 0
				b.postpone(at)
				at++
				continue
			}
			short, number := &old[next], oldSellers[next]
			b.shortfalls[at] = *short
			b.sellers[at] = number
			if short.Account.Asset() == protocol.Cash {
				number = uint32(short.Account.Member())
			}
			if short.ShortfallAmount == 0 || stale.has(number) {
				b.postpone(at)
			}
			at++
			next++
		}
	}
	for _, short := range old[next:] {
		b.change = b.change.Plus(-b.Terms(short.Index).Cash)
	}
	b.explainPending()
}

func (b *blamer) postpone(index int) {
	b.pending[b.count] = index
	b.count++
	if b.count == overlap {
		b.explainPending()
	}
}

// explainPending takes a failure to be new if its seller has no number yet. The number zero is a cash account's.
func (b *blamer) explainPending() {
	var terms [overlap]Obligation
	var positions, sellers [overlap]uint32
	pending := b.pending[:b.count]
	for i, index := range pending {
		positions[i] = uint32(b.shortfalls[index].Index)
		sellers[i] = b.sellers[index]
	}
	b.readSellers(positions[:b.count], &terms, sellers[:b.count])
	for i, index := range pending {
		if b.sellers[index] == 0 {
			b.change = b.change.Plus(terms[i].Cash)
			b.sellers[index] = sellers[i]
		}
		short := b.explain(positions[i], &terms[i], sellers[i])
		b.shortfalls[index].Account = short.Account
		b.shortfalls[index].ShortfallAmount = short.Amount
	}
	b.count = 0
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
