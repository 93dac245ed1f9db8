package gateway

import (
	"context"
	"errors"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// ReadFeed implements the API.
func (g *Gateway) ReadFeed(ctx context.Context, request *gw.ReadFeedRequest) (*gw.ReadFeedResponse, error) {
	from, err := cursorIn[client.EventCursor]("from", request.From)
	if err != nil {
		return nil, err
	}
	if g.isVenue() {
		return nil, refuse(badField, "A venue has no feed but ListOutcomes.")
	}
	wait := min(time.Duration(request.WaitSeconds)*time.Second, g.timeout*2/3)
	page, err := g.firm.Events(ctx, client.EventQuery{From: from, Wait: wait, ExceptionsOnly: request.ExceptionsOnly})
	if errors.Is(err, client.ErrLostPoint) {
		return nil, refuse(protocol.LostHistory, "The network has been recovered, which may have undone the last events. Begin again from cycle %d or earlier, and compare.", from.Cycle())
	} else if err != nil {
		return nil, err
	}
	var outcomes []client.Outcome
	for _, e := range page.Events {
		if e.Kind == client.OutcomeEvent {
			outcomes = append(outcomes, e.Trade)
		}
	}
	statuses, err := g.ofOutcomes(ctx, outcomes)
	if err != nil {
		return nil, err
	}

	response, net := &gw.ReadFeedResponse{Next: page.Next.String(), More: page.More}, g.client.Network()
	for i := range page.Events {
		e := &page.Events[i]
		m := &gw.FeedEvent{Kind: string(e.Kind), Cycle: e.Cycle}
		switch p := e.Payment; e.Kind {
		case client.OutcomeEvent:
			m.Status = statuses[0]
			statuses = statuses[1:]
		case client.ReceivedEvent:
			m.Payment = &gw.Payment{Kind: p.Kind, Id: p.ID, Payer: p.Counterparty, Asset: p.Asset, Amount: amountText(net, p.Asset, uint64(p.Amount))}
		default:
			own, other := g.referencesOf(&e.Trade)
			m.Status = &gw.Status{Trade: tradeOf(net, e.Trade.Identity, e.Trade.Terms), Reference: *own, CounterpartyReference: *other, State: statesAfter[e.Kind]}
		}
		response.Events = append(response.Events, m)
	}
	return response, nil
}

// statesAfter has the state in which an event leaves its side or its trade, if that follows.
var statesAfter = map[client.EventKind]string{
	client.AllegedEvent: string(client.Unmatched), client.MatchedEvent: string(client.Pending),
	client.WithdrawnEvent: string(client.Withdrawn), client.ExpiredEvent: string(client.Expired),
}
