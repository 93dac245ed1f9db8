package search

import (
	"slices"
	"sync/atomic"

	"korvane.example/korvane/internal/base/parallel"
)

// Members choose the book, and every authority searches the same one, again at each restart. So a panic in the search would
// stop them all for good. The search only chooses, and changes nothing but its own draft, so it can be given up.
// The checks that a choice is safe are made by Fit, where nothing recovers.

// search applies ByObligation to a copy of the draft, and takes over the result. After a panic it begins again on one
// goroutine, since a panic that depends on the cores must not make this authority choose differently from the others.
func (d *draft) search(short []int32, request Request) Fit {
	var panics string
	for _, alone := range []bool{false, true} {
		if d.abandoned != nil && d.abandoned.Load() {
			break
		}
		trial := d.clone()
		trial.alone = alone
		var fit Fit
		problem := parallel.Catch(func() { fit = trial.byObligation(slices.Clone(short), request) })
		if problem == "" {
			*d = *trial
			fit.Panic = panics
			return fit
		}
		panics += problem
	}
	return Fit{Unsearched: true, Panic: panics}
}

// heed unwinds the stack of a search whose caller no longer wants it.
func heed(stop *atomic.Bool) {
	if stop != nil && stop.Load() {
		panic("netting: the search is abandoned")
	}
}

// each is parallel.GuardedEach, unless the search is on one goroutine.
func (d *draft) each(n int, work func(i int)) {
	heed(d.abandoned)
	if d.alone {
		for i := range n {
			work(i)
		}
		return
	}
	parallel.GuardedEach(n, work)
}
