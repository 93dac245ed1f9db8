package apiserver

import (
	"context"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/eviction"
)

// Streams lets in calls that last for as long as their callers like. It is never full, or a few members could fill
// it once and keep everybody else out for good. Instead the member with the most streams loses its oldest.
type Streams struct {
	limiter *Limiter
	open    *eviction.Pool
}

// Streams returns the streams of a room, each of which counts as the least call.
func (s *Scheduler) Streams(room Room) *Streams {
	limiter := s.Limiter(room)
	limiter.quota.size = endless
	return &Streams{limiter: limiter, open: eviction.NewPool(rooms[room].size / minCost)}
}

// Enter checks the caller's auth token, and takes a place. Call leave before the handler returns.
func (s *Streams) Enter(ctx context.Context, authToken *pb.Pass) (leave func(), err error) {
	release, err := s.limiter.Enter(ctx, authToken, 0, 0)
	if err != nil {
		return nil, err
	}
	place := &eviction.Place{Evict: visitOf(ctx).place.Evict}
	s.open.Join(place, authToken.GetMember(), 1)
	return func() {
		s.open.Leave(place)
		release()
	}, nil
}
