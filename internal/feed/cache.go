package feed

import (
	"container/list"
	"context"
	"sync"
)

// entryBytes is what an entry weighs when it is empty.
const entryBytes = 4 << 10

// A weight is in bytes.
type weight struct{ memory, disk int64 }

// A cache keeps a value for each of the cycles most lately asked about. It drops
// none that is in use, and keeps a few whatever they weigh.
type cache[V any] struct {
	least   int
	limit   weight
	weigh   func(*V) weight
	discard func(*V)

	mu      sync.Mutex
	entries map[uint64]*entry[V]
	idle    list.List // of the entries not in use, the latest first
	total   weight
}

type entry[V any] struct {
	cache *cache[V]
	cycle uint64
	lock  chan struct{} // guards value
	value V

	// The cache's mutex guards these.
	users  int
	place  *list.Element
	weight weight
}

func newCache[V any](least int, limit weight, weigh func(*V) weight, discard func(*V)) *cache[V] {
	return &cache[V]{least: least, limit: limit, weigh: weigh, discard: discard, entries: map[uint64]*entry[V]{}}
}

// take returns a cycle's entry, whose value is zero if it is new. Release it afterwards.
func (c *cache[V]) take(cycle uint64) *entry[V] {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[cycle]
	if e == nil {
		e = &entry[V]{cache: c, cycle: cycle, lock: make(chan struct{}, 1)}
		c.entries[cycle] = e
	} else if e.users == 0 {
		c.idle.Remove(e.place)
	}
	e.users++
	return e
}

// use lets one caller at a time read or change the value.
func (e *entry[V]) use(ctx context.Context, work func(*V) error) error {
	select {
	case e.lock <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-e.lock }()
	err := work(&e.value)
	w := e.cache.weigh(&e.value)
	w.memory += entryBytes
	e.cache.mu.Lock()
	defer e.cache.mu.Unlock()
	e.reweigh(w)
	return err
}

func (e *entry[V]) reweigh(w weight) {
	total := &e.cache.total
	total.memory, total.disk, e.weight = total.memory+w.memory-e.weight.memory, total.disk+w.disk-e.weight.disk, w
}

func (e *entry[V]) release() {
	c := e.cache
	var dropped []*entry[V]
	c.mu.Lock()
	if e.users--; e.users == 0 {
		e.place = c.idle.PushFront(e)
	}
	for c.idle.Len() > c.least && (c.total.memory > c.limit.memory || c.total.disk > c.limit.disk) {
		oldest := c.idle.Remove(c.idle.Back()).(*entry[V])
		oldest.reweigh(weight{})
		delete(c.entries, oldest.cycle)
		dropped = append(dropped, oldest)
	}
	c.mu.Unlock()
	for _, oldest := range dropped {
		c.discard(&oldest.value)
	}
}
