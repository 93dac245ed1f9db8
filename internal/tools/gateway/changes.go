package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A mark is one of a member's conditions of a trade. Its value is stored.
type mark string

const holdMark, urgentMark mark = "hold", "urgent"

// key is the same for a side whether or not the target has its date and parties.
func (m mark) key(t target, on bool) string {
	if reference := cmp.Or(t.own, t.id.Reference); reference != "" {
		return fmt.Sprintf("%s %t reference %s", m, on, reference)
	}
	return fmt.Sprintf("%s %t trade %s", m, on, t.id.Identity.Append(nil))
}

// planChange edits the member's conditions of a saved trade, unless they have changed since the instruction was first given.
func (g *Gateway) planChange(t target, which mark, on bool) plan {
	edit := func(c *protocol.Conditions) { c.Hold = on }
	if which == urgentMark {
		edit = func(c *protocol.Conditions) { c.Urgent = on }
	}
	return plan{
		sets: which.key(t, on), undoneBy: which.key(t, !on),
		basis: func(ctx context.Context) (uint64, error) {
			found, err := g.find(ctx, t)
			if errors.Is(err, errNoSuchReference) {
				err = nil // It may come in the same call.
			}
			if found.marked {
				return max(found.trade.Own.Version, 1), err // Its marks are the first version, from the match on.
			}
			return found.trade.Own.Version, err
		},
		send: func(ctx context.Context, e *store.Entry) *gw.Result {
			id, err := g.savedTrade(ctx, t)
			if err != nil {
				return ofError(err)
			}
			changes, err := g.firm.ModifyUpTo(ctx, edit, []uint64{e.Basis}, id)
			switch m := changes[0]; {
			case err != nil:
				return ofError(err)
			case m.Overtaken:
				return result(refused, overtaken, "The trade was held, released or marked meanwhile. Look at it, and give a new instruction if need be.")
			case m.Answered:
				return ofAnswer(m.Answer, nil)
			case m.Before.Final():
				return tooLate(m.Before)
			}
			return ofError(check(protocol.NotSaved))
		},
	}
}

func tooLate(s client.Status) *gw.Result {
	return result(refused, alreadyEnded, fmt.Sprintf("The trade has ended: it is %s.", s.State))
}

func (g *Gateway) planHold(f *form, m *gw.Target, hold bool) plan {
	t := g.target(f, m)
	p := g.planChange(t, holdMark, hold)
	version := p.basis
	p.basis = func(ctx context.Context) (uint64, error) {
		if err := g.confirmUnsent(ctx, t.own); err != nil {
			return 0, err
		}
		return version(ctx)
	}
	p.amends = t.own
	p.amend = func(e *store.Entry) {
		e.Hold = hold
		if e.Outcome == store.Withheld {
			letThrough(e)
		}
	}
	onNetwork := p.send
	p.send = func(ctx context.Context, e *store.Entry) *gw.Result {
		if !e.Local {
			return onNetwork(ctx, e)
		}
		if hold {
			return result(noted, protocol.OK, "The gateway has no record of sending it, and holds it until it is released.")
		}
		released, err := g.entry(ctx, t.own)
		if err != nil {
			return ofError(err)
		}
		if released.Unsent() || released.Outcome == cancelled || released.Outcome == declined || released.Outcome == stopped {
			return result(noted, protocol.OK, fmt.Sprintf("Its outcome is now %s.", released.Outcome))
		}
		return g.sendEntry(ctx, released)
	}
	return p
}

func (g *Gateway) planCancel(f *form, m *gw.Target) plan {
	t := g.target(f, m)
	return plan{
		amends: t.own,
		amend:  stop,
		send: func(ctx context.Context, _ *store.Entry) *gw.Result {
			switch named, err := g.finish(ctx, t.own, &gw.Result{Outcome: cancelled}); {
			case err != nil:
				return ofError(err)
			case named == nil:
			case named.Outcome == stopped:
				return resultOf(named)
			case named.Outcome == cancelled, named.Outcome == declined:
				return result(noted, protocol.Cancelled, "It has not taken effect, and never can.")
			}
			return g.cancel(ctx, t)
		},
	}
}

// cancel withdraws a side, even one that has yet to arrive. If that is too late, or there is no side, it asks to cancel the trade.
func (g *Gateway) cancel(ctx context.Context, t target) *gw.Result {
	found, err := g.find(ctx, t)
	if err != nil {
		return ofError(err)
	}
	id, err := found.identity()
	if side := found.side.SideID; err != nil && side.Reference != "" {
		answers, err := g.firm.WithdrawSides(ctx, side)
		if answers[0].Saved() {
			return result(saved, protocol.SideWithdrawn, "The side can never match.")
		}
		if answers[0].Reason != protocol.AlreadyMatched {
			return ofAnswer(answers[0], err)
		}
		id = side.Identity
		id.TradeID = protocol.Side{From: side.From, Reference: side.Reference}.SettledID(id.TradeID, answers[0].Match.Reference)
	} else if err != nil {
		return ofError(err)
	}
	return ofCancellation(g.firm.RequestCancellation(ctx, id))
}

// planCancelClose gives up what a repo was to bring back, which is not known here. The network cannot bar a request, so one that is declined stays stopped.
func (g *Gateway) planCancelClose(f *form, m *gw.Target) plan {
	t := g.target(f, m)
	return plan{
		approval: true,
		bar:      func(_ context.Context, e *store.Entry) (*gw.Result, error) { return resultOf(e), nil },
		send: func(ctx context.Context, _ *store.Entry) *gw.Result {
			id, err := g.savedTrade(ctx, t)
			if err != nil {
				return ofError(err)
			}
			return ofCancellation(g.firm.RequestCloseCancellation(ctx, id))
		},
	}
}

func ofCancellation(requests []client.Cancellation, err error) *gw.Result {
	switch c := requests[0]; {
	case c.Won:
		return &gw.Result{Outcome: saved, Reason: string(protocol.Cancelled), Advice: "Nothing more of the trade will settle.", Cycle: c.Cycle}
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
