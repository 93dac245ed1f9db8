package apiserver

import (
	"context"
	"path"
	"slices"

	"connectrpc.com/connect/v2"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// confirming lists the calls that tell a caller that its write is saved. Submit knows its block, and waits for itself.
var confirming = []string{"Reserve", "SubmitMandates", "SubmitSeal", "CastBallot", "PlaceOrders", "GetOrders", "PutDecree"}

// governing lists those that a group still answers once it is given up, or before it has heard from a ledger, since another may have to be recovered first.
var governing = []string{"CastBallot", "PutDecree"}

// AwaitCovered holds an answer back until another group could tell if this one lost a block.
func AwaitCovered(ctx context.Context, n *replica.Node, height uint64) error {
	if n.AwaitCovered(ctx, height) != nil {
		return api.Error(protocol.NotReady)
	}
	return nil
}

func onceCovered(n *replica.Node) connect.ServerInterceptor {
	return func(next connect.ServerFunc) connect.ServerFunc {
		return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
			if call := path.Base(spec.Procedure); slices.Contains(confirming, call) {
				stream = heldBack{ServerStream: stream, await: func() error {
					await := n.AwaitCovered
					if slices.Contains(governing, call) {
						await = n.AwaitCoveredGoverning
					}
					if await(ctx, n.Orderer.Log().Height()) == nil {
						return nil
					}
					return api.Error(protocol.NotReady)
				}}
			}
			return next(ctx, spec, stream)
		}
	}
}

type heldBack struct {
	connect.ServerStream
	await func() error
}

func (s heldBack) Send(message any) error {
	if err := s.await(); err != nil {
		return err
	}
	return s.ServerStream.Send(message)
}
