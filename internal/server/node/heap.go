package node

import (
	"os"
	"runtime"

	"korvane.example/korvane/protocol"
)

// warmHeap touches about as much memory as the node will come to use, and frees it.
// Otherwise the heap grows during the first cycles, in the middle of netting, and
// on a virtual machine those page faults can take longer than the netting itself.
// The pages stay ours only under GODEBUG=madvdontneed=0.
func warmHeap(net *protocol.Network, g protocol.Group) {
	const bytesPerAccount, most = 128, 256 << 20
	size := min(bytesPerAccount*len(net.Members)*len(net.Securities), most)
	if g.IsLedger() {
		size /= 4
	}
	heap := make([]byte, size)
	for i := 0; i < size; i += os.Getpagesize() {
		heap[i] = 1
	}
	runtime.GC()
}
