package shards

import (
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/monitor"
	"korvane.example/korvane/protocol"
)

// fills returns those of the shards that this process runs. In the first protocol version a worker's report has no room for them.
func (set *Set) fills() (fills []monitor.Fill) {
	for _, d := range set.ownBatchers() {
		if fill := d.fill.Load(); fill != nil && d.runs.Load() && set.node.Net().HoldsTheMarket() {
			fills = append(fills, *fill)
		}
	}
	return fills
}

// notePutOff counts the rows of a call that a limit has put off, or all that its sender says are waiting if those are more.
func (set *Set) notePutOff(request *pb.SubmitRequest, answers []*pb.Answer) {
	var rows uint32
	for _, a := range answers {
		if protocol.Reason(a.GetRefusal().GetReason()).AwaitsRoom() {
			rows++
		}
	}
	if rows > 0 {
		set.node.Monitor.Intake.PutOff(request.Pass.Member, max(rows, request.BacklogRows), time.Duration(request.BacklogMs)*time.Millisecond)
	}
}
