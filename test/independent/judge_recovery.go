package main

// This file judges what promise A7 says of a recovery, with or without a gap.

import (
	"bytes"
	"cmp"
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
)

func (j *judge) recovery() {
	for _, lost := range j.notesOf(noteLost) {
		i := slices.IndexFunc(j.net.rosters, func(r roster) bool { return r.change.kind == recoverGroup })
		ends := j.notesOf(noteRecovered)
		b, _ := j.net.rosters[max(0, i)].change.rebirth()
		if j.hold(recovered, "a handover that holds gives the lost group's seats to new keys", i > 0 && b.group == groupOf(lost.Nodes[0]) && len(ends) > 0) {
			j.saw(recovered, "a gap", b.gap)
			j.confirmationsStand(b, lost.Got, ends[0].Got, j.verdictsStand(lost.Got, ends[0].Got))
		}
	}
}

// verdictsStand returns the last cycle whose commit a ledger had shown by the loss.
func (j *judge) verdictsStand(lost, back int64) (applied uint64) {
	first := map[[2]uint64]*pb.WatchVerdictsResponse{}
	var reached [nodeCount]uint64
	for x := range answered[*pb.WatchVerdictsRequest, *pb.WatchVerdictsResponse](j) {
		attempt := [2]uint64{x.r.Cycle, uint64(x.r.Attempt)}
		v := cmp.Or(first[attempt], x.r)
		first[attempt] = v
		j.hold(recovered, "no certificate that a ledger has applied is undone", bytes.Equal(v.Digest, x.r.Digest) && v.Verdict == x.r.Verdict, x.entry, x.r, "after", v)
		if x.r.Verdict == commit && x.Got < lost {
			applied = max(applied, x.r.Cycle)
		} else if x.r.Verdict == commit && x.Sent > back {
			reached[x.Node] = max(reached[x.Node], x.r.Cycle)
		}
	}
	for x := range answered[*pb.GetInfoRequest, *pb.GetInfoResponse](j) {
		if x.Got < lost && groupOf(x.Node) != council {
			applied = max(applied, x.r.SettledCycle)
		}
	}
	for _, node := range without(everyNode, groups[council]) {
		j.hold(recovered, "every replica has every commit that a ledger had before the loss", reached[node] >= applied, nodeName(node), reached[node], "of", applied)
	}
	return applied
}

func (j *judge) confirmationsStand(b rebirth, lost, back int64, applied uint64) {
	const rule = "what was confirmed survives, or a gap is stated"
	for _, o := range j.transactions {
		if o.applied() && o.group == b.group && o.result.Version < b.height {
			j.hold(recovered, rule, b.gap || o.result.Version <= b.kept, o.transaction, o.result, "against", b.kept)
		}
	}
	whole, endings := !b.gap || b.group != council, map[identity]*pb.Status{}
	for x := range answered[*pb.GetStatusRequest, *pb.GetStatusResponse](j) {
		for i, s := range x.r.Statuses[:min(len(x.r.Statuses), len(x.q.Identities))] {
			id := identityIn(x.q.Identities[i])
			if x.Got < lost && isFinal(s) && (whole || s.Cycle <= applied) {
				endings[id] = s
			}
			t := j.trades[id]
			if t == nil || t.saved == nil || t.acknowledged > lost || x.Sent <= back || s.State == pb.Status_STATE_UNSPECIFIED {
				continue
			}
			if whole || t.first <= applied {
				j.hold(recovered, rule, s.FirstCycle == t.first, x.entry, id, s, "was saved for", t.first)
			}
			if before := endings[id]; before != nil {
				j.hold(recovered, "an outcome outlasts a recovery", s.State == before.State && s.Cycle == before.Cycle, x.entry, id, s, "after", before)
			}
		}
	}
}
