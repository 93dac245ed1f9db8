package client

import (
	"errors"
	"maps"
	"sync"
)

// A memo keeps what a handle chose, such as a number, for each write whose fate it does not know,
// so that the same call again is that write, and no second one. An answer ends the entry.
type memo[K comparable, V any] struct {
	mu      sync.Mutex
	choices map[K]V
}

func (m *memo[K, V]) recall(write K) (chosen V, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	chosen, ok = m.choices[write]
	return chosen, ok
}

func (m *memo[K, V]) keep(write K, chosen V) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.choices == nil {
		m.choices = map[K]V{}
	}
	m.choices[write] = chosen
}

func (m *memo[K, V]) forget(write K) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.choices, write)
}

// forgetAll ends the entries of some writes, which a later word of this handle has replaced.
func (m *memo[K, V]) forgetAll(replaced func(write K) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.choices, func(write K, _ V) bool { return replaced(write) })
}

// maybeSaved reports whether a write that ended with this error may have taken effect, or may yet.
func maybeSaved(err error) bool {
	e, ok := errors.AsType[*UnansweredError](err)
	return ok && e.MaybeSaved
}
