package status

import (
	"fmt"
	"strings"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// Versions says which protocol version the network runs, and how far the nodes are towards the next.
type Versions struct {
	// InForce is zero if too few authorities sign to vouch for it.
	InForce int `json:"in_force"`
	// Next is zero unless some node has a release that knows a later version. The lists below then have each seat once, by its own word.
	Next int `json:"next,omitempty"`
	// Ready have been shown five approvals, and cannot go back. Installed know the version, with all their workers.
	Ready        []string `json:"ready,omitempty"`
	Installed    []string `json:"installed,omitempty"`
	NotInstalled []string `json:"not_installed,omitempty"`
	Unknown      []string `json:"unknown,omitempty"`
}

func (r *Report) addVersions(s *observations) {
	v := &r.Versions
	v.InForce = int(s.vouched(protocol.Council, func(i client.Info) uint64 { return uint64(i.ProtocolVersion) }))
	for id := range protocol.NodeID(protocol.Nodes) {
		if v.InForce > 0 && s.answers(id) && s.infos[id].LatestVersion > v.InForce {
			v.Next = v.InForce + 1
		}
		if s.network.LeftBehind(id) {
			r.Warnings = append(r.Warnings, fmt.Sprintf("%s was left behind by a switch of the protocol version, and is cut off. Stop it, and give its seat to a new node with replace-node.", id))
		}
	}
	for id := protocol.NodeID(0); id < protocol.Nodes && v.Next != 0; id++ {
		list := &v.NotInstalled
		switch {
		case !s.answers(id):
			list = &v.Unknown
		case s.infos[id].ReadyVersion >= v.Next:
			list = &v.Ready
		case s.infos[id].LatestVersion >= v.Next:
			list = &v.Installed
		}
		*list = append(*list, id.String())
	}
}

// String lays out the way to the next version, if there is one.
func (v Versions) String() string {
	if v.Next == 0 {
		return ""
	}
	text := fmt.Sprintf("Protocol version %d is in force. Of %d nodes, %d are ready for version %d.\n", v.InForce, protocol.Nodes, len(v.Ready), v.Next)
	add := func(what string, nodes []string) {
		if len(nodes) > 0 {
			text += fmt.Sprintf("  %s: %s\n", what, strings.Join(nodes, " "))
		}
	}
	add("ready, and cannot go back", v.Ready)
	add("installed, and ready once shown five approvals", v.Installed)
	add("not installed there, or on a worker", v.NotInstalled)
	add("no answer", v.Unknown)
	return text
}
