package gateway

import (
	"context"
	"strings"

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
	send := func(ctx context.Context, e *store.Entry) *gw.Result {
		results, err := g.firm.GiveUpCloses(ctx, id)
		return ofGivingUp(e, results[0], err)
	}
	return plan{approval: true, send: send, read: g.readGivingUp(id), bar: g.barGivingUp(id)}
}

// readGivingUp has a result only once the close has ended. No status shows a request that is only kept, so after a recovery that is sent again.
func (g *Gateway) readGivingUp(id protocol.Identity) sender {
	return func(ctx context.Context, e *store.Entry) *gw.Result {
		if e.Unsent() || stopReason(e) != protocol.OK {
			return nil
		}
		trades, err := g.network.Trades(ctx, id)
		if err != nil {
			return nil
		}
		return ofEndedClose(e, trades[0].Status)
	}
}

// barGivingUp is barChange for a close.
func (g *Gateway) barGivingUp(id protocol.Identity) sender {
	return func(ctx context.Context, e *store.Entry) *gw.Result {
		trades, err := g.network.Trades(ctx, id)
		if err != nil {
			return ofError(err)
		} else if trades[0].State == client.Forgotten {
			return result(forgotten, protocol.Forgotten, "")
		}
		if r := ofEndedClose(e, trades[0].Status); r.GetOutcome() == saved {
			return result(refused, overtaken, "It is not sent, but what it asks for is in force already.")
		} else if r != nil {
			return r
		}
		r := barred(e)
		r.Advice = strings.TrimSpace(r.Advice + " A request from another desk would still stand, and the network does not show one.")
		return r
	}
}

func ofGivingUp(e *store.Entry, c client.Cancellation, err error) *gw.Result {
	switch {
	case c.Won:
		return givenUp(c.Cycle)
	case c.Decided:
		return ofEndedClose(e, c.Status)
	}
	return ofCancellation(c, err)
}

func givenUp(cycle uint64) *gw.Result {
	return &gw.Result{Outcome: saved, Reason: string(protocol.Cancelled), Advice: "The close will never settle.", Cycle: cycle}
}

// ofEndedClose returns nil unless a trade is a repo whose close has its outcome.
func ofEndedClose(e *store.Entry, s client.Status) *gw.Result {
	if !s.IsRepo() || !s.Parts[1].Final() {
		return nil
	}
	closing := s.Parts[1]
	if closing.Reason == protocol.Cancelled {
		return givenUp(closing.Cycle)
	}
	r := result(refused, alreadyEnded, "The close has ended: it is "+string(closing.State)+".")
	if e.Outcome == saved {
		r.Outcome = saved // The request was kept, though the counterparty's never came.
	}
	return r
}
