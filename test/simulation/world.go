// Package simulation runs real nodes and workers in one bubble of package testing/synctest, on a simulated network and
// simulated disks. It supplies the machines, and test/independent the load, the faults and the judge.
//
// A run follows from its seed alone if the program was made by [Build], which changes a few lines of Go's runtime.
// Otherwise it still runs, with no fault that could make a goroutine wait while it holds a mutex.
package simulation

import (
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/simdisk"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// outside is the seat of the clients.
const outside = protocol.NodeID(protocol.Nodes)

// A Program stands for a binary. Given a process's environment, it says how that differs from korvane node.
type Program func(getenv func(string) string) func(*replica.Options)

// A World is the machines of one run. Set its fields before any process starts.
type World struct {
	// Programs are found by the name that a cluster gives as a binary.
	Programs map[string]Program
	// Packets, unless it is nil, gets a line for each write to the network.
	Packets io.Writer

	mu       sync.Mutex
	changed  *sync.Cond // of links, or of who is paused
	stirring bool
	dice     *rand.Rand
	began    time.Time
	lives    int
	living   []*process
	clients  *process

	disks, backups map[string]*simdisk.Disk // by data folder
	clocks         [outside + 1]struct{ wall, running time.Duration }

	listeners map[netip.AddrPort][]*listener
	moved     map[netip.AddrPort]bool
	lines     [outside + 1]Line
	cut       [outside + 1][outside + 1]bool
	trace     hash.Hash
	writes    int
}

var _ localnet.Simulator = (*World)(nil)

// Run plays in a new world, from a time of day after the year 2000. Dead nodes leave goroutines that wait for ever, and
// some of Go's own state outlasts a bubble, so a program has only one run, and play must end it with os.Exit.
func Run(t *testing.T, seed uint64, start time.Time, play func(*World)) {
	cryptotest.SetGlobalRandom(t, seed)
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(start))
		w := &World{
			dice: rand.New(rand.NewPCG(seed, 0)), began: start, trace: sha256.New(),
			disks: map[string]*simdisk.Disk{}, backups: map[string]*simdisk.Disk{},
			listeners: map[netip.AddrPort][]*listener{}, moved: map[netip.AddrPort]bool{},
		}
		w.changed = sync.NewCond(&w.mu)
		w.clients = w.newProcess(outside, "clients")
		if Exact {
			go collect()
		}
		play(w)
	})
}

// collect takes the place of the collector's own schedule, which would stop goroutines at moments that no seed decides.
func collect() {
	for range time.Tick(collectEvery) {
		synctest.Wait()
		runtime.GC()
	}
}

const collectEvery = 3 * time.Second

// SetClocks puts some hosts' wall clocks and their counts of running time so far ahead of the bubble's.
// To move only the wall clock is a jump. To move both alike is to let time pass.
func (w *World) SetClocks(wall, running time.Duration, ids ...protocol.NodeID) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range ids {
		w.clocks[id].wall = wall
		w.clocks[id].running = running
	}
	return nil
}

// Disk returns the disk that a data folder is on at present. Each end of its process puts a copy in its place.
func (w *World) Disk(dir string) *simdisk.Disk {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.disk(dir)
}

// disk needs w.mu.
func (w *World) disk(dir string) *simdisk.Disk {
	if w.disks[dir] == nil {
		w.disks[dir] = simdisk.New(w.dice)
	}
	return w.disks[dir]
}

// Path returns where package vfs finds what is in a data folder, for as long as [World.Disk] returns the same disk.
func (w *World) Path(dir string) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.mount(dir, w.disk(dir))
}

// CutPower kills the process of a data folder without a word to its peers, and loses some of what it has not synced.
// Its cluster starts it again, unless that is told to kill it too.
func (w *World) CutPower(dir string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if p := w.runningOn(dir); p != nil {
		p.end(PowerCutCode, time.Duration(w.dice.Int64N(int64(3*time.Second))))
	}
	w.disks[dir] = w.disk(dir).AfterPowerCut()
}

// PowerCutCode is the exit code of a process that has lost its power.
const PowerCutCode = -2

// runningOn needs w.mu.
func (w *World) runningOn(dir string) *process {
	for _, p := range w.living {
		if p.dir == dir {
			return p
		}
	}
	return nil
}

// Wipe implements localnet.Disks.
func (w *World) Wipe(dir string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.disks, dir)
	return nil
}

// Backup implements localnet.Disks.
func (w *World) Backup(dir string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.backups[dir] = w.disk(dir).AfterKill()
	return nil
}

// HasBackup implements localnet.Disks.
func (w *World) HasBackup(dir string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.backups[dir] == nil {
		return errors.New(filepath.Dir(dir) + " has none")
	}
	return nil
}

// Rollback implements localnet.Disks.
func (w *World) Rollback(dir string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.disks[dir] = w.backups[dir].AfterKill()
	return nil
}
