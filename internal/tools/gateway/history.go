package gateway

import (
	"context"
	"errors"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// GetCycle implements the API.
func (g *Gateway) GetCycle(ctx context.Context, request *gw.GetCycleRequest) (_ *gw.GetCycleResponse, err error) {
	number := request.Cycle
	if number == 0 {
		number, err = g.client.LastCommitted(ctx)
		if err != nil {
			return nil, err
		}
	}
	c, err := g.firm.Cycle(ctx, max(number, 1))
	return &gw.GetCycleResponse{Cycle: c.Number, State: string(c.State), Cutoff: timeText(c.Cutoff)}, err
}

// GetProof implements the API.
func (g *Gateway) GetProof(ctx context.Context, request *gw.GetProofRequest) (*gw.GetProofResponse, error) {
	f := g.form()
	t := g.target(f, request.Target)
	f.require(request.Part <= protocol.MaxParts, "part", "must be at most 16")
	if f.err != nil {
		return nil, f.err
	}
	found, _, err := g.find(ctx, t)
	if err == nil && !found.saved() {
		err = found.whyNoTrade()
	}
	if err != nil {
		return nil, err
	}
	proof, err := g.firm.ProvePart(ctx, found.id, uint8(request.Part))
	if _, open := errors.AsType[*client.NoOutcomeError](err); open {
		return nil, refuse(notSettled, "%v", err)
	} else if err != nil {
		return nil, err
	}
	return &gw.GetProofResponse{Proof: proof.Encode()}, nil
}

// RenewProof implements the API.
func (g *Gateway) RenewProof(ctx context.Context, request *gw.RenewProofRequest) (*gw.RenewProofResponse, error) {
	proof, err := protocol.ParseOutcomeProof(request.Proof)
	if err != nil {
		return nil, refuse(badProof, "%v", err)
	}
	proof, err = g.firm.Renew(ctx, proof)
	_, lost := errors.AsType[*client.LostHistoryError](err)
	if _, untrue := errors.AsType[*client.FalseProofError](err); untrue || lost {
		return nil, refuse(badProof, "%v", err)
	} else if err != nil {
		return nil, err
	}
	return &gw.RenewProofResponse{Proof: proof.Encode()}, nil
}
