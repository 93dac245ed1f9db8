package status

import (
	"fmt"

	"korvane.example/korvane/protocol"
)

// addAccused warns of each node that more of its peers name than could be Byzantine, for junk, for withheld signatures or as slow.
func (r *Report) addAccused(s *observations) {
	for accused := range protocol.NodeID(protocol.Nodes) {
		g := accused.Group()
		warn := func(format string, accuses func(protocol.NodeID) bool) {
			if reporters := nodesOf(g, accuses); len(reporters) > g.Faults() {
				r.Warnings = append(r.Warnings, fmt.Sprintf(format, accused, len(reporters)))
			}
		}
		warn("%s has proposed junk, according to %d nodes of its group. Their logs say what it was.",
			func(id protocol.NodeID) bool { return s.infos[id].JunkProposers[accused] })
		warn("%s says that it signs, but %d nodes of its group have had no signature from it for three cycles. Do not count it as spare.",
			func(id protocol.NodeID) bool { return s.signs(accused) && s.infos[id].Withholders[accused] })
		warn("%s is slow, according to %d nodes of its group, and is passed over. Look at its host, its disk and its links.",
			func(id protocol.NodeID) bool { return s.infos[id].SlowNodes[accused] })
	}
}
