package main

// This file has the faults of single processes of an authority, and seats that change hands.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

var (
	// seatFaults and basicWorkerFaults are in the short run too.
	seatFaults = []fault{
		{"an authority replaced", func(e *episode) { e.replace(pick(e.dice, groups[council]), nil) }},
		{"a replica replaced", func(e *episode) { e.replace(pick(e.dice, groups[pick(e.dice, ledgers)]), nil) }},
		{"a replacement enacted while a ledger is out", func(e *episode) {
			e.replace(pick(e.dice, everyNode), some(e.dice, groups[pick(e.dice, ledgers)], 2))
		}},
	}
	basicWorkerFaults = []fault{{"workers killed, paused and wiped", (*episode).workersOut}}
	workerFaults      = append([]fault{
		{"any processes of authorities killed or paused", func(e *episode) {
			for range 3 {
				for _, node := range some(e.dice, e.divided(), 1+e.dice.IntN(len(e.divided()))) {
					e.hit(pick(e.dice, []string{"kill", "pause"}), node, pick(e.dice, e.processes(node)))
				}
				e.linger()
				e.revive()
			}
		}},
		{"a council process wiped under its workers", func(e *episode) { e.hit("wipe", pick(e.dice, e.divided()), 0) }},
		{"a shard moved", (*episode).moveShards},
	}, basicWorkerFaults...)
)

// divided lists the authorities that have workers.
func (r *run) divided() []int {
	return slices.DeleteFunc(slices.Clone(groups[council]), func(node int) bool { return len(r.workerShards[node]) == 0 })
}

// processes lists the numbers of a node's own process and of the workers that it has not retired.
func (r *run) processes(node int) []int {
	return append([]int{0}, slices.Sorted(maps.Keys(r.workerShards[node]))...)
}

// onProcess does something to one process of a node.
func (r *run) onProcess(node, number int, do func(localnet.Process) error) error {
	p, err := r.cluster.Process(config.WorkerID{Node: protocol.NodeID(node), Worker: number})
	if err != nil {
		return err
	}
	return do(p)
}

// start starts a node, but none of its retired workers. Each time that one took a shard back would count as a lost disk.
func (r *run) start(id protocol.NodeID) (err error) {
	for _, number := range r.processes(int(id)) {
		err = errors.Join(err, r.onProcess(int(id), number, localnet.Process.Start))
	}
	return err
}

// ready waits for every process of a node. If one has crashed it does not, and the record has that.
func (r *run) ready(ctx context.Context, node int) {
	for _, number := range r.processes(node) {
		_ = r.onProcess(node, number, func(p localnet.Process) error { return p.WaitReady(ctx) })
	}
}

// hit kills, pauses or wipes one process of an authority.
func (e *episode) hit(action string, node, number int) {
	e.note(action+" one process", []int{node})
	do := map[string]func(localnet.Process) error{"kill": localnet.Process.Kill, "pause": localnet.Process.Pause, "wipe": localnet.Process.Wipe}
	if e.err = errors.Join(e.err, e.onProcess(node, number, do[action])); action == "wipe" {
		e.forgotPart([]string{onlyCouncil, onlyShards}[min(1, number)], now(), node)
	}
}

// workersOut takes away as many workers as leave each shard five holders, and lasts until the service has gone on.
func (e *episode) workersOut() {
	if e.err = e.await("every worker", func(ctx context.Context) {
		for _, node := range groups[council] {
			e.ready(ctx, node)
		}
	}); e.err != nil {
		return
	}
	away := make([]int, e.net.Shards)
	note := entry{Kind: noteWorkersOut}
	for _, node := range some(e.dice, e.divided(), len(e.divided())) {
		for _, number := range some(e.dice, e.processes(node)[1:], len(e.workerShards[node])) {
			if shards := e.workerShards[node][number]; !slices.ContainsFunc(shards, func(shard int) bool { return away[shard] == 2 }) {
				for _, shard := range shards {
					away[shard]++
				}
				e.hit([]string{"wipe", "pause", "kill", "kill"}[len(note.Nodes)], node, number)
				note.Nodes = append(note.Nodes, node)
				break
			}
		}
	}
	note.Sent = now()
	ctx, cancel := context.WithTimeout(e.ctx, timeout)
	defer cancel()
	for _, node := range note.Nodes {
		e.until(ctx, node, func(info *pb.GetInfoResponse) bool { return settledPast(info, note.Sent) })
	}
	e.whileIntakeGoesOn(note)
}

// moveShards gives a worker's shards to a new one, and retires it.
func (e *episode) moveShards() {
	node, began := pick(e.dice, e.divided()), now()
	old := pick(e.dice, e.processes(node)[1:])
	shards := e.workerShards[node][old]
	id, err := e.cluster.AddWorker(protocol.NodeID(node), shards...)
	if e.err = err; err != nil {
		return
	}
	e.note("move shards", []int{node})
	e.workerShards[node][id.Worker], e.backups[node] = shards, false
	var address string
	if e.err = e.onProcess(node, id.Worker, func(p localnet.Process) error { address = p.APIAddress(); return p.Start() }); e.err != nil {
		return
	}
	e.err = e.await("a shard to move", func(ctx context.Context) {
		for e.route(node, shards[0]) != address && sleep(ctx, 20*time.Millisecond) {
		}
		moved := now()
		e.until(ctx, node, func(info *pb.GetInfoResponse) bool { return settledPast(info, moved) })
	})
	delete(e.workerShards[node], old)
	e.err = errors.Join(e.err, e.onProcess(node, old, localnet.Process.Kill))
	e.forgotPart(onlyShards, began, node)
}

// nominate starts a successor to a seat, and returns the change that would give it the seat.
func (e *episode) nominate(node int) (*localnet.Successor, change) {
	heir, err := e.cluster.Nominate(protocol.NodeID(node))
	if err == nil {
		err = heir.Start()
	}
	if e.err = err; err != nil {
		return nil, change{}
	}
	info := heir.Change.Info
	c := change{kind: replaceNode, number: uint64(node), consent: make([]byte, 64), heir: genesisNode{
		Attest: info.AttestKey[:], Vote: info.VoteKey[:], Link: info.LinkKey[:], Peer: info.PeerAddress, Address: info.APIAddress,
	}}
	if group := groupOf(node); group != council {
		c.consent = e.sign("", group, e.net.digest("consent", c.successor()))
	}
	e.note("replace", []int{node})
	return heir, c
}

// replace gives a seat to new keys. The old holder may be dead, and any nodes may die in the middle of the handover.
// The replicas in out are down until a while after the motion is enacted.
func (e *episode) replace(node int, out []int) {
	began, id, twist := now(), protocol.NodeID(node), e.dice.IntN(4)
	heir, c := e.nominate(node)
	if e.err != nil {
		return
	}
	if twist == 0 {
		e.kill([]int{node})
	}
	retired := e.retirements[node].Load()
	e.kill(out)
	outage := entry{Kind: noteHandoverHeld, Sent: now(), Epoch: int(e.known().epoch())}
	if e.err = errors.Join(e.err, e.await("a motion to replace a node", func(ctx context.Context) { e.enact(ctx, e.dice, c) })); e.err != nil {
		return
	}
	if out != nil {
		e.whileIntakeGoesOn(outage)
		e.each("start", out, e.start)
	}
	if twist >= 2 {
		pick(e.dice, []func([]int){e.kill, e.kill, e.pause, e.partition})(pick(e.dice, [][]int{e.any(), everyNode[1:]}))
		e.linger()
		e.revive()
	}
	e.err = errors.Join(e.err, e.await(fmt.Sprint("the handover of ", nodeName(node)), func(ctx context.Context) {
		for e.known().holder(node).Address != c.heir.Address && sleep(ctx, 20*time.Millisecond) {
		}
		e.forgotPart("", began, node)
		if err := heir.Seat(ctx, e.sdk); ctx.Err() == nil {
			e.err = err
		}
	}))
	if e.backups[node] = false; twist != 0 && e.err == nil {
		note := entry{Kind: noteRetired, Node: node, Sent: now()}
		ctx, cancel := context.WithTimeout(e.ctx, timeout)
		defer cancel()
		for e.retirements[node].Load() == retired && sleep(ctx, 20*time.Millisecond) {
		}
		if ctx.Err() != nil {
			note.Text = "it was still running"
		}
		e.record.add(note)
	}
	// These are now the old holder's processes. The heir was also given the workers that the old holder had retired.
	e.err = errors.Join(e.err, heir.Kill())
	for _, p := range e.cluster.Processes(id) {
		if !slices.Contains(e.processes(node), p.Worker) {
			e.err = errors.Join(e.err, e.onProcess(node, p.Worker, localnet.Process.Kill))
			e.forgotPart(onlyShards, began, node)
		}
	}
}
