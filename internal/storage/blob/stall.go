package blob

import (
	"sync"
	"time"
)

// A stall times the calls that wait for the disk.
type stall struct {
	mu      sync.Mutex
	waiting int
	since   time.Time
}

func (s *stall) begin() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == 0 {
		s.since = time.Now()
	}
	s.waiting++
}

func (s *stall) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting--
	s.since = time.Now()
}

// Stalled returns for how long blobs have waited to be stored, and none has been.
func (s *Store) Stalled() time.Duration {
	s.stall.mu.Lock()
	defer s.stall.mu.Unlock()
	if s.stall.waiting == 0 {
		return 0
	}
	return time.Since(s.stall.since)
}
