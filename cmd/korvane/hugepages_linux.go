package main

import (
	"context"
	"fmt"
	"os"
	"runtime/metrics"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"korvane.example/korvane/internal/base/idle"
)

const (
	// largeHeap is the size from which huge pages are asked for. A smaller heap would gain little, and they would swell it.
	largeHeap = 512 << 20
	// largeMapping tells the heap's mappings from stacks and the runtime's tables.
	largeMapping = 32 << 20
)

// useHugePages asks Linux for huge pages for a large heap, for as long as the program runs. Many hosts give them only when asked, and Go does not ask.
// Fresh memory then costs a tenth as much, and a large book has fewer misses of the TLB. GODEBUG=disablethp=1 turns this off, as it does for Go.
func useHugePages() {
	if strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	go func() {
		mapped := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
		for advised := uint64(largeHeap); idle.Beat(context.Background(), 250*time.Millisecond) == nil; {
			// What the heap maps as it grows does not inherit the advice.
			metrics.Read(mapped)
			if mapped[0].Value.Uint64() > advised {
				advised = mapped[0].Value.Uint64()
				adviseHugePages()
			}
		}
	}()
}

// adviseHugePages asks for them in every long stretch of private memory that no file backs. It is only advice, so errors mean nothing.
func adviseHugePages() {
	maps, _ := os.ReadFile("/proc/self/maps")
	for _, s := range anonymousStretches(string(maps)) {
		if s.end-s.start >= largeMapping {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, s.start, s.end-s.start, unix.MADV_HUGEPAGE)
		}
	}
}

type addresses struct{ start, end uintptr }

// anonymousStretches reads the format of /proc/self/maps. It joins neighbours, which Linux lists apart if only one has had the advice.
func anonymousStretches(maps string) (stretches []addresses) {
	for line := range strings.Lines(maps) {
		var s addresses
		if _, err := fmt.Sscanf(line, "%x-%x rw-p 00000000 00:00 0", &s.start, &s.end); err != nil {
			continue
		}
		if last := len(stretches) - 1; last >= 0 && stretches[last].end == s.start {
			stretches[last].end = s.end
		} else {
			stretches = append(stretches, s)
		}
	}
	return stretches
}
