package client

import (
	"errors"
	"maps"
	"sync"
)

// A memo keeps the number that a handle chose for each write whose fate it does not know,
// so that the same call again is that write, and no second one. An answer ends the entry.
type memo[K comparable] struct {
	mu      sync.Mutex
	numbers map[K]uint64
}

func (m *memo[K]) recall(write K) (number uint64, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	number, ok = m.numbers[write]
	return number, ok
}

func (m *memo[K]) keep(write K, number uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.numbers == nil {
		m.numbers = map[K]uint64{}
	}
	m.numbers[write] = number
}

func (m *memo[K]) forget(write K) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.numbers, write)
}

// forgetAll ends the entries of some writes, which a later word of this handle has replaced.
func (m *memo[K]) forgetAll(replaced func(write K) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.numbers, func(write K, _ uint64) bool { return replaced(write) })
}

// maybeSaved reports whether a write that ended with this error may have taken effect, or may yet.
func maybeSaved(err error) bool {
	e, ok := errors.AsType[*UnansweredError](err)
	return ok && e.MaybeSaved
}
