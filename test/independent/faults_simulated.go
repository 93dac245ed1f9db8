package main

// This file has the faults that only a simulated run can have.

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/simulation"
)

const workersLost = "every worker lost, and council processes that stand by"

var (
	networkFaults = []fault{
		{"distant nodes", func(e *episode) {
			far := upTo(e.dice, cycle/3)
			e.onLines(simulation.Line{Delay: far, Jitter: upTo(e.dice, far+1)})
		}},
		{"thin lines", func(e *episode) { e.onLines(simulation.Line{Delay: time.Millisecond, Rate: 10_000 << e.dice.IntN(6)}) }},
		{"links that come and go", (*episode).flap},
		{"wall clocks that jump", (*episode).jumpClocks},
		{"clocks that are wrong from a start", (*episode).missetClocks},
		{"a node at the far end of the world", (*episode).goFar},
	}
	simulatedSeatFaults = []fault{{"a replica replaced while another is down", (*episode).replaceBesideOneDown}}
	// Every authority has workers in a run with one of these, which is its only fault.
	allWorkerFaults = []fault{
		{workersLost, (*episode).loseWorkers},
		{"every worker lost under a lock", (*episode).loseWorkersUnderLock},
		{"council processes that begin to stand by, before their workers start", (*episode).beginToStandBy},
	}
	simulatedLiarFaults = []fault{
		{"twins that share a key", (*episode).twins},
		{"liars make some attacks", func(e *episode) {
			lie(strings.Join(some(e.dice, councilAttacks, 2), " "), strings.Join(some(e.dice, ledgerAttacks, 2), " "))(e)
		}},
	}
	// These are the attacks of test/byzantine/adversary that aim at a wrong answer. Those that aim at a node's
	// processor or memory are left out, since a simulated one has no end of either.
	councilAttacks = strings.Fields("verdicts digests answers early equivocate censor blobs shards shares routes venues empty-bundle")
	ledgerAttacks  = strings.Fields("receipts equivocate censor blobs readings")

	beyondBudgetFaults = []fault{{"more empty disks than the budget allows", (*episode).wipeBeyondBudget}}
)

// onLines gives some nodes another line for a while. Some of them may have to rebuild over it.
func (e *episode) onLines(line simulation.Line) {
	nodes := e.any()
	e.note("slow down", nodes)
	for _, id := range ids(nodes) {
		e.world.SetLine(id, line)
	}
	if e.dice.IntN(2) == 0 {
		e.wipe(nodes[:1])
		e.each("start", nodes[:1], e.start)
	}
	e.linger()
	e.linger()
	for _, node := range nodes {
		e.world.SetLine(protocol.NodeID(node), e.usualLine(node))
		if backlog := excusable(e.world.Backlog(protocol.NodeID(node)), line); backlog > 0 {
			e.record.add(entry{Kind: noteBacklog, Sent: now() + backlog.Microseconds(), Nodes: []int{node}})
		}
	}
}

// mostBacklog is how many bytes may wait on a thin line and still count as its fault. Honest nodes have left up to 420 KB.
const mostBacklog = 1 << 20

// excusable cuts a line's backlog to that, so that a node which floods the line earns no longer an excuse.
func excusable(backlog time.Duration, line simulation.Line) time.Duration {
	if line.Rate == 0 {
		return 0
	}
	return min(backlog, mostBacklog*time.Second/time.Duration(line.Rate))
}

// flap cuts a new third of the links, each one way, several times a cycle.
func (e *episode) flap() {
	e.note("flap", everyNode)
	for range 4 + e.dice.IntN(8) {
		for _, from := range ids(everyNode) {
			for _, to := range ids(everyNode) {
				e.world.Cut(from, to, e.dice.IntN(3) == 0)
			}
		}
		sleep(e.ctx, upTo(e.dice, 2*cycle/3))
	}
}

// jumpClocks sets the wall clocks of any running nodes, which must not follow them, and then sets them right.
func (e *episode) jumpClocks() {
	nodes := e.any()
	e.note("move clocks", nodes)
	jump := pick(e.dice, []time.Duration{-day, -time.Hour, -3 * time.Second, 3 * time.Second, time.Hour, day})
	e.err = errors.Join(e.err, e.clocks(jump, 0, ids(nodes)...))
	e.linger()
	e.linger()
	e.err = errors.Join(e.err, e.clocks(0, 0, ids(nodes)...))
	e.kill(nodes) // Otherwise they report the jump for a quarter of an hour.
}

// missetClocks starts the two authorities whose clocks are wrong anyway with other errors.
func (e *episode) missetClocks() {
	nodes := slices.DeleteFunc(slices.Clone(everyNode), func(node int) bool { return clockOffset(node) == shift() })
	e.kill(nodes)
	e.note("move clocks", nodes)
	for _, id := range ids(nodes) {
		e.err = errors.Join(e.err, e.clocks(upTo(e.dice, 14*time.Second)-7*time.Second, 0, id))
	}
	e.each("start", nodes, e.start)
	e.linger()
	e.kill(some(e.dice, without(groups[council], nodes), e.dice.IntN(3)))
	e.linger()
	e.kill(nodes)
	e.err = errors.Join(e.err, e.clocks(0, 0, ids(nodes)...))
}

// twins runs as many nodes twice as the budget allows. The honest nodes are divided into two sides again and again. Each
// side hears its own twins, and half the time nothing from the other side.
func (e *episode) twins() {
	liars := e.minority()
	defer e.corrupt(liars, shipped, func(int) string { return "" })()
	var pairs []simulation.Twins
	for _, id := range ids(liars) {
		pair, err := e.world.StartTwin(e.cluster.ConfigPath(id), localnet.NodeOptions{Binary: shipped}, io.Discard)
		if e.err = errors.Join(e.err, err); e.err != nil {
			return
		}
		pairs = append(pairs, pair)
	}
	sleep(e.ctx, cycle)
	for range 3 {
		var sides [2][]int
		for _, group := range groups {
			first := e.dice.IntN(2)
			for i, node := range some(e.dice, without(group, liars), len(without(group, liars))) {
				sides[(first+i)%2] = append(sides[(first+i)%2], node)
			}
		}
		e.world.Divide(pairs, [2][]protocol.NodeID{ids(sides[0]), ids(sides[1])})
		if e.dice.IntN(2) == 0 {
			e.note("partition", sides[0])
			e.err = errors.Join(e.err, e.cluster.Cut(ids(sides[0]), ids(sides[1])), e.cluster.Cut(ids(sides[1]), ids(sides[0])))
		}
		e.linger()
		e.heal()
	}
	e.besideLiars(liars)
}

// wipeBeyondBudget empties so many of a group's disks that it may never go on. It may then answer nothing, but nothing wrong.
// If it does go on, so does the run.
func (e *episode) wipeBeyondBudget() {
	group := pick(e.dice, groups[:])
	tolerated := (len(group) - 1) / 3
	nodes := some(e.dice, group, tolerated+1+e.dice.IntN(len(group)-tolerated))
	sound := without(group, nodes)
	sleep(e.ctx, cycle)
	e.wipe(nodes)
	// The empty ones may have only each other for a while.
	pick(e.dice, []func([]int){func([]int) {}, e.kill, e.pause, e.partition})(sound)
	e.each("start", nodes, e.start)
	sleep(e.ctx, upTo(e.dice, 5*cycle))
	e.revive()
	ctx, cancel := context.WithTimeout(e.ctx, 8*cycle)
	defer cancel()
	if e.settled(ctx, e.known().open(now())); ctx.Err() != nil {
		e.record.add(entry{Kind: noteBeyondBudget, Nodes: nodes})
		e.err = errors.Join(e.err, errStalled)
	}
}

// goFar restarts a node at the end of a line whose round trip is nearly the longest over which links are made.
func (e *episode) goFar() {
	node := pick(e.dice, everyNode)
	e.kill([]int{node})
	e.note("slow down", []int{node})
	e.world.SetLine(protocol.NodeID(node), simulation.Line{Delay: time.Second + upTo(e.dice, time.Second)})
	e.each("start", []int{node}, e.start)
	e.err = errors.Join(e.err, e.await("a distant node to hear its peers", func(ctx context.Context) {
		for sleep(ctx, cycle/4) {
			if info, _ := e.call(ctx, node, &pb.GetInfoRequest{}).(*pb.GetInfoResponse); len(info.GetHears()) > len(groups[groupOf(node)])/2 {
				return
			}
		}
	}))
	e.world.SetLine(protocol.NodeID(node), e.usualLine(node))
}

// replaceBesideOneDown replaces a replica while another is down, so that the outgoing one is needed to order its own handover.
func (e *episode) replaceBesideOneDown() {
	nodes := some(e.dice, groups[pick(e.dice, ledgers)], 2)
	heir, c := e.nominate(nodes[0])
	if e.err != nil {
		return
	}
	began := now()
	e.kill(nodes[1:])
	e.err = errors.Join(e.err, e.await("a handover beside a replica that is down", func(ctx context.Context) {
		e.enact(ctx, e.dice, c)
		for e.known().holder(nodes[0]).Address != c.heir.Address && sleep(ctx, 20*time.Millisecond) {
		}
		e.forgotPart("", began, nodes[0])
		e.backups[nodes[0]] = false
		if heir.Seat(ctx, e.sdk) == nil { // It fails only with the context.
			for _, node := range without(everyNode, nodes[1:]) {
				e.until(ctx, node, func(info *pb.GetInfoResponse) bool { return info.SettledCycle >= e.known().latest().since+1 })
			}
		}
	}))
	e.err = errors.Join(e.err, heir.Kill())
}

func (e *episode) killWorkers() {
	for _, node := range e.divided() {
		for _, number := range e.processes(node)[1:] {
			e.hit("kill", node, number)
		}
	}
}

// loseWorkers has the council processes take over from all the workers. The clients first fall silent, since
// nothing is promised of a batch that was stored in the last six seconds.
func (e *episode) loseWorkers() {
	e.linger()
	e.world.PauseClients(true)
	sleep(e.ctx, 7*time.Second)
	e.killWorkers()
	e.world.PauseClients(false)
	e.besideLiars(nil)
}

// loseWorkersUnderLock takes every shard away while a cycle is locked and the next has been cut. The lock must not wait for them.
func (e *episode) loseWorkersUnderLock() {
	e.setDeadline(10 * time.Minute)
	ledger := groups[pick(e.dice, ledgers)]
	e.note("mute", ledger)
	e.err = errors.Join(e.err, e.cluster.Cut(ids(ledger), ids(groups[council])))
	sleep(e.ctx, 2*cycle+upTo(e.dice, cycle))
	var locked uint64
	e.err = errors.Join(e.err, e.await("an authority's word on a cycle", func(ctx context.Context) {
		e.until(ctx, 0, func(info *pb.GetInfoResponse) bool { locked = info.SettledCycle + 1; return true })
		c, _ := e.insist(ctx, groups[council], 1, 1, &pb.GetCycleRequest{Pass: e.authToken(rich[0], council), Cycle: locked}).(*pb.GetCycleResponse)
		if len(c.GetAttempts()) == 0 { // The ledger has yet to report the commit before.
			locked--
		}
	}))
	e.killWorkers()
	e.heal()
	e.err = errors.Join(e.err, e.await("a verdict that needs no worker", func(ctx context.Context) {
		for _, node := range slices.Concat(groups[titleNet], groups[reserve]) {
			e.until(ctx, node, func(info *pb.GetInfoResponse) bool { return info.SettledCycle >= locked })
		}
	}))
	e.revive()
	e.setDeadline(2 * cycle)
}

// beginToStandBy sets the council processes up to offer the shards too, of which they have nothing, and starts them before their workers.
func (e *episode) beginToStandBy() {
	// Nodes that have been down at different times have files of blocks that begin at different heights.
	for range 3 {
		away := some(e.dice, groups[council], 2)
		e.kill(away)
		sleep(e.ctx, upTo(e.dice, cycle))
		e.each("start", away, e.start)
		sleep(e.ctx, cycle/2)
	}
	e.linger()
	e.survey(groups[council])
	e.kill(groups[council])
	e.standsBy = true
	for _, node := range groups[council] {
		e.cluster.Configure(protocol.NodeID(node), e.usualOptions(node))
	}
	e.each("start", groups[council], func(id protocol.NodeID) error { return e.onProcess(int(id), 0, localnet.Process.Start) })
	for range 30 {
		sleep(e.ctx, cycle/10)
		e.survey(groups[council])
	}
}

// survey asks some nodes how they are, for the record.
func (e *episode) survey(nodes []int) {
	for _, node := range nodes {
		e.call(e.ctx, node, &pb.GetInfoRequest{})
	}
}
