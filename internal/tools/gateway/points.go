package gateway

import (
	"context"
	"sync"

	"korvane.example/korvane/api"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
)

// points gathers the places in the network's logs of all that one call answers with.
type points struct {
	client *client.Client
	reader client.Reader

	mu       sync.Mutex
	recalled client.Point
}

type pointsKey struct{}

func (g *Gateway) withPoints(ctx context.Context) context.Context {
	p := &points{client: g.client}
	return context.WithValue(client.WithReader(store.AsOneTask(ctx), &p.reader), pointsKey{}, p)
}

func pointsOf(ctx context.Context) *points { return ctx.Value(pointsKey{}).(*points) }

// recall adds the point of a result that comes from the store, so that a retry's answer is as good as the first.
func (p *points) recall(e *store.Entry) {
	earlier, _ := client.ParsePoint(e.Point) // An entry that the network has not answered has none.
	if p.client.MayHaveLost(earlier) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.recalled = p.recalled.Join(earlier)
}

// committed returns the last cycle that the call's reads are known to heed.
func (p *points) committed() uint64 { return p.reader.Point().At(api.CycleMark) }

func (p *points) latest() client.Point {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.recalled == (client.Point{}) {
		return p.reader.Point()
	}
	return p.reader.Point().Join(p.recalled)
}
