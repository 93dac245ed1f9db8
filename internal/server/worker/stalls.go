package worker

import (
	"sync"

	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/placement"
	"korvane.example/korvane/protocol"
)

// stalls notices the shards that lack blocks of the council process, and take none. Short messages cross a thin link long before blocks do.
// A shard that is behind and moving counts as served, like a slow log. A wait for funding would otherwise never end on a slow network.
type stalls struct {
	mu      sync.Mutex
	applied [protocol.MaxShards]uint64
	stalled replica.ShardSet
}

// observe takes how far the shards have come, and a height that the council process had before that.
func (s *stalls) observe(shards []placement.ShardProgress, height uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stalled = replica.ShardSet{}
	for _, p := range shards {
		if p.Applied < height && p.Applied == s.applied[p.Shard] {
			s.stalled.Add(p.Shard)
		}
		s.applied[p.Shard] = p.Applied
	}
}

// without takes the stalled shards out of a set.
func (s *stalls) without(shards replica.ShardSet) replica.ShardSet {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range shards {
		shards[i] &^= s.stalled[i]
	}
	return shards
}
