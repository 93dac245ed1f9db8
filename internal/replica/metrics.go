package replica

import (
	"time"

	"korvane.example/korvane/internal/base/monitor"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// Staffing counts an authority's workers, and lists those that are silent and the shards for which no process answers.
type Staffing struct {
	Workers          uint32
	Silent, Unserved []uint32
	// MissingDays is the most archived days that the holder of any shard lacks.
	MissingDays uint32
	// StoredCycle is the last cycle that every shard has cut, so that all batches ordered until then are on
	// this authority's disks. It is 0 while a shard is unserved.
	StoredCycle uint64
	// Backlog is that of the live workers together.
	Backlog monitor.Backlog
}

// Hears lists the other nodes that this one has heard from in the last moment.
func (n *Node) Hears() (heard []protocol.NodeID) {
	for id := range protocol.NodeID(protocol.Nodes) {
		if id != n.ID && n.Links.Alive(int(id)) {
			heard = append(heard, id)
		}
	}
	return heard
}

// Signers returns the first quorum whose shares for an instruction or a receipt reached this
// node, by their places in their group. Only recent ones are remembered.
func (n *Node) Signers(slot protocol.Slot) (signers []uint32) {
	n.mu.Lock()
	defer n.mu.Unlock()
	a, _ := n.tally.Attested(protocol.Claim{Slot: slot})
	for _, share := range a.Shares {
		signers = append(signers, uint32(share.Signer))
	}
	return signers
}

// export gives the monitor what every kind of node has to show.
func (n *Node) export() {
	m := n.Monitor
	m.ReadyWhen(n.Readiness)
	m.Gauge("signing", "1 once the node has caught up after its start, and so votes, signs and answers.", func() float64 { return monitor.Bit(n.Ready()) })
	m.Gauge("archive_missing_dates", "Days of archived history that this node is not known to have in full.", func() float64 { return float64(n.MissingDays()) })
	n.exportProposers()
	m.Gauge("log_height", "The last block of the group's log that is synced here.", func() float64 {
		height, _, _ := n.Progress()
		return float64(height)
	})
	m.Gauge("log_unapplied_blocks", "How far the slowest state machine is behind the log.", func() float64 {
		height, applied, _ := n.Progress()
		return float64(height - applied)
	})
	m.Gauge("clock_jump_seconds", "How far the host's clock has jumped from this node's time, now or in the last 15 minutes.", func() float64 {
		return n.Clock.Jump().Seconds()
	})
	m.Gauge("disk_free_bytes", "Room left on the file system of the data folder.", func() float64 {
		free, _, _ := disk.Space(n.Config.DataDir) // a disk that cannot be asked has no room
		return float64(free)
	})
	m.Gauge("disk_size_bytes", "The size of that file system.", func() float64 {
		_, size, _ := disk.Space(n.Config.DataDir)
		return float64(size)
	})
	for _, g := range protocol.Groups {
		if g != n.Group && !config.Linked(n.ID, g.Node(0)) {
			continue
		}
		if n.Config.Worker == 0 { // A worker hears only those that run its shards.
			m.Gauge("spare_signers", "How many more nodes of a group this one hears than make a quorum.", func() float64 {
				return float64(n.heardOf(g) - g.Quorum())
			}, "group", g.String())
		}
		for i := range g.Size() {
			m.Gauge("equivocations", "Contradictory signatures by a node, of which this one holds proof.", func() float64 {
				n.evidence.mu.Lock()
				defer n.evidence.mu.Unlock()
				return float64(len(n.evidence.against[g.Node(i)]))
			}, "signer", g.Node(i).String())
		}
	}
}

func (n *Node) heardOf(g protocol.Group) (count int) {
	for _, id := range n.Hears() {
		if id.Group() == g {
			count++
		}
	}
	if g == n.Group && n.Ready() {
		count++
	}
	return count
}

// ExportSettlement gives the monitor the last cycle that is committed here, and the time since
// which something has been locked for a cycle, which is zero if nothing is.
func (n *Node) ExportSettlement(read func() (settled uint64, lockedSince time.Time)) {
	n.settledCycle = func() uint64 {
		settled, _ := read()
		return settled
	}
	n.Monitor.Gauge("settled_cycle", "The last cycle that is committed here.", func() float64 {
		settled, _ := read()
		return float64(settled)
	})
	n.Monitor.Gauge("cycle_late_seconds", "The time since the cut-off of the oldest cycle that is not committed here.", func() float64 {
		settled, _ := read()
		return max(0, n.Now().Sub(n.Net().Cutoff(settled+1)).Seconds())
	})
	n.Monitor.Gauge("oldest_lock_seconds", "The age of the oldest lock for a cycle that may still stand. A restart begins it again.", func() float64 {
		if _, since := read(); !since.IsZero() {
			return n.Now().Sub(since).Seconds()
		}
		return 0
	})
}
