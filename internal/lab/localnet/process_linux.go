package localnet

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// childAttributes has the kernel kill a node, even a paused one, when its parent
// dies. A process group of its own keeps Ctrl-C for the parent to act on.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// stat returns the fields of a stat file in /proc, from the state onwards.
func stat(path string) []string {
	text, _ := os.ReadFile(path)
	return strings.Fields(string(text[strings.LastIndexByte(string(text), ')')+1:]))
}

// stopped reports whether every thread of a process has stopped.
func stopped(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, path := range threads {
		if fields := stat(path); len(fields) > 0 && !strings.ContainsAny(fields[0], "TtZX") {
			return false
		}
	}
	return true
}

// measure returns a running process's processor time and peak resident bytes.
// The peak that wait reports will not do, since it includes the parent's.
func measure(pid int) (cpu time.Duration, peak int64) {
	const userTime, systemTime, clockTick = 11, 12, 10 * time.Millisecond
	if fields := stat(fmt.Sprintf("/proc/%d/stat", pid)); len(fields) > systemTime {
		user, _ := strconv.Atoi(fields[userTime])
		system, _ := strconv.Atoi(fields[systemTime])
		cpu = time.Duration(user+system) * clockTick
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(rest, &peak) // A process that has ended has no figure.
	return cpu, peak << 10
}
