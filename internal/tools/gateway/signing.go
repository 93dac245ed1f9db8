package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/protocol"
)

const (
	// signedTogether is how many rows one core signs before it looks for more.
	signedTogether = 32
	// lastWords is how long after a call's end the SDK may take to say what it knows.
	lastWords = 500 * time.Millisecond
)

var errSignerStalled = errors.New("the time ran out while signing: see whether the signer and its token answer")

// inTime runs something that signs. Nothing can interrupt a token that has stalled, so that is left behind once ctx has ended.
func inTime[T any](ctx context.Context, do func() (T, error)) (none T, _ error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = do()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return value, err
	case <-time.After(lastWords):
		return none, errSignerStalled
	}
}

// signAndSend is inTime for a write of the SDK, which gives an answer for each item even beside an error.
// Its callers have chosen the items by reading the folder, so it first has that sealed.
func signAndSend[T, A any](ctx context.Context, g *Gateway, items []T, write func(context.Context, ...T) ([]A, error)) ([]A, error) {
	if len(items) == 0 {
		return nil, nil
	}
	if err := g.sealer.awaitLatest(ctx); err != nil {
		return make([]A, len(items)), err
	}
	answers, err := inTime(ctx, func() ([]A, error) { return write(ctx, items...) })
	if answers == nil {
		answers = make([]A, len(items))
	}
	return answers, err
}

// signRows returns signed copies of some rows. It stops at the first failure.
func (g *Gateway) signRows(ctx context.Context, rows []protocol.Obligation) ([]protocol.Obligation, error) {
	if len(rows) == 0 {
		return nil, nil
	}
	rows = slices.Clone(rows)
	return inTime(ctx, func() ([]protocol.Obligation, error) {
		ctx, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		parallel.Stretches(len(rows), signedTogether, func(start, end int) {
			for i := start; i < end && ctx.Err() == nil; i++ {
				if err := g.firm.SignObligation(&rows[i]); err != nil {
					stop(err)
				}
			}
		})
		return rows, context.Cause(ctx)
	})
}
