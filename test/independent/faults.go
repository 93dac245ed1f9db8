package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// A fault is a kind of episode. It does its harm, which is undone a little later.
type fault struct {
	name    string
	inflict func(*episode)
}

var (
	// basicFaults are the fewest that use each means of harm.
	basicFaults = []fault{
		{"two of three means on minorities", func(e *episode) { e.kill(e.minority()); e.linger(); e.pause(e.minority()) }},
		{"4|3 and one-way partitions", func(e *episode) {
			e.partition(some(e.dice, groups[council], 3))
			e.linger()
			e.heal()
			e.oneWay(e.minority())
		}},
		{"a ledger out of reach", (*episode).ledgerOut},
		{"empty and old disks", func(e *episode) {
			nodes := some(e.dice, e.minority(), 4)
			e.rollback(nodes[:2])
			e.wipe(nodes[2:])
		}},
		{"everything killed at once", func(e *episode) { e.kill(everyNode) }},
	}
	allFaults = append([]fault{
		{"any nodes killed", func(e *episode) { e.kill(e.any()) }},
		{"any nodes paused", func(e *episode) { e.pause(e.any()) }},
		{"any partition", func(e *episode) { e.partition(e.any()) }},
		{"any one-way partition", func(e *episode) { e.oneWay(e.any()) }},
		{"the council out of reach", func(e *episode) { e.partition(groups[council]); e.linger() }},
		{"kills in quick succession", func(e *episode) {
			for range 5 {
				nodes := e.any()
				e.kill(nodes)
				e.each("start", nodes, e.start)
				sleep(e.ctx, upTo(e.dice, cycle))
			}
		}},
		{"empty disks", func(e *episode) { e.wipe(e.minority()) }},
		{"old disks", func(e *episode) { e.rollback(e.minority()) }},
		{"damaged disks", func(e *episode) { e.damage(e.minority()) }},
		{"empty disks, and everything killed", func(e *episode) { e.kill(everyNode); e.wipe(e.minority()) }},
		{"a bit of everything", func(e *episode) {
			forgetful := e.minority()
			e.rollback(forgetful)
			e.partition(e.any())
			e.each("start", forgetful, e.start)
			e.linger()
			e.oneWay(e.any())
			e.pause(e.minority())
			e.linger()
			e.kill(e.any())
		}},
		{"a flooding member", (*episode).flood},
		{"a member spends its quota", (*episode).spendQuota},
	}, slices.Concat(basicFaults, seatFaults)...)

	everyNode = slices.Concat(groups[:]...)
)

// deal chooses the faults of a deck whose names have some text in them.
func (s *settings) deal(only string) error {
	ofWorkers := slices.Concat(workerFaults, []fault{{"council processes that start before their workers", (*episode).councilsFirst}})
	switch s.deck {
	case "basic":
		s.faults, ofWorkers = slices.Concat(basicFaults, seatFaults), basicWorkerFaults
	case "all":
		s.faults = slices.Concat(allFaults, seamFaults)
	case "liars":
		s.faults, ofWorkers = liarFaults, nil
	case "disks":
		s.faults, ofWorkers = diskFaults, nil
	}
	if s.faults != nil && s.workers != [7]int{} {
		s.faults = slices.Concat(s.faults, ofWorkers)
	}
	s.faults = slices.DeleteFunc(slices.Clone(s.faults), func(f fault) bool { return !strings.Contains(f.name, only) })
	if len(s.faults) == 0 {
		return fmt.Errorf("the deck %q has no such faults", s.deck)
	}
	return nil
}

// inflictFaults deals the faults like cards: each once, in a seeded order, and again until the time is up.
func (r *run) inflictFaults() error {
	start := time.Now()
	for round := 0; ; round++ {
		for _, f := range some(r.dice(fmt.Sprint("round", round)), r.faults, len(r.faults)) {
			if round > 0 && time.Since(start) >= r.duration {
				return nil
			}
			e := &episode{run: r, dice: r.dice(fmt.Sprint(f.name, round))}
			sleep(r.ctx, cycle/2+upTo(e.dice, 2*cycle))
			fmt.Fprintf(r.log, "%6.1fs %s\n", time.Since(start).Seconds(), f.name)
			e.record.add(entry{Kind: noteEpisode, Text: f.name})
			f.inflict(e)
			e.linger()
			if e.undo(); e.err != nil {
				return e.err
			}
		}
	}
}

// An episode is one fault from start to recovery.
type episode struct {
	*run
	dice      *rand.Rand
	forgetful []int
	err       error
}

func (e *episode) note(action string, nodes []int) {
	e.record.add(entry{Kind: noteFault, Text: action, Nodes: nodes})
}

// each does one thing to all the nodes at once.
func (e *episode) each(action string, nodes []int, do func(protocol.NodeID) error) {
	e.note(action, nodes)
	errs := make([]error, len(nodes))
	var all sync.WaitGroup
	for i, node := range nodes {
		all.Go(func() { errs[i] = do(protocol.NodeID(node)) })
	}
	all.Wait()
	e.err = errors.Join(e.err, errors.Join(errs...))
}

// minority picks as many nodes as may lose their memory at once.
func (e *episode) minority() []int {
	return slices.Concat(some(e.dice, groups[council], 2), some(e.dice, groups[titleNet], 1), some(e.dice, groups[reserve], 1))
}

func (e *episode) any() []int { return some(e.dice, everyNode, 1+e.dice.IntN(9)) }

// linger lets a fault last, at times past a cycle's deadline.
func (e *episode) linger() { sleep(e.ctx, cycle/5+upTo(e.dice, 2*cycle)) }

func (e *episode) kill(nodes []int)  { e.each("kill", nodes, e.cluster.Kill) }
func (e *episode) pause(nodes []int) { e.each("pause", nodes, e.cluster.Pause) }

func (e *episode) heal() {
	e.note("heal", nil)
	e.cluster.Heal()
}

func ids(nodes []int) (list []protocol.NodeID) {
	for _, node := range nodes {
		list = append(list, protocol.NodeID(node))
	}
	return list
}

func (e *episode) partition(nodes []int) {
	e.note("partition", nodes)
	e.err = errors.Join(e.err, e.cluster.Partition(ids(nodes)...))
}

func (e *episode) oneWay(nodes []int) {
	from, to, action := nodes, without(everyNode, nodes), "mute"
	if e.dice.IntN(2) == 0 {
		from, to, action = to, from, "deafen"
	}
	e.note(action, nodes)
	e.err = errors.Join(e.err, e.cluster.Cut(ids(from), ids(to)))
}

func (e *episode) forgot(nodes []int) { e.forgotPart("", 0, nodes...) }

func (e *episode) forgotPart(part string, since int64, nodes ...int) {
	e.forgetful = append(e.forgetful, nodes...)
	e.record.add(entry{Kind: noteForgot, Sent: since, Text: part, Nodes: nodes})
}

func (e *episode) wipe(nodes []int) {
	e.each("wipe", nodes, e.cluster.Wipe)
	e.forgot(nodes)
}

// rollback puts back a copy of a moment ago, or one from an earlier episode.
func (e *episode) rollback(nodes []int) {
	e.each("backup", slices.DeleteFunc(slices.Clone(nodes), func(node int) bool {
		keep := e.dice.IntN(2) == 0 && e.backups[node]
		e.backups[node] = true
		return keep
	}), e.cluster.Backup)
	e.linger()
	e.each("rollback", nodes, e.cluster.Rollback)
	e.forgot(nodes)
}

// markDamaged lets nodes ask for a restart from now on.
func (e *episode) markDamaged(nodes []int) {
	for _, node := range nodes {
		e.damaged[node].Store(true)
	}
}

// damage flips a bit in, cuts short or removes about a fifth of each node's files.
func (e *episode) damage(nodes []int) {
	e.kill(nodes)
	e.markDamaged(nodes)
	seed := e.dice.Uint64()
	e.each("damage", nodes, func(id protocol.NodeID) error {
		dice := rand.New(rand.NewPCG(seed, uint64(id)))
		return eachFile(e.onDisk(e.cluster.DataDir(id)), func(path string) error {
			if dice.IntN(5) != 0 {
				return nil
			}
			data, err := vfs.ReadFile(path)
			if err != nil || len(data) == 0 {
				return err
			}
			switch at := dice.IntN(len(data)); dice.IntN(4) {
			case 0:
				return vfs.Remove(path)
			case 1:
				data = data[:at]
			default:
				data[at] ^= 0x10
			}
			return disk.WriteFile(path, data)
		})
	})
	e.forgot(nodes)
}

func eachFile(dir string, visit func(path string) error) error {
	entries, err := vfs.ReadDir(dir)
	for _, entry := range entries {
		if path := filepath.Join(dir, entry.Name()); entry.IsDir() {
			err = errors.Join(err, eachFile(path, visit))
		} else {
			err = errors.Join(err, visit(path))
		}
	}
	return err
}

// whileIntakeGoesOn lasts until an obligation that is sent from now on has been acknowledged, or the timeout ends.
func (e *episode) whileIntakeGoesOn(note entry) {
	note.Sent = cmp.Or(note.Sent, now())
	ctx, cancel := context.WithTimeout(e.ctx, timeout)
	defer cancel()
	sleep(ctx, 2*cycle)
	// It must also outlast a cut-off, after which the cycle cannot settle.
	for e.newestSaved.Load() < note.Sent+longestCycle().Microseconds() && sleep(ctx, 20*time.Millisecond) {
	}
	e.record.add(note)
}

func (e *episode) ledgerOut() {
	ledger := groups[pick(e.dice, ledgers)]
	pick(e.dice, []func([]int){e.kill, e.pause, e.partition})(some(e.dice, ledger, 2))
	e.whileIntakeGoesOn(entry{Kind: noteLedgerOut})
}

// flood sends one batch over and over on many calls at once, while the others go on.
func (e *episode) flood() {
	request := &pb.SubmitRequest{Pass: e.authToken(flooder, council)}
	for range 16 {
		request.Obligations = append(request.Obligations, e.obligation(rich[0], flooder, securities[0], 1, 1))
	}
	e.submit(flooder, request.Obligations...)
	ctx, stop := context.WithCancel(e.ctx)
	var all sync.WaitGroup
	for i := range 700 {
		all.Go(func() {
			for sleep(ctx, 200*time.Millisecond) {
				e.call(ctx, i%len(groups[council]), request)
			}
		})
	}
	e.whileIntakeGoesOn(entry{Kind: noteFlood, Text: flooder})
	stop()
	all.Wait()
}

func (e *episode) revive() {
	e.heal()
	e.each("resume", everyNode, e.cluster.Resume)
	e.each("start", everyNode, e.start)
}

// undo ends every fault, and waits until the network settles again and the fault budget is whole.
func (e *episode) undo() {
	if e.revive(); e.err != nil {
		return
	}
	e.err = e.await("recovery at every node", func(ctx context.Context) {
		for _, node := range e.forgetful {
			e.ready(ctx, node)
		}
		// Two blocks above any height seen now, a block was certainly first proposed after the restart.
		var heights [3]uint64
		for node := range nodeCount {
			e.until(ctx, node, func(info *pb.GetInfoResponse) bool {
				heights[groupOf(node)] = max(heights[groupOf(node)], info.Height)
				return true
			})
		}
		for _, node := range e.forgetful {
			e.until(ctx, node, func(info *pb.GetInfoResponse) bool { return info.Applied >= heights[groupOf(node)]+2 })
		}
		// Half the time the next fault finds a backlog.
		if e.dice.IntN(2) == 0 {
			e.settled(ctx, e.known().open(now())-1)
		}
	})
}

// faultSummary counts the faults of a record.
func faultSummary(entries []*entry) string {
	counts, episodes := map[string]int{}, 0
	for _, e := range entries {
		if e.Kind == noteEpisode {
			episodes++
		}
		if e.Kind == noteFault {
			counts[e.Text] += len(e.Nodes)
		}
	}
	var parts []string
	for _, action := range []string{"kill", "pause", "wipe", "rollback", "damage", "partition", "mute", "deafen", "replace",
		"kill one process", "pause one process", "wipe one process", "move shards", "corrupt", "slow down", "flap", "move clocks", "cut the power", "fail syncs", "fill", "take the archive away", "hang the archive"} {
		if counts[action] > 0 {
			parts = append(parts, fmt.Sprint(action, " ", counts[action]))
		}
	}
	return fmt.Sprint(episodes, " faults. Nodes hit: ", strings.Join(parts, ", "))
}
