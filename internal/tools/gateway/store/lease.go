package store

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"korvane.example/korvane/internal/base/idle"
)

// SQLite's lock on writing belongs to a process, and only that one's end can take it away. A gateway may be killed at any time.
// So one that waits to write kills another that has stayed frozen in a commit. One that is only slow, as on a stalled disk, is left alone.

const (
	writersFile = "writers"
	// frozenFor is how long a writer may be frozen while another waits.
	frozenFor = 5 * time.Second
	// looks is how often it is looked at in that time.
	looks = 10
)

// A lease shows other processes that this one is in a commit, by a lock on one byte of a file. The kernel tells them whose that is.
type lease struct {
	file *os.File
	term time.Duration
}

func openLease(dir string) (lease, error) {
	file, err := os.OpenFile(filepath.Join(dir, writersFile), os.O_CREATE|os.O_RDWR, 0o600)
	return lease{file: file, term: frozenFor}, err
}

func (l lease) set(kind int16) {
	// Without the lock, this process only cannot be fenced off.
	_ = syscall.FcntlFlock(l.file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: kind, Whence: io.SeekStart, Start: int64(os.Getpid()), Len: 1})
}

// holders returns the other processes that have locked bytes in a range. One in another namespace has no id here, and is left out.
func (l lease) holders(from, to int64) []int {
	found := syscall.Flock_t{Type: syscall.F_WRLCK, Whence: io.SeekStart, Start: from, Len: to - from}
	if from >= to || syscall.FcntlFlock(l.file.Fd(), syscall.F_GETLK, &found) != nil || found.Type == syscall.F_UNLCK || found.Len != 1 {
		return nil
	}
	others := append(l.holders(from, found.Start), l.holders(found.Start+1, to)...)
	if found.Pid > 0 {
		return append(others, int(found.Pid))
	}
	return others
}

// fenceWhile ends the writers that stay frozen while something waits for them.
func (l lease) fenceWhile(wait func()) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer time.AfterFunc(l.term/looks, func() { l.fence(ctx) }).Stop()
	wait()
}

func (l lease) fence(ctx context.Context) {
	for seen := map[int]int{}; idle.For(ctx, l.term/looks) == nil; {
		before := seen
		seen = map[int]int{}
		for _, pid := range l.holders(0, math.MaxInt32) {
			if frozen(pid) {
				seen[pid] = before[pid] + 1
			}
			if seen[pid] == looks {
				slog.Warn("killing a process that is frozen while it writes the gateway's folder", "pid", pid, "error", syscall.Kill(pid, syscall.SIGKILL))
			}
		}
	}
}

var (
	stoppedState = regexp.MustCompile(`(?m)^State:\s+[Tt]`)
	controlGroup = regexp.MustCompile(`(?m)^0::(.*)$`)
)

// frozen reports whether a signal, a debugger or its control group has stopped a process.
func frozen(pid int) bool {
	read := func(path string) []byte {
		text, _ := os.ReadFile(path) // What cannot be read shows nothing.
		return text
	}
	group := controlGroup.FindSubmatch(read(fmt.Sprintf("/proc/%d/cgroup", pid)))
	return stoppedState.Match(read(fmt.Sprintf("/proc/%d/status", pid))) ||
		group != nil && bytes.Contains(read(filepath.Join("/sys/fs/cgroup", string(group[1]), "cgroup.events")), []byte("frozen 1"))
}
