package feed

import (
	"container/list"
	"context"
	"errors"
	"sync"

	"korvane.example/korvane/internal/storage/vfs"
)

// entryBytes is what an entry weighs when it is empty.
const entryBytes = 4 << 10

// A weight is in bytes.
type weight struct{ memory, disk int64 }

// cacheLimit is for a whole process. The disk holds about 75 million obligations, which is more than a cycle of
// any worker that keeps up. What no longer fits is indexed again when somebody asks.
var cacheLimit = weight{memory: 256 << 20, disk: 4 << 30}

// A Cache keeps the indexes that were most lately asked about, for all the shards of a process. It drops none that is in use.
type Cache struct {
	dir   string
	limit weight

	mu      sync.Mutex
	entries map[indexKey]*entry
	idle    list.List // of the entries not in use, the latest first
	total   weight
}

// OpenCache returns a cache whose scratch files are in dir, which it empties.
func OpenCache(dir string) (*Cache, error) {
	return &Cache{dir: dir, limit: cacheLimit, entries: map[indexKey]*entry{}}, errors.Join(vfs.RemoveAll(dir), vfs.MkdirAll(dir, 0o700))
}

type entry struct {
	cache *Cache
	key   indexKey
	lock  chan struct{} // guards index
	index index

	// The cache's mutex guards these.
	users  int
	place  *list.Element
	weight weight
}

// take returns an entry, whose index is empty if it is new. Release it afterwards.
func (c *Cache) take(key indexKey) *entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[key]
	if e == nil {
		e = &entry{cache: c, key: key, lock: make(chan struct{}, 1)}
		c.entries[key] = e
		e.reweigh(weight{memory: entryBytes})
	} else if e.users == 0 {
		c.idle.Remove(e.place)
	}
	e.users++
	return e
}

// use lets one caller at a time read or change the index.
func (e *entry) use(ctx context.Context, work func(*index) error) error {
	select {
	case e.lock <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-e.lock }()
	defer func() {
		w := e.index.weigh()
		w.memory += entryBytes
		e.cache.mu.Lock()
		defer e.cache.mu.Unlock()
		e.reweigh(w)
	}()
	return work(&e.index)
}

func (e *entry) reweigh(w weight) {
	total := &e.cache.total
	total.memory = total.memory + w.memory - e.weight.memory
	total.disk = total.disk + w.disk - e.weight.disk
	e.weight = w
}

func (e *entry) release() {
	c := e.cache
	var dropped []*entry
	c.mu.Lock()
	e.users--
	if e.users == 0 {
		e.place = c.idle.PushFront(e)
	}
	for c.idle.Len() > 0 && (c.total.memory > c.limit.memory || c.total.disk > c.limit.disk) {
		oldest := c.idle.Remove(c.idle.Back()).(*entry)
		oldest.reweigh(weight{})
		delete(c.entries, oldest.key)
		dropped = append(dropped, oldest)
	}
	c.mu.Unlock()
	for _, oldest := range dropped {
		oldest.index.discard()
	}
}
