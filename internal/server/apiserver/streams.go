package apiserver

import (
	"context"
	"math"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/eviction"
	"korvane.example/korvane/internal/replica"
)

// Streams lets in calls that last for as long as their callers like. It is never full, or a few members could fill
// it once and keep everybody else out for good. Instead the member with the most streams loses its oldest.
type Streams struct {
	limiter *Limiter
	open    *eviction.Pool
}

// NewStreams returns room for so many streams of all members, and of one.
func NewStreams(n *replica.Node, all, perMember int) *Streams {
	limiter := NewLimiter(n, all*minCost)
	limiter.quota = newQuota(math.MaxInt)
	return &Streams{limiter: limiter.Share(perMember * minCost), open: eviction.NewPool(all)}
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
