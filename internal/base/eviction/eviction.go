// Package eviction bounds the connections and calls of parties that have not shown who they are, or do not read their answers.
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
	// grace is how much weight must have joined after a place before it is no longer new.
	grace int

	mu     sync.Mutex
	weight int
	joins  uint64
	joined uint64 // the weight of all places that have ever joined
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
	ripeAt  uint64 // It is new while its pool's joined is less than this.
	weight  int
	owner   *owner
	element *list.Element
}

// NewPool returns a pool whose places may weigh so much together.
func NewPool(limit int) *Pool {
	return &Pool{limit: limit, owners: map[string]*owner{}}
}

// NewPatientPool returns a pool for places that honest owners leave again at once. A place is spared until
// others that weigh half of the limit have joined after it, unless all places are that new.
// Otherwise a league that stays idle in light places would have every heavier one evicted as it joins.
func NewPatientPool(limit int) *Pool {
	c := NewPool(limit)
	c.grace = limit / 2
	return c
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
	c.joined += uint64(weight)
	p.ripeAt = c.joined + uint64(c.grace)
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
	if aRipe, bRipe := a.oldest().ripeAt <= c.joined, b.oldest().ripeAt <= c.joined; aRipe != bRipe {
		return aRipe
	}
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
