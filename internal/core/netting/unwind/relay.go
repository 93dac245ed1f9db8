package unwind

import (
	"cmp"
	"slices"
)

// The busiest dealers may share too few stretches to even out among themselves. What they still lack is then relayed: it goes
// along deliveries of one quantity, through any nodes, to one that can spare it. That changes no level on the way.

// relayShare is how many nodes the relays may visit for each of a knot's first relayedStretches.
const relayShare, relayedStretches = 4, 1 << 12

type relay struct {
	*choice
	visits int
	// by is, for each node that the present look has reached, the stretch that led there. queue has those nodes.
	by    []*stretch
	queue []uint32
}

// relayAll reports whether it has left no dealer short.
func (c *choice) relayAll() (fits bool) {
	r := relay{choice: c, visits: relayShare * min(len(c.stretches), relayedStretches), by: make([]*stretch, len(c.levels))}
	for _, node := range c.dealers {
		if c.levels[node] < 0 && r.visits > 0 {
			r.mend(node)
		}
	}
	return c.lack() == 0
}

// mend relays a node's lack in the largest pieces that find a way. For the last of it, it may relay too much and take the rest back.
func (r *relay) mend(node uint32) {
	var quantities []int64
	for _, index := range slices.Concat(r.from.of(node), r.to.of(node)) {
		quantities = append(quantities, r.stretches[index].quantity)
	}
	r.Steps += int64(len(quantities))
	slices.Sort(quantities)
	quantities = slices.Compact(quantities)
	for _, quantity := range slices.Backward(quantities) {
		for quantity <= -r.levels[node] {
			route, _ := r.find(node, quantity, quantity)
			if route == nil {
				break
			}
			r.flipAll(route)
		}
	}
	for _, quantity := range quantities {
		lack := -r.levels[node]
		if lack <= 0 || quantity <= lack {
			continue
		}
		route, end := r.find(node, quantity, lack)
		r.flipAll(route)
		if route == nil || r.levels[end] >= 0 {
			continue
		}
		if back, _ := r.find(end, -r.levels[end], -r.levels[end]); back != nil {
			route = back
		}
		r.flipAll(route)
	}
}

func (r *relay) flipAll(route []*stretch) {
	for _, s := range route {
		r.flip(s)
	}
}

// find returns the shortest route of one quantity from a node to another that has something to spare, or nil.
func (r *relay) find(start uint32, quantity, spare int64) (route []*stretch, end uint32) {
	for _, node := range r.queue {
		r.by[node] = nil
	}
	r.queue = append(r.queue[:0], start)
	for i := 0; i < len(r.queue) && r.visits > 0; i++ {
		at := r.queue[i]
		r.Steps++
		if r.levels[at] >= spare {
			for end = at; at != start; at = r.by[at].beside(at) {
				route = append(route, r.by[at])
			}
			return route, end
		}
		r.visits--
		r.reach(at, r.to.of(at), true, quantity)
		r.reach(at, r.from.of(at), false, quantity)
	}
	return nil, 0
}

// reach queues the nodes beyond those stretches of a list that have a quantity, are out or not as asked, and have one delivery or two.
func (r *relay) reach(at uint32, list []uint32, out bool, quantity int64) {
	for length := uint32(1); length <= 2; length++ {
		order := func(index uint32, _ int) int {
			return cmp.Or(cmp.Compare(r.stretches[index].length, length), cmp.Compare(quantity, r.stretches[index].quantity))
		}
		first, _ := slices.BinarySearchFunc(list, 0, order)
		for i := first; i < len(list) && order(list[i], 0) == 0; i++ {
			s := &r.stretches[list[i]]
			if other := s.beside(at); s.out == out && r.by[other] == nil && other != r.queue[0] {
				r.by[other] = s
				r.queue = append(r.queue, other)
			}
			r.visits -= (i - first) % looksPerStep / (looksPerStep - 1)
		}
	}
}
