package main

// This file judges the venues' trades that wait for room under their mandates, in version 3. No run has an outage that version 2 would notice.

import (
	"maps"
	"math"
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
)

func isQueued(s *pb.Status) bool {
	return s.GetState() == pb.Status_STATE_CARRIED && s.Refusal.GetReason() == "OVER_MANDATE"
}

// findQueues notes in which cycles any feed has each trade as queued. A dated one stays so until a cycle lists it otherwise.
func (j *judge) findQueues() {
	dequeued := map[turn]bool{}
	for x := range answered[*pb.GetOutcomesRequest, *pb.GetOutcomesResponse](j) {
		for _, o := range x.r.Outcomes {
			t := j.listedIn(o)
			if t == nil || t.saved.GetVenue() == "" {
				continue
			}
			if !isQueued(o.Status) {
				dequeued[turn{trade: t, cycle: o.Status.GetCycle()}] = true
				continue
			}
			if t.queued == nil {
				t.queued = map[uint64]bool{}
			}
			t.queued[o.Status.Cycle] = t.queued[o.Status.Cycle] || o.Status.Shortfall != nil
		}
	}
	for _, t := range j.obligations() {
		for cycle := t.first + 1; t.queued != nil && isDated(t.saved) && cycle < t.final.GetCycle() && !dequeued[turn{trade: t, cycle: cycle}]; cycle++ {
			if _, listed := t.queued[cycle]; !listed {
				t.queued[cycle] = t.queued[cycle-1]
			}
		}
	}
}

// opens returns the first cycle that does not queue a trade.
func (t *trade) opens() uint64 { return t.first + uint64(len(t.queued)) }

// mayHaveWaited reports whether a trade can have been judged at a commit, and not at its own place in the log.
func (j *judge) mayHaveWaited(t *trade) bool {
	return len(t.queued) > 0 || j.net.protocolVersion(t.first) == 3 && reachedBy(j.committed, t.firstSent) < t.first-1
}

// grantsAfterWaiting returns the mandates that can have been in force at that commit. A revocation ends the wait, whatever follows it.
func (j *judge) grantsAfterWaiting(member string, t *trade) []*grant {
	if !j.mayHaveWaited(t) {
		return nil
	}
	from := max(t.firstSent, j.earliestCut(t.opens()-1))
	return slices.DeleteFunc(j.grantsDuring(member, t.saved.Venue, from, math.MaxInt64), func(g *grant) bool {
		return !j.live(g, j.net.configVersionOf(t.first)) || reachedBy(j.committed, g.firstSent) >= t.opens()-1 ||
			slices.ContainsFunc(j.grants[mandateID{member: member, venue: g.Venue}][:g.Number-1], func(earlier *grant) bool { return earlier.stops() && earlier.follows(t) })
	})
}

// queues holds every wait for room against the disturbed cycles.
func (j *judge) queues() {
	queuedIn, byMandate := map[uint64][]*trade{}, map[mandateID][]*trade{}
	for id, t := range j.obligations() {
		if id.venue != "" {
			for _, key := range mandatesOf(t) {
				byMandate[key] = append(byMandate[key], t)
			}
		}
		if len(t.queued) == 0 {
			continue
		}
		cycles := slices.Sorted(maps.Keys(t.queued))
		j.hold(limitsHold, "only a venue's trade is queued, from its first cycle on and without a break",
			id.venue != "" && cycles[0] == t.first && cycles[len(cycles)-1] == t.opens()-1 && j.net.protocolVersion(t.first) >= 3, id, cycles)
		for _, cycle := range cycles {
			queuedIn[cycle] = append(queuedIn[cycle], t)
		}
	}
	// sheltered reports whether a trade's first cycle can have queued it whatever had made it over, for credit or a queue of either party.
	lingers := map[uint64]bool{}
	sheltered := func(t *trade) bool {
		return j.cycles[t.first].credit.most > 0 || lingers[t.first] && slices.ContainsFunc(queuedIn[t.first-1], func(other *trade) bool {
			own, theirs := mandatesOf(t), mandatesOf(other)
			return slices.Contains(own[:], theirs[0]) || slices.Contains(own[:], theirs[1])
		})
	}
	var lastDisturbed, patience uint64
	for number := uint64(1); number < uint64(len(j.cycles)); number++ {
		c := j.cycles[number]
		j.hold(limitsHold, "from version 3 a late cycle is disturbed", c.Disturbed || !c.Late || j.net.protocolVersion(number) < 3, "cycle", number)
		if j.cycles[number-1].credit.most == 0 && len(queuedIn[number-1]) == 0 {
			patience = 0
		}
		if c.Disturbed {
			lastDisturbed = number
			patience = max(patience, c.credit.most)
		}
		lingers[number] = number <= lastDisturbed+16*patience
		for _, t := range queuedIn[number] {
			for _, later := range queuedIn[number-1] {
				if !t.queued[number] && j.goesAhead(t, later) {
					j.hold(limitsHold, oldestFirst, later.opens() > number || !within(later), later.saved, "passed", t.saved, "in cycle", number)
				}
			}
			if t.first == number {
				borrowed := j.mayLend(number) && (t.queued[number] || j.heldBy(t, number) != 0 || j.net.dayOf(number) < t.saved.SettlementDate)
				j.hold(limitsHold, "a trade is queued only after an outage", sheltered(t) || borrowed || j.displaced(t, byMandate, sheltered), t.saved, "cycle", number)
			}
		}
	}
}

func mandatesOf(t *trade) [2]mandateID {
	return [...]mandateID{{member: t.saved.Buyer, venue: t.saved.Venue}, {member: t.saved.Seller, venue: t.saved.Venue}}
}

// mayLend reports whether a cycle can have been cut by the commit before its own.
func (j *judge) mayLend(number uint64) bool {
	return reachedBy(j.committed, j.earliestCut(number)) < number-1
}

// displaced reports whether a new trade can have been over only because an outage had left others open, or let later cycles' in first.
// It must fit beside all else that earlier cycles left open, and those others must be enough to take one of its parties over.
func (j *judge) displaced(t *trade, byMandate map[mandateID][]*trade, sheltered func(*trade) bool) (displaced bool) {
	for _, id := range mandatesOf(t) {
		own, crowded := j.exposureOf(id.member, t), false
		least, most := own, own
		for _, other := range byMandate[id] {
			earlier := other.first < t.first
			later := other.first > t.first && j.mayLend(t.first) && other.firstSent < j.latestCommit(t.first-1)
			if other == t || other.final.Cycle < t.first || other.first > t.first && !later {
				continue
			}
			most = most.plus(j.exposureOf(id.member, other))
			switch {
			case later && len(other.queued) == 0 && !over(other), earlier && other.opens() < t.first && (len(other.queued) > 0 || sheltered(other)):
				crowded = true
			case earlier && len(other.queued) == 0:
				least = least.plus(j.exposureOf(id.member, other))
			}
		}
		fits := false
		for _, g := range j.grantsDuring(id.member, id.venue, t.firstSent, max(t.acknowledged, j.latestCommit(t.first-1))) {
			fits = fits || g != nil && g.allows(least, own)
			displaced = displaced || g != nil && crowded && !g.allows(most, own)
		}
		if !fits {
			return false
		}
	}
	return displaced
}

const oldestFirst = "a queue gives room to the oldest that fits"

// goesAhead reports whether one queued trade is judged before another in every cycle, and fits wherever that does.
func (j *judge) goesAhead(t, other *trade) bool {
	a, b := t.saved, other.saved
	return t.first == other.first && a.Venue == b.Venue && a.Buyer == b.Buyer && a.Seller == b.Seller && !isDated(a) && !isDated(b) &&
		a.Cash <= b.Cash && j.exposureOf(a.Seller, t).face <= j.exposureOf(a.Seller, other).face && (j.before(a.Buyer, t, other) || j.before(a.Seller, t, other))
}

// A course is what each cycle has done with a trade.
type course map[uint64]*pb.Status

// venuesTrades returns those of dusk, in order of position.
func (j *judge) venuesTrades() (all []course) {
	byID := map[string]course{}
	for x := range answered[*pb.GetOutcomesRequest, *pb.GetOutcomesResponse](j) {
		for _, outcome := range x.r.Outcomes {
			o := outcome.Obligation
			if !j.atRest(x.entry) || x.Node != 0 || x.q.Pass.GetMember() != bank || o.Venue == "" {
				continue
			}
			if byID[o.TradeId] == nil {
				byID[o.TradeId] = course{}
				all = append(all, byID[o.TradeId])
			}
			byID[o.TradeId][outcome.Status.Cycle] = outcome.Status
		}
	}
	return all
}

// fullMandate judges trades that are all funded, and of which each fills one mandate. A dated one may also wait for its turn.
func (j *judge) fullMandate(all []course) {
	settledIn, newest := map[uint64]int{}, uint64(0)
	for _, c := range all {
		for number, s := range c {
			if newest = max(newest, s.FirstCycle); s.State == pb.Status_STATE_SETTLED {
				settledIn[number]++
				j.hold(limitsHold, "no cycle settles more than a mandate allows", settledIn[number] == 1, "cycle", number, all)
			}
		}
	}
	for i, c := range all {
		for number, s := range c {
			if !isQueued(s) || s.LastDay != 0 {
				continue
			}
			if number >= newest { // Or a later cycle's trade may have the room.
				j.hold(limitsHold, "a queue gets all the room that there is", settledIn[number] > 0, "cycle", number, all)
			}
			for _, later := range all[i+1:] {
				if isQueued(later[number-1]) {
					j.hold(limitsHold, oldestFirst, later[number].GetState() != pb.Status_STATE_SETTLED, "cycle", number, all)
				}
			}
		}
	}
}
