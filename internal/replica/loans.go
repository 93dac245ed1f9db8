package replica

import (
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

const (
	// loansPerPeer allows for a shard's holder and its successor, which have one name and may both be downloading.
	loansPerPeer = 2
	// loanLifetime is how long a loan lasts after it was last read.
	loanLifetime = 10 * time.Minute
)

// A loan is a checkpoint that a peer is downloading. Its file is open, so it can be
// read to the end though newer checkpoints replace it, and a restart leaves nothing behind.
type loan struct {
	offer
	manifest []byte
	file     vfs.File
	expiry   *time.Timer
}

// loans holds each peer's, the least recently read first.
type loans struct {
	mu     sync.Mutex
	byPeer [protocol.Nodes][]*loan
}

// lend returns the peer's loan of a checkpoint, or makes one if that is on offer.
func (c *checkpoints) lend(peer protocol.NodeID, height uint64) (*loan, error) {
	c.loans.mu.Lock()
	defer c.loans.mu.Unlock()
	lent := c.loans.byPeer[peer]
	if i := slices.IndexFunc(lent, func(l *loan) bool { return l.height == height }); i >= 0 {
		l := lent[i]
		l.expiry.Reset(loanLifetime)
		c.loans.byPeer[peer] = append(slices.Delete(lent, i, i+1), l)
		return l, nil
	}
	offers := c.offered()
	i := slices.IndexFunc(offers, func(o offer) bool { return o.height == height })
	manifest, ok := c.manifests.Load(height)
	if i < 0 || !ok {
		return nil, errNoCheckpoint
	}
	file, err := vfs.Open(c.path(height))
	if err != nil {
		return nil, err
	}
	l := &loan{offer: offers[i], manifest: manifest.([]byte), file: file}
	l.expiry = time.AfterFunc(loanLifetime, func() {
		c.loans.mu.Lock()
		defer c.loans.mu.Unlock()
		c.loans.end(peer, l)
	})
	if len(lent) == loansPerPeer {
		c.loans.end(peer, lent[0])
	}
	c.loans.byPeer[peer] = append(c.loans.byPeer[peer], l)
	return l, nil
}

// end needs the lock.
func (all *loans) end(peer protocol.NodeID, l *loan) {
	l.expiry.Stop()
	_ = l.file.Close() // It was only read.
	all.byPeer[peer] = slices.DeleteFunc(all.byPeer[peer], func(other *loan) bool { return other == l })
}

// part returns the checkpoint's manifest as part 0, and then its chunks.
func (l *loan) part(part int64) ([]byte, error) {
	if part == 0 {
		return l.manifest, nil
	}
	start := (part - 1) * protocol.ChunkSize
	size := min(protocol.ChunkSize, int64(l.size)-start)
	if size <= 0 {
		return nil, errNoSuchChunk
	}
	chunk := make([]byte, size)
	_, err := l.file.ReadAt(chunk, start)
	return chunk, err
}
