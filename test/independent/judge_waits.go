package main

// This file judges how a wait for room ends, and what a queue spares, by the section "Queues" of spec/mandates.md.

import (
	"math"
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
)

// A credit bounds that of a cycle. The two differ only if the first mandate raced a disturbed cycle.
type credit struct{ least, most uint64 }

// reckonCredit follows the credit through the disturbed cycles.
func (j *judge) reckonCredit() {
	offered, taken := int64(math.MaxInt64), int64(math.MaxInt64)
	for _, given := range j.grants {
		offered, taken = min(offered, given[0].firstSent), min(taken, given[0].answered)
	}
	for number := uint64(1); number < uint64(len(j.cycles)); number++ {
		c, before := j.cycles[number], j.cycles[number-1].credit
		next := func(credit uint64, anyMandate bool) uint64 {
			if c.Disturbed && anyMandate {
				return max(credit, 2*(j.net.configVersionOf(number).carry+1)) + 2
			}
			return credit - min(credit, 1)
		}
		c.credit = credit{least: next(before.least, taken < j.earliestCut(number)), most: next(before.most, offered < j.latestCommit(number))}
	}
}

func (j *judge) partiesGrants(t *trade) []*grant {
	return slices.Concat(j.grants[mandateID{member: t.saved.Buyer, venue: t.saved.Venue}], j.grants[mandateID{member: t.saved.Seller, venue: t.saved.Venue}])
}

// stops reports whether a mandate ends the waits of the trades before it.
func (g *grant) stops() bool { return g.CashLimit == 0 && g.FaceLimit == 0 }

// follows reports whether the log certainly has a mandate after a trade.
func (g *grant) follows(t *trade) bool { return g.firstSent >= t.acknowledged }

// rekeyed reports whether a party's key has been replaced since a trade was saved.
func (j *judge) rekeyed(t *trade, by *configVersion) bool {
	then := j.net.configVersionOf(t.first)
	return by.number > then.number && slices.ContainsFunc([]string{t.saved.Buyer, t.saved.Seller}, func(party string) bool { return !slices.Equal(then.keys[party], by.keys[party]) })
}

// mayHaveEnded reports whether a party's mandate can have ended after a time, and before a cycle's commit.
func (j *judge) mayHaveEnded(t *trade, after int64, cycle uint64) bool {
	by := j.latestCommit(cycle)
	return j.rekeyed(t, j.newest(by)) || slices.ContainsFunc(j.partiesGrants(t), func(g *grant) bool { return g.stops() && g.answered > after && g.firstSent < by })
}

// mayHaveLostALoan reports whether a trade that its first cycle rejected can have had lent room until then.
func (j *judge) mayHaveLostALoan(t *trade) bool {
	return j.mayHaveWaited(t) && j.mayLend(t.first) && (j.mayHaveEnded(t, t.firstSent, t.first) || j.overByItself(t))
}

// waitsForRoom checks that no trade is rejected while it has a right to wait, and that none outlasts its mandate in a queue.
func (j *judge) waitsForRoom() {
	for id, t := range j.obligations() {
		if id.venue == "" || j.net.protocolVersion(t.first) != 3 {
			continue
		}
		if number := t.final.Cycle; over(t) && (len(t.queued) > 0 || j.cycles[number].credit.least > 0) {
			j.hold(limitsHold, "a trade that may wait for room is rejected only for an ended mandate, its own size or its last day",
				j.mayHaveEnded(t, t.firstSent, number) || !j.cycles[number].Disturbed && j.overByItself(t) || j.endsLastDay(t, number), t.saved, t.final, j.cycles[number].credit)
		}
		if len(t.queued) == 0 {
			continue
		}
		cut := j.cutBeforeCommit(t.opens())
		revoked := slices.ContainsFunc(j.partiesGrants(t), func(g *grant) bool { return g.stops() && g.follows(t) && g.answered < j.earliestCut(cut) })
		if revoked || j.rekeyed(t, j.net.configVersionOf(cut+1)) {
			j.hold(judgedOnce, "a revocation or a new key rejects what is queued, up to the commit that would have tried it", !within(t), id, t.final)
		}
	}
	for x := range answered[*pb.GetStatusRequest, *pb.GetStatusResponse](j) {
		for i, s := range x.r.Statuses[:min(len(x.r.Statuses), len(x.q.Identities))] {
			t := j.trades[identityIn(x.q.Identities[i])]
			if isQueued(s) && t != nil && t.final != nil && slices.ContainsFunc(j.partiesGrants(t), func(g *grant) bool {
				revoked, read := pointIn(g.point), pointIn(x.Point)
				return g.stops() && g.follows(t) && revoked["log"] != 0 && revoked["log"] <= read["log"] && revoked["cycle"] <= read["cycle"]
			}) && j.simulated() {
				j.hold(judgedOnce, "a trade that is called queued after a revocation is never tried", !within(t), x.entry, x.Point, t.saved, s, t.final)
			}
		}
	}
}

// overByItself reports whether a trade passes a limit that can have been in force at its last cycle's cut.
func (j *judge) overByItself(t *trade) bool {
	return slices.ContainsFunc([]string{t.saved.Buyer, t.saved.Seller}, func(party string) bool {
		own := j.exposureOf(party, t)
		return slices.ContainsFunc(j.grantsDuring(party, t.saved.Venue, j.earliestCut(t.final.Cycle), j.latestCommit(t.final.Cycle)), func(g *grant) bool {
			return g == nil || own.cash > g.CashLimit || own.face > g.FaceLimit
		})
	})
}

func creditsOf(o *pb.Obligation) []account {
	return []account{{member: o.Seller, asset: cash}, {member: o.Buyer, asset: o.Isin}}
}

// findAwaiting notes what each timely cycle has spared for a queue's sake. Only some feeds are read, so some shortfalls are not known.
// On real processes, any queue may have spared anything.
func (j *judge) findAwaiting() {
	short := map[turn]account{}
	for x := range answered[*pb.GetOutcomesRequest, *pb.GetOutcomesResponse](j) {
		for _, o := range x.r.Outcomes {
			if s := o.Status.GetShortfall(); s.GetMember() != "" && s.Asset != "" {
				t := j.listedIn(o)
				short[turn{trade: t, cycle: o.Status.Cycle}] = account{member: s.Member, asset: s.Asset}
			}
		}
	}
	// moves has the cycles that settle something which the one before left queued.
	unsettled, moves := make([][]*trade, len(j.cycles)), map[uint64]bool{}
	for _, t := range j.obligations() {
		if len(t.queued) > 0 && t.final.GetState() == pb.Status_STATE_SETTLED && t.final.Cycle == t.opens() {
			moves[t.opens()] = true
		}
		for number := t.first; number <= t.final.GetCycle() && number < uint64(len(j.cycles)); number++ {
			if number < t.final.GetCycle() || t.final.GetShortfall() != nil {
				unsettled[number] = append(unsettled[number], t)
			}
		}
	}
	j.awaiting = map[turn]bool{}
	exact := j.simulated()
	for number := uint64(1); number < uint64(len(j.cycles)); number++ {
		c, owed := j.cycles[number], map[account]bool{}
		for _, t := range unsettled[number] {
			for _, a := range creditsOf(t.saved) {
				owed[a] = true
			}
		}
		for _, certainly := range []bool{false, true} {
			awaited, found := map[account]bool{}, map[*trade]bool{}
			for more := !c.Late && (exact && c.credit.least > 0 || !certainly); more; {
				more = false
				for _, t := range unsettled[number] {
					at := turn{trade: t, cycle: number}
					lacking, known := short[at]
					// The other party's lack counts too, if the account that is named is owed something by a trade that is short.
					awaits := awaited[lacking] || !exact && len(awaited) > 0 || !certainly && (!known && len(awaited) > 0 && j.net.configVersionOf(number).exclusion == "member" ||
						(!known || owed[lacking]) &&
							slices.ContainsFunc(debitsOf(t.saved), func(d debit) bool { return awaited[d.account] }))
					_, queued := t.queued[number]
					if found[t] || !queued && !awaits {
						continue
					}
					found[t], more = true, true
					for _, a := range creditsOf(t.saved) {
						awaited[a] = true
					}
					if !queued && (!exact || t.saved.Venue == "" || moves[number] || c.credit.least > 0 || !certainly && c.credit.most > 0) {
						j.awaiting[at] = certainly
					}
				}
			}
		}
	}
}

// sparedByQueues bounds how many timely cycles, up to one, have spared a trade that awaited a queue.
func (j *judge) sparedByQueues(t *trade, last uint64) (least, most uint64) {
	for number := t.opens(); number <= last; number++ {
		if certainly, perhaps := j.awaiting[turn{trade: t, cycle: number}]; certainly {
			least, most = least+1, most+1
		} else if perhaps {
			most++
		}
	}
	return least, most
}
