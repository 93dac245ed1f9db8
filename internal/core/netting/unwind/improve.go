package unwind

import "math"

const (
	// An exchange flips at most longestChain stretches, and weighs at most window of a node's for each.
	longestChain = 8
	window       = 24
	// The exchanges take at most improvingShare looks for each of a knot's first improvedStretches.
	improvingShare    = 64
	improvedStretches = 1 << 10
)

// improve forces each stretch that is out back in, and keeps the result if it is worth more. That pays in a small knot, in which a few large deliveries decide.
func (c *choice) improve() {
	looks := improvingShare * min(len(c.stretches), improvedStretches)
	c.look(2 * looks)
	for gained := true; gained; {
		gained = false
		for i := len(c.stretches) - 1; i >= 0 && looks > 0; i-- {
			if s := &c.stretches[i]; s.out {
				gained = c.exchange(s, &looks) || gained
			}
		}
	}
}

// exchange reports whether it has kept its flips.
func (c *choice) exchange(first *stretch, looks *int) (gained bool) {
	var stock [longestChain]*stretch
	chain, before := stock[:0], c.lost
	// Nearly all of a security's deliveries have about one price.
	price := 1 + first.cash/int64(first.length)/first.quantity
	for next := first; next != nil && len(chain) < longestChain; {
		c.flip(next)
		next.pinned = true
		chain = append(chain, next)
		node, short := c.shortAmong(chain)
		if !short || c.lost >= before {
			gained = !short && c.lost < before
			break
		}
		next = c.cheapest(node, price, looks)
	}
	for _, s := range chain {
		s.pinned = false
		if !gained {
			c.flip(s)
		}
	}
	*looks -= len(chain)
	return gained
}

func (c *choice) shortAmong(chain []*stretch) (node uint32, found bool) {
	for _, s := range chain {
		for _, node := range [...]uint32{s.from, s.to} {
			if c.levels[node] < 0 {
				return node, true
			}
		}
	}
	return 0, false
}

// cheapest returns the flip that helps a short node for least, counting each unit that is then still lacking as two deliveries. It may return nil.
func (c *choice) cheapest(node uint32, price int64, looks *int) (best *stretch) {
	least := int64(math.MaxInt64)
	for kind, list := range [...][]uint32{c.from.of(node), c.to.of(node)} {
		list = list[:min(len(list), window)]
		*looks -= len(list)
		for _, index := range list {
			s := &c.stretches[index]
			if s.pinned || s.out != (kind == 1) {
				continue
			}
			lacking := max(0, -c.levels[node]-s.quantity) + max(0, s.quantity-max(0, c.levels[s.from^s.to^node]))
			if total := cost(s) + 2*min(lacking, math.MaxInt64/8/price)*price; total < least {
				least = total
				best = s
			}
		}
	}
	return best
}
