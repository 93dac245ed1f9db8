package unwind

import "math"

const (
	// flowRounds bounds the rounds in which the dealers' lacks flow.
	flowRounds = 12
	// Those end once a round has ended less than a part in flowPart of the lack that there was at first.
	flowPart = 64
	// A dealer may leave out more than it lacks if the knot holds amplePart times what the dealers still lack.
	amplePart = 8
	far       = math.MaxInt32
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

// beyond returns how far a stretch's first node is from something to spare, by way of it.
func (s *slope) beyond(t *stretch) int32 {
	switch {
	case t.out || !deals(t.from):
		return far
	case s.levels[t.to] >= t.quantity:
		return int32(min(t.length, longStretch))
	case s.distances[t.to] == far:
		return far
	}
	return int32(min(t.length, longStretch)) + s.distances[t.to]
}

// measure finds the distances, with a list of nodes for each.
func (s *slope) measure() {
	for node := range s.distances {
		s.distances[node] = far
		s.rooms[node] = max(0, s.levels[node])
	}
	var nodes [2 * longStretch][]uint32
	reach := func(to uint32) {
		for _, index := range s.to.of(to) {
			t := &s.stretches[index]
			if distance := s.beyond(t); int(distance) < len(nodes) && distance < s.distances[t.from] {
				s.distances[t.from] = distance
				nodes[distance] = append(nodes[distance], t.from)
			}
		}
		s.look(len(s.to.of(to)))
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
	for _, index := range s.from.of(node) {
		if t := &s.stretches[index]; s.beyond(t) <= s.distances[node] && t.quantity <= s.rooms[t.to] {
			room += t.quantity
		}
	}
	s.rooms[node] = max(0, s.levels[node]+room)
	s.look(len(s.from.of(node)))
}

// push has a short dealer leave out stretches that lead down the slope.
func (s *slope) push(node uint32) {
	var last *stretch
	for _, index := range s.from.of(node) {
		if s.levels[node] >= 0 {
			return
		}
		switch t := &s.stretches[index]; {
		case s.beyond(t) > s.distances[node] || t.quantity > s.rooms[t.to]:
		case t.quantity <= -s.levels[node]:
			s.flip(t)
			s.rooms[t.to] -= t.quantity
		case last == nil || t.quantity < last.quantity:
			last = t
		}
	}
	if last != nil && s.levels[node] < 0 && last.quantity <= s.mostOvershot && s.beyond(last) <= s.distances[node] {
		s.flip(last)
	}
	s.look(len(s.from.of(node)))
}
