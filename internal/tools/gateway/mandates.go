package gateway

import (
	"context"
	"errors"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// planMandate numbers a mandate when it is instructed. So neither a late approval nor a retry can undo a revocation.
func (g *Gateway) planMandate(f *form, given *gw.Mandate) plan {
	m := protocol.Mandate{Member: g.firm.Name(), Venue: given.Venue, Number: 1}
	m.Limits = protocol.Limits{Cash: f.limit("cash", given.Cash), Face: f.limit("face", given.Face)}
	f.check(f.CheckMandateTerms(&m))
	return plan{
		approval: true,
		basis:    g.nextMandate(m.Venue),
		send: func(ctx context.Context, e *store.Entry) *gw.Result {
			m.Number = e.Basis
			return ofMandate(g.firm.GiveMandate(ctx, &m))
		},
		// Only another mandate or a revocation can take its number, and nobody has asked for either.
		bar: func(ctx context.Context, e *store.Entry) (*gw.Result, error) {
			switch last, err := g.firm.Mandates(ctx, m.Venue); {
			case err != nil || len(last) == 0 || last[0].Number < e.Basis:
				return resultOf(e), err
			case last[0].Number == e.Basis && !last[0].Revoke && last[0].Limits == m.Limits:
				return ofMandate(nil), nil
			}
			return ofMandate(client.ErrOvertaken), nil
		},
	}
}

// planRevocation needs no approval, since it is the member's stop button. It takes the next number, or the one after if a
// mandate was on its way. Only the first try goes on to that one, since a retry cannot tell such a mandate from a later one.
func (g *Gateway) planRevocation(f *form, venue string) plan {
	m := protocol.Mandate{Member: g.firm.Name(), Venue: venue, Number: 1, Revoke: true}
	f.check(f.CheckMandateTerms(&m))
	var free uint64 // The number that this call has itself found free, if any.
	return plan{
		basis: func(ctx context.Context) (_ uint64, err error) {
			free, err = g.nextMandate(venue)(ctx)
			return free, err
		},
		send: func(ctx context.Context, e *store.Entry) *gw.Result {
			m.Number = e.Basis
			err := g.firm.GiveMandate(ctx, &m)
			if !errors.Is(err, client.ErrOvertaken) {
				return ofMandate(err)
			}
			m.Number++
			if free == e.Basis {
				return ofMandate(g.firm.GiveMandate(ctx, &m))
			}
			last, unread := g.firm.Mandates(ctx, venue)
			if unread != nil {
				return ofError(unread)
			}
			if len(last) == 1 && last[0].Revoke && last[0].Number == m.Number {
				err = nil // The first try got that far.
			}
			return ofMandate(err)
		},
	}
}

func (g *Gateway) nextMandate(venue string) func(context.Context) (uint64, error) {
	return func(ctx context.Context) (uint64, error) {
		next, err := g.firm.NextMandate(ctx, venue, protocol.Limits{})
		return next.Number, err
	}
}

func ofMandate(err error) *gw.Result {
	if errors.Is(err, client.ErrOvertaken) {
		return result(refused, overtaken, "Another mandate or a revocation has taken its place. It is not in force, though it may have been.")
	}
	var reason protocol.Reason
	if r, ok := errors.AsType[*client.RefusedError](err); ok {
		reason = r.Reason
	}
	return ofFate(client.FateOf(err), reason, err)
}

// ListMandates implements the API.
func (g *Gateway) ListMandates(ctx context.Context, _ *gw.ListMandatesRequest) (*gw.ListMandatesResponse, error) {
	all, err := g.firm.Mandates(ctx, "")
	response, net := new(gw.ListMandatesResponse), g.client.Network()
	for _, m := range all {
		response.Mandates = append(response.Mandates, &gw.MandateStatus{
			Member: m.Member, Mandate: &gw.Mandate{Venue: m.Venue, Cash: Money(net, m.Cash), Face: Money(net, m.Face)},
			Live: m.Live, CashLeft: Money(net, m.Left().Cash), FaceLeft: Money(net, m.Left().Face), Incomplete: m.Incomplete,
		})
	}
	return response, err
}
