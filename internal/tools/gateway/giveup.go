package gateway

import (
	"context"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// planGivingUp always needs approval, since it gives away a claim whose worth the instruction does not say.
// It takes no reference for a target, so that the approver sees which repo is meant.
func (g *Gateway) planGivingUp(f *form, m *gw.Target) plan {
	f.require(m.GetReference() == "", "giveUpClose", "must name the repo by its date, its parties and the trade id that its status has")
	id := g.target(f, m).id.Identity
	send := func(ctx context.Context, _ *store.Entry) *gw.Result {
		results, err := g.firm.GiveUpCloses(ctx, id)
		return ofGivingUp(results[0], err)
	}
	return plan{approval: true, send: send, bar: func(_ context.Context, e *store.Entry) *gw.Result { return barred(e) }}
}

func ofGivingUp(c client.Cancellation, err error) *gw.Result {
	switch {
	case c.Won:
		return &gw.Result{Outcome: saved, Reason: string(protocol.Cancelled), Advice: "The close will never settle.", Cycle: c.Cycle}
	case c.Decided:
		return result(refused, alreadyEnded, "The close has ended: it is "+string(c.Status.Parts[1].State)+".")
	}
	return ofCancellation(c, err)
}
