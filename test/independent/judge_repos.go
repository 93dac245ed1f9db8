package main

// This file has what is promised of a repo's two legs beyond a sale. The rules for sales judge them too.

import (
	"cmp"
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
)

// listedIn returns the obligation that a line of a feed names, or nil. The parties to a close have changed places.
func (j *judge) listedIn(o *pb.Outcome) *trade {
	terms := cmp.Or(o.Obligation, new(pb.Obligation))
	id := identityOf(terms)
	if hasClose(terms) && o.PartOf.GetPart() == 2 {
		id.buyer, id.seller = id.seller, id.buyer
	}
	return j.obligation(id, o.PartOf.GetPart())
}

// shardOf returns the shard that saved an obligation.
func (j *judge) shardOf(t *trade) uint64 { return j.net.shard(identityOf(cmp.Or(t.open, t).saved)) }

// closeDue reports whether a cycle's cut-off has reached the time of a repo's close.
func (j *judge) closeDue(o *pb.Obligation, cycle uint64) bool {
	return hasClose(o) && j.net.cutoff(cycle) >= int64(o.CloseMs)*1000
}

// endsTerm reports whether an obligation is an open, and a cycle is the last before its close.
func (j *judge) endsTerm(t *trade, cycle uint64) bool {
	return t.open == nil && j.closeDue(t.saved, cycle+1)
}

// findPauses notes the cycles in which any feed has a close as carried, and whether for a bar.
func (j *judge) findPauses() {
	for x := range answered[*pb.GetOutcomesRequest, *pb.GetOutcomesResponse](j) {
		for _, o := range x.r.Outcomes {
			if t := j.listedIn(o); t != nil && t.open != nil && x.Kind != sdkFeed && o.Status.GetState() == pb.Status_STATE_CARRIED {
				t.pauses[o.Status.Cycle] = isBar(o.Status.Refusal.GetReason())
			}
		}
	}
}

// paused reports whether a cycle carries a close untried.
func (t *trade) paused(cycle uint64) bool {
	if t.open == nil || cycle >= t.final.Cycle {
		return false
	}
	for ; cycle > t.first; cycle-- {
		if paused, listed := t.pauses[cycle]; listed {
			return paused
		}
	}
	return false
}

// closeEnding is ending for a close.
func (j *judge) closeEnding(t *trade) {
	o, s, opened := t.saved, t.final, t.open.final
	reason := s.Refusal.GetReason()
	if opened == nil {
		return // That has been found wrong already.
	}
	j.hold(reposClose, "an open ends before its close is due", !j.closeDue(o, opened.Cycle), o, opened)
	j.saw(reposClose, "an open ended as "+cmp.Or(opened.Refusal.GetReason(), "settled"), true)
	if opened.State == pb.Status_STATE_REJECTED {
		want := "OPEN_REJECTED"
		if opened.Refusal.GetReason() == "CANCELLED" {
			want = "CANCELLED"
		}
		j.hold(reposClose, "the cycle that rejects an open rejects its close", s.Cycle == opened.Cycle && reason == want, o, s, "after", opened)
		return
	}
	j.hold(reposClose, "once its open has settled, a close settles at its time or later, fails on its last day, or ends by a default",
		j.endsByDefault(t) || j.closeDue(o, s.Cycle) && (s.State == pb.Status_STATE_SETTLED || reason == "CLOSE_FAILED" && j.endsLastDay(t, s.Cycle)), o, s)
	j.saw(reposClose, "a close settled though both parties had cancelled the repo", t.open.cancelled.cycle != 0 && t.open.cancelled.cycle <= s.Cycle)
	j.saw(reposClose, "a close settled though a party held the repo", j.heldBy(t.open, s.Cycle) != 0)
	for cycle := t.first; cycle <= s.Cycle; cycle++ {
		if !j.closeDue(o, cycle) {
			continue
		}
		barred := j.net.configVersionOf(cycle).barsObligation(o) != ""
		// A bar reaches the cycles that had no commit when it was enacted.
		mayBe := barred || slices.ContainsFunc(j.net.configVersions, func(ed *configVersion) bool {
			return ed.since > cycle && ed.barsObligation(o) != "" && reachedBy(j.committed, j.net.cutoff(ed.since-1)) < cycle
		})
		j.hold(reposClose, "a close that is due is left untried exactly during a suspension or a delisting",
			t.paused(cycle) && mayBe || !t.paused(cycle) && (!barred || reason != ""), o, "cycle", cycle, "paused", t.paused(cycle), s)
		j.saw(reposClose, "a close settled after a bar was lifted", t.paused(cycle) && reason == "")
	}
}

// mayBeHeld reports whether a line of a feed is a close whose repo was ever modified. Funding does not count on it while that is held.
func (j *judge) mayBeHeld(o *pb.Outcome) bool {
	t := j.listedIn(o)
	return t != nil && t.open != nil && slices.ContainsFunc([]pb.Party{buyer, seller}, func(party pb.Party) bool {
		return j.modified[version{requestID: requestID{identity: identityOf(t.open.saved), sender: party}}].terms != nil
	})
}
