package council

import (
	"slices"
	"sort"

	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// This is the rule of version 2. Later versions go by admission.go.
//
// While a ledger is away or settlement is halted, no room comes back to the mandates. A venue's trade that is over one for that
// reason alone has waited for the cycles before its own, and is judged again by the room that they gave back. It was never within
// the mandate while it waited, so the lowest limits of that time count. Those of a revocation are zero.

type mandateID struct {
	venue  protocol.Venue
	member protocol.Member
}

// A lowWater has the lowest limits of one mandate, from the change that followed so many others to the end of the wait.
type lowWater struct {
	earlier uint64
	protocol.Limits
}

func lower(a, b protocol.Limits) protocol.Limits {
	return protocol.Limits{Cash: min(a.Cash, b.Cash), Face: min(a.Face, b.Face)}
}

// waitEnded returns how many mandates the log had taken when the cycle before the tally's was committed. It returns zero
// if no room has come back since the present place in the log, or if that was under the first protocol version.
func (x *Exposures) waitEnded() uint64 {
	if len(x.releases) == 0 {
		return 0
	}
	return x.releases[len(x.releases)-1].mandates
}

// lowestLimits returns those of a mandate from the present place in the log to the end of the wait.
func (x *Exposures) lowestLimits(id mandateID) protocol.Limits {
	if x.lows == nil {
		x.lows = x.log.lowsUpTo(x.waitEnded())
	}
	limits, lows := x.accounts[id.venue][id.member].limits, x.lows[id]
	if i := sort.Search(len(lows), func(i int) bool { return lows[i].earlier >= x.taken }); i < len(lows) {
		return lower(limits, lows[i].Limits)
	}
	return limits
}

func (l MandateLog) lowsUpTo(taken uint64) map[mandateID][]lowWater {
	lows := map[mandateID][]lowWater{}
	for ; taken > l.taken-uint64(len(l.changes)); taken-- {
		change := l.change(taken - 1)
		id, low := mandateID{venue: change.Venue, member: change.Member}, lowWater{earlier: taken - 1, Limits: change.After}
		if later := lows[id]; len(later) > 0 {
			low.Limits = lower(low.Limits, later[len(later)-1].Limits)
		}
		lows[id] = append(lows[id], low)
	}
	for _, list := range lows {
		slices.Reverse(list)
	}
	return lows
}

// passes says which parties an obligation would take over some limits, given what each has open.
func (x *Exposures) passes(o *netting.Obligation, standing func(protocol.Member) (exposure, protocol.Limits)) (buyerOver, sellerOver bool) {
	cash := total{low: uint64(o.Cash)}
	bought, buyers := standing(o.Buyer)
	sold, sellers := standing(o.Seller)
	return !bought.cash.plus(cash).within(buyers.Cash), !sold.cash.plus(cash).within(sellers.Cash) || !sold.face.plus(x.face(o)).within(sellers.Face)
}

// overAfterWaiting judges an obligation that was over a mandate at the present place in the log.
func (x *Exposures) overAfterWaiting(venue protocol.Venue, o *netting.Obligation, buyerWas, sellerWas bool) (buyerOver, sellerOver bool) {
	buyerOver, sellerOver = x.passes(o, func(member protocol.Member) (exposure, protocol.Limits) {
		a := x.of(venue)[member]
		a.subtract(a.returning)
		return a.exposure, x.lowestLimits(mandateID{venue: venue, member: member})
	})
	return buyerWas && buyerOver, sellerWas && sellerOver
}

// doubt is for an outlook, which cannot know how much room will come back before a later cycle than the tally's. So an obligation
// that is over now may yet take room from those that follow it. Doubt notes the parties that are over if all such obligations do.
func (x *Exposures) doubt(cycle uint64, venue protocol.Venue, o *netting.Obligation, over bool) {
	accounts := x.accounts[venue]
	buyerOver, sellerOver := x.passes(o, func(member protocol.Member) (exposure, protocol.Limits) {
		a := accounts[member]
		a.add(a.doubtful)
		if x.log.queues {
			a.add(a.queue)
		}
		return a.exposure, a.limits
	})
	x.noteOver(cycle, venue, o, buyerOver, sellerOver)
	if over {
		cash := total{low: uint64(o.Cash)}
		accounts[o.Buyer].doubtful.add(exposure{cash: cash})
		accounts[o.Seller].doubtful.add(exposure{cash: cash, face: x.face(o)})
	}
}

func (x *Exposures) noteOver(cycle uint64, venue protocol.Venue, o *netting.Obligation, buyerOver, sellerOver bool) {
	if buyerOver {
		*x.lastOver.at(venue, o.Buyer) = max(cycle, x.lastOver.get(venue, o.Buyer))
	}
	if sellerOver {
		*x.lastOver.at(venue, o.Seller) = max(cycle, x.lastOver.get(venue, o.Seller))
	}
}
