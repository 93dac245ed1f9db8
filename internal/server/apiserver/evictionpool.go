package apiserver

import (
	"container/list"
	"sync"
)

// An evictionPool bounds what is held by parties that cannot be made to wait their turn. When it is
// too heavy, the owner with the most loses its oldest place. Whoever comes and stays idle therefore
// cannot keep a newcomer out.
type evictionPool struct {
	limit int

	mu     sync.Mutex
	weight int
	owners map[string]*owner
}

type owner struct {
	name   string
	weight int
	places list.List
}

// A place belongs to one eviction pool.
type place struct {
	// evict must not block. It is never called once leave has returned.
	evict   func()
	weight  int
	owner   *owner
	element *list.Element
}

func newEvictionPool(limit int) *evictionPool {
	return &evictionPool{limit: limit, owners: map[string]*owner{}}
}

// join puts a place at the back of its owner's, whether or not it was in the eviction pool already. It
// returns how many places the owner then has.
func (c *evictionPool) join(p *place, name string, weight int) (places int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(p)
	p.owner = c.owners[name]
	if p.owner == nil {
		p.owner = &owner{name: name}
		c.owners[name] = p.owner
	}
	p.weight = weight
	p.element = p.owner.places.PushBack(p)
	p.owner.weight += weight
	places = p.owner.places.Len()
	c.weight += weight
	for c.weight > c.limit {
		var heaviest *owner
		for _, o := range c.owners {
			if heaviest == nil || o.weight > heaviest.weight {
				heaviest = o
			}
		}
		oldest := heaviest.places.Front().Value.(*place)
		c.remove(oldest)
		oldest.evict()
	}
	return places
}

func (c *evictionPool) leave(p *place) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(p)
}

func (c *evictionPool) remove(p *place) {
	if o := p.owner; o != nil {
		o.places.Remove(p.element)
		o.weight -= p.weight
		c.weight -= p.weight
		p.owner = nil
		if o.weight == 0 {
			delete(c.owners, o.name)
		}
	}
}
