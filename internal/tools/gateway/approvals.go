package gateway

import (
	"context"
	"strings"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// Approve implements the API.
func (g *Gateway) Approve(ctx context.Context, request *gw.ApproveRequest) (*gw.ApproveResponse, error) {
	e, err := g.decide(ctx, request.Reference, true)
	if err != nil {
		return nil, err
	}
	return &gw.ApproveResponse{Result: g.sendEntry(ctx, e)}, nil
}

// Decline implements the API.
func (g *Gateway) Decline(ctx context.Context, request *gw.DeclineRequest) (*gw.DeclineResponse, error) {
	e, err := g.decide(ctx, request.Reference, false)
	if err == nil {
		e, err = g.finish(ctx, e.Reference, result(declined, protocol.OK, e.Decider+" declined it."))
	}
	if err != nil {
		return nil, err
	}
	if e.Outcome == saved || e.Outcome == forgotten {
		return nil, refuse(notAwaiting, "Its outcome is %s.", e.Outcome)
	}
	return &gw.DeclineResponse{Result: resultOf(e)}, nil
}

// decide records the first decision on an instruction. The same again changes nothing, and the opposite is refused.
func (g *Gateway) decide(ctx context.Context, reference string, approve bool) (*store.Entry, error) {
	by := callerOf(ctx).Name
	var e *store.Entry
	fault, err := store.Update(ctx, g.store, func(tx *store.Tx) error {
		e = tx.Entry(reference)
		switch {
		case e == nil:
			return errNoSuchReference
		case approve && strings.EqualFold(e.Caller, by):
			tx.Log(by, "denied", reference, string(samePerson))
			return refuse(samePerson, "You gave this instruction, so somebody else must approve it.")
		case e.Decider != "" && approve == (e.Outcome != declined && e.Outcome != stopped):
			tx.Log(by, "repeated", reference, "the decision")
			return nil
		case e.Outcome != store.AwaitingApproval:
			return refuse(notAwaiting, "Its outcome is %s.", e.Outcome)
		case approve:
			letThrough(e)
			tx.Log(by, "approved", reference, "")
		default:
			stop(e)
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
