package protocol

import (
	"slices"
	"sync"

	"korvane.example/korvane/protocol/edsig"
)

// memoSize is the number of good signatures in each of a memo's two generations.
const memoSize = 1 << 13

// A memo remembers recent good signatures. The same share is met when it
// arrives, when it is pooled and when it is applied, and every row of a batch
// is proved by the same five. A memo changes the cost of an answer, never the answer.
type memo struct {
	mu         sync.RWMutex
	young, old map[edsig.Claim]struct{}
}

// all reports whether every claim is good. It may reorder claims.
func (m *memo) all(claims []edsig.Claim) bool {
	m.mu.RLock()
	claims = slices.DeleteFunc(claims, func(c edsig.Claim) bool {
		_, known := m.young[c]
		if !known {
			_, known = m.old[c]
		}
		return known
	})
	m.mu.RUnlock()
	if len(claims) == 0 {
		return true
	}
	if slices.Contains(edsig.VerifyAll(claims), false) {
		return false
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	if m.young == nil || len(m.young) >= memoSize {
		m.young, m.old = map[edsig.Claim]struct{}{}, m.young
	}
	for _, c := range claims {
		m.young[c] = struct{}{}
	}
	return true
}
