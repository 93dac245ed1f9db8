package main

// This file judges sides, their withdrawals, and requests to cancel. The trade that two sides become is judged like any other.

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// sideFacts is all that is known of one side. Each time is that of the first such answer, or 0.
type sideFacts struct {
	terms                    *pb.Obligation // as first sent with a good signature
	firstSent                int64
	kept, matched, withdrawn int64
	conflicted, late         bool
	match                    *pb.Match
	// withdrawalSent is when its withdrawal was first sent, and beaten says that it got ALREADY_MATCHED.
	withdrawalSent int64
	beaten         bool
}

// A requestID names one party's request to cancel a trade.
type requestID struct {
	identity
	sender pb.Party
}

// collectSides notes every one-sided row that its sender has signed. The load sends other terms under a reference only after the first have had their answer.
func (j *judge) collectSides() {
	j.sides, j.requested = map[sideID]*sideFacts{}, map[requestID]int64{}
	j.modified, j.provisos = map[version]acknowledgement{}, map[identity][]*proviso{}
	earliest := func(known, at int64) int64 { return min(cmp.Or(known, at), at) }
	for x := range sent[*pb.SubmitRequest, *pb.SubmitResponse](j) {
		for _, o := range x.q.Obligations {
			if !oneSided(o) || o.Modify && o.Proviso == 0 || j.earned(j.net.latest(), o) != "" {
				continue
			}
			if o.Modify {
				j.provisoSent(o, x.Sent)
				continue
			}
			if o.Cancel {
				id := requestID{identity: identityOf(o), sender: o.Sender}
				j.requested[id] = earliest(j.requested[id], x.Sent)
				continue
			}
			s := cmp.Or(j.sides[sideIDOf(o)], new(sideFacts))
			j.sides[sideIDOf(o)] = s
			if o.Withdraw {
				s.withdrawalSent = earliest(s.withdrawalSent, x.Sent)
			} else if s.terms == nil || x.Sent < s.firstSent {
				s.terms, s.firstSent = o, x.Sent
			}
		}
	}
}

// partner returns the side that a side's match names, or nil.
func (j *judge) partner(o *pb.Obligation, m *pb.Match) *sideFacts {
	other := j.sides[sideID{identity: identityOf(o), sender: buyer + seller - o.Sender, reference: m.GetReference()}]
	if other == nil || other.terms == nil {
		return nil
	}
	return other
}

// oneSidedAnswer takes the proved answer to a one-sided row. If that acknowledges a trade or a cancellation,
// it returns the row that both parties would have signed for it.
func (j *judge) oneSidedAnswer(e *entry, o *pb.Obligation, a *pb.Answer) *pb.Obligation {
	reason := reasonOf(a)
	if o.Modify {
		j.modificationAnswer(e, o, a)
		return nil
	}
	if o.Cancel {
		return j.requestAnswer(e, o, reason)
	}
	s := j.sides[sideIDOf(o)]
	if s == nil {
		return nil
	}
	if o.Withdraw {
		j.hold(withdrawnForGood, "a withdrawal is acknowledged, or is too late", reason == "" || reason == "ALREADY_MATCHED", e, o, a)
		s.beaten = s.beaten || reason != ""
		if reason == "" {
			s.withdrawn = cmp.Or(s.withdrawn, e.Got)
		}
		return nil
	}
	changed := !proto.Equal(o, s.terms)
	if changed || reason == "SIDE_CHANGED" {
		j.hold(sidesKept, "a side cannot be changed", changed && reason == "SIDE_CHANGED" && a.Differs == 0, e, o, a)
		return nil
	}
	switch reason {
	case "":
		j.noteMarks(o, a)
		return j.matchAnswer(e, s, a.Match)
	case "UNMATCHED":
		s.kept = cmp.Or(s.kept, e.Got)
	case "SIDE_WITHDRAWN":
		j.hold(withdrawnForGood, "a side is withdrawn only by its sender", s.withdrawalSent != 0 && s.withdrawalSent < e.Got, e, o)
	case "TOO_LATE", "SIDE_EXPIRED":
		s.late = true
		j.hold(badInput, "a good side comes too late, or expires, only once its close is due", j.closeDue(o, j.net.open(e.Got)), e, o, a)
	case "CONFLICT":
		s.conflicted = true
		j.sideChecks = append(j.sideChecks, func() {
			saved := j.trades[identityOf(o)].saved
			j.hold(pairsOrdinary, "a side conflicts only with saved terms, and is told which differ", saved != nil && a.Differs != 0 && a.Differs == mismatch(o, saved), e, o, a.Differs, saved)
		})
	default:
		j.hold(badInput, "a good side is kept, matched, withdrawn or in conflict", false, e, o, a)
	}
	return nil
}

func (j *judge) matchAnswer(e *entry, s *sideFacts, m *pb.Match) *pb.Obligation {
	if s.match != nil {
		j.hold(bothSides, "a side becomes part of one trade at most", slices.Equal(encodeMatch(m), encodeMatch(s.match)), e, s.terms, m, "after", s.match)
	} else {
		s.match, s.matched = m, e.Got
	}
	o := tradeOf(s.terms, m)
	t := cmp.Or(j.trades[identityOf(o)], &trade{firstSent: s.firstSent})
	j.trades[identityOf(o)] = t
	if m.GetReference() == "" {
		j.hold(pairsOrdinary, "a side is a retry only of a trade with its id and its terms", s.terms.TradeId != "" && mismatch(s.terms, o) == 0, e, s.terms, m)
		return o
	}
	other := j.partner(s.terms, m)
	t.paired = j.hold(bothSides, "a side is matched only with an opposite side that agrees, for the seller's cash",
		other != nil && other.firstSent < e.Got && matches(s.terms, other.terms) && proto.Equal(m, matchWith(s.terms, other.terms)), e, s.terms, m)
	if t.paired {
		t.firstSent = min(t.firstSent, other.firstSent)
		j.saw(bothSides, "the buyer's tolerance was used", s.terms.Cash != other.terms.Cash)
	}
	return o
}

func (j *judge) requestAnswer(e *entry, o *pb.Obligation, reason string) *pb.Obligation {
	t := j.trades[identityOf(o)]
	if reason != "" || t.saved == nil {
		j.hold(cancelledByBoth, "a request to cancel a saved trade is kept until the other party asks", reason == "CANCELLATION_REQUESTED", e, o, reason)
		return nil
	}
	other := j.requested[requestID{identity: identityOf(o), sender: buyer + seller - o.Sender}]
	t.requestedByBoth = j.hold(cancelledByBoth, "a request is acknowledged only once the other party has asked", other != 0 && other < e.Got, e, o)
	cancellation := proto.CloneOf(t.saved)
	cancellation.Cancel = true
	return cancellation
}

// pairs holds the sides' fates against each other, once each has had its last answer.
func (j *judge) pairs() {
	j.noteHoldsOnArrival()
	for _, check := range j.sideChecks {
		check()
	}
	j.sidesByIdentity = map[identity][]*sideFacts{}
	for id, s := range j.sides {
		if s.terms != nil {
			j.sidesByIdentity[id.identity] = append(j.sidesByIdentity[id.identity], s)
		}
	}
	for id, all := range j.sidesByIdentity {
		for _, s := range all {
			if s.withdrawalSent != 0 {
				j.hold(withdrawnForGood, "a side whose withdrawal is acknowledged never matches, and only a match beats a withdrawal",
					(s.withdrawn != 0) == (s.match == nil) && s.beaten == (s.match != nil), s.terms, s.match)
				j.saw(withdrawnForGood, "a withdrawal that was too late", s.beaten)
				j.saw(withdrawnForGood, "a withdrawal that came before its side", s.withdrawn != 0 && s.withdrawn < s.firstSent)
			}
			if other := j.partner(s.terms, s.match); other != nil {
				j.hold(bothSides, "two sides that are matched each name the other", other.match.GetReference() == s.terms.Reference, s.terms, s.match, other.match)
				j.nearestFirst(s, other, all)
			}
			if s.finalState() == pb.SideStatus_STATE_UNMATCHED {
				j.hold(whoPairs, "in the end no two sides that agree are both unmatched", !slices.ContainsFunc(all, func(other *sideFacts) bool {
					return other.finalState() == pb.SideStatus_STATE_UNMATCHED && matches(s.terms, other.terms)
				}), id, s.terms)
			}
		}
	}
	for id := range j.requested {
		if id.sender == buyer && j.requested[requestID{identity: id.identity, sender: seller}] != 0 {
			j.hold(cancelledByBoth, "a trade that both parties ask to cancel has a cancellation", j.trades[id.identity].cancelled.cycle != 0, id)
		}
	}
}

// nearestFirst looks for a side that was still waiting, and had nearer cash than the one that was taken, or as near and had certainly waited for longer.
// The first protocol version goes by age alone. A match that may have come on either side of the switch must suit one of the two rules.
func (j *judge) nearestFirst(s, taken *sideFacts, all []*sideFacts) {
	if taken.kept == 0 || taken.kept > s.firstSent {
		return
	}
	gap := func(other *sideFacts) uint64 {
		return max(s.terms.Cash, other.terms.Cash) - min(s.terms.Cash, other.terms.Cash)
	}
	mayGoByAge := j.net.protocolVersion(reachedBy(j.closed, s.firstSent)+1) == 1
	mayGoByCash := j.net.protocolVersion(j.net.open(s.matched+clockSlack+j.slew.Microseconds())) > 1
	for _, rival := range all {
		if rival == taken || rival.kept == 0 || rival.kept > s.firstSent || !matches(s.terms, rival.terms) {
			continue
		}
		next := j.partner(rival.terms, rival.match)
		waiting := (rival.withdrawalSent == 0 || rival.withdrawalSent > s.matched) && (next == nil || next.firstSent > s.matched)
		older := rival.kept <= taken.firstSent
		nearer := gap(rival) < gap(taken) || gap(rival) == gap(taken) && older
		better := (older || !mayGoByAge) && (nearer || !mayGoByCash)
		j.hold(whoPairs, "a side without a trade id takes the nearest in cash that agrees, and then the oldest", !waiting || !better, s.terms, "took", taken.terms, "before", rival.terms)
	}
}

func (s *sideFacts) finalState() pb.SideStatus_State {
	switch {
	case s.match != nil:
		return pb.SideStatus_STATE_MATCHED
	case s.late:
		return pb.SideStatus_STATE_EXPIRED
	case s.conflicted:
		return pb.SideStatus_STATE_CONFLICT
	case s.withdrawn != 0:
		return pb.SideStatus_STATE_WITHDRAWN
	}
	return pb.SideStatus_STATE_UNMATCHED
}

// sideStatuses checks what authorities say of sides.
func (j *judge) sideStatuses() {
	for x := range answered[*pb.GetSidesRequest, *pb.GetSidesResponse](j) {
		if !j.hold(readsTrue, "there is an answer for each row", len(x.r.Statuses) == len(x.q.Sides), x.entry) {
			continue
		}
		for i, m := range x.q.Sides {
			id := sideID{identity: identity{date: m.TradeDate, buyer: m.Buyer, seller: m.Seller, trade: m.TradeId}, sender: m.Sender, reference: m.Reference}
			s, status, caller := j.sides[id], x.r.Statuses[i], x.q.Pass.GetMember()
			if caller != id.buyer && caller != id.seller {
				j.hold(ownBusiness, "a side is only for its parties", status.State == pb.SideStatus_STATE_UNSPECIFIED && status.Terms == nil, x.entry, status)
				continue
			}
			possible := []pb.SideStatus_State{s.finalState()}
			if !j.atRest(x.entry) {
				possible = append(possible, pb.SideStatus_STATE_UNKNOWN, pb.SideStatus_STATE_UNMATCHED)
			} else if s.conflicted && s.kept == 0 {
				possible = append(possible, pb.SideStatus_STATE_UNKNOWN) // It may have been refused before it was ever kept.
			}
			sender, _ := senderOf(s.terms)
			terms := cmp.Or(status.Terms, s.terms)
			j.hold(sidesKept, "a side keeps its terms and its fate through every fault", slices.Contains(possible, status.State) && differences(terms, s.terms) == 0 &&
				(status.State != pb.SideStatus_STATE_MATCHED || slices.Equal(encodeMatch(status.Match), encodeMatch(s.match))), x.entry, s.terms, status, "not in", possible)
			j.hold(sidesKept, "only its sender reads a side's tolerance", caller == sender || status.Terms.GetTolerance() == 0, x.entry, status)
			if j.atRest(x.entry) && id.trade != "" && status.State == pb.SideStatus_STATE_UNMATCHED {
				j.toldDifference(x.entry, s, status)
			}
		}
	}
}

// toldDifference checks what an unmatched side is told of the opposite side with its trade id.
func (j *judge) toldDifference(e *entry, s *sideFacts, status *pb.SideStatus) {
	var want uint32
	for _, other := range j.sidesByIdentity[identityOf(s.terms)] {
		if other.terms.Sender != s.terms.Sender && other.finalState() == pb.SideStatus_STATE_UNMATCHED {
			want = mismatch(s.terms, other.terms)
		}
	}
	j.hold(whoPairs, "sides with one trade id that differ are both told in which terms", status.Differs == want, e, s.terms, status.Differs, "against", want)
}
