package status

import (
	"context"
	"fmt"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// MayStop says whether a node's group would still have a quorum without it, as things stand. It reserves nothing.
func MayStop(ctx context.Context, c *client.Client, timeout time.Duration, seat protocol.NodeID) Clearance {
	return look(ctx, c, timeout, nil).clearStop(seat)
}

func (s *observations) clearStop(seat protocol.NodeID) Clearance {
	g := seat.Group()
	count, others := s.poll(nodesOf(g, func(id protocol.NodeID) bool { return id != seat }), func(id protocol.NodeID) string {
		switch info := s.infos[id]; {
		case s.health(id) != Signing:
			return string(s.health(id))
		case !info.Ready:
			return "not ready"
		case len(info.UnservedShards) > 0:
			return "no process answers for some of its shards"
		}
		return ""
	})
	if count < g.Quorum() {
		return Clearance{Reasons: append([]string{fmt.Sprintf("Only %d other nodes of %s are ready, and a quorum takes %d.", count, titles[g], g.Quorum())}, others...)}
	}
	reasons := []string{fmt.Sprintf("%d other nodes of %s are ready, and a quorum takes %d.", count, titles[g], g.Quorum())}
	if count == g.Quorum() {
		reasons = append(reasons, fmt.Sprintf("While %s is down, one more fault there stops settlement.", seat))
	}
	return Clearance{Yes: true, Reasons: append(reasons, others...)}
}
