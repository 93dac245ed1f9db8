package netting

import (
	"slices"

	"korvane.example/korvane/internal/base/parallel"
)

// This file keeps a bug in netting from stopping settlement, and from giving an obligation a false reason.

// unlessItPanics gives up a draft that panics, as the search gives itself up. A draft changes nothing of the book.
func unlessItPanics(work func() Fit) (fit Fit) {
	if problem := parallel.Catch(func() { fit = work() }); problem != "" {
		return Fit{Unsearched: true, Panic: problem}
	}
	return fit
}

// fitWithoutSearch takes a book of any size through the other stages of a large one. That settles less value, and keeps every promise.
func (b Book) fitWithoutSearch(request Request) Fit {
	request.WithoutSearch = true
	fit := b.asLarge().fit(request)
	fit.Unsearched = true
	return fit
}

func (b Book) asLarge() largeBook {
	if b.small == nil {
		return b.large
	}
	return b.enlarged(Limits{Waits: b.tally.limits.Waits})
}

// enlarged returns a small book as a large one, under limits that make it so.
func (b Book) enlarged(limits Limits) largeBook {
	t := NewTally(limits, nil)
	t.carried = b.tally.carried
	for _, list := range b.tally.lists {
		t.Add(list)
	}
	return t.Open(b.small.struck).large
}

// putBackTheForgotten puts back each obligation that is left out though it fits, unless both its parties have spent their
// share of the budget. Only a bug leaves one out, so no budget has room for this work, and its steps are not counted.
func (b Book) putBackTheForgotten(fit Fit, funds Funds) Fit {
	excused := func(short Shortfall) bool {
		o := b.tally.Terms(short.Index)
		_, buyerSpent := slices.BinarySearch(fit.Spenders, o.Buyer)
		_, sellerSpent := slices.BinarySearch(fit.Spenders, o.Seller)
		return buyerSpent && sellerSpent
	}
	if !slices.ContainsFunc(b.Unblamed(fit.Excluded), func(short Shortfall) bool { return !excused(short) }) {
		return fit
	}
	r := newRevision(b, fit, funds, nil)
	r.flipped = []uint32{} // Even if none fits after all, each needs its shortfall.
	for before := -1; before < len(r.flipped); {
		before = len(r.flipped)
		for _, short := range fit.Excluded {
			o := b.tally.Terms(short.Index)
			if r.out.has(uint32(short.Index)) && r.lack(&o, payment) <= 0 && r.lack(&o, delivery) <= 0 && !excused(short) {
				r.flip(uint32(short.Index))
			}
		}
	}
	mended := r.finish()
	mended.Steps = fit.Steps
	mended.Mended = true
	return mended
}
