package apiserver

import (
	"context"
	"errors"
	"path"
	"slices"

	"connectrpc.com/connect/v2"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/heads"
	"korvane.example/korvane/protocol"
)

// confirming lists the calls that tell a caller that its write is saved. Submit knows its block, and waits for itself.
var confirming = []string{"Reserve", "SubmitMandates", "SubmitSeal", "CastBallot", "PlaceOrders", "GetOrders", "PutDecree"}

// governing lists those that a group still answers once it is given up, since another may have to be recovered first.
var governing = []string{"CastBallot", "PutDecree"}

// unchecked lists those that a newly started council answers before it has heard from a ledger. A gateway needs
// its seal before it may sign a hold or a revocation, and those must be in the log when the ledgers return.
var unchecked = slices.Concat(governing, []string{"SubmitSeal"})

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
					if slices.Contains(unchecked, call) {
						await = n.AwaitCoveredUnchecked
					}
					err := await(ctx, n.Orderer.Log().Height())
					if err == nil || errors.Is(err, heads.ErrDisowned) && slices.Contains(governing, call) {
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
