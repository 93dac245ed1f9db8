package main

// This file has the faults that only a simulated run can have.

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/simulation"
)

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
	}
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
