package main

// This file gives each node a real disk of its own, whose power can be cut, which can be full, and whose syncs can fail. It needs root.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/volume"
)

type disks [nodeCount]*volume.Thin

// diskFaults lose nothing that was synced, so any number of nodes may have them.
var diskFaults = []fault{
	{"a power cut of everything, and council processes that start first", func(e *episode) {
		e.powerCut(everyNode)
		e.startCouncilsFirst()
	}},
	{"a power cut of any nodes", func(e *episode) { e.powerCut(e.any()) }},
	{"a power cut just after a restart", func(e *episode) {
		e.kill(everyNode)
		e.each("start", everyNode, e.start)
		e.linger()
		e.powerCut(everyNode)
	}},
	{"a ledger's syncs fail, and later its power", func(e *episode) { e.failSyncs(pick(e.dice, ledgers)) }},
	{"the council's syncs fail, and later its power", func(e *episode) { e.failSyncs(council) }},
	{"a group's disks are full for a while", (*episode).fillDisks},
}

// mountDisks puts the data folders of a cluster that has not started on new disks. An authority's workers share its disk.
func mountDisks(cluster *localnet.Cluster, dir string) (d *disks, err error) {
	d = new(disks)
	for node := range nodeCount {
		if d[node], err = volume.NewThin(filepath.Join(dir, fmt.Sprint("disk-", node)), 400<<20); err != nil {
			return d, err
		}
		for _, id := range cluster.Processes(protocol.NodeID(node)) {
			p, err := cluster.Process(id)
			if err != nil {
				return d, err
			}
			folder := filepath.Join(d[node].Root(), fmt.Sprint("process-", id.Worker))
			if err := errors.Join(os.Mkdir(folder, 0o700), os.MkdirAll(p.DataDir(), 0o700), os.CopyFS(folder, os.DirFS(p.DataDir())), os.RemoveAll(p.DataDir()), os.Symlink(folder, p.DataDir())); err != nil {
				return d, err
			}
		}
		if err := d[node].PowerUp(); err != nil { // This syncs the new folders.
			return d, err
		}
	}
	return d, nil
}

func (d *disks) unmount() (err error) {
	for _, disk := range d {
		if disk != nil {
			err = errors.Join(err, disk.Close())
		}
	}
	return err
}

// powerCut loses what the nodes have not synced, or half the time only some of it.
func (e *episode) powerCut(nodes []int) {
	torn := e.dice.IntN(2) == 0
	e.excuse(nodes, "input/output error|read-only file system")
	e.pause(nodes)
	e.each("cut the power", nodes, func(id protocol.NodeID) error {
		return errors.Join(e.disks[id].BlackOut(torn), e.cluster.Kill(id), e.disks[id].PowerUp())
	})
	e.excuse(nodes, "")
	e.observe(ownDisks, "seen: a power cut", true)
}

// failSyncs fills the pool under a group's thin volumes, so that writes succeed and syncs fail. The group is started again with
// room, and goes on. Its pages that were never written then vanish with the power.
func (e *episode) failSyncs(group int) {
	nodes := groups[group]
	e.excuse(nodes, "no space left on device|input/output error")
	e.markDamaged(nodes)
	e.each("fail syncs", nodes, func(id protocol.NodeID) error { return e.disks[id].FillPool(0) })
	e.writeUntilOneStops(group, time.Minute)
	sleep(e.ctx, cycle)
	e.kill(nodes)
	e.excuse(nodes, "")
	e.each("make room", nodes, func(id protocol.NodeID) error { return e.disks[id].EmptyPool() })
	e.each("start", nodes, e.start)
	began := now()
	e.err = errors.Join(e.err, e.await("settlement after failed syncs", func(ctx context.Context) { e.settled(ctx, e.known().open(began)) }))
	e.powerCut(nodes)
}

// fillDisks leaves a group no room, and then gives it room without a restart. A node may stop only in between.
func (e *episode) fillDisks() {
	group := e.dice.IntN(len(groups))
	nodes := groups[group]
	filler := func(id protocol.NodeID) string { return filepath.Join(e.disks[id].Root(), "filler") }
	e.excuse(nodes, "no space left on device")
	e.each("fill", nodes, func(id protocol.NodeID) error {
		file, err := os.Create(filler(id))
		if err != nil {
			return err
		}
		// What is only allocated takes nothing from the pool.
		for at, size := int64(0), int64(64<<20); size >= 4096; {
			if unix.Fallocate(int(file.Fd()), 0, at, size) == nil {
				at += size
			} else {
				size /= 2
			}
		}
		return file.Close()
	})
	e.writeUntilOneStops(group, 20*cycle)
	e.each("make room", nodes, func(id protocol.NodeID) error { return os.Remove(filler(id)) })
	sleep(e.ctx, 5*cycle) // A node that has just failed is still stopping.
	e.excuse(nodes, "")
}
