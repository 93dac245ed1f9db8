package main

import (
	"context"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"time"

	"korvane.example/korvane/internal/base/idle"
)

// mostGarbage is about how much garbage gathers beside a whole workload, or a very large cycle.
const mostGarbage = 2 << 30

// spareMemory keeps a very large heap from doubling between collections, for as long as the program runs.
// A small one is collected no more often than usual.
func spareMemory() {
	if os.Getenv("GOGC") != "" {
		return
	}
	go func() {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		percent := uint64(100)
		for idle.Beat(context.Background(), time.Second) == nil {
			metrics.Read(live)
			// Setting it stops the world for a moment, so that is done only for a change.
			if want := max(5, 100*mostGarbage/max(live[0].Value.Uint64(), mostGarbage)); want != percent {
				percent = want
				debug.SetGCPercent(int(percent))
			}
		}
	}()
}

// keepWithinHost has garbage collected sooner as a node nears the memory that it may use. No answer depends on this.
// It bounds only garbage: what the rules let members make an authority hold may be more than its host has (docs/operators/CAPACITY.md).
func keepWithinHost() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryOfHost(os.DirFS("/")) / 100 * 85)
	}
}

// memoryOfHost returns the least of the host's memory and the limits of the process's control groups. What cannot be read is no limit.
func memoryOfHost(root fs.FS) int64 {
	least := int64(math.MaxInt64)
	heed := func(file, format string, unit int64) {
		var count int64
		text, _ := fs.ReadFile(root, file)
		if _, err := fmt.Sscanf(string(text), format, &count); err == nil && count > 0 {
			least = min(least, count*unit)
		}
	}
	heed("proc/meminfo", "MemTotal: %d kB", 1<<10)
	heedGroup := func(top, group, file string) {
		for dir := path.Join(top, group); strings.HasPrefix(dir, top); dir = path.Dir(dir) {
			heed(path.Join(dir, file), "%d", 1)
		}
	}
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, membership, _ := strings.Cut(strings.TrimSpace(line), ":")
		switch controllers, group, _ := strings.Cut(membership, ":"); {
		case controllers == "":
			heedGroup("sys/fs/cgroup", group, "memory.max")
		case slices.Contains(strings.Split(controllers, ","), "memory"): // The first version has a tree for each controller.
			heedGroup("sys/fs/cgroup/memory", group, "memory.limit_in_bytes")
		}
	}
	return least
}
