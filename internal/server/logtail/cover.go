package logtail

import (
	"context"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica"
)

func serveCover(n *replica.Node, request []byte) ([]byte, error) {
	height, err := wire.Parse(request, (*wire.Reader).Uint)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), replica.CallTimeout)
	defer cancel()
	return nil, n.AwaitCovered(ctx, min(height, n.Orderer.Log().Height()))
}

// Cover implements [replica.Mirror]. All who wait share one call at a time.
func (t *Tail) Cover(ctx context.Context, height uint64) error {
	select {
	case t.covering <- struct{}{}:
		defer func() { <-t.covering }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if height <= t.covered {
		return nil
	}
	height = max(height, t.Height())
	ctx, cancel := context.WithTimeout(ctx, replica.CallTimeout)
	defer cancel()
	if _, err := t.links.Call(ctx, int(t.self), replica.TopicCover, wire.AppendUint(nil, height)); err != nil {
		return err
	}
	t.covered = height
	return nil
}
