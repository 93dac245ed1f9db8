package gateway

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

const (
	maxListed = 100_000
	// cyclesPerPage bounds a page of outcomes, however few they are.
	cyclesPerPage = 100
)

// collect returns up to so many of a list's items. Skip may be nil.
func collect[T any](list iter.Seq2[T, error], limit int, skip func(T) bool) (items []T, more bool, _ error) {
	for item, err := range list {
		switch {
		case err != nil:
			return nil, false, err
		case skip != nil && skip(item):
		case len(items) == limit:
			return items, true, nil
		default:
			items = append(items, item)
		}
	}
	return items, false, nil
}

func clauses(all ...string) string {
	return strings.Join(slices.DeleteFunc(all, func(clause string) bool { return clause == "" }), "; ")
}

func (g *Gateway) ofSide(s client.SideStatus) *gw.Status {
	m := &gw.Status{Trade: tradeOf(g.client.Network(), s.Identity, s.Terms), State: string(s.State), Reason: s.Code()}
	if s.Name(s.From) == g.firm.Name() {
		m.Reference = s.Reference
	} else {
		m.CounterpartyReference = s.Reference
	}
	switch other := s.Name(s.From.Other()); {
	case s.Differs != 0:
		m.Why = fmt.Sprintf("the terms of %s differ in %s", other, s.Differs)
	case s.CounterpartWithdrawn:
		m.Why = other + " has withdrawn its side"
	case s.State == client.Unmatched:
		m.Why = other + " has sent no side that matches"
	}
	return m
}

func (g *Gateway) ofTrade(id protocol.Identity, terms protocol.Terms, s client.Status) *gw.Status {
	net := g.client.Network()
	m := &gw.Status{Trade: tradeOf(net, id, terms), State: string(s.State), Cycle: s.Cycle, Reason: string(s.Reason), OnHoldBy: s.OnHoldBy.String(), Urgent: s.Own.Urgent}
	var why []string
	for _, party := range []protocol.Party{protocol.BuyerParty, protocol.SellerParty} {
		if s.OnHoldBy&party != 0 {
			why = append(why, id.Name(party)+" holds it")
		} else if s.HeldBy&party != 0 {
			why = append(why, fmt.Sprintf("%s held it in cycle %d", id.Name(party), s.Cycle))
		}
		if s.CancellationRequestedBy&party != 0 {
			why = append(why, id.Name(party)+" has asked to cancel it")
		}
	}
	if short := s.Shortfall; short.Member != "" {
		why = append(why, fmt.Sprintf("in cycle %d, %s", s.Cycle, short.Describe(amountText(net, short.Asset, short.ShortfallAmount)+" of "+short.Asset)))
	}
	if s.State == client.Waiting {
		why = append(why, "it waits for its settlement date")
	}
	if s.Paused() {
		why = append(why, "it stays due, and is not tried for now")
	}
	m.Why = clauses(why...)
	for i, part := range s.Parts {
		p := g.ofTrade(id.ForLeg(part.Kind), protocol.Terms{ISIN: terms.ISIN, Quantity: part.Quantity, Cash: part.Cash, Timing: protocol.Timing{Kind: part.Kind}}, part.Status)
		p.Part = uint32(i + 1)
		m.Parts = append(m.Parts, p)
	}
	return m
}

// ofOutcomes gives each the firm's own reference: that of its side, or of its instruction for the whole trade.
func (g *Gateway) ofOutcomes(ctx context.Context, outcomes []client.Outcome) ([]*gw.Status, error) {
	return store.View(ctx, g.store, func(tx *store.Tx) (all []*gw.Status) {
		for _, o := range outcomes {
			m := g.ofTrade(o.Identity, o.Terms, o.Status)
			m.Part = uint32(o.PartOf.Part)
			m.Reference = o.BuyerReference
			m.CounterpartyReference = o.SellerReference
			if o.Seller == g.firm.Name() {
				m.Reference = o.SellerReference
				m.CounterpartyReference = o.BuyerReference
			}
			if m.Reference == "" {
				for _, e := range tx.OfTrade(new(o.ForLeg(o.Kind)).Append(nil)) {
					if e.Outcome == saved || e.Outcome == signed || e.Outcome == store.Unknown {
						m.Reference = e.Reference
					}
				}
			}
			all = append(all, m)
		}
		return all
	})
}

// ListSides implements the API.
func (g *Gateway) ListSides(ctx context.Context, request *gw.ListSidesRequest) (*gw.ListSidesResponse, error) {
	limit, err := listLimit(ctx, request.Limit, 1)
	if err != nil {
		return nil, err
	}
	list := g.firm.UnmatchedSides
	if request.Allegements {
		list = g.firm.Allegements
	}
	sides, more, err := collect(list(ctx, client.SideQuery{With: request.Counterparty}), limit, nil)
	response := &gw.ListSidesResponse{More: more}
	for _, side := range sides {
		response.Sides = append(response.Sides, g.ofSide(side))
	}
	return response, err
}

// ListOutcomes implements the API.
func (g *Gateway) ListOutcomes(ctx context.Context, request *gw.ListOutcomesRequest) (*gw.ListOutcomesResponse, error) {
	var next client.Cursor
	if request.From != "" && next.UnmarshalText([]byte(request.From)) != nil {
		return nil, refuse(badField, "from must be an earlier answer's next, or the number of a cycle.")
	}
	committed, err := g.client.LastCommitted(ctx)
	if err != nil {
		return nil, err
	}
	var outcomes []client.Outcome
	if first := max(next.Cycle, 1); first <= committed {
		for page, err := range g.firm.Feed(ctx, client.Selection{From: next, Last: min(committed, first+cyclesPerPage-1), ExceptionsOnly: request.ExceptionsOnly}) {
			if err != nil {
				return nil, err
			}
			outcomes = append(outcomes, page.Outcomes...)
			next = page.Next
			if len(outcomes) >= pageSize {
				break
			}
		}
	}
	statuses, err := g.ofOutcomes(ctx, outcomes)
	return &gw.ListOutcomesResponse{Outcomes: statuses, Next: next.String(), More: max(next.Cycle, 1) <= committed}, err
}
