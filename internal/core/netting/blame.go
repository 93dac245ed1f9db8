package netting

import (
	"math/bits"
	"slices"
	"sync/atomic"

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
	// out has their positions, and unblamed counts those in which no account lacked anything.
	out      bitmap
	unblamed int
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
	list := shortfallList{ranks: f.out.ranks(f.struck), lost: old.lost, out: make(bitmap, len(f.out))}
	count := list.ranks[len(list.ranks)-1]
	list.shortfalls = slices.Grow(spare.shortfalls[:0], count)[:count]
	if spare.sellers != nil {
		list.sellers = slices.Grow(spare.sellers[:0], count)[:count]
	}
	changes, unblamed := make([]Sum, f.out.stripes()), make([]int, f.out.stripes())
	parallel.GuardedEach(len(changes), func(stripe int) {
		b := blamer{fitting: f, explain: explain, stale: stale}
		b.shortfalls, b.sellers = list.inStripe(stripe)
		b.old, b.oldSellers = old.inStripe(stripe)
		b.take(stripe, old.out, list.out)
		changes[stripe] = b.change
		unblamed[stripe] = b.unblamed
	})
	for stripe, change := range changes {
		list.lost = list.lost.Add(change)
		list.unblamed += unblamed[stripe]
	}
	return list
}

// A blamer fills one stripe's part of a list.
type blamer struct {
	*fitting
	explain    func(position uint32, o *Obligation, seller uint32) protocol.Leg
	stale      bitmap
	shortfalls []Shortfall
	sellers    []uint32
	filled     int
	// These are the rest of the stripe's part of the old list.
	old        []Shortfall
	oldSellers []uint32
	// pending has the indexes of a few that are yet to be explained, and change is what the stripe has gained in cash.
	pending  [overlap]int
	count    int
	change   Sum
	unblamed int
}

// take goes through a stripe, beside the positions of the old list, and writes those of the new one.
func (b *blamer) take(stripe int, before, now bitmap) {
	const longestRun = 256 // It is still in the cache when it has been copied.
	run := 0
	for w := stripe * stripeWords; w < min(len(now), (stripe+1)*stripeWords); w++ {
		word, old := b.out[w]&^b.struck[w], uint64(0)
		if w < len(before) {
			old = before[w]
		}
		now[w] = word
		for changed := word ^ old; changed != 0; changed &= changed - 1 {
			bit := changed & -changed
			b.repeat(run + bits.OnesCount64(old&(bit-1)))
			run = 0
			old &^= bit | (bit - 1)
			b.flip(w*64+bits.TrailingZeros64(bit), word&bit != 0)
		}
		run += bits.OnesCount64(old)
		if run >= longestRun {
			b.repeat(run)
			run = 0
		}
	}
	b.repeat(run)
	b.explainPending()
}

// repeat copies the next shortfalls of the old list, and has those explained again whose accounts are stale.
func (b *blamer) repeat(count int) {
	if count == 0 {
		return
	}
	old, sellers := b.old[:count], b.oldSellers[:count]
	stale := b.stale
	copy(b.shortfalls[b.filled:], old)
	copy(b.sellers[b.filled:], sellers)
	for i, number := range sellers {
		short := &old[i]
		if short.Account.Asset() == protocol.Cash {
			number = uint32(short.Account.Member())
		}
		if short.ShortfallAmount == 0 || stale.has(number) {
			b.postpone(b.filled + i)
		}
	}
	b.filled += count
	b.old = b.old[count:]
	b.oldSellers = b.oldSellers[count:]
}

// flip lists a new failure, or passes over the old list's next.
func (b *blamer) flip(position int, fails bool) {
	if !fails {
		b.change = b.change.Plus(-b.Terms(position).Cash)
		b.old = b.old[1:]
		b.oldSellers = b.oldSellers[1:]
		return
	}
	b.shortfalls[b.filled].Index = position
	b.sellers[b.filled] = 0
	b.postpone(b.filled)
	b.filled++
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
		if short.Amount == 0 {
			b.unblamed++
		}
	}
	b.count = 0
}

// readSellers reads a few obligations, numbers those of their sellers' securities accounts that are still zero, and brings all
// into the cache. It makes short passes, so that the processor can wait for many cache misses at once.
func (f *fitting) readSellers(positions []uint32, terms *[overlap]Obligation, sellers []uint32) {
	for i, position := range positions {
		f.unpack(f.at(position), &terms[i])
	}
	var unknown [overlap]protocol.Account
	count := 0
	for i, seller := range sellers {
		if seller == 0 {
			unknown[count] = protocol.AccountOf(terms[i].Seller, terms[i].Security)
			count++
		}
	}
	f.warmSlots(unknown[:count])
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

// repairedList returns the list of the repair at the cut, if some shortfalls are those. To read millions again would take a tenth of a cut's time.
func (b Book) repairedList(shortfalls []Shortfall) *shortfallList {
	if t := b.tally; t != nil && t.lastBlame != nil {
		if own := t.lastBlame.shortfalls; len(own) == len(shortfalls) && len(own) > 0 && &own[0] == &shortfalls[0] {
			return t.lastBlame
		}
	}
	return nil
}

// Unblamed returns those of a fit's shortfalls in which no account lacked anything. There are seldom any, among millions.
func (b Book) Unblamed(shortfalls []Shortfall) []Shortfall {
	if list := b.repairedList(shortfalls); list != nil && list.unblamed == 0 {
		return nil
	}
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

// MarkPositions sets the bit of each of a fit's shortfalls, in a set that is empty and has a bit for every position. The lowest bit of a word comes first.
func (b Book) MarkPositions(set []uint64, shortfalls []Shortfall) {
	if list := b.repairedList(shortfalls); list != nil {
		copy(set, list.out)
		return
	}
	parallel.Stretches(len(shortfalls), 1<<16, func(start, end int) {
		for i := start; i < end; {
			var marks uint64
			word := shortfalls[i].Index >> 6
			for ; i < end && shortfalls[i].Index>>6 == word; i++ {
				marks |= 1 << (shortfalls[i].Index & 63)
			}
			atomic.OrUint64(&set[word], marks) // Two stretches may share a word.
		}
	})
}
