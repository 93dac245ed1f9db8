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

// withCounterfoils serves a caller that shows a counterfoil only if this node has that history, and gives one with each confirmation.
func withCounterfoils(n *replica.Node) connect.ServerInterceptor {
	return func(next connect.ServerFunc) connect.ServerFunc {
		return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
			call, _ := connect.CallInfoForServerContext(ctx) // Every call has one.
			if text := call.RequestHeader().Get(api.CounterfoilHeader); text != "" {
				shown, err := api.ParseCounterfoil(text)
				if err != nil {
					return connect.Errorf(connect.CodeInvalidArgument, "%s: In %s, %v.", protocol.Malformed, api.CounterfoilHeader, err)
				}
				if reason := n.Examine(ctx, shown); reason != protocol.OK {
					return api.Error(reason)
				}
			}
			if name := path.Base(spec.Procedure); name == "Submit" || slices.Contains(confirming, name) {
				stream = heldBack{ServerStream: stream, await: func() error {
					if c := n.Counterfoil(); c.Height > 0 {
						call.ResponseHeader().Set(api.CounterfoilHeader, api.FormatCounterfoil(c))
					}
					return nil
				}}
			}
			return next(ctx, spec, stream)
		}
	}
}
