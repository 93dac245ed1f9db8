package ledgernode

import (
	"sync"
	"time"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// progress is how far the ledger had come after its last block. It can be read during the next.
type progress struct {
	mu      sync.Mutex
	settled uint64
	pending protocol.Hash
	lock    replica.OpenLock
}

func (p *progress) observe(l *ledger.Ledger, witnessed time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.settled = l.Settled()
	if p.pending != l.Pending() {
		p.pending = l.Pending()
		p.lock = replica.OpenLock{}
		if p.pending != (protocol.Hash{}) {
			p.lock = replica.OpenLock{Cycle: p.settled + 1, Witnessed: witnessed}
		}
	}
}

func (p *progress) read() (settled uint64, _ replica.OpenLock) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.settled, p.lock
}

func (p *progress) cycles() (closed, settled uint64) {
	settled, _ = p.read()
	return 0, settled
}
