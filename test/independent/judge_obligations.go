package main

import (
	"math/bits"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// A trade is all that is known under one identity.
type trade struct {
	firstSent    int64
	saved        *pb.Obligation // nil unless it was acknowledged
	acknowledged int64
	signers      []int
	first        uint64
	final        *pb.Status
	finalAt      uint8 // a bit for each authority that gave its final status
}

func differences(a, b *pb.Obligation) (sum uint32) {
	for i, differs := range []bool{a.Isin != b.Isin, a.Quantity != b.Quantity, a.Cash != b.Cash} {
		if differs {
			sum += 1 << i
		}
	}
	return sum
}

func (j *judge) submissions() {
	var afterwards []func()
	for x := range sent[*pb.SubmitRequest, *pb.SubmitResponse](j) {
		for _, o := range x.q.Obligations {
			if t := j.trades[identityOf(o)]; t == nil {
				j.trades[identityOf(o)] = &trade{firstSent: x.Sent}
			} else {
				t.firstSent = min(t.firstSent, x.Sent)
			}
		}
		if x.r == nil || !j.hold(readsTrue, "there is an answer for each row", len(x.r.Answers) == len(x.q.Obligations), x.entry) {
			continue
		}
		for i, o := range x.q.Obligations {
			a, t := x.r.Answers[i], j.trades[identityOf(o)]
			if j.wrongInItself(j.net.checkObligation(o), a.Refusal, x.entry, o) {
				continue
			}
			if !j.hold(badInput, "a good row is not refused without proof", a.Attestation != nil && int(*a.Attestation) < len(x.r.Attestations), x.entry, o, a) {
				continue
			}
			proof, err := j.net.provesAnswer(&pb.Proof{Attestation: x.r.Attestations[*a.Attestation], Index: a.Index, Path: a.Path}, o, a)
			if j.hold(ackProved, "an answer is proved by five signatures", err == nil, x.entry, o.TradeId, err) {
				j.statement(proof, x.entry)
			}
			j.tradeDate(x.entry, o, a.Refusal.GetReason())
			switch {
			case a.Refusal.GetReason() == "CONFLICT":
				afterwards = append(afterwards, func() {
					j.hold(retriesSame, "a conflict is with saved terms, and says which differ",
						t.saved != nil && a.Differs != 0 && a.Differs == differences(o, t.saved), x.entry, o, "differs", a.Differs, "from", t.saved)
				})
			case a.Refusal != nil:
			case t.saved == nil:
				t.saved, t.acknowledged, t.signers, t.first = o, x.Got, proof.signers, a.Cycle
				j.hold(cutoffCounts, "an obligation acknowledged before a cut-off is in that cycle", a.Cycle >= 1 && a.Cycle <= j.net.open(x.Got), x.entry, o.TradeId, "cycle", a.Cycle)
			default:
				j.hold(retriesSame, "an identity has one acknowledgement, however often it is sent",
					differences(o, t.saved) == 0 && a.Cycle == t.first, x.entry, o, "in cycle", a.Cycle, "after", t.saved, "in cycle", t.first)
			}
		}
	}
	if j.quiet != 0 {
		for _, check := range afterwards {
			check()
		}
	}
}

// tradeDate checks the window of dates, leaving a day's doubt at each end.
func (j *judge) tradeDate(e *entry, o *pb.Obligation, reason string) {
	day := func(offset int) uint32 { return dateOf(time.UnixMicro(e.Got).AddDate(0, 0, offset)) }
	const rule = "a trade date is refused if, and only if, it is outside the window"
	switch {
	case o.TradeDate < day(-j.net.TradeDays-1):
		j.hold(badInput, rule, reason == "STALE_TRADE_DATE", e, o, reason)
	case o.TradeDate > day(2):
		j.hold(badInput, rule, reason == "FUTURE_TRADE_DATE", e, o, reason)
	case o.TradeDate > day(-j.net.TradeDays) && o.TradeDate <= day(0):
		j.hold(badInput, rule, reason == "" || reason == "CONFLICT", e, o, reason)
	}
}

func isFinal(s *pb.Status) bool {
	return s.State == pb.Status_STATE_SETTLED || s.State == pb.Status_STATE_REJECTED
}

// statuses finds each obligation's outcome, and reports whether all have one.
func (j *judge) statuses() bool {
	forgot := j.notesOf(noteForgot)
	var carried []func()
	for x := range answered[*pb.GetStatusRequest, *pb.GetStatusResponse](j) {
		if !j.hold(readsTrue, "there is an answer for each row", len(x.r.Statuses) == len(x.q.Identities), x.entry) {
			continue
		}
		for i, m := range x.q.Identities {
			id, s := identity{m.TradeDate, m.Buyer, m.Seller, m.TradeId}, x.r.Statuses[i]
			t := j.trades[id]
			if caller := x.q.Pass.Member; caller != id.buyer && caller != id.seller {
				j.hold(ownBusiness, "a status is only for the parties", s.State == pb.Status_STATE_UNSPECIFIED && s.FirstCycle == 0 && s.Shortfall == nil, x.entry, id, s)
				continue
			}
			if t == nil || t.saved == nil {
				j.hold(savedOnce, "what was never acknowledged is not saved", s.State <= pb.Status_STATE_UNKNOWN, x.entry, id, s)
				continue
			}
			if x.Sent > t.acknowledged && slices.Contains(t.signers, x.Node) && !slices.ContainsFunc(forgot, func(e *entry) bool {
				return e.Got > t.firstSent && e.Got < x.Got && slices.Contains(e.Nodes, x.Node)
			}) {
				j.hold(ackProved, "a signer that has not lost its disk knows what it acknowledged", s.State != pb.Status_STATE_UNKNOWN, x.entry, id, "acknowledged at", t.acknowledged)
			}
			if x.Sent > j.quiet && j.hold(savedOnce, "in the end every authority has an outcome for it", isFinal(s), x.entry, id, s) {
				t.finalAt |= 1 << x.Node
			}
			if s.State == pb.Status_STATE_UNKNOWN {
				continue
			}
			j.hold(readsTrue, "a status has the acknowledgement's cycle", s.FirstCycle == t.first, x.entry, id, s, "acknowledged for", t.first)
			switch {
			case isFinal(s) && t.final == nil:
				t.final = s
			case isFinal(s):
				j.hold(savedOnce, "an outcome is the same at every node and time",
					s.State == t.final.State && s.Cycle == t.final.Cycle && proto.Equal(s.Shortfall, t.final.Shortfall), x.entry, id, s, "after", t.final)
			case s.State == pb.Status_STATE_CARRIED:
				carried = append(carried, func() {
					j.hold(leftOutFairly, "a carried obligation ends in a later cycle", s.Cycle >= t.first && s.Cycle < t.final.GetCycle(), x.entry, id, s, "then", t.final)
				})
			}
		}
	}
	for _, check := range carried {
		check()
	}

	complete := true
	for id, t := range j.trades {
		if t.saved == nil {
			continue
		}
		s := t.final
		if !j.hold(savedOnce, "an acknowledged obligation is settled or rejected in a committed cycle",
			bits.OnesCount8(t.finalAt) == len(groups[council]) && s.Cycle >= max(1, t.first) && s.Cycle < uint64(len(j.cycles)), id, s) {
			complete = false
			continue
		}
		if s.State == pb.Status_STATE_SETTLED {
			j.hold(leftOutFairly, "nothing settles after its last cycle", s.Cycle <= t.first+j.net.Carry, id, s)
			j.saw(leftOutFairly, "settled after being carried", s.Cycle > t.first)
			continue
		}
		j.hold(leftOutFairly, "a rejection comes after all the carry cycles", s.Cycle == t.first+j.net.Carry, id, s)
		short := account{s.Shortfall.GetMember(), s.Shortfall.GetAsset()}
		j.hold(leftOutFairly, "a rejection says which party lacked what", s.Shortfall.GetLacked() > 0 && s.Refusal.GetReason() == "SHORTFALL" &&
			(short == account{id.buyer, cash} || short == account{id.seller, t.saved.Isin}), t.saved, s)
	}
	return complete
}
