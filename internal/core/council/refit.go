package council

import (
	"slices"

	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A sweep after netting may bring an account what an excluded obligation lacked, as when a purchase without a turn covers an onward sale.
// The excluded obligations are then fitted again, as a book of their own, to all that is left. What was kept stays kept. The history
// records each refit like the attempt's first choice, and the audit holds it to the same rules.

// maxRefits bounds the refits of an attempt. The sweep that follows the last credits no account that an exclusion blames.
const maxRefits = 3

// A fitter fits a book, or takes the choice from the history.
type fitter func(netting.Book, netting.Request) netting.Fit

// refits reports whether the cycle's rules allow a refit. Under the member rule, one could leave a member out in part.
func (d *due) refits() bool {
	return d.dates.rules.RefitsAfterSweeps() && d.dates.rules.Exclusion != protocol.ExcludeMember
}

// refit puts back into a fit what the funds of a request allow, and returns the legs of that.
func (s *sweep) refit(d *due, request netting.Request, fit *netting.Fit, choose fitter) []protocol.Leg {
	request.FromDraft = false
	request.Thrifty = true
	request.WithoutSearch = request.WithoutSearch || fit.Unsearched
	// The tally has one book at a time, and a second tally would double the memory.
	defer func() { d.book = d.rows.Open(d.struck).WithUrgent(d.urgent) }()
	book := d.bookOf(fit.Excluded)
	s.budget += netting.FairerBudgets * book.Budget()
	again := choose(book, request)

	fit.Legs, _ = protocol.AddLegs(fit.Legs, again.Legs)
	fit.Excluded = again.Excluded
	fit.Lost = again.Lost
	fit.LeastLost = netting.Sum{} // No search has bounded what the whole book could do with the sweep's credits.
	fit.Steps += again.Steps
	fit.Wanting = slices.Compact(slices.Sorted(slices.Values(slices.Concat(fit.Wanting, again.Wanting))))
	fit.Spenders = slices.Compact(slices.Sorted(slices.Values(slices.Concat(fit.Spenders, again.Spenders))))
	fit.Unsearched = fit.Unsearched || again.Unsearched
	fit.Mended = fit.Mended || again.Mended
	fit.Panic += again.Panic
	return again.Legs
}

// fitAgainWithoutSearch follows a refit that has given up the search. A node notes that only for a whole attempt, and must choose the same after a restart.
func (c *Council) fitAgainWithoutSearch(chooser Chooser) {
	panics := c.settling.fit.Panic
	c.withoutSearch = true
	c.chosen = nil
	c.fit(chooser)
	c.settling.fit.Panic = panics
}

// bookOf opens the book of some excluded obligations alone. They keep their positions.
func (d *due) bookOf(excluded []netting.Shortfall) netting.Book {
	struck := make([]uint32, 0, d.rows.Len()-len(excluded))
	for position := range d.rows.Len() {
		if len(excluded) > 0 && excluded[0].Index == position {
			excluded = excluded[1:]
		} else {
			struck = append(struck, uint32(position))
		}
	}
	return d.rows.Open(struck).WithUrgent(slices.DeleteFunc(slices.Clone(d.urgent), func(u netting.Urgency) bool {
		_, isStruck := slices.BinarySearch(struck, u.Position)
		return isStruck
	}))
}
