package main

import (
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
)

// versionSwitch holds what nodes say of protocol versions against the approvals of a switch, and its cut.
// That nothing is lost across it is for all the other rules.
func (j *judge) versionSwitch() {
	if j.net.Version > lastRelease {
		return
	}
	approvers, fifth := map[int]bool{}, int64(0)
	for x := range sent[*pb.CastBallotRequest, *pb.CastBallotResponse](j) {
		d := dec{rest: x.q.Ballot}
		if m, authority := d.motion(), d.byte(); m.switches() && !approvers[authority] {
			approvers[authority] = true
			fifth = max(fifth, j.firstSent(x.q.Ballot))
		}
	}
	last := j.net.protocolVersion(j.net.latest().since)
	for x := range answered[*pb.GetInfoRequest, *pb.GetInfoResponse](j) {
		j.hold(switchWaits, "no node closes its folder to the earlier release before five approvals", uint64(x.r.ReadyVersion) <= j.net.Version || len(approvers) >= 5 && fifth <= x.Got, x.entry, x.r)
		j.hold(switchWaits, "no node is at a version before the cut that enacts it",
			j.quiet == 0 || uint64(x.r.ProtocolVersion) <= j.net.protocolVersion(j.net.open(x.Got)), x.entry, x.r)
		if j.atRest(x.entry) && x.r.Signing {
			j.hold(switchWaits, "in the end every node is at the last version", uint64(max(1, x.r.ProtocolVersion)) == last, x.entry, x.r)
		}
	}
	i := slices.IndexFunc(j.net.configVersions, func(ed *configVersion) bool { return ed.motion.switches() })
	if i < 0 {
		return
	}
	// A node that was down from before the fifth approval cannot have said that it is ready.
	for node := range nodeCount {
		var killed, started int64
		for _, e := range j.notesOf(noteFault) {
			switch hit := slices.Contains(e.Nodes, node); {
			case hit && e.Text == "kill" && e.Got < fifth:
				killed, started = e.Got, 0
			case hit && e.Text == "start" && started == 0:
				started = e.Got
			}
		}
		replaced := slices.ContainsFunc(j.notesOf(noteFault), func(e *entry) bool { return e.Text == "replace" && slices.Contains(e.Nodes, node) })
		if killed != 0 && started > fifth && !replaced {
			j.hold(switchWaits, "a switch waits for a node that is down", reachedBy(j.closed, started) < j.net.configVersions[i].since-1, nodeName(node))
		}
	}
}

// firstSent returns when a ballot was first sent to anybody.
func (j *judge) firstSent(ballot []byte) (first int64) {
	for x := range sent[*pb.CastBallotRequest, *pb.CastBallotResponse](j) {
		if slices.Equal(x.q.Ballot, ballot) && (first == 0 || x.Sent < first) {
			first = x.Sent
		}
	}
	return first
}

// switches reports whether the motion changes the protocol version.
func (m motion) switches() bool { return len(m.changes) == 1 && m.changes[0].kind == setVersion }
