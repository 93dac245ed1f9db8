package replica

import (
	"sync"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/protocol"
)

// junkLogInterval is the least time between two log lines about one proposer, so that it cannot fill the disk with them.
const junkLogInterval = time.Minute

// ProposerRecords counts, since this process started, what each seat of its group has had ordered in vain.
type ProposerRecords struct {
	*Self
	mu     sync.Mutex
	bySeat [protocol.Nodes]proposerRecord
}

type proposerRecord struct {
	junkBlocks  uint64
	noOpEntries uint64
	lastHeight  uint64 // of a block with junk, which several state machines may find
	loggedAt    time.Time
}

func (r *ProposerRecords) of(seat protocol.NodeID) proposerRecord {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bySeat[seat]
}

// forgive gives a seat's new holder a clean record.
func (r *ProposerRecords) forgive(seat protocol.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bySeat[seat] = proposerRecord{}
}

// judgeMaker notes what one state machine has found in a block that it has applied, and reports junk.
// Entries with no effect are only counted, because honest proposers order some too.
func (r *ProposerRecords) judgeMaker(block consensus.Block, junk machine.Junk, noOpEntries int) {
	if block.Maker == consensus.NoMaker || junk == "" && noOpEntries == 0 {
		return
	}
	seat := r.Group.Node(block.Maker)
	r.mu.Lock()
	defer r.mu.Unlock()
	record := &r.bySeat[seat]
	record.noOpEntries += uint64(noOpEntries)
	if junk == "" || block.Height <= record.lastHeight {
		return
	}
	record.junkBlocks++
	record.lastHeight = block.Height
	if time.Since(record.loggedAt) >= junkLogInterval {
		record.loggedAt = time.Now()
		r.Log.Error("a node proposed junk", "proposer", seat.String(), "height", block.Height, "fault", string(junk), "blocks", record.junkBlocks)
	}
}

// OfJunk lists the nodes of this group that have had junk ordered since this process started.
func (r *ProposerRecords) OfJunk() (seats []protocol.NodeID) {
	for i := range r.Group.Size() {
		if seat := r.Group.Node(i); r.of(seat).junkBlocks > 0 {
			seats = append(seats, seat)
		}
	}
	return seats
}

func (r *ProposerRecords) export() {
	for i := range r.Group.Size() {
		seat := r.Group.Node(i)
		r.Monitor.Gauge("junk_blocks", "Blocks that a node signed and that no honest node would have made, since this process started.", func() float64 {
			return float64(r.of(seat).junkBlocks)
		}, "proposer", seat.String())
		r.Monitor.Gauge("no_op_entries", "Entries in a node's blocks that had no effect, since this process started. Honest nodes have some.", func() float64 {
			return float64(r.of(seat).noOpEntries)
		}, "proposer", seat.String())
	}
}
