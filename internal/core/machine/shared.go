package machine

import "sync"

// Shared lets several goroutines get and put records at once. No state machine depends on the order in which they are put.
func Shared(records Records) Records { return &shared{Records: records} }

type shared struct {
	Records
	mu sync.RWMutex
}

func (s *shared) Get(key []byte) ([]byte, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.Records.Get(key)
}

func (s *shared) Put(key, value []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Records.Put(key, value)
}
