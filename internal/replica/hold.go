package replica

import (
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/protocol"
)

// A log orders one block at a time, and under load it is always in the middle of
// one. An entry that a cycle waits for would wait for that block first. A hold
// keeps the log free when such entries are about to come; all else rides with them.
type hold struct {
	mu      sync.Mutex
	awaited []protocol.Slot
	limit   *time.Timer
}

// HoldFor has this node begin no block until it has entries for all these slots,
// or the limit has passed. It replaces any earlier hold.
func (n *Node) HoldFor(limit time.Duration, slots ...protocol.Slot) {
	h := &n.hold
	h.mu.Lock()
	defer h.mu.Unlock()
	h.awaited = slices.DeleteFunc(slices.Clone(slots), func(slot protocol.Slot) bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		_, come := n.tally.Attested(protocol.Claim{Slot: slot})
		return come
	})
	n.log.Hold(len(h.awaited) > 0)
	if h.limit != nil {
		h.limit.Stop()
	}
	h.limit = time.AfterFunc(limit, func() { n.arrived(slots...) })
}

// arrived ends the hold, if nothing else is awaited.
func (n *Node) arrived(slots ...protocol.Slot) {
	h := &n.hold
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.awaited) == 0 {
		return
	}
	if h.awaited = slices.DeleteFunc(h.awaited, func(slot protocol.Slot) bool { return slices.Contains(slots, slot) }); len(h.awaited) == 0 {
		n.log.Hold(false)
	}
}
