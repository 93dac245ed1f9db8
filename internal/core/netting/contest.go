package netting

import (
	"math"
	"math/bits"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/protocol"
)

const (
	// searchSteps is when the search of a large book stops improving its choice.
	searchSteps = 1 << 29
	// A member is busy if it is party to more opened obligations than Limits.Contested over busyDivisor.
	busyDivisor = 32
	// Busy members are looked for only if at most mostOverflow times Limits.Contested were opened.
	mostOverflow = 16
	// countingParts is how many parts of the book are counted side by side, each with its own table of members.
	countingParts = 16
)

// contest has the search choose among the obligations that the peel has opened, apart from the hopeless.
// It reports whether the search had them all. If there are too many, those between two busy members stay out,
// so that a few members cannot turn the search off for the others. If there are still too many, it gets the
// most valuable. If there are many times too many, there is no search.
func (f *fitting) contest() (complete bool) {
	complete = true
	aside := f.aside
	contested := f.out
	ranks := contested.ranks(aside)
	count := ranks[len(ranks)-1]
	f.steps += int64(len(contested))
	level := func(a protocol.Account) Sum { return f.standings[f.numberOf(a)].level }

	// The closed obligations are not the best to keep if so much is contested. A book of this size can afford better.
	crowded := f.crowded(count)
	if crowded {
		f.openAll()
		aside = f.struck
		ranks = contested.ranks(aside)
		count = f.size
	} else if count > f.mostContested() {
		if count/mostOverflow >= f.mostContested() {
			f.hurried = f.pressed()
			return false
		}
		complete = false
		opened := count
		aside = f.asideOrBusy()
		f.steps += 2 * int64(opened)
		ranks = contested.ranks(aside)
		count = ranks[len(ranks)-1]
		if count > f.mostContested() {
			aside = f.asideOrSmall()
			f.steps += 2 * int64(opened)
			ranks = contested.ranks(aside)
			count = ranks[len(ranks)-1]
		}
	}

	positions, obligations := make([]uint32, count), make([]Obligation, count)
	parallel.GuardedEach(contested.stripes(), func(stripe int) {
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
	f.heedStop()
	fit := search.Open(obligations).Fit(search.Request{
		Rule:      ByObligation,
		Effort:    f.Effort,
		Priced:    f.priceable(),
		Funds:     level,
		Marks:     slices.Repeat([]search.Mark{search.Carried}, carried),
		Steps:     f.searchSteps(),
		Prompt:    f.paced(),
		Crowded:   crowded,
		Others:    f.size - count,
		Purchases: purchases,
		Rough:     true,
		Bounded:   f.Bounded,
		Thrifty:   f.Thrifty,
		Stop:      f.stopper(),
	})
	f.gaveUp = fit.Unsearched
	f.panics = fit.Panic
	if f.gaveUp {
		return false
	}
	f.steps += fit.Steps + int64(count)
	f.adopt(fit, positions)
	f.searched = true
	f.hurried = f.hurried || f.pressed() && (fit.Steps >= promptSearchSteps || !complete)
	f.finished = f.priceable() && crowded && fit.Finished
	return complete
}

// priceable reports whether the book may have the priced search. A larger one has time for it only in a draft. See journal/76-drafts.md.
func (f *fitting) priceable() bool {
	return f.Priced && f.Effort == search.Deep && (f.length <= f.limits.Contested || f.Prompt || f.touched != nil)
}

// crowded reports whether so many opened obligations send the book whole to the search.
func (f *fitting) crowded(opened int) bool {
	return f.length <= f.limits.Crowded && 4*opened >= f.size
}

// overrun reports whether those that have been opened so far do.
func (f *fitting) overrun() bool {
	ranks := f.out.ranks(f.aside)
	return f.crowded(ranks[len(ranks)-1])
}

// eachOpened visits the obligations that are out and not aside, in parts that run side by side. No two parts share a word of a bitmap.
func (f *fitting) eachOpened(visit func(part int, position uint32, o *Obligation)) {
	parallel.GuardedEach(countingParts, func(part int) {
		var positions []uint32
		var o Obligation
		for stripe := part; stripe < f.out.stripes(); stripe += countingParts {
			positions = f.out.inStripe(positions[:0], stripe, f.aside)
			for _, position := range positions {
				f.unpack(f.at(position), &o)
				visit(part, position, &o)
			}
		}
	})
}

// sizeClass is a logarithm of some cash, with eight classes from each power of two to the next.
func sizeClass(cash int64) int {
	shift := max(0, bits.Len64(uint64(cash))-4)
	return shift*8 + int(cash>>shift)
}

// asideOrSmall returns the obligations that are aside, and all the opened ones but the most valuable.
// It leaves at most half of Limits.Contested, since sweeping up the others takes time too.
func (f *fitting) asideOrSmall() bitmap {
	counts := make([][512]int, countingParts)
	f.eachOpened(func(part int, _ uint32, o *Obligation) { counts[part][sizeClass(o.Cash)]++ })
	tooSmall, room := len(counts[0])-1, f.mostContested()/2
	for ; tooSmall > 0; tooSmall-- {
		for part := range counts {
			room -= counts[part][tooSmall]
		}
		if room < 0 {
			break
		}
	}
	aside := slices.Clone(f.aside)
	f.eachOpened(func(_ int, position uint32, o *Obligation) {
		if sizeClass(o.Cash) <= tooSmall {
			aside.add(position)
		}
	})
	return aside
}

// asideOrBusy returns the obligations that are aside, and the opened ones whose parties are both busy.
func (f *fitting) asideOrBusy() bitmap {
	var counts [countingParts][]uint32
	for part := range counts {
		counts[part] = make([]uint32, f.members())
	}
	f.eachOpened(func(part int, _ uint32, o *Obligation) {
		counts[part][o.Buyer]++
		counts[part][o.Seller]++
	})
	opened := make([]int, f.members())
	for _, part := range &counts {
		for member, count := range part {
			opened[member] += int(count)
		}
	}
	aside := slices.Clone(f.aside)
	f.eachOpened(func(_ int, position uint32, o *Obligation) {
		if min(opened[o.Buyer], opened[o.Seller]) > f.mostContested()/busyDivisor {
			aside.add(position)
		}
	})
	return aside
}

// openAll takes out every obligation.
func (f *fitting) openAll() {
	clear(f.tied)
	for w := range f.out {
		f.out[w] = math.MaxUint64
	}
	f.out[len(f.out)-1] = 1<<(f.length%64) - 1
	parallel.GuardedEach(len(f.sections)-1, func(section int) {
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
	parallel.GuardedStretches(len(list), 1<<13, func(start, end int) {
		for _, item := range list[start:end] {
			each(item)
		}
	})
}
