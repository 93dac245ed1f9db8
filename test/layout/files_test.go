package layout

import (
	"slices"
	"strings"
	"testing"
)

// noFiles lists all that a node may use of the packages that can reach files.
var noFiles = map[string][]string{
	"os": strings.Fields(`O_APPEND O_CREATE O_EXCL O_RDONLY O_RDWR O_TRUNC O_WRONLY ErrDeadlineExceeded ErrExist ErrNotExist FileInfo PathError
		Exit Getenv Getpagesize Getpid Interrupt Signal Stderr Stdin Stdout`),
	"filepath": strings.Fields("Abs Base Clean Dir Ext IsAbs Join Rel"),
	"unix":     strings.Fields("ClockGettime Timespec CLOCK_THREAD_CPUTIME_ID SetsockoptInt IPPROTO_TCP TCP_NOTSENT_LOWAT"),
	"ioutil":   nil,
}

// A simulation can give a node a faulty disk only if the node has no other way to a real one.
func TestANodeReachesFilesOnlyThroughVFS(t *testing.T) {
	for _, s := range sources(t) {
		commandsOutput := s.name == "internal/storage/disk/output.go"
		if !within(s.pkg, "internal/server", "internal/replica", "internal/storage") || s.pkg == "internal/storage/vfs" || commandsOutput {
			continue
		}
		for pkg, allowed := range noFiles {
			for _, used := range s.uses(pkg) {
				if !slices.Contains(allowed, used) {
					t.Errorf("%s uses %s.%s: call package vfs, or list it here if it touches no file", s.name, pkg, used)
				}
			}
		}
		for _, used := range s.uses("syscall") {
			if used != strings.ToUpper(used) && !slices.Contains([]string{"Conn", "Errno", "RawConn"}, used) {
				t.Errorf("%s uses syscall.%s: call package vfs", s.name, used)
			}
		}
	}
}
