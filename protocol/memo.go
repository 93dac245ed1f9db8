package protocol

import (
	"cmp"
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
	size       int // of each generation, if not memoSize
	mu         sync.RWMutex
	young, old map[edsig.SignedDigest]struct{}
}

// all reports whether every claim is good. It may reorder claims.
func (m *memo) all(signedDigests []edsig.SignedDigest) bool {
	m.mu.RLock()
	signedDigests = slices.DeleteFunc(signedDigests, m.knows)
	m.mu.RUnlock()
	if len(signedDigests) == 0 {
		return true
	}
	if slices.Contains(edsig.VerifyAll(signedDigests), false) {
		return false
	}

	m.remember(signedDigests)
	return true
}

// each says which of the claims are good.
func (m *memo) each(signedDigests []edsig.SignedDigest) []bool {
	good := make([]bool, len(signedDigests))
	var fresh []edsig.SignedDigest
	var places []int
	m.mu.RLock()
	for i, c := range signedDigests {
		good[i] = m.knows(c)
		if !good[i] {
			fresh = append(fresh, c)
			places = append(places, i)
		}
	}
	m.mu.RUnlock()
	proven := fresh[:0]
	for j, ok := range edsig.VerifyAll(fresh) {
		good[places[j]] = ok
		if ok {
			proven = append(proven, fresh[j])
		}
	}
	m.remember(proven)
	return good
}

func (m *memo) knows(c edsig.SignedDigest) bool {
	_, known := m.young[c]
	if !known {
		_, known = m.old[c]
	}
	return known
}

func (m *memo) remember(signedDigests []edsig.SignedDigest) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.young == nil || len(m.young) >= cmp.Or(m.size, memoSize) {
		m.old = m.young
		m.young = map[edsig.SignedDigest]struct{}{}
	}
	for _, c := range signedDigests {
		m.young[c] = struct{}{}
	}
}
