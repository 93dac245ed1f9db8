package main

import (
	"bytes"
	"slices"
	"sort"

	pb "korvane.example/korvane/api/korvane/v1"
)

// A mark says that by some time a number had been reached.
type mark struct {
	at    int64
	value uint64
}

// reachedBy returns the last value before a time, of marks that rise in both.
func reachedBy(marks []mark, at int64) uint64 {
	if i := sort.Search(len(marks), func(i int) bool { return marks[i].at >= at }); i > 0 {
		return marks[i-1].value
	}
	return 0
}

func raise(marks []mark, at int64, value uint64) []mark {
	if len(marks) > 0 && value <= marks[len(marks)-1].value {
		return marks
	}
	return append(marks, mark{at, value})
}

// history takes the network from its genesis through every handover and amendment that any node has shown.
func (j *judge) history() {
	var err error
	for x := range answered[*pb.GetHandoversRequest, *pb.GetHandoversResponse](j) {
		for _, h := range x.r.Handovers {
			d := &dec{rest: h}
			j.net, err = j.net.handedOver(d)
			j.hold(seatsByAmendment, "a handover holds, with consent, and is the only one to its epoch", err == nil && d.whole(), x.entry, err)
		}
	}
	for x := range answered[*pb.GetAmendmentsRequest, *pb.GetAmendmentsResponse](j) {
		for i, a := range x.r.Amendments {
			if int(x.q.After)+i < int(x.q.Accumulated) && len(a.Path) > 0 {
				continue // Its seal does not matter, and amendmentPaths holds it against the others.
			}
			j.net, err = j.net.amended(a)
			j.hold(fiveOperators, "an amendment has five approvals and a seal, can be carried out, and is the only one to its configuration version", err == nil, x.entry, err)
		}
	}
	for x := range answered[*pb.GetInfoRequest, *pb.GetInfoResponse](j) {
		j.closed, j.committed = raise(j.closed, x.Got, x.r.ClosedCycle), raise(j.committed, x.Got, x.r.SettledCycle)
		if b := (pause{x.r.SettledCycle + 2, x.r.ClosedCycle}); b.from < b.to && !slices.Contains(j.backlogs, b) {
			j.backlogs = append(j.backlogs, b)
		}
	}
	j.pauses = j.halts()
}

// newest returns the latest configuration version that can have been enacted by a time.
func (j *judge) newest(at int64) *configVersion { return j.net.configVersionOf(j.net.open(at)) }

// inForce returns the configuration versions under which the council may have ordered something that was
// first sent at one time and answered at another.
func (j *judge) inForce(sent, got int64) []*configVersion {
	return j.between(j.net.configVersionOf(reachedBy(j.closed, sent)+1).number, got)
}

// between returns the configuration versions from a number to the latest that can have been enacted by a time.
func (j *judge) between(least int, got int64) []*configVersion {
	most := j.newest(got).number
	return j.net.configVersions[min(least, most) : most+1]
}

// configVersionsShown holds what nodes say of configuration versions and epochs against the history.
func (j *judge) configVersionsShown() {
	var enacted [][]byte
	for _, ed := range j.net.configVersions {
		for _, c := range ed.motion.changes {
			j.saw(fiveOperators, "enacted: "+changeKinds[c.kind].name, true)
			if len(c.heirs()) > 0 {
				enacted = append(enacted, c.encode())
			}
			if c.kind == replaceNode {
				j.saw(seatsByAmendment, "an authority replaced", groupOf(int(c.number)) == council)
				j.saw(seatsByAmendment, "a replica replaced", groupOf(int(c.number)) != council)
			}
		}
	}
	for i, r := range j.net.rosters[1:] {
		if r.change.recoversCouncil() && len(j.notesOf(noteLost)) > 0 {
			enacted = slices.Insert(enacted, min(i, len(enacted)), []byte(r.change.encode()))
		}
		j.hold(seatsByAmendment, "handovers are the replacements that were enacted, in order", i < len(enacted) && bytes.Equal(r.change.encode(), enacted[i]), "epoch", i+1)
	}
	for x := range answered[*pb.GetAmendmentsRequest, *pb.GetAmendmentsResponse](j) {
		j.hold(fiveOperators, "no configuration version is reached before its cut-off, or without an amendment", j.quiet == 0 || int(x.r.Edition) <= j.newest(x.Got).number, x.entry, x.r.Edition)
		if j.atRest(x.entry) {
			j.hold(fiveOperators, "in the end every authority has every amendment", int(x.r.Edition) == j.net.latest().number && (x.q.After >= x.r.Edition || len(x.r.Amendments) > 0), x.entry, x.r.Edition)
		}
	}
	for x := range answered[*pb.GetHandoversRequest, *pb.GetHandoversResponse](j) {
		if j.atRest(x.entry) {
			j.hold(followsHandovers, "in the end every node has a handover for every replacement, and says so in its header",
				int(x.q.After)+len(x.r.Handovers) == len(enacted) && x.Epoch == len(enacted), x.entry, len(x.r.Handovers), x.Epoch, "of", len(enacted))
		}
	}
	for _, e := range j.notesOf(noteRetired) {
		j.hold(retiredKeys, "a retired process stops", e.Text == "", e, e.Text)
	}
	for _, e := range j.notesOf(noteFreshSDK) {
		j.hold(sdkConfigVersions, "a client that has only the genesis finds a new member's obligation", slices.Contains([]string{"pending", "carried", "settled", "rejected"}, e.Text), e.Text)
	}
}

// motions holds each motion's fate against the approvals that were sent for it.
func (j *judge) motions() {
	j.versionSwitch()
	type votes struct {
		motion
		sent, counted map[int]bool
		fifthCounted  int64
	}
	all := map[hash]*votes{}
	for x := range sent[*pb.CastBallotRequest, *pb.CastBallotResponse](j) {
		d := dec{rest: x.q.Ballot}
		m, authority, signature := d.motion(), d.byte(), d.raw(64)
		digest := j.net.motionDigest(m)
		if all[digest] == nil {
			all[digest] = &votes{motion: m, sent: map[int]bool{}, counted: map[int]bool{}}
		}
		v, counted := all[digest], x.r != nil && x.r.Refusal == nil
		if !slices.ContainsFunc(j.between(int(x.q.Pass.GetEdition()), x.Got), func(ed *configVersion) bool { return j.net.verify(ed.keys[operatorName(authority)], digest, signature) }) {
			j.hold(fiveOperators, "an approval by another's key, or a replaced one, is refused", !counted, x.entry, m.note, authority)
			continue
		}
		if v.sent[authority] = true; counted {
			if v.counted[authority] = true; len(v.counted) == 5 && v.fifthCounted == 0 {
				v.fifthCounted = x.Got
			}
		}
	}
	cuts := j.knownCuts()
	for digest, v := range all {
		ed := j.net.enacting(digest)
		_, impossible := j.net.after(j.net.latest(), v.motion, j.net.latest().since+1)
		switch {
		case len(v.sent) < 5:
			j.hold(fiveOperators, "four approvals do nothing", ed == nil, v.note)
		case ed == nil && impossible != nil:
			j.saw(fiveOperators, "five approvals of what cannot be carried out did nothing", true)
		case ed == nil && j.beyondBudget():
		case v.switches(): // It also waits until every node is ready.
		case v.fifthCounted != 0:
			first := ed != nil
			for cycle := j.net.open(v.fifthCounted); first && cycle < ed.since-1; cycle++ {
				first = !cuts[cycle]
			}
			j.hold(fiveOperators, "a motion is enacted by the first cut after its fifth approval", first, v.note)
		}
	}
	for x := range answered[*pb.GetMotionsRequest, *pb.GetMotionsResponse](j) {
		for _, motionStatus := range x.r.Dockets {
			m := (&dec{rest: motionStatus.Motion}).motion()
			digest := j.net.motionDigest(m)
			v, ed := all[digest], j.net.enacting(digest)
			right := v != nil && !slices.ContainsFunc(groups[council], func(i int) bool { return motionStatus.Approvers>>i&1 == 1 && !v.sent[i] })
			switch motionStatus.State {
			case pb.Docket_STATE_ENACTED:
				right = right && ed != nil && ed.since == motionStatus.Cycle+1
			case pb.Docket_STATE_LAPSED:
				right = right && ed == nil && len(v.counted) < 5 && j.net.cutoff(motionStatus.Cycle) >= m.lapses*1000
				j.saw(fiveOperators, "a motion status that had lapsed", true)
			case pb.Docket_STATE_VOID:
				right = right && ed == nil
			default:
				right = right && !(j.atRest(x.entry) && (ed != nil || m.lapses*1000 < j.net.cutoff(reachedBy(j.closed, j.quiet))-2*1300*j.net.CycleMS))
			}
			j.hold(fiveOperators, "a motion status has only approvals that were given, and the motion's true fate", right, x.entry, m.note, motionStatus.Approvers, motionStatus.State, motionStatus.Cycle)
		}
	}
}

// A pause says that no cycle from one on was attempted before the cut of another, as from a halt to its end.
type pause struct{ from, to uint64 }

func (j *judge) halts() (pauses []pause) {
	for i, ed := range j.net.configVersions[1:] {
		if was := j.net.configVersions[i].halted; ed.halted && !was {
			pauses = append(pauses, pause{ed.since - 1, 1 << 32})
		} else if was && !ed.halted {
			pauses[len(pauses)-1].to = ed.since - 1
		}
	}
	return pauses
}

// proposedAfter reports whether every attempt at a cycle certainly came after a cut: because it is no older, because
// a halt held it, or because an authority had made that cut and was still short of the cycle before.
func (j *judge) proposedAfter(cycle, cut uint64) bool {
	return cycle >= cut || slices.ContainsFunc(j.pauses, func(p pause) bool { return p.from <= cycle && cut <= p.to }) ||
		slices.ContainsFunc(j.backlogs, func(b pause) bool { return b.from <= cycle && cut <= b.to })
}

func (j *judge) duringHalts() {
	for _, p := range j.pauses {
		resumed := j.net.cutoff(p.to)
		for x := range answered[*pb.GetCycleRequest, *pb.GetCycleResponse](j) {
			if x.q.Cycle >= p.from && x.Got < resumed && x.r.State != pb.GetCycleResponse_STATE_OPEN {
				j.hold(haltsHold, "a cycle that closes in a halt has no attempt before its end", len(x.r.Attempts) == 0, x.entry, "cycle", x.q.Cycle, p)
			}
		}
		j.hold(haltsHold, "no node has settled a halted cycle before the halt's end", reachedBy(j.committed, resumed) < p.from, p)
	}
}

// barredRows holds the answer to each ledger transaction and request against the configuration versions that it can have met.
func (j *judge) barredRows() {
	for _, known := range []map[hash]*outcome{j.transactions, j.requests} {
		for digest, o := range known {
			configVersions := j.inForce(o.firstSent, o.answered)
			bar := func(ed *configVersion) string { return ed.barsRequest(o.request) }
			if o.transaction != nil {
				// A ledger takes an amendment before the commit of the cycle whose cut enacted it.
				configVersions = j.between(j.net.configVersionOf(j.cycleAt(o.group, max(1, o.result.Version)-1)+1).number, o.answered)
				bar = func(ed *configVersion) string { return ed.barsTransaction(o.transaction) }
			}
			if o.reason() == "ID_REUSED" {
				continue
			}
			j.hold(replacedKeys, "a ledger transaction or request is answered only on a key that was good", slices.ContainsFunc(configVersions, func(ed *configVersion) bool {
				return slices.ContainsFunc(o.signatures, func(s []byte) bool { return j.net.verify(j.net.key(ed, o.signer, o.group), digest, s) })
			}), o.usedID, o.result)
			j.hold(ownConfigVersion, "a ledger transaction or request is barred if, and only if, its configuration version says so", slices.ContainsFunc(configVersions, func(ed *configVersion) bool {
				return bar(ed) == o.reason() || bar(ed) == "" && !isBar(o.reason())
			}), o.transaction, o.request, o.result)
			j.saw(ownConfigVersion, "a ledger transaction refused as "+o.reason(), isBar(o.reason()) && o.transaction != nil)
			j.saw(ownConfigVersion, "a request refused as "+o.reason(), isBar(o.reason()) && o.transaction == nil)
		}
	}
}

// knownCuts returns the cycles that are known to have been the last of a cut, which may close several that are overdue.
func (j *judge) knownCuts() map[uint64]bool {
	cuts := map[uint64]bool{}
	for x := range answered[*pb.GetInfoRequest, *pb.GetInfoResponse](j) {
		cuts[x.r.ClosedCycle] = true
	}
	for _, t := range j.trades {
		cuts[max(1, t.first)-1] = true
	}
	return cuts
}
