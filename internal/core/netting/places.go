package netting

import (
	"math"

	"korvane.example/korvane/internal/base/sorted"
)

// Where cash is scarce, most of a dealer's places are of no use to a claimant, and version 1 looks at each of them in vain.
// Version 2 tells the kinships further apart, so that within each it can leap over the places that the levels forbid.

// leaps reports whether examiners go by this file.
func (f *fitting) leaps() bool { return f.Priced || f.touched != nil }

// bandWidth is how far the cash of two deliveries can differ, and leave their exchange possible. It is at least one.
func (x *examiner) bandWidth(o *Obligation, k kinship) int64 {
	spare := x.standings[o.Seller].level.Capped()
	if k == sameBuyer {
		spare = min(spare, x.standings[o.Buyer].level.Capped())
	}
	return max(1, spare)
}

// paymentBand returns the band of a payment's cash plus a shift. A payment can take the place of another to the same seller only if that is
// less by no more than the buyer has, and greater by no more than the seller has. A band is as wide as that window, so the window is within two.
func (x *examiner) paymentBand(o *Obligation, shift int64) uint64 {
	width := 1 + uint64(x.standings[o.Buyer].level.Capped()) + uint64(x.standings[o.Seller].level.Capped())
	return uint64(o.Cash+max(shift, -o.Cash)) / width
}

// boundQuantities gives each sorted place of a payment the least quantity among it and the later ones with its key.
func (x *examiner) boundQuantities() {
	for i := len(x.places) - 1; i >= 0; i-- {
		p := &x.places[i]
		p.second = x.kept[p.kept].Quantity
		if i+1 < len(x.places) && x.places[i+1].key == p.key {
			p.second = min(p.second, x.places[i+1].second)
		}
	}
}

// leap is given the index of a place that is of no use to a claimant. It returns the next that may be.
func (x *examiner) leap(at int, w *debit, k kinship) int {
	p := x.places[at]
	seller, buyer := uint32(w.Seller), uint32(w.Buyer)
	if x.side == payment {
		switch {
		case k == sameSecuritiesCredited && x.forbids(x.assets[w.Security].number(w.Buyer), p.second-w.Quantity):
		case k != sameSecuritiesCredited && k != unrelated && x.forbids(seller, p.amount-w.Cash):
		default:
			return at + 1
		}
		return len(x.places)
	}
	width, band := x.bandWidth(&w.Obligation, k), int64(0)
	switch {
	case k == sameBuyer && x.forbids(x.assets[w.Security].number(w.Buyer), p.amount-w.Quantity):
		return len(x.places)
	case x.forbids(seller, p.second*width-w.Cash):
		band = math.MaxInt64
	case k == sameBuyer && x.forbids(buyer, w.Cash):
		band = (w.Cash - x.standings[buyer].level.Capped()) / width
	}
	return sorted.Gallop(at+1, len(x.places), func(i int) bool {
		q := &x.places[i]
		return q.key != p.key || q.amount != p.amount || q.second >= band
	})
}

// forbids reports whether an account lacks an amount. Some places are then passed over unseen, so any rise in it is an obstacle gone.
func (x *examiner) forbids(number uint32, amount int64) bool {
	return !x.fitting.has(number, amount) && !x.has(number, x.standings[number].level.Capped()+1)
}
