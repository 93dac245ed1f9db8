package main

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestANodeFindsHowMuchMemoryItMayUse(t *testing.T) {
	root := fstest.MapFS{}
	for _, step := range []struct {
		file, text string
		want       int64
	}{
		{"proc/meminfo", "nonsense", math.MaxInt64},
		{"proc/meminfo", "MemTotal:        4194304 kB\nMemFree:         1024 kB\n", 4 << 30},
		{"proc/self/cgroup", "0::/system.slice/node.service\n", 4 << 30},
		{"sys/fs/cgroup/system.slice/node.service/memory.max", "max\n", 4 << 30},
		{"sys/fs/cgroup/system.slice/memory.max", "3221225472\n", 3 << 30},
		{"sys/fs/cgroup/system.slice/node.service/memory.max", "2147483648\n", 2 << 30},
		{"sys/fs/cgroup/memory.max", "1073741824\n", 1 << 30},
	} {
		root[step.file] = &fstest.MapFile{Data: []byte(step.text)}
		if got := memoryOfHost(root); got != step.want {
			t.Errorf("once %s says %q, the memory is %d, and should be %d", step.file, step.text, got, step.want)
		}
	}
}

// Many hosts and containers still have the first version of control groups, alone or beside the second.
func TestANodeFindsItsMemoryLimitUnderTheOlderControlGroups(t *testing.T) {
	root := fstest.MapFS{}
	for _, step := range []struct {
		file, text string
		want       int64
	}{
		{"proc/meminfo", "MemTotal:        4194304 kB\n", 4 << 30},
		{"proc/self/cgroup", "5:pids:/other\n4:hugetlb,memory:/docker/node\n0::/\n", 4 << 30},
		{"sys/fs/cgroup/memory/other/memory.limit_in_bytes", "1024\n", 4 << 30},
		{"sys/fs/cgroup/memory/docker/memory.limit_in_bytes", "9223372036854771712\n", 4 << 30},
		{"sys/fs/cgroup/memory/docker/node/memory.limit_in_bytes", "2147483648\n", 2 << 30},
		{"sys/fs/cgroup/memory/memory.limit_in_bytes", "1073741824\n", 1 << 30}, // A container sees its own group here.
	} {
		root[step.file] = &fstest.MapFile{Data: []byte(step.text)}
		if got := memoryOfHost(root); got != step.want {
			t.Errorf("once %s says %q, the memory is %d, and should be %d", step.file, step.text, got, step.want)
		}
	}
}
