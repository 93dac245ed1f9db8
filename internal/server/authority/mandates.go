package authority

import (
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/protocol"
)

// A mandatesInForce value is the mandates at one place in the log. It is never changed.
type mandatesInForce struct {
	governance.Mandates
	net  *protocol.Network
	open uint64 // the cycle
}

func mandatesOf(g *governance.StateMachine) *mandatesInForce {
	return &mandatesInForce{Mandates: *g.Mandates(), net: g.Network(), open: g.Closed() + 1}
}

// Timely implements [replica.Role].
func (a *authority) Timely(mandates []protocol.Mandate) bool {
	now := a.mandates.Load()
	if now == nil {
		return false
	}
	takers := map[[2]string]bool{} // Only one mandate of a member for a venue can be the next.
	for i := range mandates {
		if reason, inForce := now.Judge(now.net, now.open, &mandates[i]); reason == protocol.OK && !inForce {
			takers[[2]string{mandates[i].Member, mandates[i].Venue}] = true
		}
	}
	return 2*len(takers) >= len(mandates)
}
