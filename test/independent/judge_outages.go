package main

// This file holds disturbed cycles and aborts against the faults that were dealt, by the section "Outages" of spec/outages.md.
//
// A busy host delays a signal, and stalls nodes that have no fault. So only a simulated run knows when the service was away.

import (
	"maps"
	"slices"
	"sort"
	"strings"

	pb "korvane.example/korvane/api/korvane/v1"
)

const (
	second = 1e6
	// pulseSlack is for a pulse that is on its way.
	pulseSlack = 0.1 * second
	// calmAfter is how long the service may still be away once every node has said that it is ready.
	calmAfter = 2 * second
)

// earliestCut returns a time before which the log cannot have had a cycle's cut.
func (j *judge) earliestCut(cycle uint64) int64 {
	return j.net.cutoff(cycle) - clockSlack - j.slew.Microseconds()
}

// latestCommit returns a time by which the log had a cycle's commit.
func (j *judge) latestCommit(cycle uint64) int64 {
	if i := sort.Search(len(j.committed), func(i int) bool { return j.committed[i].value >= cycle }); i < len(j.committed) {
		return j.committed[i].at
	}
	return j.entries[len(j.entries)-1].Got
}

// cutBeforeCommit returns the last cycle whose cut certainly came before another's commit.
func (j *judge) cutBeforeCommit(cycle uint64) uint64 {
	cut := cycle
	for cut+1 < uint64(len(j.cycles)) && j.proposedAfter(cycle, cut+1) {
		cut++
	}
	return cut
}

// A spell is a length of time.
type spell struct{ from, to int64 }

func (s spell) overlap(from, to int64) int64 { return max(0, min(s.to, to)-max(s.from, from)) }

func (j *judge) simulated() bool {
	return strings.Contains(j.notesOf(noteGenesis)[0].Text, "-faults simulated")
}

// founded returns a time by which the authorities have had everybody's first pulses. Nobody misses the service before those.
func (j *judge) founded() int64 { return j.notesOf(noteGenesis)[0].Got + calmAfter }

// outages returns the spells of over a second in which kills, pauses and partitions left no authority a quorum of every group.
func (j *judge) outages() (spells []spell) {
	// doubled are the seats that may have a second process.
	down, doubled, sides := map[int]string{}, map[int]bool{}, [][]int{everyNode}
	works := func(side []int) bool {
		return !slices.ContainsFunc(groups[:], func(group []int) bool {
			there := slices.DeleteFunc(slices.Clone(group), func(node int) bool { return !doubled[node] && (down[node] != "" || !slices.Contains(side, node)) })
			return 3*len(there) <= 2*len(group)
		})
	}
	var since int64
	for _, e := range j.entries {
		switch {
		case e.Kind == noteEpisode:
			clear(doubled)
		case e.Kind != noteFault:
			continue
		case e.Text == "partition":
			sides = [][]int{e.Nodes, without(everyNode, e.Nodes)}
		case e.Text == "heal":
			sides = [][]int{everyNode}
		}
		for _, node := range e.Nodes {
			switch e.Text {
			case "kill", "wipe":
				down[node] = "start"
			case "pause":
				down[node] = "resume"
			case "replace", "corrupt":
				doubled[node] = true
			case "start", down[node]:
				delete(down, node)
			}
		}
		switch away := !slices.ContainsFunc(sides, works); {
		case away && since == 0:
			since = e.Got
		case !away && since != 0:
			if e.Got-since > second+pulseSlack && since > j.founded() {
				spells = append(spells, spell{from: since, to: e.Got})
			}
			since = 0
		}
	}
	return spells
}

// troubles returns the spells outside which the service was there. One lasts from a fault until all nodes are ready after its episode, and thin lines have cleared.
func (j *judge) troubles() []spell {
	spells := []spell{{to: j.founded()}}
	for _, p := range j.pauses {
		spells = append(spells, spell{from: j.earliestCut(p.from), to: j.latestCommit(p.from) + calmAfter})
	}
	for _, backlog := range j.notesOf(noteBacklog) {
		spells = append(spells, spell{from: backlog.Got, to: backlog.Sent + calmAfter})
	}
	unready, begins := map[int]bool{}, true
	for _, e := range j.entries {
		begins = begins || e.Kind == noteEpisode
		if e.Kind == noteFault {
			if begins {
				spells, begins = append(spells, spell{from: e.Got}), false
			}
			for _, node := range everyNode {
				unready[node] = true
			}
		}
		if len(unready) > 0 {
			spells[len(spells)-1].to = e.Got + calmAfter
		}
		if info, _ := e.response.(*pb.GetInfoResponse); info.GetReady() && len(info.Hears) >= len(groups[council]) && len(info.UnservedShards) == 0 {
			delete(unready, e.Node)
		}
	}
	return spells
}

// disturbances holds what is said of each cycle against the faults.
func (j *judge) disturbances() {
	if !j.simulated() {
		return
	}
	cycles := map[uint64]*pb.GetCycleResponse{}
	for x := range answered[*pb.GetCycleRequest, *pb.GetCycleResponse](j) {
		if x.r.State == pb.GetCycleResponse_STATE_COMMITTED && j.net.protocolVersion(x.q.Cycle) >= 3 {
			cycles[x.q.Cycle] = x.r
		}
	}
	outages, troubles := j.outages(), j.troubles()
	for _, number := range slices.Sorted(maps.Keys(cycles)) {
		opened := j.net.cutoff(number - 1)
		for _, s := range outages {
			if noticed := (spell{from: s.from + second/2 + pulseSlack, to: s.to - pulseSlack}); noticed.overlap(opened, j.net.cutoff(number)) > 0 {
				j.hold(limitsHold, "a cycle in which a group had no quorum for a second is disturbed", cycles[number].Disturbed, "cycle", number, "opened at", opened, s)
			}
		}
		// A cut may be held for what a fault took from its cycle, or from earlier tries. After a second, that disturbs the cycle whose time it is, and so its own.
		calmSince := opened
		firstTry := func(held uint64) int64 { return j.net.cutoff(held - min(held, j.net.configVersionOf(held).carry+1)) }
		if held := reachedBy(j.closed, opened) + 1; held < number-1 || reachedBy(j.closed, opened+second-pulseSlack) < number-1 {
			calmSince = firstTry(held)
		} else if reachedBy(j.closed, j.net.cutoff(number)+second-pulseSlack) < number {
			calmSince = firstTry(number)
		}
		if j.timely(number) && !slices.ContainsFunc(troubles, func(s spell) bool { return s.overlap(calmSince, j.latestCommit(number)) > 0 }) {
			j.hold(limitsHold, "a timely cycle with no fault or halt is not disturbed", !cycles[number].Disturbed, "cycle", number, "opened at", opened, troubles)
		}
	}
}

// timeToFund checks that each outage has put off, by its own length, the rejection of every obligation whose tries it touched.
func (j *judge) timeToFund() {
	if !j.simulated() {
		return
	}
	outages := j.outages()
	for id, t := range j.obligations() {
		if t.final.State != pb.Status_STATE_REJECTED || struck(t.final) || isDated(t.saved) || j.endsTerm(t, t.final.Cycle) || j.net.protocolVersion(t.first) < 3 {
			continue
		}
		due := j.net.cutoff(t.first + j.net.configVersionOf(t.final.Cycle).carry)
		var lost int64
		for _, s := range outages {
			lost += s.overlap(t.acknowledged, due)
		}
		if lost > second/2+pulseSlack {
			j.hold(excludedFairly, "an outage takes none of the time to fund", j.latestCommit(t.final.Cycle) >= due+lost, id, t.final, "was due at", due, "and lost", lost)
		}
	}
}

// aborts looks for the cause of each abort that is not a ledger's.
func (j *judge) aborts() {
	for number := uint64(1); number < uint64(len(j.cycles)); number++ {
		c, causes := j.cycles[number], map[string]int{}
		for i, a := range c.Attempts {
			if causes[a.Cause]++; a.Cause == "late" {
				late := c.Late || !j.timely(number) && j.spared(1, number) >= slowRun
				first := i == 0 || slices.Contains([]string{"deadline", "outage", "mandate"}, c.Attempts[i-1].Cause) // Those begin the attempts again.
				j.hold(threeAttempts, "only the first attempt of a late cycle is aborted for that", first && causes["late"] == 1 && late, "cycle", number, "attempt", i+1)
			}
		}
		if causes["outage"]+causes["mandate"] == 0 {
			continue
		}
		stopped, oldest, anyVenue := 0, number, false
		for id, t := range j.obligations() {
			if id.venue != "" && t.final.Cycle == number && struck(t.final) && (j.mayHaveWaited(t) || j.mayHaveDrawn(t)) && j.mayHaveEnded(t, j.earliestCut(number), number) {
				stopped++
			}
			if t.final.Cycle >= number && !isDated(t.saved) {
				oldest = min(oldest, t.first)
			}
			anyVenue = anyVenue || id.venue != "" && t.first <= number && number <= t.final.Cycle
		}
		if causes["mandate"] > 0 && j.simulated() {
			j.hold(threeAttempts, "each abort for a mandate stops a trade that waited or drew on an allowance, and whose mandate ended after the cut", causes["mandate"] <= stopped, "cycle", number, causes, "for", stopped)
		}
		if causes["outage"] > 0 {
			// A cycle waits for funding once, and turns out to be disturbed once. If it becomes late meanwhile, it may have to begin that wait again.
			// No later cycle is an excuse, since a claim that covers one before this commit covers this one too.
			// From version 4 no run lacks places, so an earlier cycle's outage is an excuse only for what was saved before the switch.
			allowed := 0
			if j.net.protocolVersion(oldest) >= 4 {
				oldest = number
			}
			if slices.ContainsFunc(j.cycles[oldest:number+1], (*cycleFacts).GetDisturbed) {
				allowed++
			}
			if c.Disturbed && anyVenue {
				allowed++
			}
			if c.Disturbed && !j.timely(number) {
				allowed++
			}
			j.hold(threeAttempts, "a cycle aborts for an outage once if it owes time to fund, and once if it is disturbed", causes["outage"] <= allowed, "cycle", number, causes)
		}
	}
}
