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

// booksLimit is that of its books. One with 2.3 million obligations in 3,000 securities takes about 12 MB.
var booksLimit = weight{memory: 256 << 20}

// A Cache keeps the indexes and the books that were most lately asked about, for all the shards of a process.
type Cache struct {
	dir     string
	indexes keeper[indexKey, index]
	books   keeper[bookKey, book]
}

// OpenCache returns a cache whose scratch files are in dir, which it empties.
func OpenCache(dir string) (*Cache, error) {
	return &Cache{
		dir:     dir,
		indexes: keeper[indexKey, index]{limit: cacheLimit, weigh: (*index).weigh, discard: (*index).discard, entries: map[indexKey]*entry[indexKey, index]{}},
		books:   keeper[bookKey, book]{limit: booksLimit, weigh: (*book).weigh, discard: func(*book) {}, entries: map[bookKey]*entry[bookKey, book]{}},
	}, errors.Join(vfs.RemoveAll(dir), vfs.MkdirAll(dir, 0o700))
}

// A keeper has things of one kind. It drops those that were used longest ago, and none that is in use.
type keeper[K comparable, V any] struct {
	limit   weight
	weigh   func(*V) weight
	discard func(*V)

	mu      sync.Mutex
	entries map[K]*entry[K, V]
	idle    list.List // of the entries not in use, the latest first
	total   weight
}

type entry[K comparable, V any] struct {
	cache *keeper[K, V]
	key   K
	lock  chan struct{} // guards value
	value V

	// The keeper's mutex guards these.
	users  int
	place  *list.Element
	weight weight
}

// take returns an entry, whose value is zero if it is new. Release it afterwards.
func (c *keeper[K, V]) take(key K) *entry[K, V] {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[key]
	if e == nil {
		e = &entry[K, V]{cache: c, key: key, lock: make(chan struct{}, 1)}
		c.entries[key] = e
		e.reweigh(weight{memory: entryBytes})
	} else if e.users == 0 {
		c.idle.Remove(e.place)
	}
	e.users++
	return e
}

// use lets one caller at a time read or change the value.
func (e *entry[K, V]) use(ctx context.Context, work func(*V) error) error {
	select {
	case e.lock <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-e.lock }()
	defer func() {
		w := e.cache.weigh(&e.value)
		w.memory += entryBytes
		e.cache.mu.Lock()
		defer e.cache.mu.Unlock()
		e.reweigh(w)
	}()
	return work(&e.value)
}

func (e *entry[K, V]) reweigh(w weight) {
	total := &e.cache.total
	total.memory = total.memory + w.memory - e.weight.memory
	total.disk = total.disk + w.disk - e.weight.disk
	e.weight = w
}

func (e *entry[K, V]) release() {
	c := e.cache
	var dropped []*entry[K, V]
	c.mu.Lock()
	e.users--
	if e.users == 0 {
		e.place = c.idle.PushFront(e)
	}
	for c.idle.Len() > 0 && (c.total.memory > c.limit.memory || c.total.disk > c.limit.disk) {
		oldest := c.idle.Remove(c.idle.Back()).(*entry[K, V])
		oldest.reweigh(weight{})
		delete(c.entries, oldest.key)
		dropped = append(dropped, oldest)
	}
	c.mu.Unlock()
	for _, oldest := range dropped {
		c.discard(&oldest.value)
	}
}
