package main

// This file has the faults of simulated disks.

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/simdisk"
	"korvane.example/korvane/test/simulation"
)

// simulatedDiskFaults lose nothing that was synced, so any number of nodes may have them. The last two do, and say how much.
var simulatedDiskFaults = []fault{
	{"power cuts, one of them just after a restart", func(e *episode) {
		e.cutPower(pick(e.dice, [][]int{everyNode, e.any()}))
		e.kill(everyNode)
		e.each("start", everyNode, e.start)
		e.linger()
		e.cutPower(everyNode)
	}},
	{"a group loses its power in the middle of writing", (*episode).cutPowerInWrites},
	{"a group's syncs fail, and later its power", (*episode).dropSyncs},
	{"a group's disks have no room for a while", (*episode).takeRoom},
	{"a group's disks refuse one kind of file for a while", (*episode).refuseFiles},
	{"slow disks", func(e *episode) {
		nodes, longest := e.any(), pick(e.dice, []time.Duration{cycle / 50, cycle / 5, 2 * cycle})
		if simulation.Exact { // Nodes sync while they hold mutexes.
			e.onDisks("slow down the disks", nodes, func(_ string, d *simdisk.Disk) { d.SetSyncDelay(longest) })
		}
		e.linger()
		e.linger()
		e.cutPower(some(e.dice, nodes, e.dice.IntN(len(nodes)+1)))
		e.mendDisks(nodes)
	}},
	{"disks rot under running nodes", (*episode).rot},
	{"each node of a group has one rotten block", func(e *episode) {
		nodes := pick(e.dice, groups[:])
		e.settle("settlement before the rot") // With many blocks, no two nodes are likely to lose the same.
		e.kill(nodes)
		e.markDamaged(nodes)
		e.onDisks("rot a block", nodes, func(_ string, d *simdisk.Disk) { d.Rot(regexp.MustCompile(`log/blocks/\d`).MatchString) })
	}},
}

// kindsOfFile match the paths that a fault may aim at. The log's blocks come twice, since most rests on them.
var kindsOfFile = []string{"/log/blocks", "/log/blocks", "/log/(wal|signer)", "/blobs/", "/checkpoints", "/index/", "/(readings|running-date|vouched|searches|owner)", ""}

func (e *episode) aim() *regexp.Regexp {
	aim := pick(e.dice, kindsOfFile)
	e.note("aim at "+aim, nil)
	return regexp.MustCompile("/data.*" + aim)
}

// onDisks does something to the present disk of each of the nodes' processes.
func (e *episode) onDisks(action string, nodes []int, do func(dir string, d *simdisk.Disk)) {
	e.note(action, nodes)
	for _, dir := range e.dataDirs(nodes) {
		do(dir, e.world.Disk(dir))
	}
}

func (e *episode) dataDirs(nodes []int) (dirs []string) {
	for _, node := range ids(nodes) {
		for _, id := range e.cluster.Processes(node) {
			p, err := e.cluster.Process(id)
			if err != nil {
				e.err = errors.Join(e.err, err)
				continue
			}
			dirs = append(dirs, p.DataDir())
		}
	}
	return dirs
}

func (e *episode) mendDisks(nodes []int) {
	e.onDisks("mend the disks", nodes, func(_ string, d *simdisk.Disk) {
		d.Intercept(nil)
		d.FailSyncs(0)
		d.SetSyncDelay(0)
		d.SetRoom(-1)
	})
}

func (e *episode) cutPower(nodes []int) {
	e.onDisks("cut the power", nodes, func(dir string, _ *simdisk.Disk) { e.world.CutPower(dir) })
	e.kill(nodes)
	e.observe(ownDisks, "seen: a power cut", true)
}

func (e *episode) settle(what string) {
	began := now()
	e.err = errors.Join(e.err, e.await(what, func(ctx context.Context) { e.settled(ctx, e.known().open(began)) }))
}

// cutPowerInWrites has one process's write or sync be the last of its whole group. Half the time that process has just started.
func (e *episode) cutPowerInWrites() {
	nodes := pick(e.dice, groups[:])
	for range 3 {
		aim, left := e.aim(), 1+e.dice.IntN(8)
		if e.dice.IntN(2) == 0 {
			e.kill(nodes)
		}
		e.cutPowerAtWrite(nodes, aim, left)
		e.each("start", nodes, e.start)
		sleep(e.ctx, 2*cycle)
		e.mendDisks(nodes)
	}
}

// cutPowerAtWrite has all the nodes lose their power once they have made so many writes or syncs of some files.
func (e *episode) cutPowerAtWrite(nodes []int, aim *regexp.Regexp, left int) {
	dirs := e.dataDirs(nodes)
	var counting sync.Mutex
	e.onDisks("await a write", nodes, func(dir string, d *simdisk.Disk) {
		d.Intercept(func(call simdisk.Call) error {
			counting.Lock()
			defer counting.Unlock()
			if !aim.MatchString(call.Path) || e.world.Disk(dir) != d {
				return nil
			}
			left--
			if left == 0 {
				for _, dir := range dirs {
					e.world.CutPower(dir)
				}
			}
			return nil
		})
	})
}

// excuse lets nodes stop with a complaint that matches a pattern, or with none ends that.
func (e *episode) excuse(nodes []int, complaint string) {
	for _, node := range nodes {
		e.excuses[node].Store(complaint)
	}
}

// writeUntilOneStops makes a group's log grow, for at most a while.
func (e *episode) writeUntilOneStops(group int, most time.Duration) {
	exits := len(e.cluster.Exits())
	for began := time.Now(); len(e.cluster.Exits()) == exits && time.Since(began) < most && sleep(e.ctx, cycle/5); {
		if group != council {
			o := e.transaction(pb.Order_KIND_MINT, "", rich[0], []string{titleNet: securities[0], reserve: cash}[group], 1)
			o.Postings = slices.Repeat(o.Postings, 1024)
			e.spawn(func() { e.place(e.ctx, group, e.signTransaction(o, group)) })
		}
	}
}

// whileDisksFail lets some nodes stop with a complaint for as long as a function takes, and then mends their disks.
// No restart cures such a fault, so a node that was never damaged must not ask for one.
func (e *episode) whileDisksFail(nodes []int, complaint error, last func()) {
	e.excuse(nodes, complaint.Error())
	before := len(e.cluster.Exits())
	last()
	e.mendDisks(nodes)
	sleep(e.ctx, cycle/5) // A node that has just failed is still stopping.
	e.excuse(nodes, "")
	for _, exit := range e.cluster.Exits()[before:] {
		e.observe(diskFailure, "a node whose disk fails does not ask for a restart", exit.Code != localnet.RestartCode || e.damaged[exit.Node].Load(), exit, exit.Log)
	}
}

// dropSyncs fails a sync at each node of a group. They start again, and go on. What was never written then vanishes with the power.
func (e *episode) dropSyncs() {
	group := e.dice.IntN(len(groups))
	nodes := groups[group]
	for round := range 2 {
		aim, least := regexp.MustCompile(`/log/blocks/\d`), 8<<10 // A small write shares its page with the next, which mends it.
		if round > 0 || group == council {
			aim, least = e.aim(), 0
		}
		e.whileDisksFail(nodes, syscall.EIO, func() {
			e.onDisks("fail syncs", nodes, func(_ string, d *simdisk.Disk) {
				d.Intercept(func(call simdisk.Call) error {
					if (call.Op == simdisk.Sync || call.Op == simdisk.Write) && call.Size >= least && aim.MatchString(call.Path) {
						d.FailSyncs(1)
					}
					return nil
				})
			})
			e.writeUntilOneStops(group, 2*cycle)
		})
		e.each("start", nodes, e.start)
		e.err = errors.Join(e.err, e.await("readiness after failed syncs", func(ctx context.Context) {
			for _, node := range nodes {
				e.ready(ctx, node)
			}
		}))
		sleep(e.ctx, upTo(e.dice, cycle)) // A checkpoint soon makes up for a lost block.
		e.cutPower(nodes)
		e.each("start", nodes, e.start)
		if e.settle("settlement after the power cut"); e.err != nil {
			return
		}
	}
}

// takeRoom leaves a group little or no room, so its nodes stop, and may fail to start.
func (e *episode) takeRoom() {
	group := e.dice.IntN(len(groups))
	e.whileDisksFail(groups[group], syscall.ENOSPC, func() {
		e.onDisks("fill the disks", groups[group], func(_ string, d *simdisk.Disk) { d.SetRoom(pick(e.dice, []int64{0, 8 << 10, 64 << 10})) })
		e.writeUntilOneStops(group, 4*cycle)
		e.linger()
	})
}

// refuseFiles is a disk that is full or barred just when some work in the background needs it. The log then grows by more than a file,
// since a failure that is over must stop nobody later.
func (e *episode) refuseFiles() {
	group, cause := pick(e.dice, ledgers), pick(e.dice, []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EACCES, syscall.EFBIG})
	nodes, aim := groups[group], pick(e.dice, []string{"spare", "merge"})
	e.whileDisksFail(nodes, cause, func() {
		e.kill(nodes)
		e.onDisks("refuse the "+aim, nodes, func(_ string, d *simdisk.Disk) {
			d.Intercept(func(call simdisk.Call) error {
				if call.Op == simdisk.Write && purposeOf(call.Path) == aim {
					return cause
				}
				return nil
			})
		})
		e.each("start", nodes, e.start)
		e.writeUntilOneStops(group, map[string]time.Duration{"spare": cycle, "merge": 12 * cycle}[aim])
	})
	e.writeUntilOneStops(group, 3*cycle)
}

// purposeOf tells the files that are written in the background by their names.
func purposeOf(path string) string {
	var first, end int
	name := filepath.Base(path)
	if _, err := fmt.Sscanf(name, "%d-%d.run.tmp", &first, &end); err == nil && end-first >= 8 {
		return "merge"
	}
	return name
}

// rot flips bits and makes pages unreadable. The nodes meet that as they run, or at their next start.
func (e *episode) rot() {
	nodes := e.minority()
	e.markDamaged(nodes)
	e.forgot(nodes)
	e.whileDisksFail(nodes, syscall.EIO, func() { // To write part of a page, the disk must read the rest.
		e.onDisks("rot", nodes, func(_ string, d *simdisk.Disk) {
			for range 1 + e.dice.IntN(4) {
				aim := regexp.MustCompile(pick(e.dice, kindsOfFile))
				pick(e.dice, []func(func(string) bool) string{d.Rot, d.MakeUnreadable})(aim.MatchString)
			}
		})
		e.linger()
		e.kill(nodes)
	})
	e.forgot(nodes)
}
