package shards

import (
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

const (
	// All an authority's shelves have shelvedPerShard for each shard, from shelvedBytes up to mostShelvedBytes. That is most of a second of a million rows a second.
	shelvedPerShard, shelvedBytes, mostShelvedBytes = 32 << 20, 96 << 20, 256 << 20
	// preparedBatchBytes is charged for a batch beside its footprint, so that a shelf has few enough to search.
	preparedBatchBytes = 64 << 10
	// shelvedFor is how long a batch is kept for a log that does not order it.
	shelvedFor = 3 * time.Second
)

// A shelf keeps a shard's batches, parsed and hashed, from when they are checked until they are ordered. It only saves work.
// When it is full, the origin with the most there loses its newest, because a shard that is behind needs the oldest first.
type shelf struct {
	mu      sync.Mutex
	batches []shelved // oldest first
	bytes   int
	bytesOf [protocol.Authorities]int // by origin
}

type shelved struct {
	hash  protocol.Hash
	batch *intake.Prepared
	bytes int
	since time.Time
}

// put shelves a batch whose encoding has this size, if there is room on one of so many shelves, and reports whether there was.
func (s *shelf) put(hash protocol.Hash, batch *intake.Prepared, size, shelves int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropStale()
	size += preparedBatchBytes + batch.Footprint()
	for s.bytes+size > min(max(shelves*shelvedPerShard, shelvedBytes), mostShelvedBytes)/shelves {
		most := slices.Max(s.bytesOf[:])
		if most <= s.bytesOf[batch.Origin]+size {
			return false
		}
		newest := len(s.batches) - 1
		for s.bytesOf[s.batches[newest].batch.Origin] != most {
			newest--
		}
		s.remove(newest)
	}
	s.batches = append(s.batches, shelved{hash: hash, batch: batch, bytes: size, since: time.Now()})
	s.bytes += size
	s.bytesOf[batch.Origin] += size
	return true
}

// take removes a batch and returns it, or nil if it is not there.
func (s *shelf) take(hash protocol.Hash) *intake.Prepared {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.dropStale()
	i := slices.IndexFunc(s.batches, func(b shelved) bool { return b.hash == hash })
	if i < 0 {
		return nil
	}
	batch := s.batches[i].batch
	s.remove(i)
	return batch
}

func (s *shelf) dropStale() {
	for len(s.batches) > 0 && time.Since(s.batches[0].since) >= shelvedFor {
		s.remove(0)
	}
}

func (s *shelf) remove(i int) {
	b := s.batches[i]
	s.bytes -= b.bytes
	s.bytesOf[b.batch.Origin] -= b.bytes
	s.batches = slices.Delete(s.batches, i, i+1)
}
