package unwind

import (
	"iter"
	"math"
)

const (
	// flowRounds bounds the rounds in which the dealers' lacks flow.
	flowRounds = 12
	// Those end once a round has ended less than a part in flowPart of the lack that there was at first.
	flowPart = 64
	// A dealer may leave out more than it lacks if the knot holds amplePart times what the dealers still lack.
	amplePart = 8
	// A delivery that is left out counts for stride, and a stretch that is put back for one.
	stride = 4
	far    = math.MaxInt32
)

// A slope says how far each dealer is from something to spare, counted in deliveries.
type slope struct {
	*choice
	distances []int32 // by node
	// rooms is by node: about how much more lack it could pass on down the slope.
	rooms []int64
	// order has the dealers that have a distance, from the nearest.
	order []uint32
	// mostOvershot is the largest stretch that a dealer may leave out for a smaller lack.
	mostOvershot int64
}

// flow has the dealers pass their lacks on, by the shortest ways, to whoever has something to spare. What is left is mostly too small for any stretch.
func (c *choice) flow() {
	var holdings int64
	for _, amount := range c.held {
		holdings += amount
	}
	s := slope{choice: c, distances: make([]int32, len(c.levels)), rooms: make([]int64, len(c.levels))}
	lack := c.lack()
	least := lack / flowPart
	for round := 0; round < flowRounds && lack > 0; round++ {
		s.measure()
		for i := len(s.order) - 1; i >= 0; i-- {
			s.push(s.order[i])
		}
		before := lack
		lack = c.lack()
		if lack <= least || round > 0 && before-lack <= least {
			if lack > holdings/amplePart {
				return
			}
			s.mostOvershot = min(holdings, 2*max(lack, s.mostOvershot))
		}
	}
}

// lack returns what the dealers that are short lack together.
func (c *choice) lack() (sum int64) {
	for _, node := range c.dealers {
		sum -= min(0, c.levels[node])
	}
	return sum
}

// ends returns the node that flipping a stretch helps, and the one that it takes from.
func (t *stretch) ends() (helped, harmed uint32) {
	if t.out {
		return t.to, t.from
	}
	return t.from, t.to
}

// beyond returns how far a node is from something to spare, by way of flipping a stretch.
func (s *slope) beyond(node uint32, t *stretch) int32 {
	helped, harmed := t.ends()
	length := stride * int32(min(t.length, longStretch))
	if t.out {
		length = 1
	}
	switch {
	case helped != node || !deals(node):
		return far
	case s.levels[harmed] >= t.quantity:
		return length
	case s.distances[harmed] == far:
		return far
	}
	return length + s.distances[harmed]
}

// measure finds the distances, with a list of nodes for each.
func (s *slope) measure() {
	for node := range s.distances {
		s.distances[node] = far
		s.rooms[node] = max(0, s.levels[node])
	}
	var nodes [2 * stride * longStretch][]uint32
	reach := func(to uint32) {
		for t := range s.around(to) {
			node := t.beside(to)
			if distance := s.beyond(node, t); int(distance) < len(nodes) && distance < s.distances[node] {
				s.distances[node] = distance
				nodes[distance] = append(nodes[distance], node)
			}
		}
	}
	for node, level := range s.levels {
		if level > 0 {
			reach(uint32(node))
		}
	}
	s.order = s.order[:0]
	for distance := range nodes {
		for _, node := range nodes[distance] {
			if int(s.distances[node]) != distance {
				continue
			}
			s.order = append(s.order, node)
			reach(node)
			s.findRoom(node)
		}
	}
}

// findRoom adds up the stretches that lead down from a node.
func (s *slope) findRoom(node uint32) {
	room := int64(0)
	for t := range s.around(node) {
		if s.beyond(node, t) <= s.distances[node] && t.quantity <= s.rooms[t.beside(node)] {
			room += t.quantity
		}
	}
	s.rooms[node] = max(0, s.levels[node]+room)
}

// push has a short dealer leave out stretches that lead down the slope.
func (s *slope) push(node uint32) {
	var last *stretch
	for t := range s.around(node) {
		if s.levels[node] >= 0 {
			return
		}
		switch {
		case s.beyond(node, t) > s.distances[node] || t.quantity > s.rooms[t.beside(node)]:
		case t.quantity <= -s.levels[node]:
			s.flip(t)
			s.rooms[t.beside(node)] -= t.quantity
		case last == nil || t.quantity < last.quantity:
			last = t
		}
	}
	if last != nil && s.levels[node] < 0 && last.quantity <= s.mostOvershot && s.beyond(node, last) <= s.distances[node] {
		s.flip(last)
	}
}

// around lists the stretches that end at a node, and then those that begin there.
func (c *choice) around(node uint32) iter.Seq[*stretch] {
	return func(yield func(*stretch) bool) {
		for _, list := range [...][]uint32{c.to.of(node), c.from.of(node)} {
			c.look(len(list))
			for _, index := range list {
				if !yield(&c.stretches[index]) {
					return
				}
			}
		}
	}
}
