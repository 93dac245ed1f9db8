package generate

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"korvane.example/korvane/internal/lab/workload"
)

// group is a group of nodes, and how many of them may have lost their memory at once.
type group struct {
	name             string
	nodes, forgetful int
}

var groups = []group{{name: workload.Authority, nodes: 7, forgetful: 2}, {name: workload.TitleNet, nodes: 4, forgetful: 1}, {name: workload.ReserveLedger, nodes: 4, forgetful: 1}}

// network is the resource that partitions take, since one heal ends them all.
const network = "network"

func schedule(o Options) []workload.Fault {
	var faults []workload.Fault
	switch o.Faults {
	case CutoffFaults:
		for _, g := range groups {
			atMs := float64(int64(max(1, o.Cycles/3)) * o.CycleMs)
			faults = append(faults, workload.Fault{AtMs: atMs, Action: workload.Kill, Targets: g.leader()})
		}
	case RandomFaults:
		faults = newStorm(o).run()
	}
	return faults
}

func (g group) leader() []workload.Target {
	return []workload.Target{{Group: g.name, Node: workload.Leader}}
}

// storm draws random faults in episodes, each of which undoes all that it does. Episodes overlap, but never
// two in one group, so it is always clear which nodes are running and which one "leader" last meant.
//
// A node that lost its memory counts against the fault budget until it has applied a newer block, and no
// schedule written beforehand can know when that is. So the same few nodes, drawn by the seed, take every wipe
// and rollback of a run. The budget then holds however slowly they recover.
type storm struct {
	random                *rand.Rand
	cycleMs, gapMs, endMs int64
	forgetful             map[string][]workload.Target

	nowMs  int64            // When the present episode starts.
	lastMs int64            // When its last fault so far falls.
	freeMs map[string]int64 // When each group, and the network, is next left alone.
	faults []workload.Fault
}

// episode is something that can go wrong, and what it needs for itself meanwhile.
type episode struct {
	resources []string
	play      func()
}

func newStorm(o Options) *storm {
	s := &storm{
		random: rand.New(rand.NewPCG(o.Seed, 2)), cycleMs: o.CycleMs, gapMs: cmp.Or(o.FaultGapMs, o.CycleMs),
		endMs: int64(o.Cycles) * o.CycleMs, forgetful: map[string][]workload.Target{}, freeMs: map[string]int64{},
	}
	for _, g := range groups {
		s.forgetful[g.name] = s.some(g, g.forgetful)
	}
	return s
}

// run deals episodes from a shuffled deck, so that even a short run meets many kinds.
func (s *storm) run() []workload.Fault {
	for deck := s.deck(); ; {
		s.random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		for _, e := range deck {
			s.nowMs += s.gapMs/2 + s.random.Int64N(s.gapMs)
			for _, resource := range e.resources {
				s.nowMs = max(s.nowMs, s.freeMs[resource])
			}
			// A cycle goes from cut to apply in the milliseconds after its cut-off, so many faults aim there.
			if cutoffMs := (s.nowMs/s.cycleMs + 1) * s.cycleMs; cutoffMs-s.nowMs <= s.gapMs && s.random.IntN(3) > 0 {
				s.nowMs = cutoffMs + s.random.Int64N(1+s.random.Int64N(300))
			}
			if s.nowMs >= s.endMs {
				slices.SortStableFunc(s.faults, func(a, b workload.Fault) int { return cmp.Compare(a.AtMs, b.AtMs) })
				return s.faults
			}
			s.lastMs = s.nowMs
			e.play()
			for _, resource := range e.resources {
				s.freeMs[resource] = s.lastMs
			}
		}
	}
}

func (s *storm) deck() []episode {
	authorities := groups[0]
	deck := []episode{
		{resources: []string{network}, play: func() { s.partition(s.some(authorities, 3)) }},
		{resources: []string{network}, play: func() { s.partition(s.some(authorities, 4)) }},
		{resources: []string{network}, play: func() { s.partition(s.everyone()[:1+s.random.IntN(7)]) }},
		{resources: []string{workload.Authority, workload.TitleNet, workload.ReserveLedger}, play: func() { s.outage(workload.Kill, workload.Start, s.everyone()) }},
	}
	for _, g := range groups[1:] {
		deck = append(deck, episode{resources: []string{network}, play: func() { s.partition(s.some(g, g.nodes)) }})
	}
	for _, g := range groups {
		several := func() []workload.Target { return s.some(g, 1+s.random.IntN(g.nodes-1)) }
		forgetful := func() []workload.Target { return s.forgetful[g.name][s.random.IntN(g.forgetful):] }
		for _, play := range []func(){
			func() { s.outage(workload.Kill, workload.Start, several()) },
			func() { s.outage(workload.Kill, workload.Start, g.leader()) },
			func() {
				s.outage(workload.Pause, workload.Resume, [][]workload.Target{several(), g.leader()}[s.random.IntN(2)])
			},
			func() { s.outage(workload.Wipe, workload.Start, forgetful()) },
			func() {
				nodes := forgetful()
				s.each(workload.Backup, nodes)
				s.wait()
				s.outage(workload.Rollback, workload.Start, nodes)
			},
		} {
			deck = append(deck, episode{resources: []string{g.name}, play: play})
		}
		// The leader is cut off, perhaps as the only one to know a decision, and the group restarts meanwhile.
		deck = append(deck, episode{resources: []string{g.name, network}, play: func() {
			s.add(workload.Partition, g.leader())
			s.wait()
			if s.random.IntN(2) == 0 {
				s.outage(workload.Kill, workload.Start, s.some(g, g.nodes))
				s.wait()
			}
			s.add(workload.Heal, nil)
		}})
	}
	return deck
}

// some draws n different nodes of a group.
func (s *storm) some(g group, n int) []workload.Target {
	var nodes []workload.Target
	for _, node := range s.random.Perm(g.nodes)[:n] {
		nodes = append(nodes, workload.Target{Group: g.name, Node: node})
	}
	return nodes
}

func (s *storm) everyone() []workload.Target {
	var nodes []workload.Target
	for _, g := range groups {
		nodes = append(nodes, s.some(g, g.nodes)...)
	}
	s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (s *storm) add(action workload.Action, targets []workload.Target) {
	s.faults = append(s.faults, workload.Fault{AtMs: float64(min(s.lastMs, s.endMs)), Action: action, Targets: targets})
}

// each gives every node a line of its own, as only a partition takes a list.
func (s *storm) each(action workload.Action, nodes []workload.Target) {
	for _, node := range nodes {
		s.add(action, []workload.Target{node})
	}
}

// wait lets a fault last, mostly for less than the gap and now and then for twice as long.
func (s *storm) wait() { s.lastMs += 1 + s.random.Int64N(1+s.random.Int64N(2*s.gapMs)) }

func (s *storm) outage(do, undo workload.Action, nodes []workload.Target) {
	s.each(do, nodes)
	s.wait()
	s.each(undo, nodes)
}

func (s *storm) partition(nodes []workload.Target) {
	s.add(workload.Partition, nodes)
	s.wait()
	s.add(workload.Heal, nil)
}
