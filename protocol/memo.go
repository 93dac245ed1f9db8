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
	claims = slices.DeleteFunc(claims, m.knows)
	m.mu.RUnlock()
	if len(claims) == 0 {
		return true
	}
	if slices.Contains(edsig.VerifyAll(claims), false) {
		return false
	}

	m.remember(claims)
	return true
}

// each says which of the claims are good.
func (m *memo) each(claims []edsig.Claim) []bool {
	good := make([]bool, len(claims))
	var fresh []edsig.Claim
	var places []int
	m.mu.RLock()
	for i, c := range claims {
		if good[i] = m.knows(c); !good[i] {
			fresh, places = append(fresh, c), append(places, i)
		}
	}
	m.mu.RUnlock()
	proven := fresh[:0]
	for j, ok := range edsig.VerifyAll(fresh) {
		if good[places[j]] = ok; ok {
			proven = append(proven, fresh[j])
		}
	}
	m.remember(proven)
	return good
}

func (m *memo) knows(c edsig.Claim) bool {
	_, known := m.young[c]
	if !known {
		_, known = m.old[c]
	}
	return known
}

func (m *memo) remember(claims []edsig.Claim) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.young == nil || len(m.young) >= memoSize {
		m.young, m.old = map[edsig.Claim]struct{}{}, m.young
	}
	for _, c := range claims {
		m.young[c] = struct{}{}
	}
}
