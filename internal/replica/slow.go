package replica

import (
	"time"

	"korvane.example/korvane/internal/base/monitor"
)

// farApart is the round trip from which a message saved on the way is worth thirty more that are sent.
const farApart = 10 * time.Millisecond

// Dispersed reports whether this node's group is so far apart that delays cost more than messages do.
func (s *Self) Dispersed() bool { return s.Lateness.Distance(s.Group) >= farApart }

// watchLateness has the links time the peers, and shows the operator what comes of that.
func (n *Node) watchLateness() {
	n.Links.Watch(n.Lateness)
	n.Registrar.OnPeerReplaced(func(peer int) { n.Lateness.Forget(n.Group.Node(peer)) })
	n.Monitor.Gauge("quorum_round_trip_seconds", "The round trip within which a quorum of this node's group answers.", func() float64 {
		return n.Lateness.Distance(n.Group).Seconds()
	})
	for i := range n.Group.Size() {
		n.Monitor.Gauge("slow_node", "1 while a quorum of the group finds a node slow, and passes it over.", func() float64 {
			return monitor.Bit(n.Lateness.Named(n.Group.Node(i)))
		}, "peer", n.Group.Node(i).String())
	}
}
