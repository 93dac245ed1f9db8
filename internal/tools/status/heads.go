package status

import (
	"fmt"

	"korvane.example/korvane/protocol"
)

// The verdicts on a node whose history lacks its group's signed head, and that cannot simply catch up.
const (
	LostHistory  Health = "lost history"  // no node of its group that answers has the blocks
	OtherHistory Health = "other history" // it has gone on from an old disk
)

// unsigning says why a node that answers does not sign.
func (s *observations) unsigning(id protocol.NodeID) Health {
	info := s.infos[id]
	holders := nodesOf(id.Group(), func(peer protocol.NodeID) bool {
		return s.answers(peer) && !s.infos[peer].Forked && s.infos[peer].Height >= info.LackedHeight
	})
	switch {
	case info.Forked:
		return OtherHistory
	case len(holders) == 0:
		return LostHistory
	}
	return CatchingUp
}

// addHeads tells of nodes that have stopped for want of their group's history.
func (r *Report) addHeads(s *observations, g protocol.Group) {
	// A Byzantine node may claim any height, so the lowest is given.
	judged := func(health Health) (ids []protocol.NodeID, height uint64) {
		ids = nodesOf(g, func(id protocol.NodeID) bool { return s.health(id) == health })
		for i, id := range ids {
			if lacked := s.infos[id].LackedHeight; i == 0 || lacked < height {
				height = lacked
			}
		}
		return ids, height
	}
	if ids, height := judged(LostHistory); len(ids) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%s has signed for block %d, but the history at %s ends before that, and no node that answers has it. "+
			"They sign nothing until they can fetch it: start the nodes whose true data folders are left.", titles[g], height, list(ids)))
	}
	if ids, height := judged(OtherHistory); len(ids) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("The history at %s differs from the one that %s signed for at block %d. "+
			"They sign nothing. Keep their data folders, and see \"A group that has lost its past\" in the runbook.", list(ids), titles[g], height))
	}
}
