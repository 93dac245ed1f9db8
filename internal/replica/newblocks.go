package replica

import (
	"context"
	"sync"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// maxOwnBatches is more than a node has under way. A batch that lapses is never ordered, so all are forgotten at this many.
const maxOwnBatches = 4096

// ownBatches has the batches that this node or its workers have given to the log, and for which members therefore wait here.
type ownBatches struct {
	mu      sync.Mutex
	waiting map[protocol.Claim]bool
}

func (o *ownBatches) submitted(entry []byte) {
	if !machine.IsBatch(entry) {
		return
	}
	e, _ := machine.ParseEntry(entry)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.waiting == nil || len(o.waiting) >= maxOwnBatches {
		o.waiting = map[protocol.Claim]bool{}
	}
	o.waiting[e.Claim] = true
}

// ordered reports whether a block's entries have any of them.
func (o *ownBatches) ordered(entries [][]byte) (found bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, entry := range entries {
		if len(o.waiting) > 0 && machine.IsBatch(entry) {
			e, _ := machine.ParseEntry(entry)
			found = found || o.waiting[e.Claim]
			delete(o.waiting, e.Claim)
		}
	}
	return found
}

// Submit notes a batch of this node's own. Only its origin has a batch forwarded.
func (l *resumedLog) Submit(entry []byte, forward bool) error {
	if forward {
		l.own.submitted(entry)
	}
	return l.Log.Submit(entry, forward)
}

// tellOfNewBlocks has the guard of the heads hear of each block before any state machine has applied it.
func (n *Node) tellOfNewBlocks(ctx context.Context) error {
	log := n.history.log
	for height := log.Height() + 1; ctx.Err() == nil; height++ {
		block, err := log.Read(ctx, height)
		if err != nil { // The followers deal with a gap. The guard only needs to know of the blocks after it.
			idle.For(ctx, RetryInterval)
			height = log.Height()
		}
		n.heads.Grew(height, log.own.ordered(block.Entries))
	}
	return nil
}
