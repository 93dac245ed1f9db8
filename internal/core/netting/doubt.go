package netting

import (
	"math"

	"korvane.example/korvane/internal/core/netting/unwind"
)

// Package unwind can leave out far more than the search would, where rings are many and no dealer is large. A bound says how much
// more at most. If that is much, the book is also fitted without knots, and the better fit stands. journal/112-knots.md has the figures.

// A fit is doubtful if its knots may waste a part in doubtPart of the book's value, and a part in plainDoubtPart besides for the share of its obligations that are in no knot.
// The bound is loose, and that second allowance spares the search to an auction within an ordinary market, where it was found to win little.
const doubtPart, plainDoubtPart = 2000, 10

// wasteIn returns the most by which any choice in a knot could beat the one that was made. It is given what each account holds.
// A short account must leave out its lack, at no less than its lowest price.
func wasteIn(deliveries []unwind.Delivery, held []int64) int64 {
	var waste Sum
	type seller struct{ net, price int64 }
	sellers := make([]seller, len(held))
	for i := range sellers {
		sellers[i].price = math.MaxInt64
	}
	for i := range deliveries {
		d := &deliveries[i]
		if d.Out {
			waste = waste.Plus(d.Cash)
		}
		sellers[d.To].net += d.Quantity
		from := &sellers[d.From]
		from.net -= d.Quantity
		from.price = min(from.price, d.Cash/d.Quantity)
	}
	for i, a := range sellers {
		if lack := -held[i] - a.net; lack > 0 {
			waste = waste.Plus(-lack * min(a.price, math.MaxInt64/lack))
		}
	}
	return waste.Capped()
}

// doubtful reports whether the book should be fitted without knots too.
func (f *fitting) doubtful() bool {
	if !f.affordsFullSearch() {
		return false
	}
	var waste Sum
	plain := f.length
	for id, tied := range f.tied {
		if tied {
			plain -= f.assets[id].deliveries
			waste = waste.Plus(f.wastes[id])
		}
	}
	value := f.value.Capped()
	return waste.Capped() > value/doubtPart+value/plainDoubtPart/int64(max(1, f.length))*int64(plain)
}

// betterWithoutKnots fits the book whole as version 3 does, and returns whichever fit loses less, with the steps of both.
func (b Book) betterWithoutKnots(fit Fit, request Request) Fit {
	request.knotless = true
	var other Fit
	if b.small != nil {
		other = b.small.fit(request)
	} else {
		other = b.large.fit(request)
	}
	steps := fit.Steps + other.Steps
	if !other.Unsearched && !fit.Lost.Less(other.Lost) {
		fit = other
	}
	fit.Steps = steps
	return fit
}
