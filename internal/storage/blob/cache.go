package blob

import "sync"

const (
	cacheSize = 32 << 20
	// cacheOverhead is roughly what an entry costs beyond its data.
	cacheOverhead = 160
)

// cache holds the small blobs most recently written.
type cache struct {
	mu    sync.RWMutex
	blobs map[[32]byte][]byte
	order [][32]byte // Oldest first.
	size  int
}

func (c *cache) get(hash [32]byte) ([]byte, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	data, ok := c.blobs[hash]
	return data, ok
}

func (c *cache) add(e entry) {
	data := e.data
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, ok := c.blobs[e.hash]; ok {
		return
	}
	if c.blobs == nil {
		c.blobs = make(map[[32]byte][]byte)
	}
	c.blobs[e.hash] = data[:len(data):len(data)]
	c.order = append(c.order, e.hash)
	c.size += len(data) + cacheOverhead
	for c.size > cacheSize {
		c.size -= len(c.blobs[c.order[0]]) + cacheOverhead
		delete(c.blobs, c.order[0])
		c.order = c.order[1:]
	}
}

// ForgetRecent drops the copies in memory, so that the store has only what is on its disk.
func (s *Store) ForgetRecent() {
	c := &s.recent
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blobs = nil
	c.order = nil
	c.size = 0
}
