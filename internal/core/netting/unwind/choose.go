package unwind

import "slices"

const (
	// In the first carefulRounds, each short node looks through all its stretches. After that it takes them as they come.
	carefulRounds = 12
	// puttingRounds bounds the passes that put stretches back.
	puttingRounds = 6
	// longStretch is the length from which stretches are not told apart.
	longStretch = 64
	// mostCash is the most that one delivery counts for, so that millions add up.
	mostCash = 1 << 37
)

// A choice is one way of cutting a knot's trails, and of choosing among the stretches.
// Account a has two nodes, and neither may be short: 2a+1 for the quantities that it deals in, and 2a for the rest.
type choice struct {
	*Knot
	// stretches has the shortest first, and of those the largest. So have the lists of those that begin, and that end, at each node.
	stretches    []stretch
	from, to     lists
	levels, held []int64 // by node
	dealt        []int64 // by account: the largest quantity that it deals in
	// dealers are nodes, from the least busy. ranks is by node, and counts from one.
	dealers []uint32
	ranks   []int32
	lost    int64
}

// A stretch is a part of a trail between two nodes. It may go round the end of a ring.
type stretch struct {
	quantity, cash       int64
	from, to             uint32
	trail, first, length uint32
	out                  bool
}

// lists has the indexes of some stretches for each node.
type lists struct{ starts, indexes []uint32 }

func (l lists) of(node uint32) []uint32 { return l.indexes[l.starts[node]:l.starts[node+1]] }

func listBy[T any](items []T, nodes int, node func(*T) uint32) lists {
	l := lists{starts: make([]uint32, nodes+2), indexes: make([]uint32, len(items))}
	for i := range items {
		l.starts[node(&items[i])+2]++
	}
	for n := 2; n < len(l.starts); n++ {
		l.starts[n] += l.starts[n-1]
	}
	for i := range items {
		next := &l.starts[node(&items[i])+1]
		l.indexes[*next] = uint32(i)
		*next++
	}
	return l
}

func deals(node uint32) bool { return node%2 == 1 }

func (c *choice) nodeOf(account uint32, quantity int64) uint32 {
	if quantity <= c.dealt[account] {
		return 2*account + 1
	}
	return 2 * account
}

// cut makes a choice with nothing left out, in which accounts with so many deliveries are dealers. Zero stands for no dealers, and then rings stay whole.
func (k *Knot) cut(dealerSize int) *choice {
	c := &choice{Knot: k, held: make([]int64, 2*len(k.accounts)), dealt: make([]int64, len(k.accounts))}
	// An account that holds a quantity can make such a delivery by itself, and one that has it left over can do without one.
	spared := make([]int64, len(k.accounts))
	for i, a := range k.accounts {
		if dealerSize > 0 && a.deliveries >= dealerSize {
			c.dealt[i] = a.dealt
			c.dealers = append(c.dealers, uint32(2*i+1))
			c.held[2*i+1] = a.held
			spared[i] = c.dealt[i]
		} else {
			c.held[2*i] = a.held
			spared[i] = a.held + max(0, a.bought-a.sold)
		}
	}
	k.Steps += int64(len(k.accounts))
	var unsorted []stretch
	if dealerSize > 0 {
		unsorted = make([]stretch, 0, len(k.Deliveries))
	}
	for i, t := range k.trails {
		if dealerSize > 0 || !t.ring {
			unsorted = c.cutTrail(unsorted, uint32(i), spared)
		}
	}
	c.stretches = make([]stretch, len(unsorted))
	for i, index := range listBy(unsorted, longStretch+1, func(s *stretch) uint32 { return min(s.length, longStretch) }).indexes {
		c.stretches[i] = unsorted[index]
	}
	c.from = listBy(c.stretches, len(c.held), func(s *stretch) uint32 { return s.from })
	c.to = listBy(c.stretches, len(c.held), func(s *stretch) uint32 { return s.to })
	c.levels = slices.Clone(c.held)
	for i := range c.stretches {
		s := &c.stretches[i]
		c.levels[s.from] -= s.quantity
		c.levels[s.to] += s.quantity
	}
	k.Steps += int64(len(c.stretches))
	return c
}

// cutTrail appends the stretches of a trail. It is given the largest quantity at which each account cuts one.
func (c *choice) cutTrail(stretches []stretch, index uint32, spared []int64) []stretch {
	t := c.trails[index]
	quantity, at := c.Deliveries[t.deliveries[0]].Quantity, 0
	if t.ring {
		at = slices.IndexFunc(t.deliveries, func(i uint32) bool { return quantity <= spared[c.Deliveries[i].From] })
		if at < 0 {
			return stretches
		}
	}
	var s stretch
	for left := len(t.deliveries); left > 0; left-- {
		d := &c.Deliveries[t.deliveries[at]]
		if s.length == 0 {
			s = stretch{quantity: quantity, from: c.nodeOf(d.From, quantity), trail: index, first: uint32(at)}
		}
		s.length++
		s.cash += min(d.Cash, mostCash)
		if left == 1 || quantity <= spared[d.To] {
			s.to = c.nodeOf(d.To, quantity)
			if s.to != s.from {
				stretches = append(stretches, s)
			}
			s.length = 0
		}
		at++
		if at == len(t.deliveries) {
			at = 0
		}
	}
	return stretches
}

// adopt makes this the knot's choice.
func (c *choice) adopt() {
	for i := range c.stretches {
		s := &c.stretches[i]
		for n := uint32(0); s.out && n < s.length; n++ {
			list := c.trails[s.trail].deliveries
			c.Deliveries[list[int(s.first+n)%len(list)]].Out = true
		}
	}
}

func (c *choice) flip(s *stretch) {
	s.out = !s.out
	quantity, cash := s.quantity, s.cash
	if !s.out {
		quantity = -quantity
		cash = -cash
	}
	c.levels[s.from] += quantity
	c.levels[s.to] -= quantity
	c.lost += cash
}

func (c *choice) look(count int) { c.Steps += 1 + int64(count)/looksPerStep }

// mend has the short nodes take turns, but not the dealers. One that has left out all its stretches has what it holds, so this comes to an end.
func (c *choice) mend() {
	var short, next []uint32
	for node := uint32(0); int(node) < len(c.levels); node += 2 {
		if c.levels[node] < 0 {
			short = append(short, node)
		}
	}
	c.look(len(c.levels))
	drop := func(s *stretch) {
		if !deals(s.to) && c.levels[s.to] >= 0 && c.levels[s.to] < s.quantity {
			next = append(next, s.to)
		}
		c.flip(s)
	}
	cursors := make([]uint32, len(c.levels))
	for round := 0; len(short) > 0; round++ {
		// Each takes what harms nobody before any passes its lack on.
		for i := 0; i < len(short) && round < carefulRounds; i++ {
			c.shed(short[i], true, drop)
		}
		for _, node := range short {
			if round < carefulRounds {
				c.shed(node, false, drop)
			}
			for ; c.levels[node] < 0; cursors[node]++ {
				if s := &c.stretches[c.from.of(node)[cursors[node]]]; !s.out {
					drop(s)
				}
			}
		}
		short, next = next, short
		next = next[:0]
	}
}

// shed has a node leave out the shortest stretches that its lack has room for, and then the one that is cheapest for the rest.
func (c *choice) shed(node uint32, harmless bool, drop func(*stretch)) {
	var last *stretch
	for _, index := range c.from.of(node) {
		if c.levels[node] >= 0 {
			break
		}
		switch s := &c.stretches[index]; {
		case s.out || harmless && c.levels[s.to] < s.quantity:
		case s.quantity <= -c.levels[node]:
			drop(s)
		case last == nil || s.cash < last.cash:
			last = s
		}
	}
	if c.levels[node] < 0 && last != nil && (!harmless || c.levels[last.to] >= last.quantity) {
		drop(last)
	}
	c.look(len(c.from.of(node)))
}

// putBack restores the stretches that fit, from the longest.
func (c *choice) putBack() {
	var left []*stretch
	for i := len(c.stretches) - 1; i >= 0; i-- {
		if c.stretches[i].out {
			left = append(left, &c.stretches[i])
		}
	}
	for round, before := 0, len(left)+1; len(left) < before && round < puttingRounds; round++ {
		before = len(left)
		still := left[:0]
		for _, s := range left {
			if s.quantity <= c.levels[s.from] {
				c.flip(s)
			} else {
				still = append(still, s)
			}
		}
		left = still
		c.look(before)
	}
}

// beside returns the node at a stretch's other end.
func (s *stretch) beside(node uint32) uint32 { return s.from ^ s.to ^ node }
