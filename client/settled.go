package client

import (
	"context"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// LastCommitted returns the last cycle that the council has committed. The answer lies between those of two honest authorities.
// It needs no auth token, so it serves a venue, which cannot ask the ledgers.
func (c *Client) LastCommitted(ctx context.Context) (uint64, error) {
	return c.councilReached(ctx, (*pb.GetInfoResponse).GetSettledCycle)
}

// councilReached is [Client.reached] for a cycle that the authorities report of themselves.
func (c *Client) councilReached(ctx context.Context, cycle func(*pb.GetInfoResponse) uint64) (uint64, error) {
	return c.reached(ctx, protocol.Council, nil, func(ctx context.Context, n *node) (uint64, error) {
		m, err := n.about.GetInfo(ctx, &pb.GetInfoRequest{})
		if err == nil && !m.Signing {
			err = api.Error(protocol.NotReady)
		}
		return cycle(m), err
	})
}
