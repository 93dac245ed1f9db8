package adversary

import (
	"math/rand/v2"
	"sync"
)

// seed makes a Byzantine node's choices repeatable, as far as the network's timing allows.
const seed = 9

// A scrapbook keeps a sample of what has passed by, for later misuse.
type scrapbook[T any] struct {
	mu     sync.Mutex
	random *rand.Rand
	items  []T
}

func newScrapbook[T any]() *scrapbook[T] {
	return &scrapbook[T]{random: rand.New(rand.NewPCG(seed, 0))}
}

func (s *scrapbook[T]) add(item T) {
	const room = 1 << 14
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.items) < room {
		s.items = append(s.items, item)
	} else {
		s.items[s.random.IntN(room)] = item
	}
}

// pick returns so many items, some perhaps twice, or none if it is empty.
func (s *scrapbook[T]) pick(count int) (items []T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.items) > 0 && len(items) < count {
		items = append(items, s.items[s.random.IntN(len(s.items))])
	}
	return items
}
