package apiserver

import (
	"context"
	"sync"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/protocol"
)

// Parts are those of one answer that different shards or processes give, each as of a point of its own.
type Parts struct {
	mu  sync.Mutex
	all []*points
}

// Part returns the context in which to read one part.
func (p *Parts) Part(ctx context.Context) context.Context {
	whole := pointsOf(ctx)
	part := &points{atLeast: whole.atLeast, mayWait: whole.mayWait}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.all = append(p.all, part)
	return context.WithValue(ctx, pointsKey{}, part)
}

// joint returns the point at which all parts hold, unless they are of different cycles. Shards seldom stand at
// one block of the log, so it has the earliest. Each shard's own mark says what that had saved.
func (p *Parts) joint() (_ Counts, ok bool) {
	joint := Counts{}
	for _, part := range p.all {
		if part.named[api.CycleMark] != p.all[0].named[api.CycleMark] {
			return nil, false
		}
		for mark, count := range part.named {
			if earlier, named := joint[mark]; !named || count < earlier {
				joint[mark] = count
			}
		}
	}
	return joint, true
}

// InOneCycle repeats a read until its parts are all as of one cycle, for up to a second, and names their point.
func InOneCycle(ctx context.Context, read func(*Parts) error) error {
	for pause := firstPointPause; ; pause *= 8 {
		var parts Parts
		if err := read(&parts); err != nil {
			return err
		}
		if joint, ok := parts.joint(); ok {
			Name(ctx, joint)
			return nil
		}
		if pause > lastPointPause || idle.For(ctx, pause) != nil {
			return api.Error(protocol.NotReady)
		}
	}
}
