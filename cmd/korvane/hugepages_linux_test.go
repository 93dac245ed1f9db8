package main

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"
)

func TestOnlyMemoryThatNoFileBacksIsTakenForTheHeap(t *testing.T) {
	const maps = `00400000-00800000 r-xp 00000000 fe:00 12 /usr/bin/korvane
c000000000-c004000000 rw-p 00000000 00:00 0 [anon: Go: heap]
c004000000-c004400000 rw-p 00000000 00:00 0
c004400000-c008000000 ---p 00000000 00:00 0
7f0000000000-7f0004000000 rw-s 00000000 fe:00 34 /var/lib/korvane/index
7f0004000000-7f0004001000 rw-p 00000000 00:00 0
`
	want := []addresses{{start: 0xc000000000, end: 0xc004400000}, {start: 0x7f0004000000, end: 0x7f0004001000}}
	if got := anonymousStretches(maps); !slices.Equal(got, want) {
		t.Errorf("the stretches are %x, and should be %x", got, want)
	}
}

func TestALargeAllocationIsAdvisedToUseHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no transparent huge pages")
	}
	book := make([]byte, 2*largeMapping)
	defer runtime.KeepAlive(book)
	adviseHugePages()
	smaps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	address, inside := uintptr(unsafe.Pointer(&book[largeMapping])), false
	for line := range strings.Lines(string(smaps)) {
		var s addresses
		if _, err := fmt.Sscanf(line, "%x-%x", &s.start, &s.end); err == nil {
			inside = s.start <= address && address < s.end
		} else if inside && strings.HasPrefix(line, "VmFlags:") && slices.Contains(strings.Fields(line), "hg") {
			return
		}
	}
	t.Error("the mapping that has the allocation lacks the flag hg")
}
