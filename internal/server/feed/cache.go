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

// A cache keeps the indexes of the cycles most lately asked about. It drops
// none that is in use, and keeps a few whatever they weigh.
type cache struct {
	least func() int
	limit weight

	mu      sync.Mutex
	entries map[uint64]*entry
	idle    list.List // of the entries not in use, the latest first
	total   weight
}

type entry struct {
	cache *cache
	cycle uint64
	lock  chan struct{} // guards index
	index index

	// The cache's mutex guards these.
	users  int
	place  *list.Element
	weight weight
}

// take returns a cycle's entry, whose index is empty if it is new. Release it afterwards.
func (c *cache) take(cycle uint64) *entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[cycle]
	if e == nil {
		e = &entry{cache: c, cycle: cycle, lock: make(chan struct{}, 1)}
		c.entries[cycle] = e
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
	err := work(&e.index)
	w := e.index.weigh()
	w.memory += entryBytes
	e.cache.mu.Lock()
	defer e.cache.mu.Unlock()
	e.reweigh(w)
	return err
}

func (e *entry) reweigh(w weight) {
	total := &e.cache.total
	total.memory = total.memory + w.memory - e.weight.memory
	total.disk = total.disk + w.disk - e.weight.disk
	e.weight = w
}

func (e *entry) release() {
	c := e.cache
	least := c.least()
	var dropped []*entry
	c.mu.Lock()
	e.users--
	if e.users == 0 {
		e.place = c.idle.PushFront(e)
	}
	for c.idle.Len() > least && (c.total.memory > c.limit.memory || c.total.disk > c.limit.disk) {
		oldest := c.idle.Remove(c.idle.Back()).(*entry)
		oldest.reweigh(weight{})
		delete(c.entries, oldest.cycle)
		dropped = append(dropped, oldest)
	}
	c.mu.Unlock()
	for _, oldest := range dropped {
		oldest.index.discard()
	}
}
