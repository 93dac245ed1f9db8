package intake

import "korvane.example/korvane/protocol"

import "math"

// SoFar returns in one chunk all of a cycle's contribution that there is, whether or not the cycle has been cut.
func (s *Shard) SoFar(cycle uint64) Chunk {
	contribution := s.Contribution(cycle)
	chunk, _ := contribution.Chunk(s.records, 0, contribution.SoFar(0, math.MaxInt)) // It has so many.
	return chunk
}

// DatedPlaces returns about how many dated obligations each member has open, or more.
func (s *Shard) DatedPlaces() []int64 {
	counts := make([]int64, len(s.net.Members))
	for member := range counts {
		for venue := range s.places.held {
			counts[member] += s.places.of(protocol.Venue(venue), protocol.Member(member))
		}
	}
	return counts
}

// SavedSoFar returns how many obligations the open cycle has.
func (s *Shard) SavedSoFar() int { return s.saved }
