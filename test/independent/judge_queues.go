package main

// This file judges the venues' trades that wait for room under their mandates, from version 3. No run has an outage that version 2 would notice.

import (
	"cmp"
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
	j.hasQueue = map[uint64]bool{}
	dequeued := map[turn]bool{}
	for x := range answered[*pb.GetOutcomesRequest, *pb.GetOutcomesResponse](j) {
		for _, o := range x.r.Outcomes {
			t := j.obligation(identityOf(cmp.Or(o.Obligation, new(pb.Obligation))), o.PartOf.GetPart())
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
			j.hasQueue[o.Status.Cycle] = true
			t.queued[o.Status.Cycle] = t.queued[o.Status.Cycle] || o.Status.Shortfall != nil
		}
	}
	for _, t := range j.obligations() {
		for cycle := t.first + 1; t.queued != nil && isDated(t.saved) && cycle < t.final.GetCycle() && !dequeued[turn{trade: t, cycle: cycle}]; cycle++ {
			if _, listed := t.queued[cycle]; !listed {
				j.hasQueue[cycle] = true
				t.queued[cycle] = t.queued[cycle-1]
			}
		}
	}
}

// besideQueues counts the timely cycles, from one up to another, that may have spared a trade which relies on a queued one.
func (j *judge) besideQueues(first, last uint64) (count uint64) {
	for number := first; number <= last && number < uint64(len(j.cycles)); number++ {
		if j.hasQueue[number] && !j.cycles[number].Late {
			count++
		}
	}
	return count
}

// opens returns the first cycle that does not queue a trade.
func (t *trade) opens() uint64 { return t.first + uint64(len(t.queued)) }

// mayHaveWaited reports whether a trade can have been judged at a commit, and not at its own place in the log.
func (j *judge) mayHaveWaited(t *trade) bool {
	return len(t.queued) > 0 || j.net.protocolVersion(t.first) >= 3 && reachedBy(j.committed, t.firstSent) < t.first-1
}

// grantsAfterWaiting returns the mandates that can have been in force at that commit.
func (j *judge) grantsAfterWaiting(member string, t *trade) []*grant {
	if !j.mayHaveWaited(t) {
		return nil
	}
	from := max(t.firstSent, j.net.cutoff(t.opens()-1)-clockSlack-j.slew.Microseconds())
	return slices.DeleteFunc(j.grantsDuring(member, t.saved.Venue, from, math.MaxInt64), func(g *grant) bool {
		return !j.live(g, j.net.configVersionOf(t.first)) || reachedBy(j.committed, g.firstSent) >= t.opens()-1
	})
}

// queues holds every wait for room against the disturbed cycles, and against revocations.
func (j *judge) queues() {
	queuedIn := map[uint64][]*trade{}
	var everQueued []*trade
	for id, t := range j.obligations() {
		if len(t.queued) == 0 {
			continue
		}
		cycles := slices.Sorted(maps.Keys(t.queued))
		j.hold(limitsHold, "only a venue's trade is queued, from its first cycle on and without a break",
			id.venue != "" && cycles[0] == t.first && cycles[len(cycles)-1] == t.opens()-1 && j.net.protocolVersion(t.first) >= 3, id, cycles)
		everQueued = append(everQueued, t)
		for _, cycle := range cycles {
			queuedIn[cycle] = append(queuedIn[cycle], t)
		}
		for _, member := range []string{id.buyer, id.seller} {
			revoked := slices.ContainsFunc(j.grants[mandateID{member: member, venue: id.venue}], func(g *grant) bool {
				return g.Revoke && g.firstSent > t.acknowledged && g.answered < j.net.cutoff(t.opens())-clockSlack-j.slew.Microseconds()
			})
			j.hold(judgedOnce, "a revocation rejects what is queued", !revoked || !within(t), id, member, t.final)
		}
	}
	var lastDisturbed, credit, patience uint64
	for number := uint64(1); number < uint64(len(j.cycles)); number++ {
		c, least := j.cycles[number], 2*(j.net.configVersionOf(number).carry+1)
		j.hold(limitsHold, "from version 3 a late cycle is disturbed", c.Disturbed || !c.Late || j.net.protocolVersion(number) < 3, "cycle", number)
		if credit == 0 && len(queuedIn[number-1]) == 0 {
			patience = 0
		}
		if c.Disturbed {
			lastDisturbed = number
			credit = max(credit, least) + 2
			patience = max(patience, credit)
		} else if credit > 0 {
			credit--
		}
		for _, t := range queuedIn[number] {
			sharesParty := func(other *trade) bool {
				parties := []string{other.saved.Buyer, other.saved.Seller}
				return other.saved.Venue == t.saved.Venue && (slices.Contains(parties, t.saved.Buyer) || slices.Contains(parties, t.saved.Seller))
			}
			behindQueue := number <= lastDisturbed+16*patience && slices.ContainsFunc(queuedIn[number-1], sharesParty) || slices.ContainsFunc(everQueued, func(other *trade) bool {
				return other.opens() < number && (other.final == nil || other.final.Cycle >= number) && sharesParty(other)
			})
			borrowed := reachedBy(j.committed, j.net.cutoff(number)-clockSlack-j.slew.Microseconds()) < number-1 && (t.queued[number] || j.heldBy(t, number) != 0)
			j.hold(limitsHold, "a trade is queued only after an outage", t.first < number || credit > 0 || behindQueue || borrowed, t.saved, "cycle", number)
		}
	}
}
