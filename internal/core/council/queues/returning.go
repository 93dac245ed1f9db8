package queues

import (
	"slices"
	"sort"

	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// This is the rule of version 2. Later versions go by admission.go.
//
// While a ledger is away or settlement is halted, no room comes back to the mandates. A venue's trade that is over one for that
// reason alone has waited for the cycles before its own, and is judged again by the room that they gave back. It was never within
// the mandate while it waited, so the lowest limits of that time count. Those of a revocation are zero.

// A lowWater has the lowest limits of one mandate, from the change that followed so many others to the end of the wait.
type lowWater struct {
	earlier uint64
	protocol.Limits
}

// waitEnded returns how many mandates the log had taken when the cycle before the tally's was committed. It returns zero
// if no room has come back since the present place in the log, or if that was under the first protocol version.
func (x *Judge) waitEnded() uint64 {
	if len(x.releases) == 0 {
		return 0
	}
	return x.releases[len(x.releases)-1].mandates
}

// lowestLimits returns those of a mandate from the present place in the log to the end of the wait.
func (x *Judge) lowestLimits(id exposure.ID) protocol.Limits {
	if x.lows == nil {
		x.lows = lowsUpTo(x.Log, x.waitEnded())
	}
	limits, lows := x.Of(id.Venue)[id.Member].Limits, x.lows[id]
	if i := sort.Search(len(lows), func(i int) bool { return lows[i].earlier >= x.Taken() }); i < len(lows) {
		return exposure.Lower(limits, lows[i].Limits)
	}
	return limits
}

func lowsUpTo(l exposure.Log, taken uint64) map[exposure.ID][]lowWater {
	lows := map[exposure.ID][]lowWater{}
	for ; taken > l.Before(); taken-- {
		change := l.After(taken - 1)
		id, low := exposure.ID{Venue: change.Venue, Member: change.Member}, lowWater{earlier: taken - 1, Limits: change.After}
		if later := lows[id]; len(later) > 0 {
			low.Limits = exposure.Lower(low.Limits, later[len(later)-1].Limits)
		}
		lows[id] = append(lows[id], low)
	}
	for _, list := range lows {
		slices.Reverse(list)
	}
	return lows
}

// overAfterWaiting judges an obligation that was over a mandate at the present place in the log.
func (x *Judge) overAfterWaiting(venue protocol.Venue, o *netting.Obligation, buyerWas, sellerWas bool) (buyerOver, sellerOver bool) {
	buyerOver, sellerOver = x.Passes(o, func(member protocol.Member) (exposure.Sums, protocol.Limits) {
		sums, _ := x.staying(venue, member)
		return sums, x.lowestLimits(exposure.ID{Venue: venue, Member: member})
	})
	return buyerWas && buyerOver, sellerWas && sellerOver
}
