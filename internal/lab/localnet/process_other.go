//go:build !linux

package localnet

import (
	"bytes"
	"os/exec"
	"strconv"
	"syscall"
	"time"
)

// childAttributes gives a node a process group of its own. That keeps Ctrl-C
// for the parent to act on, and has the kernel hang up on a paused node, which
// cannot see its input close, when the parent dies.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// stopped reports whether a process has stopped.
func stopped(pid int) bool {
	state, err := exec.Command("ps", "-o", "state=", "-p", strconv.Itoa(pid)).Output()
	return err != nil || bytes.ContainsAny(state, "TZ")
}

// measure has no /proc to read here.
func measure(int) (cpu time.Duration, peak int64) { return 0, 0 }
