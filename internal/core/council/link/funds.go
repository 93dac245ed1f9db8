package link

import (
	"math"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// Funds holds an amount for each account that is not empty, sorted, in one list for each asset. A cycle reads
// and moves millions of them in that order, and a map would miss the cache for each.
type Funds [][]protocol.Leg

// FundsOf takes legs that are sorted, and all positive.
func FundsOf(legs []protocol.Leg) (f Funds) {
	f.Move(legs)
	return f
}

// Of is safe for concurrent use.
func (f Funds) Of(a protocol.Account) int64 { return netting.Funds(f).Of(a) }

// addWithinRange adds a movement to a balance. Only a corrupt ledger can push an account out of range, where it is stopped.
func addWithinRange(balance, movement int64) int64 {
	return max(0, balance+min(movement, math.MaxInt64-balance))
}

// Move adds sorted legs.
func (f *Funds) Move(legs []protocol.Leg) {
	const partLength = 1 << 15
	if len(legs) == 0 {
		return
	}
	*f = append(*f, make(Funds, max(0, int(legs[len(legs)-1].Account.Asset())+1-len(*f)))...)
	// Each part has whole assets, so no two share a list.
	startOfAsset := func(index int) int {
		if index < len(legs) {
			index, _ = protocol.FindLeg(legs, protocol.AccountOf(0, legs[index].Account.Asset()))
		}
		return index
	}
	parallel.Stretches(len(legs), partLength, func(start, end int) {
		f.update(legs[startOfAsset(start):startOfAsset(end)], math.MaxInt, addWithinRange)
	})
}

// Set replaces the figures of sorted accounts of one ledger, and returns how many differed. Once
// the table has so many securities accounts it opens no more, and they count as empty.
func (f *Funds) Set(balances []protocol.Leg, maxAccounts int) (differences int) {
	room := maxAccounts
	if len(balances) > 0 && balances[0].Account.Asset() != protocol.Cash && len(*f) > 0 {
		for _, list := range (*f)[protocol.Cash+1:] {
			room -= len(list)
		}
	}
	return f.replace(balances, room)
}

// replace is Set, given the room. It makes a new list for each asset in which anything differs, so the old ones can be kept.
func (f *Funds) replace(balances []protocol.Leg, room int) (differences int) {
	var news []protocol.Leg
	for _, balance := range balances {
		if f.Of(balance.Account) == balance.Amount {
			continue
		}
		if asset := balance.Account.Asset(); int(asset) < len(*f) && (len(news) == 0 || asset != news[len(news)-1].Account.Asset()) {
			(*f)[asset] = slices.Clone((*f)[asset])
		}
		news = append(news, balance)
	}
	f.update(news, room, func(_, balance int64) int64 { return balance })
	return len(news)
}

// Kept returns the figures as they are, which is never nil. They stay so through any Set, but not through a Move.
func (f Funds) Kept() Funds { return append(Funds{}, f...) }

// Exceed reports whether any account on a ledger has more than in some funds that were kept. It reads only the lists that have been set since.
func (f Funds) Exceed(kept Funds, ledger protocol.Group) bool {
	for asset, list := range f {
		same := len(list) == 0 || asset < len(kept) && len(kept[asset]) == len(list) && &kept[asset][0] == &list[0]
		if !same && protocol.Asset(asset).Ledger() == ledger && slices.ContainsFunc(list, func(l protocol.Leg) bool { return l.Amount > kept.Of(l.Account) }) {
			return true
		}
	}
	return false
}

// CopyOn returns a copy of one ledger's figures, which is never nil.
func (f Funds) CopyOn(ledger protocol.Group) Funds {
	copied := make(Funds, len(f))
	for asset, list := range f {
		if protocol.Asset(asset).Ledger() == ledger {
			copied[asset] = slices.Clone(list)
		}
	}
	return copied
}

// with returns a copy in which sorted accounts have other figures. It shares the lists of the other assets.
func (f Funds) with(balances []protocol.Leg) Funds {
	if len(balances) == 0 {
		return f
	}
	changed := f.Kept()
	changed.replace(balances, math.MaxInt)
	return changed
}

// update gives each account of some sorted legs the amount that next makes of its old one and its leg.
// It opens no more accounts than there is room for, and removes those that it empties.
func (f *Funds) update(legs []protocol.Leg, room int, next func(before, leg int64) int64) {
	var opened []protocol.Leg
	for len(legs) > 0 {
		asset := legs[0].Account.Asset()
		for len(*f) <= int(asset) {
			*f = append(*f, nil)
		}
		list := (*f)[asset]
		rest, emptied := list, false
		for opened = opened[:0]; len(legs) > 0 && legs[0].Account.Asset() == asset; legs = legs[1:] {
			leg := legs[0]
			i, known := protocol.FindLeg(rest, leg.Account)
			rest = rest[i:]
			if known {
				rest[0].Amount = next(rest[0].Amount, leg.Amount)
				emptied = emptied || rest[0].Amount == 0
				continue
			}
			leg.Amount = next(0, leg.Amount)
			if leg.Amount > 0 && room > 0 {
				opened = append(opened, leg)
				room--
			}
		}
		if emptied {
			list = slices.DeleteFunc(list, func(l protocol.Leg) bool { return l.Amount == 0 })
			// A corrupt ledger could otherwise fill and empty one asset after another, and keep the memory.
			if len(list) < cap(list)/4 {
				list = append([]protocol.Leg(nil), list...)
			}
		}
		(*f)[asset] = mergeInto(list, opened)
	}
}

// accountsOf lists, in order, the accounts on a ledger of the members from first up to but not including end.
func (f Funds) accountsOf(ledger protocol.Group, first, end protocol.Member) (accounts []protocol.Account) {
	if first == end {
		return nil
	}
	for i, list := range f {
		asset := protocol.Asset(i)
		if asset.Ledger() != ledger {
			continue
		}
		at, _ := protocol.FindLeg(list, protocol.AccountOf(first, asset))
		for ; at < len(list) && list[at].Account.Member() < end; at++ {
			accounts = append(accounts, list[at].Account)
		}
	}
	return accounts
}

// mergeInto adds sorted legs to a sorted list that has none of their accounts.
func mergeInto(list, more []protocol.Leg) []protocol.Leg {
	i := len(list)
	list = append(list, more...)
	for j := len(more); j > 0; {
		if i > 0 && list[i-1].Account > more[j-1].Account {
			list[i+j-1] = list[i-1]
			i--
		} else {
			list[i+j-1] = more[j-1]
			j--
		}
	}
	return list
}

// Legs lists the accounts that hold anything.
func (f Funds) Legs() []protocol.Leg { return slices.Concat(f...) }

// MissingFrom lists by how much each account holds less than its balance in a list, if it does.
func (f Funds) MissingFrom(balances []protocol.Leg) (missing []protocol.Leg) {
	for _, balance := range balances {
		if has := f.Of(balance.Account); has < balance.Amount {
			missing = append(missing, protocol.Leg{Account: balance.Account, Amount: balance.Amount - has})
		}
	}
	return missing
}
