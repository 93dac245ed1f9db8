package council

import (
	"math"
	"slices"

	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A queue goes ahead of its members' new trades, but must not cost them one. So two kinds of queued trade are judged at the cut, by the room
// that the cycle's other trades have left. One stands by, because it is out of patience. The other had found room, and a new trade
// on its last day has needed that.

// mayYield notes a queued trade that has found room, and could as well have it tomorrow.
func (x *Exposures) mayYield(w *waiter) {
	x.admission.yielding = append(x.admission.yielding, w.position)
	accounts, cash := x.accounts[w.venue], total{low: uint64(w.terms.Cash)}
	accounts[w.terms.Buyer].yielding.add(exposure{cash: cash})
	accounts[w.terms.Seller].yielding.add(exposure{cash: cash, face: x.face(&w.terms)})
}

// press judges a new trade on its last day, for which some parties are over, without what may yield. It reports whether that makes room.
func (x *Exposures) press(venue protocol.Venue, o *netting.Obligation, buyerOver, sellerOver bool) bool {
	accounts := x.accounts[venue]
	buyerStill, sellerStill := x.passes(o, func(member protocol.Member) (exposure, protocol.Limits) {
		a := accounts[member]
		a.subtract(a.yielding)
		return a.exposure, a.limits
	})
	if buyerStill || sellerStill {
		return false
	}
	accounts[o.Buyer].pressed = accounts[o.Buyer].pressed || buyerOver
	accounts[o.Seller].pressed = accounts[o.Seller].pressed || sellerOver
	return true
}

// A roomAtCut is how a cycle's trades stand to their mandates in the end. The lists are of sorted positions.
type roomAtCut struct {
	*Exposures
	over, revocable []uint32
	// behind marks the members that have a queue which may still grow, as the cycle opens.
	behind byVenue[bool]
}

func (r *roomAtCut) isBehind(w *waiter) bool {
	return r.behind.get(w.venue, w.terms.Buyer) || r.behind.get(w.venue, w.terms.Seller)
}

// atCut needs exposures that have judged all their cycle's trades, and the positions of those without room. It leaves both as they are.
func (x *Exposures) atCut(log MandateLog, over []uint32) roomAtCut {
	a := &x.admission
	yielded := slices.DeleteFunc(slices.Clone(a.yielding), func(position uint32) bool {
		w := a.queuedAt(position)
		return !x.accounts[w.venue][w.terms.Buyer].pressed && !x.accounts[w.venue][w.terms.Seller].pressed
	})
	if x.lends() || len(a.standby)+len(yielded) == 0 {
		return roomAtCut{Exposures: x, over: over, revocable: a.revocable}
	}
	x = x.clone()
	if log.taken > x.log.taken {
		x.log = log
	}
	x.releaseBefore(math.MaxUint64)
	x.seek(log.takenIn(x.cycle))
	for _, position := range yielded {
		w := a.queuedAt(position)
		x.shift(w.venue, &w.terms, (*exposure).subtract)
	}
	for _, accounts := range x.accounts {
		for member := range accounts {
			accounts[member].pressed = false
		}
	}
	admitted := x.admitAtCut(union(yielded, a.standby))
	return roomAtCut{Exposures: x, over: sorted.Without(union(yielded, over), admitted), revocable: union(admitted, sorted.Without(a.revocable, yielded))}
}

// admitAtCut counts those of some queued trades that fit, and returns them.
func (x *Exposures) admitAtCut(queued []uint32) (admitted []uint32) {
	for _, pressing := range [...]bool{true, false} {
		for _, position := range queued {
			if w := x.admission.queuedAt(position); w.pressing == pressing && !w.early && !x.exceeds(w.venue, &w.terms) {
				x.shift(w.venue, &w.terms, (*exposure).add)
				admitted = append(admitted, position)
			}
		}
	}
	slices.Sort(admitted)
	return admitted
}

// exceeds reports whether a trade is over a limit, beside all that is counted.
func (x *Exposures) exceeds(venue protocol.Venue, o *netting.Obligation) bool {
	buyerOver, sellerOver := x.passes(o, func(member protocol.Member) (exposure, protocol.Limits) {
		account := &x.of(venue)[member]
		return account.exposure, account.limits
	})
	return buyerOver || sellerOver
}
