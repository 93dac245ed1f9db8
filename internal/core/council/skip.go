package council

import (
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/protocol"
)

// BeforeCut stands in for the entry that would carry a skip.
var BeforeCut = func(*Council) {}

// Skip takes a council from an old export to where the ledgers stand: past the commits with these digests, and so many instructions.
// The next block must cut those cycles. What was open is given up, since any of it may have settled.
func (c *Council) Skip(commits []protocol.Hash, taken [len(protocol.Groups)]uint64) {
	for _, digest := range commits {
		c.settled++
		c.previous = digest
		outcome.Accumulate(c.records, c.settled, digest)
		c.records.Put(cycleKey(c.settled), new(Cycle).append(nil))
	}
	c.settling = nil
	c.carried = carried{}
	c.waiting = waiting{}
	for _, g := range protocol.Ledgers {
		c.ledgers.Streams[g] = link.Stream{Issued: taken[g], Received: taken[g]}
	}
	c.updateRules()
}
