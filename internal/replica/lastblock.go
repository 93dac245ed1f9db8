package replica

import (
	"path/filepath"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/protocol"
)

// LastBlock returns where a stopped process's log ends. It is zero if that has none, or is from before its group's last recovery.
func LastBlock(c *config.Node) (last protocol.Mark) {
	marked, err := markedRecovery(c.DataDir)
	if err != nil || marked != c.Network.Roster().Recovered(c.ID.Group()) {
		return last
	}
	return logEnd(c, marked)
}

// logEnd is for a folder whose log began with an epoch.
func logEnd(c *config.Node, marked uint32) (last protocol.Mark) {
	last.Height, last.Hash = consensus.LastBlock(filepath.Join(c.DataDir, "log"))
	if recovery := c.Network.RecoveryIn(marked); recovery != nil && last.Height > 0 {
		last.Height += recovery.Height
	}
	return last
}

// LacksBlock reports whether this node's log ends before a block, or has another there. A node with a mirror leaves that to its source.
func (n *Node) LacksBlock(m protocol.Mark) bool {
	if n.history == nil || m.Height == 0 {
		return false
	}
	short, differs := n.history.log.compare(m)
	return short || differs
}
