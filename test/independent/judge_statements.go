package main

// This file holds the order, the pledged amounts and the times in statements against docs/members/ISO20022.md.

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

const (
	// clockSlack is how far, in microseconds, a replica's clock may be from the checker's on the same host, while nobody corrects that host's.
	clockSlack = 50e3
	// readingSlack is how long after showing a commit a replica may read its clock. Statements are right to a second.
	readingSlack = 1e6
)

// readBetween reports whether a replica's clock can have shown a time between two of the checker's.
func (j *judge) readBetween(ms, from, to int64) bool {
	slack := clockSlack + j.slew.Microseconds()
	return from-slack <= ms*1000 && ms*1000 <= to+slack
}

// A period is one cycle of one member's statement on one ledger.
type period struct {
	ledger int
	member string
	cycle  uint64
}

// A holding is a balance, and the part of it that is pledged.
type holding struct{ amount, pledged int64 }

// closingBalances returns each period's balances by asset, and checks what they show as pledged.
func (j *judge) closingBalances() map[period]map[string]holding {
	closing := map[period]map[string]holding{}
	for x := range answered[*pb.GetBalancesRequest, *pb.GetBalancesResponse](j) {
		if x.q.Cycle >= uint64(len(j.cycles)) {
			continue
		}
		p := period{ledger: groupOf(x.Node), member: x.q.Pass.GetMember(), cycle: x.q.Cycle}
		holdings := map[string]holding{}
		for _, b := range x.r.Balances {
			holdings[b.Asset] = holding{amount: int64(b.Amount), pledged: int64(b.Pledged)}
		}
		for _, asset := range j.assetsOf(p.ledger) {
			h := holdings[asset]
			least, most := j.book(account{p.member, asset}).reserved(j.cycles[p.cycle].version[p.ledger])
			j.hold(statementsTrue, "what is shown as pledged is the reservations that stood", least <= h.pledged && h.pledged <= min(most, h.amount), x.entry, p, asset, h, "against", least, most)
		}
		if first, again := closing[p]; again {
			j.hold(statementsTrue, "a cycle's balances are the same at every replica and time", maps.Equal(first, holdings), x.entry, p, holdings, "after", first)
		}
		closing[p] = holdings
	}
	return closing
}

// runningBalances follows each cycle's movements, one by one, from the balances before to those after.
func (j *judge) runningBalances() {
	closing, final := j.closingBalances(), j.finality()
	transactions := map[usedID]*outcome{}
	for _, o := range j.transactions {
		if o.applied() {
			transactions[o.usedID] = o
		}
	}
	listed := map[period][]*pb.Movement{}
	for x := range answered[*pb.GetMovementsRequest, *pb.GetMovementsResponse](j) {
		for cycle := x.q.Cycle; cycle < min(x.r.NextCycle, x.q.ToCycle+1, uint64(len(j.cycles))); cycle++ {
			p := period{ledger: groupOf(x.Node), member: x.q.Pass.GetMember(), cycle: cycle}
			movements := slices.DeleteFunc(slices.Clone(x.r.Movements), func(m *pb.Movement) bool { return m.Cycle != cycle })
			if first, again := listed[p]; again {
				same := slices.EqualFunc(first, movements, func(a, b *pb.Movement) bool { return proto.Equal(a, b) })
				j.hold(statementsTrue, "a cycle's movements and their times are the same at every replica and time", same, x.entry, p)
			}
			listed[p] = movements
			j.transactionApplied(x.entry, p, movements, transactions, final[p.ledger][cycle])

			opening, known := closing[period{ledger: p.ledger, member: p.member, cycle: cycle - 1}]
			if !known {
				continue
			}
			running := maps.Clone(opening)
			for _, m := range movements {
				h := running[m.Asset]
				h.amount += m.Amount
				h.pledged += m.Pledged
				running[m.Asset] = h
				j.hold(statementsTrue, "no running balance is overdrawn, or less than what is pledged", 0 <= h.pledged && h.pledged <= h.amount, x.entry, p, m, h)
			}
			if after, known := closing[p]; known {
				same := !slices.ContainsFunc(j.assetsOf(p.ledger), func(asset string) bool { return running[asset] != after[asset] })
				j.hold(statementsTrue, "opening balances and movements add up to closing balances, and so does what is pledged", same, x.entry, p, running, "against", after)
			}
		}
	}
}

// transactionApplied holds each movement against the ledger transaction, reservation or commit that caused it. finalMS is 0 if it is not known.
func (j *judge) transactionApplied(e *entry, p period, movements []*pb.Movement, transactions map[usedID]*outcome, finalMS int64) {
	var reached uint64 // The movements so far cannot all have been applied before this version.
	for _, m := range movements {
		var versions window
		var caused int64
		switch m.Kind {
		case pb.Movement_KIND_SETTLEMENT:
			version := j.cycles[p.cycle].version[p.ledger]
			versions, caused = window{after: version - 1, by: version}, j.net.cutoff(p.cycle)
			if finalMS != 0 {
				j.hold(statementsTrue, "a net leg has the time at which its ledger applied the commit", m.AppliedMs == finalMS, e, m, finalMS)
			}
		case pb.Movement_KIND_PLEDGE, pb.Movement_KIND_RELEASE, pb.Movement_KIND_DRAW:
			h := cmp.Or(j.holds[usedID{council, p.member, m.Id}], j.holds[usedID{council, m.Counterparty, m.Id}]).causeOf(p.member, m)
			if !j.hold(statementsTrue, "a pledge, release or draw is that of a reservation", h != nil, e, p, m) {
				continue
			}
			versions, caused = h.from, h.made.firstSent
			if m.Kind != pb.Movement_KIND_PLEDGE {
				versions, caused = h.to, max(caused, h.ended.firstSent)
			}
		default:
			signer := ""
			if m.Kind == pb.Movement_KIND_TRANSFER && m.Amount < 0 {
				signer = p.member
			} else if m.Kind == pb.Movement_KIND_TRANSFER {
				signer = m.Counterparty
			}
			o := transactions[usedID{p.ledger, signer, m.Id}]
			if !j.hold(statementsTrue, "a deposit, withdrawal or transfer is a ledger transaction that was carried out", o != nil && m.Pledged == 0, e, p, m) {
				continue
			}
			versions, caused = window{after: o.result.Version - 1, by: o.result.Version}, o.firstSent
		}
		reached = max(reached, versions.after+1)
		j.hold(statementsTrue, "movements are in the order applied", reached <= versions.by, e, p, m, versions, "after version", reached)
		j.hold(statementsTrue, "a movement's time is after its cause and before its statement", j.readBetween(m.AppliedMs, caused, e.Got), e, p, m, "caused at", caused)
	}
}

// explains reports whether a movement in a member's statement is a step that the reservation took.
func (h *hold) explains(member string, m *pb.Movement) bool {
	q := h.made.request
	amount, got := h.amount, holding{amount: m.Amount, pledged: m.Pledged}
	switch {
	case !h.made.applied() || m.Asset != q.Asset:
		return false
	case m.Kind == pb.Movement_KIND_PLEDGE:
		return member == q.Member && got == holding{pledged: int64(q.Amount)}
	case m.Kind == pb.Movement_KIND_RELEASE:
		return member == q.Member && h.ended != nil && !h.drawn() && got == holding{pledged: -amount}
	case member == q.Member:
		return h.drawn() && got == holding{amount: -amount, pledged: -amount}
	}
	return member == q.Beneficiary && h.drawn() && got == holding{amount: amount}
}

// finality checks when each ledger says that it applied each commit, and returns those times by ledger and cycle.
func (j *judge) finality() [3]map[uint64]int64 {
	// shown has when each replica's stream first had each commit.
	shown := [3]map[uint64]map[int]int64{titleNet: {}, reserve: {}}
	for x := range answered[*pb.WatchVerdictsRequest, *pb.WatchVerdictsResponse](j) {
		byCycle := shown[groupOf(x.Node)]
		if x.r.Verdict != commit {
			continue
		}
		if byCycle[x.r.Cycle] == nil {
			byCycle[x.r.Cycle] = map[int]int64{}
		}
		byCycle[x.r.Cycle][x.Node] = cmp.Or(byCycle[x.r.Cycle][x.Node], x.Got)
	}
	restarts := slices.Concat(j.notesOf(noteForgot), slices.DeleteFunc(j.notesOf(noteFault), func(e *entry) bool { return e.Text != "start" }))

	final := [3]map[uint64]int64{titleNet: {}, reserve: {}}
	for x := range answered[*pb.GetFinalityRequest, *pb.GetFinalityResponse](j) {
		ledger := groupOf(x.Node)
		j.hold(statementsTrue, "there is a time of finality for each cycle asked about", uint64(len(x.r.AppliedMs)) == x.q.ToCycle-x.q.Cycle+1, x.entry, x.q)
		for i, ms := range x.r.AppliedMs {
			cycle := x.q.Cycle + uint64(i)
			if first, again := final[ledger][cycle]; again {
				j.hold(statementsTrue, "a time of finality is the same at every replica and time", ms == first, x.entry, "cycle", cycle, ms, "after", first)
				continue
			}
			final[ledger][cycle] = ms
			cutoff := j.net.cutoff(cycle)
			j.hold(statementsTrue, "a time of finality is after the cut-off and before its statement", j.readBetween(ms, cutoff, x.Got), x.entry, "cycle", cycle, ms)
			j.saw(statementsTrue, "a cycle that became final over two seconds after its cut-off", ms*1000 > cutoff+2e6)

			// The median of any three of four readings is no later than the third. A restart may lose a reading.
			times := slices.Sorted(maps.Values(shown[ledger][cycle]))
			if len(times) >= 3 && !slices.ContainsFunc(restarts, func(e *entry) bool { return e.Got > cutoff && e.Sent < x.Got }) {
				j.hold(statementsTrue, "unless nodes restart, a time of finality is no later than three replicas showed the commit", ms*1000 <= times[2]+readingSlack, x.entry, "cycle", cycle, ms, times)
			}
		}
	}
	return final
}
