package ledgernode

import (
	"sync"
	"time"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/protocol"
)

// progress is how far the ledger had come after its last block. It can be read during the next.
type progress struct {
	mu          sync.Mutex
	settled     uint64
	pending     protocol.Hash
	lockedSince time.Time
}

func (p *progress) observe(l *ledger.Ledger, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.settled = l.Settled()
	if p.pending != l.Pending() {
		p.pending = l.Pending()
		p.lockedSince = (time.Time{})
		if p.pending != (protocol.Hash{}) {
			p.lockedSince = now
		}
	}
}

func (p *progress) read() (settled uint64, lockedSince time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.settled, p.lockedSince
}

func (p *progress) cycles() (closed, settled uint64) {
	settled, _ = p.read()
	return 0, settled
}
