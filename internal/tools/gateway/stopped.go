package gateway

import (
	"context"
	"errors"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// No folder can tell that it is an older copy, or has taken the place of one that was lost. So it proves that an instruction will
// not be sent, and never that it was not. Only the network's answer makes a stopped instruction declined or cancelled.

// stop keeps an unsent entry from ever being sent.
func stop(e *store.Entry) {
	setResult(e, result(stopped, protocol.OK, "The gateway will never send it, but the network has not barred it. "+
		"If it was signed before the gateway's folder was restored or replaced, it can still take effect."))
}

// finish has the network bar an instruction if it is stopped, and then gives it the result ended. If it was sent after all, it
// gets the result of that. The entry is nil if there is none.
func (g *Gateway) finish(ctx context.Context, reference string, ended *gw.Result) (*store.Entry, error) {
	e, err := g.entry(ctx, reference)
	if err != nil || e == nil || e.Outcome != stopped {
		return e, err
	}
	in, err := instructionOf(e)
	if err != nil {
		return nil, err
	}
	o := &order{Instruction: in}
	g.planAll(ctx, []*order{o})
	if o.fault != nil {
		return nil, errors.New(o.fault.Error()) // It is stopped, so this is no refusal.
	}
	r, err := o.bar(ctx, e)
	switch {
	case err != nil:
		return nil, err
	case r == nil:
		r = ended
	case r.Outcome != saved && r.Outcome != refused && r.Outcome != forgotten:
		return e, nil
	}
	return g.correct(ctx, *e, r)
}

// correct gives an entry the result that the network has shown, unless it has moved on meanwhile, and returns it as it then is.
func (g *Gateway) correct(ctx context.Context, e store.Entry, r *gw.Result) (*store.Entry, error) {
	was := e.Outcome
	setResult(&e, r)
	e.Point = pointsOf(ctx).latest().String()
	return store.Update(ctx, g.store, func(tx *store.Tx) *store.Entry {
		tx.Conclude(&e, was)
		tx.Log(callerOf(ctx).Name, "checked", e.Reference, e.Outcome)
		return tx.Entry(e.Reference)
	})
}

// confirmUnsent comes before a hold or a release, which can bar nothing. If the network has the side or trade, it corrects the
// entry. It goes without an answer only for an entry that was made since the start, while the network is out of reach.
func (g *Gateway) confirmUnsent(ctx context.Context, reference string) error {
	e, err := g.entry(ctx, reference)
	if err != nil || e == nil || !e.Unsent() || e.Number > g.inherited && !g.reachable.Load() {
		return err
	}
	doubted := *e
	doubted.Outcome = store.Unknown
	found, err := g.findEntry(ctx, &doubted)
	if err != nil {
		return err
	}
	if r := found.record.Result; r.Outcome == saved || r.Outcome == forgotten {
		_, err = g.correct(ctx, *e, r)
	}
	return err
}

// barRow withdraws a side. No party can bar a whole trade alone.
func (g *Gateway) barRow(ctx context.Context, e *store.Entry) (*gw.Result, error) {
	found, err := g.findEntry(ctx, e)
	switch {
	case err != nil:
		return nil, err
	case found.side.State == "" && found.trade.State == "":
		return nil, nil // Other terms have its name.
	case found.record.Result.Outcome != stopped || found.side.Reference == "":
		return found.record.Result, nil
	}
	answers, err := g.firm.WithdrawSides(ctx, found.side.SideID)
	switch {
	case answers[0].Saved():
		return nil, nil
	case answers[0].Reason == protocol.AlreadyMatched:
		return nil, errors.New("a side with its reference has just been matched")
	}
	return found.record.Result, err
}

// barByID bars a transfer or a reservation request, whose id the network answers once. It sends a void one under that
// id, which can only be refused, and for the given reason unless the id is used. In that case to send the real one only reads its answer.
func barByID(void sender, reason protocol.Reason, send sender) barrier {
	return func(ctx context.Context, e *store.Entry) (*gw.Result, error) {
		r := void(ctx, e)
		used := r.Reason == string(protocol.IDReused)
		if used {
			r = send(ctx, e)
		}
		switch {
		case r.Outcome == store.Unknown:
			return nil, errors.New(r.Advice)
		case r.Outcome == refused && (used || r.Reason == string(reason)):
			return nil, nil
		case used:
			return r, nil
		}
		return resultOf(e), nil
	}
}
