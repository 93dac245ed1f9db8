// Package eviction bounds the connections and calls of parties that have not shown who they are, or hold more than others.
package eviction

import (
	"container/list"
	"sync"
)

// A Pool bounds what is held by parties that cannot be made to wait their turn. When it is
// too heavy, the owner with the most loses its oldest place. Of owners with equally much, the one
// with the oldest place loses it. Whoever comes and stays idle therefore cannot keep a newcomer out.
type Pool struct {
	limit int

	mu     sync.Mutex
	weight int
	joins  uint64
	owners map[string]*owner
}

type owner struct {
	name   string
	weight int
	places list.List
}

func (o *owner) oldest() *Place { return o.places.Front().Value.(*Place) }

// A Place belongs to one pool.
type Place struct {
	// Evict must not block. It is never called once Leave has returned.
	Evict   func()
	turn    uint64 // when it last joined
	weight  int
	owner   *owner
	element *list.Element
}

// NewPool returns a pool whose places may weigh so much together.
func NewPool(limit int) *Pool {
	return &Pool{limit: limit, owners: map[string]*owner{}}
}

// Join puts a place at the back of its owner's, whether or not it was in the eviction pool already. It
// returns how many places the owner then has.
func (c *Pool) Join(p *Place, name string, weight int) (places int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(p)
	p.owner = c.owners[name]
	if p.owner == nil {
		p.owner = &owner{name: name}
		c.owners[name] = p.owner
	}
	p.weight = weight
	c.joins++
	p.turn = c.joins
	p.element = p.owner.places.PushBack(p)
	p.owner.weight += weight
	places = p.owner.places.Len()
	c.weight += weight
	for c.weight > c.limit {
		var loser *owner
		for _, o := range c.owners {
			if loser == nil || c.losesBefore(o, loser) {
				loser = o
			}
		}
		oldest := loser.oldest()
		c.remove(oldest)
		oldest.Evict()
	}
	return places
}

// losesBefore reports whether one owner loses its oldest place before another does.
func (c *Pool) losesBefore(a, b *owner) bool {
	return a.weight > b.weight || a.weight == b.weight && a.oldest().turn < b.oldest().turn
}

// Leave takes a place out of the pool, if it is in.
func (c *Pool) Leave(p *Place) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(p)
}

func (c *Pool) remove(p *Place) {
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

// Weight returns what the places in the pool weigh together.
func (c *Pool) Weight() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.weight
}

// Limit returns what they may weigh.
func (c *Pool) Limit() int { return c.limit }
