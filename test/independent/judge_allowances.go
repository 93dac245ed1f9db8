package main

// This file judges the venues' trades from version 4, by the section "Allowances" of spec/mandates.md.
// No answer says which trades drew on an allowance, or when a cycle was netted. So each figure has a least and a most.

import (
	"maps"
	"math"
	"math/bits"
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
)

const maxAllowance = 288

func (j *judge) hasAllowances(cycle uint64) bool { return j.net.protocolVersion(cycle) >= 4 }

// reckonEarnings follows how many limits the disturbed cycles have earned. It needs their credit.
func (j *judge) reckonEarnings() {
	var disturbed uint64
	// sure says that the present run of disturbed cycles began after the first mandate, so that none was counted ahead for nothing.
	sure := true
	for number := uint64(1); number < uint64(len(j.cycles)); number++ {
		c := j.cycles[number]
		c.earned = j.cycles[number-1].earned
		if c.credit.least == 0 {
			c.earned.least = 0
		}
		if c.credit.most == 0 {
			c.earned.most, disturbed = 0, 0
		}
		sure = !c.Disturbed || sure && c.credit.least > 0
		if !c.Disturbed || !j.hasAllowances(number) || c.credit.most == 0 {
			continue
		}
		// A cycle whose cut was overdue counts for those that had opened by then.
		until := number
		for until+1 < uint64(len(j.cycles)) && j.cycles[until+1].Disturbed && reachedBy(j.closed, j.earliestCut(until)) < number {
			until++
		}
		disturbed++
		c.earned.most = min(max(c.earned.most, disturbed+until-number), maxAllowance)
		if sure {
			c.earned.least = min(c.earned.least+1, maxAllowance)
		}
	}
}

// mayHaveDrawn reports whether a trade can have been over at its place, and have been accepted when its cycle was netted.
func (j *judge) mayHaveDrawn(t *trade) bool {
	return t.saved.Venue != "" && t.first < uint64(len(j.cycles)) && j.cycles[t.first].earned.most > 0
}

// grantsAtNetting returns the mandates that can have been in force when a cycle's allowances were dealt.
func (j *judge) grantsAtNetting(id mandateID, cycle uint64) []*grant {
	return j.grantsDuring(id.member, id.venue, j.earliestCut(cycle), j.latestCommit(cycle))
}

// allowance returns what a mandate may draw in all, once so many limits have been earned.
func (g *grant) allowance(earned uint64) *grant { return g.times(min(earned, uint64(g.Allowance))) }

// ceiling returns the most that draws may leave open.
func (g *grant) ceiling() *grant { return g.times(uint64(g.Allowance) + 1) }

func (g *grant) times(n uint64) *grant {
	times := func(limit uint64) uint64 {
		if high, product := bits.Mul64(limit, n); high == 0 {
			return product
		}
		return math.MaxUint64
	}
	return &grant{Mandate: &pb.Mandate{CashLimit: times(g.CashLimit), FaceLimit: times(g.FaceLimit)}}
}

// neverOpen reports whether a trade certainly took no room. One that version 3 queued may have had room until its mandate ended.
func neverOpen(t *trade) bool { return over(t) && len(t.queued) == 0 }

// openAhead returns the least and the most that a trade can have been judged beside.
func (j *judge) openAhead(member string, t *trade, all []*trade) (least, most exposure) {
	for _, other := range all {
		if other == t || neverOpen(other) || other.final.Cycle < t.first || j.before(member, t, other) {
			continue
		}
		most = most.plus(j.exposureOf(member, other))
		if other.opens() < t.first && !over(other) || len(other.queued) == 0 && within(other) && j.before(member, other, t) && !j.mayHaveDrawn(other) {
			least = least.plus(j.exposureOf(member, other))
		}
	}
	return least, most
}

// allowances holds each venue's trade against its parties' limits and allowances.
func (j *judge) allowances() {
	byMandate := map[mandateID][]*trade{}
	for id, t := range j.obligations() {
		if id.venue == "" {
			continue
		}
		if j.hasAllowances(t.first) {
			j.hold(limitsHold, "from version 4 nothing is queued", len(t.queued) == 0, id)
		}
		for _, key := range mandatesOf(t) { // What an earlier version has left open takes room too.
			byMandate[key] = append(byMandate[key], t)
		}
	}
	// These count the parties for which a rejected trade can have been over, and those that can have had no cover for it.
	mayBeOver, mayLack := map[*trade]int{}, map[*trade]int{}
	for id, all := range byMandate {
		byCycle := map[uint64][]*trade{}
		for _, t := range all {
			if !j.hasAllowances(t.first) {
				continue
			}
			byCycle[t.first] = append(byCycle[t.first], t)
			if j.heldToLimit(id, t, all) {
				mayBeOver[t]++
			}
		}
		var drawn draws
		for _, cycle := range slices.Sorted(maps.Keys(byCycle)) {
			open := j.drawIn(id, cycle, all, &drawn)
			for _, t := range byCycle[cycle] {
				if over(t) && !j.covers(id, t, open, drawn.most) {
					mayLack[t]++
				}
			}
		}
	}
	for id, t := range j.obligations() {
		if id.venue != "" && j.hasAllowances(t.first) && over(t) {
			j.hold(judgedOnce, "a trade is rejected as over a limit only if it can have been over one, beside what the cycle before left open", mayBeOver[t] > 0, id, t.saved, t.final)
			j.hold(limitsHold, "a trade is rejected as over a limit only if a party had neither room nor allowance for it, or its mandate has ended",
				mayLack[t] > 0 || j.mayHaveEnded(t, t.firstSent, t.first), id, t.saved, t.final, j.cycles[t.first].earned)
		}
	}
}

// heldToLimit checks a trade that was accepted against one party's mandate. It reports whether the trade can have been over that at its place.
func (j *judge) heldToLimit(id mandateID, t *trade, all []*trade) (mayBeOver bool) {
	own, grants := j.exposureOf(id.member, t), j.liveGrants(id.member, t)
	least, most := j.openAhead(id.member, t, all)
	least, most = least.plus(own), most.plus(own)
	fits := slices.ContainsFunc(grants, func(g *grant) bool { return g.allows(least, own) })
	if within(t) {
		cut := j.cutBeforeCommit(t.first)
		ended := j.rekeyed(t, j.net.configVersionOf(cut+1)) ||
			slices.ContainsFunc(j.partiesGrants(t), func(g *grant) bool { return g.stops() && g.follows(t) && g.answered < j.earliestCut(cut) })
		draws := j.mayHaveDrawn(t) && slices.ContainsFunc(j.grantsAtNetting(id, t.first), func(g *grant) bool { return g != nil && g.Allowance > 0 && g.allows(own, own) })
		j.hold(limitsHold, "a trade that is tried was within each party's limits, or an allowance covers one of its size", fits || draws, id, t.saved, t.final, "had at least", least)
		if !fits {
			j.hold(judgedOnce, "a revocation or a new key ends the allowance, up to the commit that would have drawn on it", !ended, id, t.saved, t.final)
		}
		j.saw(limitsHold, "a trade that met a limit exactly", len(grants) == 1 && (least.cash == grants[0].CashLimit || own.face > 0 && least.face == grants[0].FaceLimit))
	}
	return slices.ContainsFunc(grants, func(g *grant) bool { return !g.allows(most, own) })
}

// draws bounds what one mandate has drawn, up to a cycle.
type draws struct {
	least, most exposure
	cycle       uint64
}

// drawIn adds what a cycle has drawn on a mandate, and checks that. It returns the most that can have been open with all that the cycle accepted.
func (j *judge) drawIn(id mandateID, cycle uint64, all []*trade, drawn *draws) (mayBeOpen exposure) {
	for ; drawn.cycle < cycle; drawn.cycle++ {
		if c := j.cycles[drawn.cycle+1]; c.credit.most == 0 {
			drawn.least, drawn.most = exposure{}, exposure{}
		} else if c.credit.least == 0 {
			drawn.least = exposure{}
		}
	}
	var open, accepted, mayBeAccepted, room exposure
	var grants []*grant
	for _, t := range all {
		if t.first > cycle || t.final.Cycle < cycle || neverOpen(t) {
			continue
		}
		own := j.exposureOf(id.member, t)
		mayBeOpen = mayBeOpen.plus(own)
		if within(t) && (len(t.queued) == 0 || t.opens() < cycle) {
			open = open.plus(own)
		}
		if t.first < cycle {
			continue
		}
		mayBeAccepted = mayBeAccepted.plus(own)
		grants = append(grants, j.liveGrants(id.member, t)...)
		if within(t) {
			accepted = accepted.plus(own)
		}
	}
	for _, g := range grants {
		room = exposure{cash: max(room.cash, g.CashLimit), face: max(room.face, g.FaceLimit)}
	}
	atNetting := j.grantsAtNetting(id, cycle)
	if slices.ContainsFunc(slices.Concat(grants, atNetting), func(g *grant) bool { return g == nil || !g.allows(mayBeOpen, mayBeAccepted) }) {
		drawn.most = drawn.most.plus(mayBeAccepted)
	}
	beyond := exposure{cash: min(accepted.cash, open.cash-min(open.cash, room.cash)), face: min(accepted.face, open.face-min(open.face, room.face))}
	drawn.least = drawn.least.plus(beyond)
	j.saw(limitsHold, "a cycle drew on an allowance", beyond != exposure{})
	j.hold(limitsHold, "all that cycles accept beyond a limit, in all shards, is within what has been earned and within the cap",
		beyond == exposure{} || slices.ContainsFunc(atNetting, func(g *grant) bool {
			return g != nil && g.allowance(j.cycles[cycle].earned.most).allows(drawn.least, beyond) && g.ceiling().allows(open, beyond)
		}), id, "cycle", cycle, "has", open, "against", room, "and has drawn", drawn.least, "of", j.cycles[cycle].earned)
	return mayBeOpen
}

// covers reports whether a party certainly had room or allowance for a trade, beside the most that was open and drawn.
func (j *judge) covers(id mandateID, t *trade, open, drawn exposure) bool {
	own, atNetting := j.exposureOf(id.member, t), j.grantsAtNetting(id, t.first)
	noRoom := func(g *grant) bool { return g == nil || !g.allows(open.plus(own), own) }
	noAllowance := func(g *grant) bool {
		return g == nil || !g.allows(own, own) || !g.ceiling().allows(open.plus(own), own) || !g.allowance(j.cycles[t.first].earned.least).allows(drawn.plus(own), own)
	}
	return !slices.ContainsFunc(slices.Concat(j.liveGrants(id.member, t), atNetting), noRoom) || !slices.ContainsFunc(atNetting, noAllowance)
}

// mostOpen returns how many times its highest limit a member can have had open at any time.
func (j *judge) mostOpen(given []*grant) (times uint64) {
	for number, c := range j.cycles {
		if c.GetDisturbed() && j.hasAllowances(uint64(number)) && slices.ContainsFunc(given, func(g *grant) bool { return g.Allowance > 0 }) {
			times++
		}
	}
	return times + 1
}

// fullAllowance judges trades that are all funded, and of which each fills one mandate.
func (j *judge) fullAllowance(all []course) {
	disturbed := map[uint64]bool{}
	for x := range answered[*pb.GetCycleRequest, *pb.GetCycleResponse](j) {
		if x.r.Disturbed {
			disturbed[x.q.Cycle] = true
		}
	}
	settledFrom := map[uint64]int{}
	for _, c := range all {
		for _, s := range c {
			j.hold(limitsHold, "from version 4 nothing is queued", !isQueued(s), c)
			if s.State == pb.Status_STATE_SETTLED {
				settledFrom[s.FirstCycle]++
			}
		}
	}
	beyond := 0
	for _, count := range settledFrom {
		beyond += count - 1
	}
	j.saw(limitsHold, "a cycle drew on an allowance", beyond > 0)
	j.hold(limitsHold, "no more settles beyond a mandate than a limit for each disturbed cycle", beyond <= len(disturbed), all, disturbed)
}
