package queues

import (
	"math"
	"slices"

	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A queue goes ahead of its members' new trades, but must not cost them one. So two kinds of queued trade are judged at the cut, by the room
// that the cycle's other trades have left. One stands by, because it is out of patience. The other had found room, and a new trade
// on its last day has needed that.

// mayYield notes a queued trade that has found room, and could as well have it tomorrow.
func (x *Judge) mayYield(w *waiter) {
	x.admission.yielding = append(x.admission.yielding, w.position)
	for member, amount := range x.Parts(&w.Terms) {
		x.extras.At(w.Venue, member).yielding.Add(amount)
	}
}

// press judges a new trade on its last day, for which some parties are over, without what may yield. It reports whether that makes room.
func (x *Judge) press(venue protocol.Venue, o *netting.Obligation, buyerOver, sellerOver bool) bool {
	buyerStill, sellerStill := x.Passes(o, func(member protocol.Member) (exposure.Sums, protocol.Limits) {
		a := x.Of(venue)[member]
		a.Subtract(x.extras.Get(venue, member).yielding)
		return a.Sums, a.Limits
	})
	if buyerStill || sellerStill {
		return false
	}
	if buyerOver {
		x.extras.At(venue, o.Buyer).pressed = true
	}
	if sellerOver {
		x.extras.At(venue, o.Seller).pressed = true
	}
	return true
}

// AtCut begins the cycle's ruling. It needs a judge that has had all the cycle's trades, and the positions of those without room. It leaves both as they are.
func (x *Judge) AtCut(b Backlog, log exposure.Log, over []uint32) Ruling {
	a := &x.admission
	yielded := slices.DeleteFunc(slices.Clone(a.yielding), func(position uint32) bool {
		w := a.queuedAt(b, position)
		return !x.extras.Get(w.Venue, w.Terms.Buyer).pressed && !x.extras.Get(w.Venue, w.Terms.Seller).pressed
	})
	if x.lends() || len(a.standby)+len(yielded) == 0 {
		return Ruling{judge: x, Over: over, revocable: a.revocable}
	}
	x = x.Clone()
	x.Learn(log)
	x.releaseBefore(math.MaxUint64)
	x.Seek(log.TakenIn(x.Cycle))
	for _, position := range yielded {
		w := a.queuedAt(b, position)
		x.Shift(w.Venue, &w.Terms, (*exposure.Sums).Subtract)
	}
	for _, extras := range x.extras {
		for member := range extras {
			extras[member].pressed = false
		}
	}
	admitted := x.admitAtCut(b, sorted.Union(yielded, a.standby))
	return Ruling{judge: x, Over: sorted.Without(sorted.Union(yielded, over), admitted), revocable: sorted.Union(admitted, sorted.Without(a.revocable, yielded))}
}

// admitAtCut counts those of some queued trades that fit, and returns them.
func (x *Judge) admitAtCut(b Backlog, queued []uint32) (admitted []uint32) {
	for _, pressing := range [...]bool{true, false} {
		for _, position := range queued {
			if w := x.admission.queuedAt(b, position); w.pressing == pressing && !w.early && !exceeds(x.Counts, &w.Trade) {
				x.Shift(w.Venue, &w.Terms, (*exposure.Sums).Add)
				admitted = append(admitted, position)
			}
		}
	}
	slices.Sort(admitted)
	return admitted
}

// exceeds reports whether a trade is over a limit, beside all that is counted.
func exceeds(c *exposure.Counts, t *exposure.Trade) bool {
	buyerOver, sellerOver := c.Over(t.Venue, &t.Terms)
	return buyerOver || sellerOver
}
