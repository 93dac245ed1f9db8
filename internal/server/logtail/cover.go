package logtail

import (
	"context"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// maxExamining is how many counterfoils a worker has its council process examine at once.
const maxExamining = 4

func serveCover(n *replica.Node, request []byte) ([]byte, error) {
	height, err := wire.Parse(request, (*wire.Reader).Uint)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), replica.CallTimeout)
	defer cancel()
	err = n.AwaitCovered(ctx, min(height, n.Orderer.Log().Height()))
	return n.Counterfoil().Append(nil), err
}

func serveExamine(n *replica.Node, request []byte) ([]byte, error) {
	c, err := wire.Parse(request, protocol.ReadCounterfoil)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), replica.CallTimeout)
	defer cancel()
	return []byte(n.Examine(ctx, c)), nil
}

// Examine implements [replica.Mirror]. Callers that the council process keeps waiting must not take all the room for calls to it.
func (t *Tail) Examine(ctx context.Context, c protocol.Counterfoil) protocol.Reason {
	ctx, cancel := context.WithTimeout(ctx, replica.CallTimeout)
	defer cancel()
	select {
	case t.examining <- struct{}{}:
		defer func() { <-t.examining }()
	case <-ctx.Done():
		return protocol.NotReady
	}
	reply, err := t.links.Call(ctx, int(t.self), replica.TopicExamine, c.Append(nil))
	if err != nil {
		return protocol.NotReady
	}
	return protocol.Reason(reply)
}

// Counterfoil implements [replica.Mirror].
func (t *Tail) Counterfoil() protocol.Counterfoil {
	c, _ := t.foil.Load().(protocol.Counterfoil)
	return c
}

// Cover implements [replica.Mirror]. All who wait share one call at a time.
func (t *Tail) Cover(ctx context.Context, height uint64) error {
	for wanted := t.wanted.Load(); wanted < height && !t.wanted.CompareAndSwap(wanted, height); {
		wanted = t.wanted.Load()
	}
	select {
	case t.covering <- struct{}{}:
		defer func() { <-t.covering }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if height <= t.covered && t.foil.Load() != nil {
		return nil
	}
	height = t.wanted.Load()
	if t.foil.Load() == nil {
		height = max(height, t.Height())
	}
	ctx, cancel := context.WithTimeout(ctx, replica.CallTimeout)
	defer cancel()
	reply, err := t.links.Call(ctx, int(t.self), replica.TopicCover, wire.AppendUint(nil, height))
	if err != nil {
		return err
	}
	foil, err := wire.Parse(reply, protocol.ReadCounterfoil)
	if err != nil {
		return err
	}
	t.foil.Store(foil)
	t.covered = height
	return nil
}
