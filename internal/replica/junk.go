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

// proposerRecords counts, since this process started, what each seat of its group has had ordered in vain.
type proposerRecords struct {
	mu     sync.Mutex
	bySeat [protocol.Nodes]proposerRecord
}

type proposerRecord struct {
	junkBlocks  uint64
	noOpEntries uint64
	lastHeight  uint64 // of a block with junk, which several state machines may find
	loggedAt    time.Time
}

func (r *proposerRecords) of(seat protocol.NodeID) proposerRecord {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bySeat[seat]
}

// forgive gives a seat's new holder a clean record.
func (r *proposerRecords) forgive(seat protocol.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bySeat[seat] = proposerRecord{}
}

// judgeMaker notes what one state machine has found in a block that it has applied, and reports junk.
// Entries with no effect are only counted, because honest proposers order some too.
func (n *Node) judgeMaker(block consensus.Block, junk machine.Junk, noOpEntries int) {
	if block.Maker == consensus.NoMaker || junk == "" && noOpEntries == 0 {
		return
	}
	seat := n.Group.Node(block.Maker)
	n.proposers.mu.Lock()
	defer n.proposers.mu.Unlock()
	record := &n.proposers.bySeat[seat]
	record.noOpEntries += uint64(noOpEntries)
	if junk == "" || block.Height <= record.lastHeight {
		return
	}
	record.junkBlocks++
	record.lastHeight = block.Height
	if time.Since(record.loggedAt) >= junkLogInterval {
		record.loggedAt = time.Now()
		n.Log.Error("a node proposed junk", "proposer", seat.String(), "height", block.Height, "fault", string(junk), "blocks", record.junkBlocks)
	}
}

// JunkProposers lists the nodes of this group that have had junk ordered since this process started.
func (n *Node) JunkProposers() (seats []protocol.NodeID) {
	for i := range n.Group.Size() {
		if seat := n.Group.Node(i); n.proposers.of(seat).junkBlocks > 0 {
			seats = append(seats, seat)
		}
	}
	return seats
}

func (n *Node) exportProposers() {
	for i := range n.Group.Size() {
		seat := n.Group.Node(i)
		n.Monitor.Gauge("junk_blocks", "Blocks that a node signed and that no honest node would have made, since this process started.", func() float64 {
			return float64(n.proposers.of(seat).junkBlocks)
		}, "proposer", seat.String())
		n.Monitor.Gauge("no_op_entries", "Entries in a node's blocks that had no effect, since this process started. Honest nodes have some.", func() float64 {
			return float64(n.proposers.of(seat).noOpEntries)
		}, "proposer", seat.String())
	}
}

// mostlyAnswered reports whether more than half the bytes of a members' entry are rows that already have their answers.
// Anybody can copy those from old blocks, and have honest proposers fill their own with them.
func (n *Node) mostlyAnswered(e machine.Entry) bool {
	if n.Answered == nil {
		return false
	}
	answered := 0
	for _, row := range e.Items {
		if n.Answered(row) {
			answered += len(row)
		}
	}
	return 2*answered > size(e.Items)
}
