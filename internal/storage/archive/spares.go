package archive

import (
	"slices"
	"sync"
)

// mostSpares is how many volumes a shard fills in the rush of a record day, while none is saved.
const mostSpares = 3

// spares keeps the slots of released tables for later ones, so that a rush does not wait for the kernel to give it memory.
type spares struct {
	mu    sync.Mutex
	slots [][]slot // all empty
}

// give takes slots that nobody reads any longer.
func (s *spares) give(slots []slot) {
	clear(slots)
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(slots) > 0 && len(s.slots) < mostSpares {
		s.slots = append(s.slots, slots)
	}
}

// take returns so many empty slots, or nil. It drops those of any other size, so a quiet spell frees the memory.
func (s *spares) take(size int) []slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.slots = slices.DeleteFunc(s.slots, func(slots []slot) bool { return len(slots) != size })
	if len(s.slots) == 0 {
		return nil
	}
	taken := s.slots[0]
	s.slots = slices.Delete(s.slots, 0, 1)
	return taken
}
