package replica

import (
	"context"
	"sync"
)

// A watermark is a height that only rises, and can be waited for.
type watermark struct {
	mu     sync.Mutex
	height uint64
	risen  chan struct{} // closed at the next rise; nil while nobody waits
}

// Load returns the height.
func (m *watermark) Load() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.height
}

func (m *watermark) raise(height uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.height = height; m.risen != nil {
		close(m.risen)
		m.risen = nil
	}
}

// Await waits until the watermark has reached a height.
func (m *watermark) Await(ctx context.Context, height uint64) error {
	for {
		m.mu.Lock()
		if m.height >= height {
			m.mu.Unlock()
			return nil
		}
		if m.risen == nil {
			m.risen = make(chan struct{})
		}
		risen := m.risen
		m.mu.Unlock()
		select {
		case <-risen:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
