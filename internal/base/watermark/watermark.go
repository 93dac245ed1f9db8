// Package watermark has a height that goroutines can wait for.
package watermark

import (
	"context"
	"sync"
)

// A Height is a number that only rises, and can be waited for.
type Height struct {
	mu     sync.Mutex
	height uint64
	risen  chan struct{} // closed at the next rise; nil while nobody waits
}

// Load returns the height.
func (m *Height) Load() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.height
}

// Raise sets the height, and wakes those who wait.
func (m *Height) Raise(height uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.height = height
	if m.risen != nil {
		close(m.risen)
		m.risen = nil
	}
}

// Await waits until the watermark has reached a height.
func (m *Height) Await(ctx context.Context, height uint64) error {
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
