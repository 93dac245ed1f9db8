package gateway

import (
	"context"
	"strings"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/gateway/store"
)

// Approve implements the API.
func (g *Gateway) Approve(ctx context.Context, request *gw.ApproveRequest) (*gw.ApproveResponse, error) {
	r, err := g.decideAndCarryOut(ctx, request.Reference, true)
	return &gw.ApproveResponse{Result: r}, err
}

// Decline implements the API.
func (g *Gateway) Decline(ctx context.Context, request *gw.DeclineRequest) (*gw.DeclineResponse, error) {
	r, err := g.decideAndCarryOut(ctx, request.Reference, false)
	if err == nil && r.Outcome != declined && r.Outcome != store.Unknown {
		err = refuse(notAwaiting, "Its outcome is %s. %s", r.Outcome, r.Advice)
	}
	return &gw.DeclineResponse{Result: r}, err
}

func (g *Gateway) decideAndCarryOut(ctx context.Context, reference string, approve bool) (*gw.Result, error) {
	e, err := g.decide(ctx, reference, approve)
	if isUnsealed(err) {
		return doubt(&gw.Result{Reference: reference}, err), nil
	}
	if err != nil {
		return nil, err
	}
	if e.Outcome == saved {
		g.learnOfRecoveries(ctx)
	}
	a, _ := g.named(ctx, accountOf(e)) // If the gateway lacks it, the order has that fault.
	o := a.orderOf(e)
	a.sendEarlier(ctx, []*order{o})
	o.result.Reference = reference
	return o.result, nil
}

// decide records the first decision on an instruction. The same again changes nothing, and the opposite is refused.
func (g *Gateway) decide(ctx context.Context, reference string, approve bool) (*store.Entry, error) {
	by := callerOf(ctx).Name
	var e *store.Entry
	fault, err := commit(ctx, g, func(tx *store.Tx) error {
		if err := stillCalling(ctx, tx); err != nil {
			return err
		}
		e = tx.Entry(reference)
		switch {
		case e == nil:
			return errNoSuchReference
		case approve && strings.EqualFold(e.Caller, by):
			tx.Log(by, "denied", reference, string(samePerson))
			return refuse(samePerson, "You gave this instruction, so somebody else must approve it.")
		case e.Decider != "" && e.Outcome != store.Closed && approve == (e.Outcome != declined && stopReason(e) != declining):
			tx.Log(by, "repeated", reference, "the decision")
			return nil
		case e.Outcome != store.AwaitingApproval:
			return refuse(notAwaiting, "Its outcome is %s.", resultOf(e).Outcome)
		case approve:
			letThrough(e)
			tx.Log(by, "approved", reference, "")
		default:
			stop(e, declining)
			tx.Log(by, declined, reference, "")
		}
		e.Decider = by
		tx.Save(e)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return e, fault
}
