package status

import (
	"fmt"

	"korvane.example/korvane/protocol"
)

// addJunk warns of each node that more of its peers name as a proposer of junk than could be Byzantine.
func (r *Report) addJunk(s *observations) {
	for accused := range protocol.NodeID(protocol.Nodes) {
		g := accused.Group()
		reporters := nodesOf(g, func(id protocol.NodeID) bool { return s.infos[id].JunkProposers[accused] })
		if len(reporters) > g.Faults() {
			r.Warnings = append(r.Warnings, fmt.Sprintf("%s has proposed junk, according to %d nodes of its group. Their logs say what it was.", accused, len(reporters)))
		}
	}
}
