package client

import (
	"time"

	"korvane.example/korvane/api"
	"korvane.example/korvane/protocol"
)

// dearCall is the size from which a write is not sent to a second node just because the first may be giving way to a cycle.
const dearCall = 512

func (p *poll[V]) overdueAt(sent time.Time, timeout time.Duration) time.Time {
	if !p.write {
		return sent.Add(timeout)
	}
	return overdueAt(p.client.Network(), p.rows, sent, timeout)
}

// overdueAt returns when a write of so many rows becomes overdue. Around a cut-off all overloaded nodes hold such calls. A second
// node would be no quicker, and the group would then do the work twice, when it has least to spare.
func overdueAt(net *protocol.Network, rows int, sent time.Time, timeout time.Duration) time.Time {
	due := sent.Add(timeout)
	if rows < dearCall {
		return due
	}
	before, after := api.GivingWay(net.CycleMS)
	cycle := net.Due(due.Add(before))
	// After a repair of the schedule, the cut-off of the cycle that is due may lie days ahead. The opening of the next does not.
	if resumes := net.Opened(cycle + 1).Add(after); cycle > 0 && resumes.After(sent) {
		return due.Add(min(resumes.Sub(sent), before+after))
	}
	return due
}
