package netting

import (
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/protocol"
)

// lateAccounts are those of a security that were opened after a draft. The draft knows the
// others by their numbers, so these get theirs at the end, and nothing is sorted again.
type lateAccounts struct {
	first   uint32   // the index of the first
	numbers []uint32 // by index, from that one on
}

// A latePlace says where a late account is.
type latePlace struct {
	asset protocol.Asset
	index uint32
}

// numberLate numbers the securities accounts that have no number yet.
func (as *accounts) numberLate() {
	for id := len(as.numbered); id < len(as.assets); id++ {
		as.assets[id].first = uint32(as.sorted)
		as.numbered = append(as.numbered, 0)
	}
	type growth struct {
		id     protocol.Asset
		number int
	}
	var grown []growth
	count := as.count
	for id, numbered := range as.numbered {
		if more := len(as.assets[id].accounts) - int(numbered); more > 0 {
			grown = append(grown, growth{id: protocol.Asset(id), number: count})
			count += more
		}
	}
	as.latePlaces = extended(as.latePlaces, count-as.sorted)
	parallel.GuardedStretches(len(grown), overlap, func(start, end int) {
		for _, g := range grown[start:end] {
			as.numberFrom(g.id, g.number)
		}
	})
	as.divide()
}

// numberFrom gives a security's newest accounts consecutive numbers.
func (as *accounts) numberFrom(id protocol.Asset, number int) {
	a := &as.assets[id]
	if a.late == nil {
		a.late = &lateAccounts{first: as.numbered[id]}
	}
	for index := as.numbered[id]; int(index) < len(a.accounts); index++ {
		a.late.numbers = append(a.late.numbers, uint32(number))
		as.latePlaces[number-as.sorted] = latePlace{asset: id, index: index}
		number++
	}
	as.numbered[id] = uint32(len(a.accounts))
}

// lateByMember appends each late account's member and index as one number, in order.
func (a *asset) lateByMember(list []uint64) []uint64 {
	for index := a.late.first; int(index) < len(a.accounts); index++ {
		list = append(list, uint64(a.accounts[index].member)<<32|uint64(index))
	}
	slices.Sort(list)
	return list
}
