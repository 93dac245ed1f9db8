package unwind

import "slices"

// reaches are the longest paths that each pass may take, so that no long path takes the deliveries of a short one.
var reaches = []int32{1, 2, 3, 4, 6, 9, 14, 32, 1 << 30, 1 << 30}

// A finder finds the paths of one class after another. It numbers each class's accounts and deliveries afresh, to keep them in the cache.
type finder struct {
	*Knot
	found []path
	looks int64

	first int     // the index of the class's first delivery
	local []int32 // by account: its node plus one, or zero
	nodes []node
	arcs  []arc
	// arriving has the arcs by their ends. queue and trail are used again and again.
	arriving, queue, trail []int32
	// stock is where the paths keep their deliveries.
	stock []uint32
}

type node struct {
	account uint32
	// excess is how many more of the class it sells than it buys, apart from the paths so far.
	excess int32
	// Its arcs are from first up to end, and next is the one to try. Those that arrive are from firstIn up to endIn.
	first, end, next, firstIn, endIn int32
	// distance is to the nearest node that buys more than it sells, or -1. During a walk it is the node's place on the trail.
	distance int32
}

type arc struct {
	from, to int32
	taken    bool
}

func (f *finder) nodeOf(account uint32) int32 {
	if f.local[account] == 0 {
		f.nodes = append(f.nodes, node{account: account})
		f.local[account] = int32(len(f.nodes))
	}
	return f.local[account] - 1
}

// load makes the graph of the deliveries from one index up to another.
func (f *finder) load(start, end int) {
	for i := range f.nodes {
		f.local[f.nodes[i].account] = 0
	}
	f.first = start
	f.nodes = f.nodes[:0]
	f.arcs = f.arcs[:0]
	for i := range int32(end - start) {
		d := &f.Deliveries[start+int(i)]
		a := arc{from: f.nodeOf(d.From), to: f.nodeOf(d.To)}
		from, to := &f.nodes[a.from], &f.nodes[a.to]
		if from.end == 0 {
			from.first = i
		}
		from.end = i + 1
		from.excess++
		to.excess--
		to.endIn++
		f.arcs = append(f.arcs, a)
	}
	total := int32(0)
	for i := range f.nodes {
		n := &f.nodes[i]
		n.firstIn = total
		total += n.endIn
		n.endIn = n.firstIn
	}
	f.arriving = slices.Grow(f.arriving[:0], len(f.arcs))[:len(f.arcs)]
	for i, a := range f.arcs {
		to := &f.nodes[a.to]
		f.arriving[to.endIn] = int32(i)
		to.endIn++
	}
	f.looks += 2 * int64(len(f.arcs))
}

// find takes paths out of a class until every account sells as many as it buys.
func (f *finder) find(start, end int) {
	f.load(start, end)
	for _, reach := range reaches {
		if !slices.ContainsFunc(f.nodes, func(n node) bool { return n.excess > 0 }) {
			return
		}
		f.measure(reach)
		for _, n := range f.queue {
			for f.nodes[n].excess > 0 && f.descend(n) {
				f.takePath(f.trail)
			}
		}
	}
	f.walkAll(func(n *node) bool { return n.excess > 0 }, func([]int32) {})
}

// measure gives distances to the nodes that are within reach, and lists those in the queue, the nearest first.
func (f *finder) measure(reach int32) {
	f.queue = f.queue[:0]
	for i := range f.nodes {
		n := &f.nodes[i]
		n.next = n.first
		n.distance = -1
		if n.excess < 0 {
			n.distance = 0
			f.queue = append(f.queue, int32(i))
		}
	}
	for i := 0; i < len(f.queue) && f.nodes[f.queue[i]].distance < reach; i++ {
		n := &f.nodes[f.queue[i]]
		for _, index := range f.arriving[n.firstIn:n.endIn] {
			if a := f.arcs[index]; !a.taken && f.nodes[a.from].distance < 0 {
				f.nodes[a.from].distance = n.distance + 1
				f.queue = append(f.queue, a.from)
			}
		}
	}
	f.looks += int64(2*len(f.arcs) + len(f.nodes))
}

// descend looks for a trail on which each step comes nearer to a node that still buys more than it sells.
func (f *finder) descend(at int32) (found bool) {
	f.trail = f.trail[:0]
	for f.nodes[at].excess >= 0 {
		n := &f.nodes[at]
		for n.next < n.end && (n.distance == 0 || f.arcs[n.next].taken || f.nodes[f.arcs[n.next].to].distance != n.distance-1) {
			n.next++
		}
		if n.next < n.end {
			f.trail = append(f.trail, n.next)
			at = f.arcs[n.next].to
			continue
		}
		n.distance = -2 // No trail leads on from here.
		if len(f.trail) == 0 {
			return false
		}
		at = f.arcs[f.trail[len(f.trail)-1]].from
		f.trail = f.trail[:len(f.trail)-1]
	}
	return true
}

// walkAll follows any arcs that are left, from the nodes that are wanted. It takes the paths that it finds, and hands over the rings.
// A walk can end only at a node that buys more than it sells, or where it began.
func (f *finder) walkAll(wanted func(*node) bool, ring func([]int32)) {
	for i := range f.nodes {
		f.nodes[i].next = f.nodes[i].first
		f.nodes[i].distance = -1
	}
	for start := range int32(len(f.nodes)) {
		f.trail = f.trail[:0]
		for at := start; len(f.trail) > 0 || wanted(&f.nodes[start]) && f.nodes[start].next < f.nodes[start].end; {
			n := &f.nodes[at]
			switch {
			case n.distance >= 0:
				from := n.distance
				ring(f.trail[from:])
				f.leave(from)
			case n.excess < 0:
				f.takePath(f.trail)
				f.leave(0)
				at = start
			case f.arcs[n.next].taken:
				n.next++
			default:
				n.distance = int32(len(f.trail))
				f.trail = append(f.trail, n.next)
				at = f.arcs[n.next].to
				n.next++
			}
		}
	}
	f.looks += 3 * int64(len(f.arcs))
}

// leave cuts the trail back to a length.
func (f *finder) leave(length int32) {
	for _, index := range f.trail[length:] {
		f.nodes[f.arcs[index].from].distance = -1
	}
	f.trail = f.trail[:length]
}

// takePath sets a trail apart. It is cut at each account that could do without a delivery, or make one from what it holds.
func (f *finder) takePath(trail []int32) {
	f.nodes[f.arcs[trail[0]].from].excess--
	f.nodes[f.arcs[trail[len(trail)-1]].to].excess++
	begun := 0
	for i, index := range trail {
		f.arcs[index].taken = true
		if d := &f.Deliveries[f.first+int(index)]; i == len(trail)-1 || max(f.held[d.To], f.levels[d.To]) >= d.Quantity {
			f.add(trail[begun : i+1])
			begun = i + 1
		}
	}
}

func (f *finder) add(trail []int32) {
	first := &f.Deliveries[f.first+int(trail[0])]
	p, begun := path{from: first.From, quantity: first.Quantity}, len(f.stock)
	for _, index := range trail {
		d := &f.Deliveries[f.first+int(index)]
		f.stock = append(f.stock, uint32(f.first)+uint32(index))
		p.value += d.Cash
		p.to = d.To
	}
	p.deliveries = f.stock[begun:]
	f.found = append(f.found, p)
	f.looks += 4 * int64(len(trail))
}
