package main

// This file holds what is promised of shaped trades, of the value that a cycle reports, and of age.

import (
	"iter"
	"math/big"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// divideTrades gives each saved trade its obligations, to which the other promises then apply one by one.
func (j *judge) divideTrades() {
	for _, t := range j.trades {
		if t.saved == nil {
			continue
		}
		if partsOf(t.saved) == 0 {
			t.obligations = []*trade{t}
			continue
		}
		whole := *t
		for i, terms := range divide(t.saved) {
			part := whole
			part.saved = terms
			part.partOf = &pb.PartOf{Part: uint32(i + 1), Parts: partsOf(t.saved), TradeQuantity: t.saved.Quantity, TradeCash: t.saved.Cash}
			if hasClose(terms) && i == 1 {
				part.open, part.pauses, part.cancelled = t.obligations[0], map[uint64]bool{}, acknowledgement{}
			}
			t.obligations = append(t.obligations, &part)
		}
	}
}

// obligations yields every saved trade that is unshaped, and every part of the others.
func (j *judge) obligations() iter.Seq2[identity, *trade] {
	return func(yield func(identity, *trade) bool) {
		for id, t := range j.trades {
			for _, obligation := range t.obligations {
				if !yield(id, obligation) {
					return
				}
			}
		}
	}
}

// obligation returns a part of a saved trade, or for part 0 an unshaped trade. It is nil if there is no such obligation.
func (j *judge) obligation(id identity, part uint32) *trade {
	if t := j.trades[id]; t != nil {
		for _, obligation := range t.obligations {
			if obligation.partOf.GetPart() == part {
				return obligation
			}
		}
	}
	return nil
}

// statusesOf returns what a trade's status says of each of its obligations, or nothing if it has the wrong form.
func (j *judge) statusesOf(e *entry, t *trade, s *pb.Status) []*pb.Status {
	if s.State == pb.Status_STATE_UNKNOWN && len(s.Parts) == 0 {
		return slices.Repeat([]*pb.Status{s}, len(t.obligations))
	}
	shaped := s.State == pb.Status_STATE_SHAPED
	if !j.hold(shapesHold, "a status is shaped, and never settled or rejected as a whole, exactly if the saved trade is",
		shaped == (partsOf(t.saved) != 0) && len(s.Parts) == int(partsOf(t.saved)) && len(t.obligations) == max(1, len(s.Parts)), e, t.saved, s) {
		return nil
	}
	if !shaped {
		return []*pb.Status{s}
	}
	var statuses []*pb.Status
	var quantity, price uint64
	byFormula := true
	for i, part := range s.Parts {
		want := t.obligations[i].saved
		byFormula = byFormula && part.Quantity == want.Quantity && part.Cash == want.Cash && part.CloseMs == want.CloseMs && part.Status != nil
		quantity += part.Quantity
		price += part.Cash
		statuses = append(statuses, part.Status)
	}
	if !j.hold(shapesHold, "the parts follow from the terms, add up to them, and have the acknowledgement's cycle",
		byFormula && (hasClose(t.saved) || quantity == t.saved.Quantity && price == t.saved.Cash) && s.FirstCycle == t.first, e, t.saved, s) {
		return nil
	}
	return statuses
}

// shapedEndings counts the ways in which shaped trades ended, and checks each refusal to prove a part.
func (j *judge) shapedEndings() {
	for _, t := range j.trades {
		if len(t.obligations) < 2 || hasClose(t.saved) {
			continue
		}
		settledIn, reasons := map[uint64]bool{}, map[string]bool{}
		for _, part := range t.obligations {
			reasons[part.final.Refusal.GetReason()] = true
			if part.final.State == pb.Status_STATE_SETTLED {
				settledIn[part.final.Cycle] = true
			}
		}
		j.saw(shapesHold, "a shaped trade", true)
		j.saw(shapesHold, "parts settled in different cycles", len(settledIn) > 1)
		j.saw(shapesHold, "some parts settled, and others were rejected for a shortfall", reasons[""] && reasons["SHORTFALL"])
		j.saw(shapesHold, "some parts settled, and a cancellation took the others", reasons[""] && reasons["CANCELLED"])
	}
	for x := range sent[*pb.GetOutcomeProofRequest, *pb.GetOutcomeProofResponse](j) {
		if !strings.HasPrefix(x.Text, "NO_SUCH_PART: ") {
			continue
		}
		m, caller := x.q.Identity, x.q.Pass.GetMember()
		id := identityIn(m)
		j.hold(shapesHold, "only a party is told that there is no such part, and only if there is none",
			(caller == id.buyer || caller == id.seller) && j.obligation(id, x.q.Part) == nil, x.entry, x.q)
	}
}

// sameObligation reports whether a line of a feed names an obligation, with its place in its trade.
func sameObligation(o *pb.Outcome, t *trade) bool {
	return o.Obligation != nil && slices.Equal(obligationTerms(o.Obligation), obligationTerms(t.saved)) && proto.Equal(o.PartOf, t.partOf)
}

func cashOf(obligations []*trade) *big.Int {
	sum := new(big.Int)
	for _, t := range obligations {
		sum.Add(sum, new(big.Int).SetUint64(t.saved.Cash))
	}
	return sum
}

// values holds each answer's shares of value against the outcomes of the cycle's obligations. From version 4 a member is told no share.
func (j *judge) values() {
	const whole = 10_000
	shares := make([][2]uint64, len(j.cycles)) // rounded down and up
	for number := 1; number < len(j.cycles); number++ {
		c := j.cycles[number]
		settled, tried := cashOf(c.settled), cashOf(slices.Concat(c.settled, c.leftOut))
		shares[number] = [2]uint64{whole, whole}
		if tried.Sign() != 0 {
			share, rest := new(big.Int).QuoRem(settled.Mul(settled, big.NewInt(whole)), tried, new(big.Int))
			shares[number] = [2]uint64{share.Uint64(), share.Uint64() + uint64(rest.Sign())}
		}
	}
	for x := range answered[*pb.GetCycleRequest, *pb.GetCycleResponse](j) {
		number := x.q.Cycle
		if x.r.State != pb.GetCycleResponse_STATE_COMMITTED || number >= uint64(len(j.cycles)) {
			continue
		}
		reported, bound, share := uint64(x.r.Netting.GetValueSettledBp()), uint64(x.r.Netting.GetValueBoundBp()), shares[number]
		mayTell, mayWithhold := j.net.protocolVersion(number) < 4, j.net.protocolVersion(j.net.open(x.Got)) >= 4
		j.hold(excludedFairly, "a cycle reports the share of value that it settled, and from version 4 withholds it",
			mayTell && reported == share[0] || mayWithhold && reported == 0, x.entry, "cycle", number, reported, "against", share[0])
		j.hold(excludedFairly, "a cycle's bound is no less than what it settled, and no more than what it tried",
			share[1] <= bound && bound <= whole, x.entry, "cycle", number, bound, "against", share[0])
		j.saw(excludedFairly, "a cycle that settles some of its value, but not all", 0 < share[0] && share[0] < whole)
	}
}

// olderFirst looks for a carried obligation that could certainly have taken the place of a newer debit of the same account.
// The function spare gives the least that an account can have had left after the cycle.
func (j *judge) olderFirst(number uint64, spare func(account) int64) {
	c := j.cycles[number]
	debits := map[account][]*trade{}
	for _, t := range c.settled {
		for _, d := range debitsOf(t.saved) {
			debits[d.account] = append(debits[d.account], t)
		}
	}
	exchangeFits := func(older, newer *pb.Obligation) bool {
		changes := map[account]int64{}
		for o, sign := range map[*pb.Obligation]int64{older: 1, newer: -1} {
			changes[account{member: o.Seller, asset: o.Isin}] -= sign * int64(o.Quantity)
			changes[account{member: o.Buyer, asset: o.Isin}] += sign * int64(o.Quantity)
			changes[account{member: o.Buyer, asset: cash}] -= sign * int64(o.Cash)
			changes[account{member: o.Seller, asset: cash}] += sign * int64(o.Cash)
		}
		for a, change := range changes {
			if change < 0 && spare(a) < -change {
				return false
			}
		}
		return true
	}
	j.freeFirst(number, exchangeFits)
	for _, older := range c.leftOut {
		if max(older.saved.Quantity, older.saved.Cash) > maxAmount/2 {
			continue // The sums above could wrap, and no member has so much.
		}
		for _, d := range debitsOf(older.saved) {
			for _, newer := range debits[d.account] {
				if older.first < newer.first && newer.saved.Kind != freeKind { // That is urgent.
					j.hold(excludedFairly, "a carried obligation is not left out where it could take the place of a newer debit", !exchangeFits(older.saved, newer.saved),
						"cycle", number, "attempt", c.proposal.attempt, debitsOf(older.saved), "from cycle", older.first, "for", debitsOf(newer.saved), "from cycle", newer.first)
				}
			}
		}
	}
}
