package simdisk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
)

// A Life is one process's time with a disk, in a test of code that must outlive crashes.
type Life struct {
	// Dir is a folder on the disk, which the first life must make.
	Dir  string
	over atomic.Bool
}

// Over reports whether the process has crashed. It goes on running, but nothing that it has since been told counts.
func (l *Life) Over() bool { return l.over.Load() }

// IsFault reports whether an error is one that a Life may be dealt.
func IsFault(err error) bool { return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) }

var lives atomic.Int64

// Lives has processes use a new disk in turn. At one of its first so many Ops each may have a sync fail, find the disk full, or crash.
// Otherwise it crashes when live returns, which must leave nothing running. Half of the crashes are power cuts.
func Lives(random *rand.Rand, count, ops int, live func(*Life)) {
	d := New(random)
	for range count {
		present, mount := d, fmt.Sprint("/simulated/life-", lives.Add(1))
		life, crash := &Life{Dir: mount + "/data"}, present.AfterKill
		if random.IntN(2) == 0 {
			crash = present.AfterPowerCut
		}
		end := sync.OnceFunc(func() {
			life.over.Store(true) // It comes first, or a sync between the two would seem to count.
			d = crash()
		})
		faults := []func(){func() {}, func() { present.FailSyncs(1) }, func() { present.SetRoom(0) }, end}
		present.SetRoom(-1)
		present.Before(1+random.IntN(ops), faults[random.IntN(len(faults))])
		unmount := present.Mount(mount)
		live(life)
		unmount()
		end()
	}
}
