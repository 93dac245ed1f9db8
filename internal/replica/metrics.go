package replica

import (
	"time"

	"korvane.example/korvane/internal/base/monitor"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// export gives the monitor what every kind of node has to show.
func (n *Node) export() {
	m := n.Monitor
	m.ReadyWhen(n.Health.Readiness)
	m.Gauge("signing", "1 once the node has caught up after its start, and so votes, signs and answers.", func() float64 { return monitor.Bit(n.Ready()) })
	m.Gauge("archive_missing_dates", "Days of archived history that this node is not known to have in full. An authority counts its workers' days too.", func() float64 { return float64(n.Followers.MissingDays()) })
	m.Gauge("archive_move_failing", "1 while old history cannot be moved to the archive folder. The data folder then fills.", func() float64 { return monitor.Bit(n.Fetcher.coldStorage.moveFails.Load()) })
	n.Proposers.export()
	n.forwarders.export()
	if n.mirror == nil {
		n.exportSettlement()
		m.Gauge("patience_seconds", "For how long this node's log may stand still before it counts as away. Load raises it from 1 to 10.", func() float64 {
			return time.Duration(n.patience.Load()).Seconds()
		})
	}
	m.Gauge("log_height", "The last block of the group's log that is synced here.", func() float64 {
		height, _, _ := n.Followers.Progress()
		return float64(height)
	})
	m.Gauge("log_unapplied_blocks", "How far the slowest state machine is behind the log.", func() float64 {
		height, applied, _ := n.Followers.Progress()
		return float64(height - applied)
	})
	m.Gauge("clock_jump_seconds", "How far the host's clock has jumped from this node's time, now or in the last 15 minutes. Up to 2 s does not count.", func() float64 {
		return n.Clock.Jump().Seconds()
	})
	m.Gauge("disk_free_bytes", "Room left on the file system of the data folder.", func() float64 {
		free, _, _ := vfs.Space(n.Config.DataDir) // a disk that cannot be asked has no room
		return float64(free)
	})
	m.Gauge("disk_size_bytes", "The size of the file system of the data folder.", func() float64 {
		_, size, _ := vfs.Space(n.Config.DataDir)
		return float64(size)
	})
	if n.Config.ArchiveDir != "" {
		m.Gauge("archive_free_bytes", "Room left on the file system of archive_dir, if that is set, when it was last there.", func() float64 {
			return float64(n.Fetcher.coldStorage.free.Load())
		})
	}
	for _, g := range protocol.Groups {
		if g != n.Group && !config.Linked(n.ID, g.Node(0)) {
			continue
		}
		if n.mirror == nil { // A node with a mirror is not linked to all the others.
			m.Gauge("spare_signers", "How many more nodes of a group this one hears than make a quorum. Nodes that are catching up count.", func() float64 {
				return float64(n.Health.heardOf(g) - g.Quorum())
			}, "group", g.String())
		}
		for i := range g.Size() {
			m.Gauge("equivocations", "Contradictory signatures by a node, of which this one holds proof.", func() float64 {
				return float64(n.Evidence.count(g.Node(i)))
			}, "signer", g.Node(i).String())
		}
	}
}

// exportSettlement shows how far the role has come with the cycles.
func (n *Node) exportSettlement() {
	read := n.role.Settlement
	n.Monitor.Gauge("settled_cycle", "The last cycle that is committed here.", func() float64 {
		settled, _ := read()
		return float64(settled)
	})
	n.Monitor.Gauge("cycle_late_seconds", "The time since the cut-off of the oldest cycle that is not committed here.", func() float64 {
		settled, _ := read()
		return max(0, n.Now().Sub(n.Net().FallsDue(settled+1)).Seconds())
	})
	n.Monitor.Gauge("oldest_lock_seconds", "The age of the oldest lock for a cycle that may still stand. If the node did not see it begin, it counts from that cycle's cut-off. Reservations do not count.", func() float64 {
		_, lock := read()
		age, _ := lock.Age(n.Net(), n.Now())
		return age.Seconds()
	})
}
