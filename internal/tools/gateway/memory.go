package gateway

import (
	"context"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A stored result is only a memory. A recovery of the network can lose what was saved, and another desk can send what this one has not.

// lastRecovery returns the epoch of the last recovery that can have lost an instruction, or 0.
// Each loss of the counterfoils adds one, since that is how a firm accepts that a group has gone back.
func (g *Gateway) lastRecovery(p *plan) (epoch uint32) {
	for _, group := range protocol.Groups {
		if group == protocol.Council || p.atLedger {
			epoch = max(epoch, g.recovered(group))
		}
	}
	return epoch + g.evidenceLosses.Load()
}

// learnOfLosses heeds those of every copy of the folder, since they all note epochs in it.
func (g *Gateway) learnOfLosses(tx *store.Tx) {
	for losses, known := uint32(tx.EvidenceLosses()), uint32(0); known < losses; known = g.evidenceLosses.Load() {
		g.evidenceLosses.CompareAndSwap(known, losses)
	}
}

// mayBeLost reports whether an instruction was saved by a group that has been recovered since.
func (n *names) mayBeLost(o *order) bool {
	return o.entry.Outcome == saved && n.SentBefore(&o.entry, n.g.lastRecovery(&o.plan))
}

// barMayBeLost is the same for the withdrawal or the veto that has ended a side or a trade.
func (n *names) barMayBeLost(o *order) bool {
	return o.row != nil && ended(&o.entry) && n.SentBefore(&o.entry, n.g.lastRecovery(&o.plan))
}

func mayBeLost() *gw.Result {
	return result(store.Unknown, protocol.OK, "It was saved, but the network has been recovered since, or the counterfoils were given up, so it may be lost. Send the same again.")
}

// learnOfRecoveries gives the network a moment to tell of one, unless it has just answered a probe. An outage takes back nothing.
func (g *Gateway) learnOfRecoveries(ctx context.Context) {
	if !g.heard.Load() {
		ctx, cancel := context.WithTimeout(ctx, g.timeout/4)
		defer cancel()
		_, _ = g.client.LastCommitted(ctx) // The client learns of handovers from every answer.
	}
}

// waitsForOther reports whether a side or a request to cancel was kept for the counterparty's. That does not last: a new key ends both, for one.
func waitsForOther(e *store.Entry) bool {
	return e.Outcome == saved && protocol.Reason(resultOf(e).Reason).Kept()
}

// asksAgain reports whether it is a request that waits for the counterparty's, which a repeat sends again.
func (o *order) asksAgain() bool {
	return (o.cancels || o.GetGiveUpClose() != nil) && waitsForOther(&o.entry)
}

// refreshSides tells repeats of unmatched sides what has become of them. That they were saved is true even if the network is away.
func (g *Gateway) refreshSides(ctx context.Context, orders []*order) {
	orders = those(orders, func(o *order) bool { return o.row != nil && waitsForOther(&o.entry) })
	if orders == nil || g.silent.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, g.timeout/4)
	defer cancel()
	found, err := g.findEach(ctx, orders, itself)
	for i, o := range orders {
		if err == nil {
			o.result = g.reconsider(ctx, o, found[i].shows(), false)
		}
	}
}

// correction returns what gives an entry the result that the network has shown, unless the entry has moved on meanwhile.
func (g *Gateway) correction(ctx context.Context, o *order) func(*names) {
	was, r := o.entry.Outcome, o.result
	point, epoch := pointsOf(ctx).latest().String(), g.lastRecovery(&o.plan)
	by := callerOf(ctx).Name
	return func(n *names) {
		e := n.reload(o)
		if e.Outcome != was {
			return
		}
		why := stopReason(e)
		if r.Outcome == saved && (e.Unsent() || ended(e) || why == declining || why == cancelling) {
			n.Log(by, "corrected", e.Reference, saved)
			n.undoAmendments(o)
			if why == declining || was == declined {
				e.Decider = ""
			}
		}
		if r.Outcome == saved && o.GetTrade() != nil {
			n.outdoTwins(o)
		}
		setResult(e, r)
		e.Point = point
		n.Save(e)
		n.SetEpoch(e, epoch)
	}
}

// undoAmendments reopens what took an instruction for unsent, which it was not.
func (n *names) undoAmendments(m *order) {
	m.entry.Hold = m.hold
	for _, c := range n.changesOf(m, 1) {
		if e := n.reload(c); e.Local {
			e.Local = false
			if e.Outcome == noted {
				setResult(e, result(store.Unknown, protocol.OK, "Its target had been sent by another desk. Send the same again."))
			}
			n.Save(e)
		}
	}
}

// correct notes the results that the network has shown for some orders. Each then has the result of its entry.
func (g *Gateway) correct(ctx context.Context, orders []*order) {
	orders = those(orders, isAnswered)
	fail(orders, g.update(ctx, orders, func(n *names, orders []*order) {
		for _, o := range orders {
			g.correction(ctx, o)(n)
			o.result = resultOf(&o.entry)
		}
	}))
}

// recheck asks the network about instructions that the folder takes for unsent, and corrects those that it has had.
// One whose very trade is saved under another reference is refused. An order is left with no result if it is truly unsent.
func (g *Gateway) recheck(ctx context.Context, orders []*order) {
	rows := those(orders, isRow)
	found, err := g.findEach(ctx, rows, itself)
	fail(rows, err)
	for i, o := range rows {
		if err == nil && (found[i].taken == nil || found[i].duplicate != nil) {
			o.result = found[i].shows()
		}
	}
	each(ctx, those(orders, func(o *order) bool { return o.read != nil }), func(o *order) sender { return o.read })
	g.correct(ctx, orders)
}
