package gateway

import (
	"cmp"
	"context"
	"errors"
	"strings"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A folder proves that an instruction will not be sent from here, and never that it was not: another desk may have sent the same, or this
// one before an unlock. So only the network's answer makes a stopped instruction declined or cancelled.

// Why an instruction was stopped. One that is recalled has been signed, or may have been.
const (
	declining  protocol.Reason = "DECLINING"
	cancelling protocol.Reason = "CANCELLING"
	recalling  protocol.Reason = "RECALLING"
	// One that yields is recalled for a veto that the folder does not know of.
	yielding protocol.Reason = "YIELDING"
)

func recalled(e *store.Entry) bool { return stopReason(e) == recalling || stopReason(e) == yielding }

// stop keeps an entry from being sent, for good.
func stop(e *store.Entry, why protocol.Reason) {
	setResult(e, result(store.Unknown, why, "The gateway will not send it, but the network has yet to confirm that it has not had it. Send the same again."))
	e.Outcome = store.Stopped
}

// stopReason returns why an entry that has not ended was stopped, or OK if it was not.
func stopReason(e *store.Entry) protocol.Reason {
	if e.Outcome != store.Stopped && e.Outcome != provisional {
		return protocol.OK
	}
	if why := protocol.Reason(resultOf(e).Reason); why == declining || why == cancelling || why == recalling || why == yielding {
		return why
	}
	return protocol.OK
}

func ended(e *store.Entry) bool { return e.Outcome == declined || e.Outcome == cancelled }

// barred is the result of a stopped entry that the network has not had.
func barred(e *store.Entry) *gw.Result {
	if stopReason(e) == declining {
		return result(declined, protocol.OK, e.Decider+" declined it.")
	}
	if stopReason(e) == yielding {
		return result(refused, protocol.Vetoed, "The firm has vetoed this very trade, as at another desk. To lift that, give it again under a new reference.")
	}
	return &gw.Result{Outcome: cancelled}
}

// unbarred is the same for one that the network cannot bar, because of its trade date.
func unbarred(e *store.Entry) *gw.Result {
	if recalled(e) {
		return result(provisional, recalling, "It is not saved, and the gateway will not send it again. But it was signed, so whoever has seen it may yet have it saved.")
	}
	r := barred(e)
	r.Advice = strings.TrimSpace(r.Advice + " Only a signature from another desk could still have it saved.")
	return r
}

// finish has the network bar some stopped instructions. One that it has had after all gets the result of that.
func (g *Gateway) finish(ctx context.Context, orders []*order) {
	if len(orders) == 0 {
		return
	}
	g.refresh(ctx, orders)
	fail(orders, g.sealer.awaitLatest(ctx)) // Another call may have stopped them.
	for _, o := range unanswered(orders) {
		if o.neverGood() {
			o.result = barred(&o.entry)
		} else if o.fault != nil {
			o.result = unreadable(o)
		}
	}
	rows := those(unanswered(orders), isRow)
	fail(rows, g.barRows(ctx, rows))
	each(ctx, unanswered(orders), func(o *order) sender { return o.bar })
	g.correct(ctx, orders)
	for _, o := range orders {
		if o.result.Outcome == store.Unknown {
			o.result.Reason = string(stopReason(&o.entry))
		}
	}
}

// barRows withdraws sides and vetoes whole trades. Both also hold for one that has yet to arrive.
func (g *Gateway) barRows(ctx context.Context, orders []*order) error {
	found, err := g.findEach(ctx, orders, itself)
	if err != nil {
		return err
	}
	var sides []protocol.SideID
	var trades, untold []*order
	for i, o := range orders {
		o.result = found[i].shows()
		switch {
		case found[i].vetoed:
		case found[i].duplicate != nil && o.result.GetOutcome() != saved:
			o.result = ofError(found[i].duplicate)
		case found[i].taken != nil:
			o.result = barred(&o.entry)
		case found[i].saved() && o.result.Outcome == store.Unknown && recalled(&o.entry):
			o.result = nil // The authorities do not tell the trade's terms. To send it again can do nothing except get its answer.
			untold = append(untold, o)
		case o.result != nil:
		case o.row.IsSide():
			sides = append(sides, o.row.SideID())
		default:
			trades = append(trades, o)
		}
	}
	fail(untold, g.sendRows(ctx, untold))
	fail(trades, g.vetoTrades(ctx, trades))
	answers, err := g.withdraw(ctx, sides)
	for i, o := range unanswered(orders) {
		switch a := answers[i]; {
		case a.Saved():
			o.result = barred(&o.entry)
		case a.Reason == protocol.StaleTradeDate, a.Reason == protocol.FutureTradeDate:
			o.result = unbarred(&o.entry)
		case a.Answered:
			o.result = ofError(errors.New("its withdrawal was answered with " + string(a.Reason)))
		}
	}
	return err
}

func (g *Gateway) withdraw(ctx context.Context, sides []protocol.SideID) ([]client.Answer, error) {
	return signAndSend(ctx, g, sides, g.network.WithdrawSides)
}

// barByID bars a transfer or a reservation request, whose id the network answers once. It sends a void one under that
// id, which can only be refused. If the id is used, read tells whether it was by this instruction.
func barByID(void, read sender) sender {
	return func(ctx context.Context, e *store.Entry) *gw.Result {
		r := void(ctx, e)
		if r.Reason == string(protocol.IDReused) {
			r = cmp.Or(read(ctx, e), r)
		}
		switch r.Outcome {
		case refused:
			return barred(e)
		case provisional:
			return ofError(errors.New("its id could not be used up: " + r.Reason))
		}
		return r
	}
}
