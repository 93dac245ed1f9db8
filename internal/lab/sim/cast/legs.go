package cast

import (
	"cmp"
	"slices"

	"korvane.example/korvane/protocol"
)

// SortedLegs lists amounts by account, for a map has no order that replicas share.
func SortedLegs(amounts map[protocol.Account]int64) []protocol.Leg {
	legs := make([]protocol.Leg, 0, len(amounts))
	for account, amount := range amounts {
		legs = append(legs, protocol.Leg{Account: account, Amount: amount})
	}
	slices.SortFunc(legs, func(a, b protocol.Leg) int { return cmp.Compare(a.Account, b.Account) })
	return legs
}

// LegMap undoes SortedLegs.
func LegMap(legs []protocol.Leg) map[protocol.Account]int64 {
	amounts := make(map[protocol.Account]int64, len(legs))
	for _, leg := range legs {
		amounts[leg.Account] = leg.Amount
	}
	return amounts
}
