package main

// This file judges what bounds a member's or a node's harm: releases by motion, quotas, netting's budget, and readiness.

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// These are the quota of transfers and the page of reservations in spec/ledgers.md.
const (
	transferQuota    = 65_536
	transferWeight   = 7
	newAccountWeight = 16
	reservationsPage = 1024
)

// releasesByMotion ends each reservation that an enacted motion covers, unless its beneficiary was first.
// The load makes no reservation while a motion that would cover it is under way.
func (j *judge) releasesByMotion() {
	shown := make([]int64, len(j.net.configVersions))
	for x := range answered[*pb.GetAmendmentsRequest, *pb.GetAmendmentsResponse](j) {
		for number := min(int(x.r.Edition), len(shown)-1); number > 0 && shown[number] == 0; number-- {
			shown[number] = x.Got
		}
	}
	released := map[usedID]int64{}
	for x := range answered[*pb.GetReservationRequest, *pb.GetReservationResponse](j) {
		if id := (usedID{council, x.q.Member, x.q.Id}); x.r.State == pb.GetReservationResponse_STATE_RELEASED {
			released[id] = cmp.Or(released[id], x.Got)
		}
	}
	for _, ed := range j.net.configVersions {
		for _, c := range ed.motion.changes {
			if c.kind != releaseReservations {
				continue
			}
			for id, h := range j.holds {
				q := h.made.request
				covered := q.Member == c.name && cmp.Or(c.beneficiary, q.Beneficiary) == q.Beneficiary && cmp.Or(c.id, q.Id) == q.Id
				if !covered || !h.made.applied() || h.made.firstSent > shown[ed.number] {
					continue
				}
				if h.ended != nil {
					j.hold(endedOnce, "what a motion covers is not ended by a later request", h.ended.firstSent < shown[ed.number], id, "edition", ed.number)
					continue
				}
				j.hold(endedOnce, "a motion releases what it covers", released[id] != 0, id, "edition", ed.number)
				h.ended = &outcome{
					request:   &pb.ReservationRequest{Action: pb.ReservationRequest_ACTION_RELEASE},
					firstSent: j.net.cutoff(ed.since - 1),
					answered:  cmp.Or(released[id], j.quiet),
				}
			}
		}
	}
}

func (j *judge) reservationLists() {
	makers := j.net.latest().members
	inOrder := func(a, b *pb.OpenReservation) int {
		return cmp.Or(slices.Index(makers, a.Member)-slices.Index(makers, b.Member), cmp.Compare(a.Id, b.Id))
	}
	for x := range answered[*pb.ListReservationsRequest, *pb.ListReservationsResponse](j) {
		caller, start := x.q.Pass.GetMember(), &pb.OpenReservation{Member: x.q.AfterMember, Id: x.q.AfterId}
		askedFor := func(q *pb.ReservationRequest) bool {
			return cmp.Or(x.q.Holder, q.Member) == q.Member && inOrder(start, &pb.OpenReservation{Member: q.Member, Id: q.Id}) < 0
		}
		last := start
		for _, open := range x.r.Reservations {
			j.hold(ownBusiness, "a list has only the caller's reservations", caller == open.Member || caller == open.Beneficiary, x.entry, open)
			h := j.holds[usedID{council, open.Member, open.Id}]
			if !j.hold(endedOnce, "a listed reservation was locked", h != nil && h.made.applied(), x.entry, open) {
				continue
			}
			q := h.made.request
			j.hold(endedOnce, "a list gives the true terms, in order, of what was asked for", askedFor(q) && inOrder(last, open) < 0 &&
				open.Beneficiary == q.Beneficiary && open.Asset == q.Asset && h.mayShowLeft(x.entry, int64(open.Amount), j.atRest(x.entry)) &&
				open.Guarantee == (q.Action == pb.ReservationRequest_ACTION_GUARANTEE) && open.SinceCycle <= j.net.open(x.Got), x.entry, open, q)
			j.hold(endedOnce, "a listed reservation is ending only if somebody has ended it, and in the end none is",
				(!open.Ending || h.ended != nil && h.ended.firstSent < x.Got) && (!j.atRest(x.entry) || h.ended == nil), x.entry, open)
			last = open
		}
		if j.atRest(x.entry) {
			standing := 0
			for _, h := range j.holds {
				if q := h.made.request; h.made.applied() && h.ended == nil && (caller == q.Member || caller == q.Beneficiary) && askedFor(q) {
					standing++
				}
			}
			j.hold(endedOnce, "in the end both parties can list every open reservation",
				len(x.r.Reservations) == min(standing, reservationsPage) && x.r.More == (standing > reservationsPage), x.entry, caller, len(x.r.Reservations), "of", standing)
		}
	}
}

// quotas checks that QUOTA_SPENT goes only to a member that can have spent it, and that nobody gets past the quota.
// That it is no answer, and uses no id, follows from the rules for ledger transactions: the load sends each such row again.
func (j *judge) quotas() {
	type spender struct {
		ledger int
		member string
	}
	for x := range answered[*pb.PlaceOrdersRequest, *pb.PlaceOrdersResponse](j) {
		for i, result := range x.r.Results {
			if result.Refusal.GetReason() != "QUOTA_SPENT" || i >= len(x.q.Orders) {
				continue
			}
			most := 0
			for _, o := range j.transactions {
				if o.group == groupOf(x.Node) && o.signer == x.q.Orders[i].From && o.signer != "" && o.firstSent < x.Got {
					most += transferWeight + (1+newAccountWeight)*len(o.transaction.Postings)
				}
			}
			j.hold(overload, "QUOTA_SPENT goes only to a member that has sent that much", most >= transferQuota, x.entry, x.q.Orders[i].From, most)
		}
	}
	weights := map[spender]map[uint64][]int{}
	for _, o := range j.transactions {
		if o.signer == "" || o.result.Version == 0 || o.reason() == "ID_REUSED" {
			continue
		}
		// A transfer in the block of a commit may count for either cycle, and a halt renews the quota without one.
		cycle := j.cycleAt(o.group, o.result.Version)
		halted := slices.ContainsFunc(j.pauses, func(p pause) bool { return cycle < p.to && reachedBy(j.committed, j.net.cutoff(p.from)) <= cycle+1 })
		if cycle != j.cycleAt(o.group, o.result.Version-1) || halted {
			continue
		}
		s := spender{ledger: o.group, member: o.signer}
		if weights[s] == nil {
			weights[s] = map[uint64][]int{}
		}
		weights[s][cycle] = append(weights[s][cycle], transferWeight+len(o.transaction.Postings))
	}
	for s, byCycle := range weights {
		for cycle, taken := range byCycle {
			sum := 0
			for _, weight := range taken {
				sum += weight
			}
			j.hold(badInput, "between two commits a ledger takes no transfer past a member's quota", sum-slices.Max(taken) < transferQuota, s, "after cycle", cycle, sum)
			j.saw(badInput, "a quota that was spent in full", sum >= transferQuota)
		}
	}
}

// nettingCosts checks what each cycle says of its budget, and whom it excuses as a knock-on.
func (j *judge) nettingCosts() {
	for x := range answered[*pb.GetCycleRequest, *pb.GetCycleResponse](j) {
		if x.r.State != pb.GetCycleResponse_STATE_COMMITTED || x.q.Cycle >= uint64(len(j.cycles)) {
			continue
		}
		n := proto.CloneOf(x.r.Netting)
		if n != nil { // The switch to version 4 changes it, and values judges it in each answer.
			n.ValueSettledBp = j.cycles[x.q.Cycle].Netting.GetValueSettledBp()
		}
		j.hold(excludedFairly, "netting keeps to its budget, leaves out what fits only if that binds, and costs the same everywhere",
			n.GetSteps() <= n.GetBudget() && (n.GetBound() || n.GetLeftOut() == 0) && proto.Equal(n, j.cycles[x.q.Cycle].Netting), x.entry, "cycle", x.q.Cycle, n)
	}
	for id, t := range j.obligations() {
		short := t.final.GetShortfall()
		if short == nil || j.net.configVersionOf(t.final.Cycle).exclusion == "member" {
			continue
		}
		j.saw(excludedFairly, "a root cause", !short.KnockOn)
		if short.KnockOn {
			j.hold(excludedFairly, "a knock-on is of an asset that somebody failed to give that member in that cycle", j.wasFailed(short, t.final.Cycle), id, t.final)
		}
	}
}

// wasFailed reports whether a member was to get an asset by a trade that a cycle left out, or that only its counterparty held.
func (j *judge) wasFailed(short *pb.Shortfall, cycle uint64) bool {
	giver := func(o *pb.Obligation) pb.Party {
		switch {
		case o.Seller == short.Member && short.Asset == cash && o.Cash > 0:
			return buyer
		case o.Buyer == short.Member && short.Asset == o.Isin && o.Quantity > 0:
			return seller
		}
		return 0
	}
	return slices.ContainsFunc(j.cycles[cycle].excluded, func(o *pb.Obligation) bool { return giver(o) != 0 }) ||
		slices.ContainsFunc(j.cycles[cycle].withheld, func(t *trade) bool { return giver(t.saved) == j.heldBy(t, cycle) })
}

func (j *judge) commitProofs() {
	for x := range answered[*pb.GetCommitProofRequest, *pb.GetCommitProofResponse](j) {
		d, epoch := &dec{rest: x.r.Proof}, uint64(0)
		p := j.net.commitProof(d)
		if j.atRest(x.entry) {
			epoch = j.net.epoch()
			first := slices.IndexFunc(j.net.rosters, func(r roster) bool { return r.commits.size >= x.q.Cycle })
			j.hold(pastProved, "in the end a commit is proved by the first handover that covers it", p.handover == uint64(max(0, first)), x.entry, "cycle", x.q.Cycle, p.handover, "against", first)
		}
		err := j.net.committed(p, epoch)
		j.hold(provable, "a commit proof holds, and is of the cycle's true commit",
			err == nil && d.whole() && x.q.Cycle < uint64(len(j.cycles)) && p.digest == j.cycles[x.q.Cycle].digest, x.entry, "cycle", x.q.Cycle, err)
		j.saw(provable, "a commit proved by a path to a handover", p.handover > 0)
	}
}

// readiness checks what nodes say of themselves and of their peers.
func (j *judge) readiness() {
	// known has the epochs that each node has shown since it may last have been started.
	var known [nodeCount][]mark
	var started int64
	for _, e := range j.entries {
		if e.Kind == noteForgot || e.Kind == noteFault && e.Text == "start" {
			known, started = [nodeCount][]mark{}, e.Got
		}
		info, ok := e.response.(*pb.GetInfoResponse)
		if !ok {
			continue
		}
		j.hold(junkReported, "no honest node is reported for junk", j.haveLied(info.JunkProposers, e.Got), e, info.JunkProposers)
		j.saw(junkReported, "a liar reported for junk", len(info.JunkProposers) > 0)
		j.saw(readyIsTrue, "a node that signed and was not ready", info.Signing && !info.Ready)
		j.saw(readyIsTrue, "a node that was behind", info.Behind)
		if info.Ready {
			epoch := reachedBy(known[e.Node], e.Sent)
			j.hold(readyIsTrue, "a ready node signs, is not behind, and has a log past every handover that it has shown",
				info.Signing && !info.Behind && uint64(info.LogEpoch) >= epoch, e, info, "after epoch", epoch)
		}
		if e.Sent > started {
			known[e.Node] = raise(known[e.Node], e.Got, uint64(e.Epoch))
		}
	}
}
