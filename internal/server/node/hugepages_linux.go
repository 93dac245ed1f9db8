package node

import "golang.org/x/sys/unix"

// adviseHugePages asks for huge pages. A kernel without them refuses, which costs only speed.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
