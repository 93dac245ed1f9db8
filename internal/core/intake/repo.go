package intake

import (
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A shard hears of no outcome, so it cannot know whether a repo's open has settled. It tells the council of a hold or a
// cancellation for the open alone, and the council ends the close whenever it rejects the open.

// forEver is the last day by which a shard remembers a repo. A suspension can defer a close without limit.
const forEver protocol.Date = 9999_12_31

func (r *Row) isRepo() bool { return r.Timing.Kind == protocol.Repo }

func (r *Row) closingLeg() netting.Obligation {
	return netting.Obligation{Buyer: r.Seller, Seller: r.Buyer, Security: r.Security, Quantity: int64(r.Quantity), Cash: int64(r.Timing.CloseCash)}
}

// addLegs appends a run for each leg of a repo, given the one that the whole trade would have.
func (b *savedBatch) addLegs(run Run) {
	b.runs = append(b.runs,
		Run{Height: run.Height, Timing: run.Timing.Leg(0), Cancelled: run.Cancelled, Count: 1},
		Run{Height: run.Height, Timing: run.Timing.Leg(1), Count: 1})
}

// narrowToClose makes a repo stand for its close alone, under whose position the requests to cancel that are kept.
func (t *savedTrade) narrowToClose() {
	t.Timing = t.Timing.Leg(1)
	t.index++
}

// struckBy returns the obligations of which the council is told, when the trade or the close at a position is cancelled.
func struckBy(ref Ref, trade *Row) (first Ref, count int) {
	switch trade.Timing.Kind {
	case protocol.Repo:
		return ref, 1
	case protocol.RepoClose:
		return PartRef(ref, -1), 2 // Without its close, an open that has yet to settle would be a sale.
	}
	return ref, trade.PartCount()
}

// OfLeg returns a trade's conditions as they apply to one of its obligations. Nobody holds a close, and its parties have changed places.
func (c TradeConditions) OfLeg(kind protocol.TradeKind) TradeConditions {
	if kind != protocol.RepoClose {
		return c
	}
	var turned TradeConditions
	for _, party := range buyerAndSeller {
		turned.versions[party.Other()] = c.versions[party]
		if c.UrgentBy&party != 0 {
			turned.UrgentBy |= party.Other()
		}
	}
	return turned
}
