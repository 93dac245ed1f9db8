package gateway

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

func (g *Gateway) planCancel(f *form, m *gw.Target) plan {
	t := g.target(f, m)
	return plan{target: &t, cancels: true, read: g.readRequestToCancel(t), bar: g.barChange(t, func(f *finding) bool {
		return f.side.State == client.Withdrawn || g.hasAskedToCancel(f)
	})}
}

// readRequestToCancel has a result only for a request that was kept, and has lapsed.
func (g *Gateway) readRequestToCancel(t target) sender {
	return func(ctx context.Context, e *store.Entry) *gw.Result {
		f := &finding{target: t, number: e.Number}
		if !waitsForOther(e) || g.look(ctx, []*finding{f}) != nil || !f.saved() || f.trade.PastChange() || g.hasAskedToCancel(f) {
			return nil
		}
		return result(store.Unknown, protocol.OK, "The network no longer shows the request, as after a new key. Send the same again.")
	}
}

func (g *Gateway) hasAskedToCancel(f *finding) bool {
	return f.trade.CancellationRequestedBy&f.id.PartyOf(g.firm.Name()) != 0
}

// stopMeant stops whatever a cancellation means that the network is not known to have, and returns those instructions.
func (n *names) stopMeant(o *order) (stopped []*order) {
	for _, m := range n.meant(*o.target, o.entry.Number) {
		switch e := n.reload(m); {
		case n.unsent(e):
			stop(e, cancelling)
			n.amended(o, e)
		case n.recallable(m):
			stop(e, recalling)
			n.Save(e)
			n.Log(o.entry.Caller, "amended", e.Reference, e.Outcome)
		default:
			continue
		}
		stopped = append(stopped, m)
	}
	return stopped
}

// recallable reports whether an instruction that has been let through can still be stopped.
func (n *names) recallable(o *order) bool {
	e := &o.entry
	switch {
	case o.approval || o.row == nil && o.bar == nil: // A mandate is ended by its revocation.
		return false
	case o.target != nil:
		why := protocol.Reason(resultOf(e).Reason)
		return e.Outcome == provisional && (why == protocol.NotSaved || why == unknownReference) && n.Tries(carriedBySide(e)) == nil // Nothing of it was signed.
	}
	return e.Outcome == store.Unknown || e.Outcome == provisional || e.Outcome == signed || e.Outcome == store.Closed || n.mayBeLost(o)
}

// finishMeant finishes the instructions that some cancellations have stopped.
func (g *Gateway) finishMeant(ctx context.Context, orders []*order) error {
	if len(orders) == 0 {
		return nil
	}
	stopped, err := store.View(ctx, g.store, func(tx *store.Tx) (stopped []*order) {
		n := g.names(tx)
		for _, o := range orders {
			o.moved = those(n.meant(*o.target, o.entry.Number), isStopped)
			stopped = append(stopped, o.moved...)
		}
		return distinct(stopped)
	})
	if err == nil {
		g.finish(ctx, stopped)
	}
	return err
}

// cancelOnce withdraws sides, and asks to cancel trades. It gives no result for a side that has just matched.
func (g *Gateway) cancelOnce(ctx context.Context, orders []*order) error {
	found, err := g.findEach(ctx, orders, itsTarget)
	if err != nil {
		return err
	}
	var withdrawing, asking []*order
	var sides []protocol.SideID
	var theirs []*finding
	var trades []protocol.Identity
	for i, o := range orders {
		f := found[i]
		o.result = g.cancelledAlready(o, f)
		switch {
		case o.result != nil:
		case f.saved():
			asking = append(asking, o)
			trades = append(trades, f.id)
		default:
			withdrawing = append(withdrawing, o)
			sides = append(sides, f.side.SideID)
			theirs = append(theirs, f)
		}
	}
	answers, err := g.withdraw(ctx, sides)
	for i, o := range withdrawing {
		if answers[i].Saved() {
			o.result = theirs[i].withdrawn()
		} else if answers[i].Reason != protocol.AlreadyMatched {
			o.result = ofAnswer(answers[i], err)
		}
	}
	requests, err := signAndSend(ctx, g, trades, g.firm.RequestCancellation)
	for i, o := range asking {
		o.result = ofCancellation(requests[i], err)
		if o.entry.Outcome == saved && o.result.Outcome == refused {
			o.result.Outcome = saved // The request was kept, though the counterparty's never came.
		}
	}
	return nil
}

// cancelledAlready returns the result of a cancellation that has nothing to send, and otherwise nil.
func (g *Gateway) cancelledAlready(o *order, f *finding) *gw.Result {
	for _, m := range o.moved {
		if m.result.Outcome == store.Unknown {
			return copyOf(m.result)
		}
	}
	byID := f.target.reference() == ""
	// A side whose reference is not known cannot be taken back, nor a row whose trade date the network does not take.
	loose := slices.ContainsFunc(f.meant, isUnbarred) ||
		byID && f.side.State != client.Unmatched && f.trade.UnmatchedSides&f.name.From != 0
	allEnded := f.meant != nil && !slices.ContainsFunc(f.meant, func(m *order) bool { return !ended(&m.entry) })
	switch {
	case f.saved() && g.isVenue():
		return result(refused, badField, "The trade is saved, so only its parties can cancel it.")
	case f.saved() && byID && f.maker != nil && !slices.ContainsFunc(f.meant, f.maker.is):
		if bytes.Equal(o.entry.Result, encode(mayBeLost())) {
			return f.withdrawn() // That was its result before the recovery, and is still true.
		}
		return result(refused, overtaken, fmt.Sprintf("The later instruction %q has made the trade with this id. What was given before it can no longer match.", f.maker.entry.Reference))
	case f.saved():
		return nil
	case loose && f.taken == nil && f.side.State != client.Unmatched && !f.forgotten():
		return notTakenBack()
	case allEnded && (o.entry.Local || f.side.State != client.Withdrawn):
		return result(noted, protocol.Cancelled, strings.TrimSpace("The network has not had it, and the gateway will not send it. "+resultOf(&f.maker.entry).Advice))
	case !f.forgotten() && (f.arrived() || f.maker != nil && f.side.State != ""):
		return nil
	}
	return ofError(f.whyNoTrade())
}

// withdrawn is the result of a cancellation whose side has been withdrawn.
func (f *finding) withdrawn() *gw.Result {
	if slices.ContainsFunc(f.meant, isUnbarred) {
		return notTakenBack()
	}
	r := result(saved, protocol.SideWithdrawn, "The side can never match.")
	if f.namesake != nil {
		r.Advice += fmt.Sprintf(" That is the one with no trade id, and not the one with %q.", f.namesake.row.TradeID)
	}
	return r
}

func isUnbarred(m *order) bool {
	return m.entry.Outcome == signed || stopReason(&m.entry) != protocol.OK
}

func notTakenBack() *gw.Result {
	return result(provisional, protocol.NotSaved, "No trade is saved, but what was signed for it cannot be taken back. Send this again if it is saved. Name a side by its reference.")
}

func ofCancellation(c client.Cancellation, err error) *gw.Result {
	switch {
	case c.Won:
		return &gw.Result{Outcome: saved, Reason: string(protocol.Cancelled), Advice: "The trade will never settle.", Cycle: c.Cycle}
	case len(c.Taken) > 0:
		return &gw.Result{Outcome: saved, Reason: string(alreadyEnded), Advice: fmt.Sprintf("Only the parts %d are cancelled.", c.Taken), Cycle: c.Cycle}
	case c.Decided:
		return tooLate(c.Status)
	case c.Status.State == client.Forgotten:
		return ofError(check(protocol.Forgotten))
	case c.Saved(): // A cycle that is under way may yet settle the trade.
		return ofError(err)
	default:
		return ofAnswer(c.Answer, err)
	}
}
