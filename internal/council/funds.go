package council

import (
	"math"
	"slices"

	"korvane.example/korvane/protocol"
)

// funds holds an amount for each account, sorted, in one list for each asset. A cycle reads
// and moves millions of them in that order, and a map would miss the cache for each.
type funds [][]protocol.Leg

// fundsOf takes legs that are sorted, and all positive.
func fundsOf(legs []protocol.Leg) (f funds) {
	f.move(legs)
	return f
}

func find(list []protocol.Leg, a protocol.Account) (int, bool) {
	low, high := 0, len(list)
	for low < high {
		if middle := (low + high) / 2; list[middle].Account < a {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(list) && list[low].Account == a
}

// of is safe for concurrent use.
func (f funds) of(a protocol.Account) int64 {
	if int(a.Asset()) < len(f) {
		list := f[a.Asset()]
		if i, ok := find(list, a); ok {
			return list[i].Amount
		}
	}
	return 0
}

// move adds sorted legs. Only a lying ledger can push an account out of range, where it is stopped.
func (f *funds) move(legs []protocol.Leg) {
	var opened []protocol.Leg
	for len(legs) > 0 {
		asset := legs[0].Account.Asset()
		for len(*f) <= int(asset) {
			*f = append(*f, nil)
		}
		list := (*f)[asset]
		rest := list
		for opened = opened[:0]; len(legs) > 0 && legs[0].Account.Asset() == asset; legs = legs[1:] {
			leg := legs[0]
			i, ok := find(rest, leg.Account)
			if rest = rest[i:]; ok {
				before := rest[0].Amount
				rest[0].Amount = max(0, before+min(leg.Amount, math.MaxInt64-before))
			} else if leg.Amount > 0 {
				opened = append(opened, leg)
			}
		}
		(*f)[asset] = mergeInto(list, opened)
	}
}

// mergeInto adds sorted legs to a sorted list that has none of their accounts.
func mergeInto(list, more []protocol.Leg) []protocol.Leg {
	i := len(list)
	list = append(list, more...)
	for j := len(more); j > 0; {
		if i > 0 && list[i-1].Account > more[j-1].Account {
			i, list[i+j-1] = i-1, list[i-1]
		} else {
			j, list[i+j-1] = j-1, more[j-1]
		}
	}
	return list
}

// legs lists the accounts that hold anything.
func (f funds) legs() []protocol.Leg {
	return slices.DeleteFunc(slices.Concat(f...), func(l protocol.Leg) bool { return l.Amount == 0 })
}
