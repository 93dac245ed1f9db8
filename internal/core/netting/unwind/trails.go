package unwind

import "slices"

// reaches are the longest paths that each pass may take, so that no long path takes the deliveries of a short one.
var reaches = []int32{1, 2, 3, 4, 6, 9, 14, 32, 1 << 30, 1 << 30}

// A finder finds the trails of one class after another. It numbers each class's accounts and deliveries afresh, to keep them in the cache.
type finder struct {
	*Knot
	found []trail
	looks int64

	first int     // the index of the class's first delivery
	local []int32 // by account: its node plus one, or zero
	nodes []node
	arcs  []arc
	// arriving has the arcs by their ends. queue and route are used again and again.
	arriving, queue, route []int32
	// stock is where the trails keep their deliveries.
	stock []uint32
}

type node struct {
	account uint32
	// excess is how many more of the class it sells than it buys, apart from the paths so far.
	excess int32
	// Its arcs are from first up to end, and next is the one to try. Those that arrive are from firstIn up to endIn.
	first, end, next, firstIn, endIn int32
	// distance is to the nearest node that buys more than it sells, or -1. During a walk it is the node's place on the route.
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

// find takes paths out of a class until every account sells as many as it buys, and then rings.
func (f *finder) find(start, end int) {
	f.load(start, end)
	for _, reach := range reaches {
		if !slices.ContainsFunc(f.nodes, func(n node) bool { return n.excess > 0 }) {
			break
		}
		f.measure(reach)
		for _, n := range f.queue {
			for f.nodes[n].excess > 0 && f.descend(n) {
				f.takePath(f.route)
			}
		}
	}
	f.walkAll(func(n *node) bool { return n.excess > 0 })
	f.walkAll(func(*node) bool { return true })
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
	f.route = f.route[:0]
	for f.nodes[at].excess >= 0 {
		n := &f.nodes[at]
		for n.next < n.end && (n.distance == 0 || f.arcs[n.next].taken || f.nodes[f.arcs[n.next].to].distance != n.distance-1) {
			n.next++
		}
		if n.next < n.end {
			f.route = append(f.route, n.next)
			at = f.arcs[n.next].to
			continue
		}
		n.distance = -2 // No trail leads on from here.
		if len(f.route) == 0 {
			return false
		}
		at = f.arcs[f.route[len(f.route)-1]].from
		f.route = f.route[:len(f.route)-1]
	}
	return true
}

// walkAll follows any arcs that are left, from the nodes that are wanted. A walk can end only at a node that buys more than it sells, or where it began.
func (f *finder) walkAll(wanted func(*node) bool) {
	for i := range f.nodes {
		f.nodes[i].next = f.nodes[i].first
		f.nodes[i].distance = -1
	}
	for start := range int32(len(f.nodes)) {
		f.route = f.route[:0]
		for at := start; len(f.route) > 0 || wanted(&f.nodes[start]) && f.nodes[start].next < f.nodes[start].end; {
			n := &f.nodes[at]
			switch {
			case n.distance >= 0:
				from := n.distance
				f.take(f.route[from:], true)
				f.leave(from)
			case n.excess < 0:
				f.takePath(f.route)
				f.leave(0)
				at = start
			case f.arcs[n.next].taken:
				n.next++
			default:
				n.distance = int32(len(f.route))
				f.route = append(f.route, n.next)
				at = f.arcs[n.next].to
				n.next++
			}
		}
	}
	f.looks += 3 * int64(len(f.arcs))
}

// leave cuts the trail back to a length.
func (f *finder) leave(length int32) {
	for _, index := range f.route[length:] {
		f.nodes[f.arcs[index].from].distance = -1
	}
	f.route = f.route[:length]
}

func (f *finder) takePath(arcs []int32) {
	f.nodes[f.arcs[arcs[0]].from].excess--
	f.nodes[f.arcs[arcs[len(arcs)-1]].to].excess++
	f.take(arcs, false)
}

func (f *finder) take(arcs []int32, ring bool) {
	begun := len(f.stock)
	for _, index := range arcs {
		f.arcs[index].taken = true
		f.stock = append(f.stock, uint32(f.first)+uint32(index))
	}
	f.found = append(f.found, trail{deliveries: f.stock[begun:], ring: ring})
}
