package netting

import (
	"math"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/protocol"
)

// searchSteps is when the search of a large book stops improving its choice.
const searchSteps = 1 << 29

// contest has the search choose among the obligations that the peel has opened, apart from the hopeless.
// It reports whether it did: there may be too many.
func (f *fitting) contest() (searched bool) {
	aside := f.aside
	contested := f.out
	ranks := contested.ranks(aside)
	count := ranks[len(ranks)-1]
	f.steps += int64(len(contested))
	level := func(a protocol.Account) Sum { return f.standings[f.numberOf(a)].level }

	// The closed obligations are not the best to keep if so much is contested. A book of this size can afford better.
	if f.length <= f.limits.Crowded && 4*count >= f.size {
		f.openAll()
		aside = f.struck
		ranks = contested.ranks(aside)
		count = f.size
	} else if count > f.limits.Contested {
		return false
	}

	positions, obligations := make([]uint32, count), make([]Obligation, count)
	parallel.Each(contested.stripes(), func(stripe int) {
		first := ranks[stripe]
		for i, position := range contested.inStripe(positions[first:first], stripe, aside) {
			f.unpack(f.at(position), &obligations[first+i])
		}
	})
	carried, _ := slices.BinarySearch(positions, uint32(f.carried))
	purchases := make([]int64, f.members())
	for member, cash := range f.assets[protocol.Cash].accounts {
		purchases[member] = cash.outflow.Capped()
	}
	fit := search.Open(obligations).Fit(search.Request{
		Rule:      ByObligation,
		Effort:    f.Effort,
		Funds:     level,
		Marks:     slices.Repeat([]search.Mark{search.Carried}, carried),
		Steps:     searchSteps,
		Purchases: purchases,
	})
	f.steps += fit.Steps + int64(count)
	f.adopt(fit, positions)
	return true
}

// openAll takes out every obligation.
func (f *fitting) openAll() {
	for w := range f.out {
		f.out[w] = math.MaxUint64
	}
	f.out[len(f.out)-1] = 1<<(f.length%64) - 1
	parallel.Each(len(f.sections)-1, func(section int) {
		f.inOrder(section, f.Funds, func(v *visit) { f.standings[v.number].level = search.SumOf(v.funds) })
	})
	f.steps += int64(f.count)
}

// adopt puts back what the search has kept of the obligations at some positions.
func (f *fitting) adopt(fit Fit, positions []uint32) {
	// A leg at the cap may stand for more, since the closed obligations can move sums past 2^63.
	capped := slices.ContainsFunc(fit.Legs, func(l protocol.Leg) bool { return l.Amount == math.MaxInt64 || l.Amount == -math.MaxInt64 })
	left := fit.Excluded
	var e entry
	for i, position := range positions {
		switch {
		case len(left) > 0 && left[0].Index == i:
			left = left[1:]
		case capped:
			f.load(position, &e)
			f.putBack(&e)
		default:
			f.out.remove(position)
		}
	}
	if !capped {
		inParts(fit.Legs, func(leg protocol.Leg) { f.credit(f.numberOf(leg.Account), leg.Amount) })
	}
	inParts(fit.Wanting, func(a protocol.Account) { f.wanting.addShared(f.numberOf(a)) })
	for _, member := range fit.Spenders {
		f.spent[member] = true
	}
}

// inParts shares the items of a list among the cores.
func inParts[T any](list []T, each func(T)) {
	const partLength = 1 << 13
	parallel.Each((len(list)+partLength-1)/partLength, func(part int) {
		for _, item := range list[part*partLength : min(len(list), (part+1)*partLength)] {
			each(item)
		}
	})
}
