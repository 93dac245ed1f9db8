package gateway

import (
	"cmp"
	"context"
	"errors"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/internal/tools/servicing"
)

// AcceptRedemption implements the API. The side is an instruction like any other, with its daily sums, approval and log.
func (g *Gateway) AcceptRedemption(ctx context.Context, request *gw.AcceptRedemptionRequest) (*gw.AcceptRedemptionResponse, error) {
	in, err := g.acceptanceOf(ctx, request)
	if r, ok := errors.AsType[*servicing.Refusal](err); ok {
		return nil, &refusal{reason: r.Reason, advice: r.Advice}
	} else if err != nil {
		return nil, err
	}
	orders, err := g.instruct(ctx, []*gw.Instruction{in}, nil)
	if err != nil {
		return nil, err
	}
	return &gw.AcceptRedemptionResponse{Result: orders[0].result, Side: in.GetSide()}, nil
}

// acceptanceOf returns the instruction that the reference has, or else a new one for the agent's open offer.
func (g *Gateway) acceptanceOf(ctx context.Context, request *gw.AcceptRedemptionRequest) (*gw.Instruction, error) {
	price, err := servicing.ParseRate(cmp.Or(request.Percent, "100"), "1")
	if err != nil {
		return nil, err
	}
	if g.isVenue() {
		return nil, refuse(badField, "A venue holds no bonds.")
	}
	wanted := servicing.Acceptance{Agent: request.Agent, ISIN: request.Isin, Price: price}
	in, err := g.earlierAcceptance(ctx, request.Reference, wanted)
	if in != nil || err != nil {
		return in, err
	}
	if err := g.client.Refresh(ctx); err != nil {
		return nil, err
	}
	net := g.client.Network()
	side, unfound := wanted.Find(ctx, net, g.firm)
	// Another call with this reference may have taken the offer meanwhile.
	if in, err := g.earlierAcceptance(ctx, request.Reference, wanted); in != nil || err != nil {
		return in, err
	}
	if unfound != nil {
		return nil, unfound
	}
	return &gw.Instruction{Reference: request.Reference, Account: g.accountName(), Kind: &gw.Instruction_Side{Side: tradeOf(net, side.Identity, side.Terms)}}, nil
}

// earlierAcceptance returns nil if the reference is unused.
func (g *Gateway) earlierAcceptance(ctx context.Context, reference string, wanted servicing.Acceptance) (*gw.Instruction, error) {
	e, err := store.View(ctx, g.store, func(tx *store.Tx) *store.Entry { return tx.Entry(reference) })
	if e == nil || err != nil {
		return nil, err
	}
	in, err := instructionOf(e)
	if err != nil {
		return nil, err
	}
	if in.GetSide() != nil && in.Account == g.accountName() {
		if side := g.form().obligation(in.GetSide()); wanted.Check(g.client.Network(), side.Identity, side.Terms) == nil {
			return in, nil
		}
	}
	return nil, refuse(referenceReused, "This reference names another instruction. Give this one a new reference.")
}
