package main

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// An acknowledgement is of an obligation, or of its cancellation.
type acknowledgement struct {
	terms *pb.Obligation
	cycle uint64
	batch uint64 // the lowest number of a claim that had it
}

// A trade is all that is known under one identity, or of one part of a shaped trade.
type trade struct {
	firstSent    int64
	copies       []*pb.Obligation // each different row that was sent
	saved        *pb.Obligation   // nil unless it was acknowledged
	acknowledged int64
	signers      []int
	first, batch uint64
	cancelled    acknowledgement
	final        *pb.Status
	told         map[string]*pb.Shortfall // by party, in the final status
	// paired says that two sides have saved it, and requestedByBoth that two requests have cancelled it.
	paired, requestedByBoth bool
	finalAt                 uint8 // a bit for each authority that gave its final status

	// queued has the cycles that left it waiting for room under a mandate, and whether each had tried it on lent room.
	queued map[uint64]bool

	// obligations are the parts of a shaped trade, or else the saved trade itself. Only they have outcomes.
	obligations []*trade
	// partOf is set in a part, whose saved terms are its own.
	partOf *pb.PartOf
	// open is set in the close of a repo. pauses has the cycles that list it as carried, and whether for a bar.
	open   *trade
	pauses map[uint64]bool
}

func differences(a, b *pb.Obligation) (sum uint32) {
	for i, differs := range []bool{
		a.Isin != b.Isin, a.Quantity != b.Quantity, a.Cash != b.Cash, a.Shape != b.Shape || !hasLaterTerms(a) && hasClose(b),
		a.SettlementDate != b.SettlementDate, a.LastDay != b.LastDay, a.AcceptByMs != b.AcceptByMs, a.MayHold != b.MayHold,
		a.Kind != b.Kind, a.CloseLastDay != b.CloseLastDay, a.CloseMs != b.CloseMs, a.CloseCash != b.CloseCash,
	} {
		if differs && (i < 8 || hasLaterTerms(a)) { // The answer to a sale names none of the later terms.
			sum += 1 << i
		}
	}
	return sum
}

func (j *judge) submissions() {
	// alone are for cancellations, which save their obligations if nothing else has.
	var alone, afterwards []func()
	// born has, for each statement, a time before which its batch cannot have been ordered.
	born := map[slot]int64{}
	for x := range sent[*pb.SubmitRequest, *pb.SubmitResponse](j) {
		for _, o := range x.q.Obligations {
			t := cmp.Or(j.trades[identityOf(o)], &trade{firstSent: x.Sent})
			j.trades[identityOf(o)], t.firstSent = t, min(t.firstSent, x.Sent)
			if !slices.ContainsFunc(t.copies, func(c *pb.Obligation) bool {
				return proto.Equal(c, o) && proto.Equal(j.envelopes[c].bundle, j.envelopes[o].bundle)
			}) {
				t.copies = append(t.copies, o)
			}
		}
	}
	for x := range answered[*pb.SubmitRequest, *pb.SubmitResponse](j) {
		if !j.hold(readsTrue, "there is an answer for each row", len(x.r.Answers) == len(x.q.Obligations), x.entry) {
			continue
		}
		proofOf := j.answerProofs(x.q, x.r)
		for i, o := range x.q.Obligations {
			a, t := x.r.Answers[i], j.trades[identityOf(o)]
			if a.Refusal != nil {
				j.hold(readsTrue, "a row that is refused is not also kept, or forgotten", a.Kept == nil && a.Forgotten == "", x.entry, o, a)
			}
			if a.Refusal.GetReason() == "NOT_READY" && a.Attestation != nil {
				afterwards = append(afterwards, func() { j.straggled(x.entry, o) })
				continue
			}
			if j.wrongInItself(x.entry, o, a.Refusal, func(ed *configVersion) string { return j.earned(ed, o) }) {
				continue
			}
			if a.Refusal.GetReason() == "VENUE_LIMIT" {
				j.putOff(x.entry, o)
				continue
			}
			if !j.hold(badInput, "a good row is not refused without proof", a.Attestation != nil && int(*a.Attestation) < len(x.r.Attestations), x.entry, o, a) {
				continue
			}
			proof, err := proofOf(i)
			if j.hold(ackProved, "an answer is proved by five signatures", err == nil, x.entry, o.TradeId, err) {
				j.claim(proof, x.entry)
			}
			born[proof.slot] = max(born[proof.slot], t.firstSent)
			if o.Proviso != 0 {
				j.provisoAnswer(x.entry, o, a, proof.number)
				continue
			}
			if oneSided(o) {
				o = j.oneSidedAnswer(x.entry, o, a)
				if o == nil {
					continue
				}
				t = j.trades[identityOf(o)]
			}
			j.tradeDate(x.entry, o, reasonOf(a))
			switch {
			case a.Refusal.GetReason() == "CONFLICT":
				j.saw(shapesHold, "a conflict of shape alone", a.Differs == 8)
				afterwards = append(afterwards, func() {
					j.hold(retriesSame, "a conflict is with saved terms, and says which differ",
						t.saved != nil && a.Differs != 0 && a.Differs == differences(o, t.saved), x.entry, o, "differs", a.Differs, "from", t.saved)
				})
			case isBar(reasonOf(a)) || reasonOf(a) == "KEY_REPLACED" || reasonOf(a) == closedDay:
				afterwards = append(afterwards, func() { j.barred(x.entry, o, reasonOf(a), proof.number, j.inForce(born[proof.slot], x.Got)) })
			case reasonOf(a) == "NO_MANDATE":
				afterwards = append(afterwards, func() { j.unmandated(x.entry, o, proof.number, born[proof.slot]) })
			case reasonOf(a) == "TOO_LATE":
				afterwards = append(afterwards, func() { j.tooLate(x.entry, o, proof.number) })
			case reasonOf(a) == "NOT_SAVED":
				afterwards = append(afterwards, func() { j.vetoed(x.entry, o, proof.number) })
			case reasonOf(a) != "":
			case o.Cancel && t.cancelled.terms == nil:
				t.cancelled = acknowledgement{o, a.Cycle, proof.number}
				alone = append(alone, func() {
					if t.saved == nil {
						t.saved, t.acknowledged, t.signers, t.first, t.batch = o, x.Got, proof.signers, a.Cycle, t.cancelled.batch
						j.hold(ownConfigVersion, "nothing is saved for a cycle that bars it", j.net.barsRow(j.net.configVersionOf(t.first), o, true) == "", x.entry, o, "cycle", t.first)
						j.saw(cancelsWin, "it saved an obligation that was never acknowledged itself", true)
					}
				})
				j.hold(cancelsWin, "a cancellation acknowledged before a cut-off counts for that cycle", a.Cycle >= 1 && a.Cycle <= j.net.open(x.Got), x.entry, o.TradeId, "cycle", a.Cycle)
				afterwards = append(afterwards, func() {
					j.hold(cancelsWin, "a cancellation is of the saved terms, or saves them", t.saved != nil && differences(o, t.saved) == 0 && t.first <= a.Cycle, x.entry, o, t.saved)
					j.hold(replacedKeys, "a cancellation is saved on its cycle's keys", j.signedFor(t, a.Cycle, true), x.entry, o)
				})
			case o.Cancel:
				t.cancelled.batch = min(t.cancelled.batch, proof.number)
				j.hold(retriesSame, "a cancellation has one acknowledgement", differences(o, t.cancelled.terms) == 0 && a.Cycle == t.cancelled.cycle, x.entry, o, a.Cycle, "after", t.cancelled)
			case t.saved == nil:
				t.saved, t.acknowledged, t.signers, t.first, t.batch = o, x.Got, proof.signers, a.Cycle, proof.number
				afterwards = append(afterwards, func() {
					j.hold(replacedKeys, "an obligation is saved on its cycle's keys", j.signedFor(t, t.first, false) || t.cancelled.cycle == t.first, x.entry, o, "cycle", t.first)
					j.hold(ownConfigVersion, "nothing is saved for a cycle that bars it", j.net.barsRow(j.net.configVersionOf(t.first), o, t.cancelled.cycle == t.first) == "", x.entry, o, "cycle", t.first)
				})
				if o.AcceptByMs != 0 || o.LastDay != 0 || hasClose(o) {
					j.hold(acceptedInTime, "nothing is saved for a cycle after its time for acceptance, or its last day", !j.lateFor(o, a.Cycle), x.entry, o, "cycle", a.Cycle)
					j.saw(acceptedInTime, "saved for a cycle that closed at its very time for acceptance", j.net.cutoff(a.Cycle) == int64(o.AcceptByMs)*1000)
				}
				j.hold(cutoffCounts, "an obligation acknowledged before a cut-off is in that cycle", a.Cycle >= 1 && a.Cycle <= j.net.open(x.Got), x.entry, o.TradeId, "cycle", a.Cycle)
			default:
				t.batch = min(t.batch, proof.number)
				j.hold(retriesSame, "an identity has one acknowledgement, however often it is sent",
					differences(o, t.saved) == 0 && a.Cycle == t.first, x.entry, o, "in cycle", a.Cycle, "after", t.saved, "in cycle", t.first)
			}
		}
	}
	if j.quiet != 0 {
		for _, check := range slices.Concat(alone, afterwards) {
			check()
		}
	}
}

// signedFor reports whether the saved terms, or their cancellation, were ever sent with the keys of a cycle's
// configuration version.
func (j *judge) signedFor(t *trade, cycle uint64, cancel bool) bool {
	if t.paired && !cancel || t.requestedByBoth && cancel {
		return true // The senders of one-sided rows never get new keys.
	}
	return t.saved != nil && slices.ContainsFunc(t.copies, func(o *pb.Obligation) bool {
		return !oneSided(o) && o.Cancel == cancel && differences(o, t.saved) == 0 && j.earned(j.net.configVersionOf(cycle), o) == ""
	})
}

// straggled checks that a shard has put off only a row which something had refused, and had stopped refusing by then.
func (j *judge) straggled(e *entry, o *pb.Obligation) {
	refuses := func(ed *configVersion) bool {
		return cmp.Or(ed.checkAsset(o.Isin), ed.barsObligation(o), ed.closedTo(o)) != ""
	}
	mandated := func(member string) bool {
		return slices.ContainsFunc(j.grantsDuring(member, o.Venue, j.trades[identityOf(o)].firstSent, e.Got), func(g *grant) bool { return g != nil && !g.Revoke })
	}
	tomorrow := func(at int64) uint32 { return daysAfter(j.net.dayOf(j.net.open(at)), 1) }
	refused := bundled(o) || o.TradeDate > dateOf(time.UnixMicro(e.Sent)) || slices.ContainsFunc(j.between(0, e.Got), refuses)
	letIn := (!bundled(o) || mandated(o.Buyer) && mandated(o.Seller)) && o.TradeDate <= tomorrow(e.Got) &&
		slices.ContainsFunc(j.inForce(j.trades[identityOf(o)].firstSent, e.Got), func(ed *configVersion) bool { return !refuses(ed) })
	j.hold(ownConfigVersion, "a shard puts off as a straggler only what a mandate, a motion or a new day has let in", refused && letIn && j.net.protocolVersion(j.net.open(e.Got)) >= 3, e, o)
}

// barred checks a refusal that is due to an amendment.
func (j *judge) barred(e *entry, o *pb.Obligation, reason string, batch uint64, configVersions []*configVersion) {
	t := j.trades[identityOf(o)]
	j.hold(ownConfigVersion, "an obligation is refused only by a configuration version that was in force", slices.ContainsFunc(configVersions, func(ed *configVersion) bool {
		return cmp.Or(j.earned(ed, o), j.net.barsRow(ed, o, o.Cancel)) == reason
	}), e, o, reason)
	answered := t.saved != nil && t.batch < batch
	if answered && bundled(o) && reason == "KEY_REPLACED" {
		// If the venue's new key had the trade saved, a late copy under the old one is not "that very row" of G3.
		answered = j.earned(j.net.configVersionOf(t.first), o) != "KEY_REPLACED"
	}
	if o.Cancel && reason == "KEY_REPLACED" {
		answered = t.cancelled.terms != nil && t.cancelled.batch < batch
	}
	j.hold(ownConfigVersion, "no amendment refuses a retry or a cancellation of what is saved", !answered, e, o, reason)
	j.saw(ownConfigVersion, "an obligation refused as "+reason, true)
	j.saw(ownConfigVersion, "an obligation refused, and saved later", t.saved != nil)
}

// tradeDate checks the window of dates, leaving a day's doubt at each end.
func (j *judge) tradeDate(e *entry, o *pb.Obligation, reason string) {
	day := func(offset int) uint32 { return dateOf(time.UnixMicro(e.Got).AddDate(0, 0, offset)) }
	const rule = "a trade date is refused if, and only if, it is outside the window"
	switch {
	case o.TradeDate < day(-j.net.TradeDays-1):
		j.hold(badInput, rule, reason == "STALE_TRADE_DATE" || reason == "FORGOTTEN", e, o, reason)
	case o.TradeDate > day(2):
		j.hold(badInput, rule, reason == "FUTURE_TRADE_DATE", e, o, reason)
	case o.TradeDate > day(-j.net.TradeDays) && o.TradeDate <= day(0):
		j.hold(badInput, rule, slices.Contains([]string{"", "CONFLICT", "KEY_REPLACED", "NO_MANDATE", "TOO_LATE", "NOT_SAVED", closedDay}, reason) || isBar(reason), e, o, reason)
	}
}

func isFinal(s *pb.Status) bool {
	return s.State == pb.Status_STATE_SETTLED || s.State == pb.Status_STATE_REJECTED
}

// sameOutcome compares what both parties are told alike. toldFairly compares the rest.
func sameOutcome(a, b *pb.Status) bool {
	return a.State == b.State && a.Cycle == b.Cycle && a.Refusal.GetReason() == b.Refusal.GetReason() &&
		a.Shortfall.GetMember() == b.Shortfall.GetMember() && a.Shortfall.GetKnockOn() == b.Shortfall.GetKnockOn()
}

// toldFairly reports whether a party is told as much of a shortfall as it should be: the short member
// all of it, and the other party no amount, and no asset but the one that it was owed.
// In a final status, each party must also be told the same every time.
func (j *judge) toldFairly(t *trade, reader string, s *pb.Status) bool {
	if isFinal(s) {
		if before, again := t.told[reader]; again && !proto.Equal(before, s.Shortfall) {
			return false
		}
		if t.told == nil {
			t.told = map[string]*pb.Shortfall{}
		}
		t.told[reader] = s.Shortfall
	}
	if s.Shortfall == nil {
		return true
	}
	short := account{s.Shortfall.Member, s.Shortfall.Asset}
	if short.member == reader {
		return s.Shortfall.Lacked > 0 && short.asset != ""
	}
	owed := drawsOn(t.saved, short)
	return s.Shortfall.Lacked == 0 && (owed || short.asset == "" && j.net.configVersionOf(s.Cycle).exclusion == "member")
}

// statuses finds each obligation's outcome, and reports whether all have one.
func (j *judge) statuses() bool {
	forgot := j.notesOf(noteForgot)
	var afterwards []func()
	// learn takes what a party was told of one obligation.
	learn := func(e *entry, reader string, t *trade, s *pb.Status) {
		id := identityOf(t.saved)
		if e.Sent > j.quiet && j.hold(savedOnce, "in the end every authority has an outcome for it", isFinal(s), e, id, s) {
			t.finalAt |= 1 << e.Node
		}
		if s.State == pb.Status_STATE_UNKNOWN {
			return
		}
		j.hold(readsTrue, "a status has the acknowledgement's cycle", s.FirstCycle == t.first, e, id, s, "acknowledged for", t.first)
		j.hold(excludedFairly, "the member that was short is told the amount, the same each time, and nobody else is", j.toldFairly(t, reader, s), e, id, s)
		j.heldStatus(e, t, s)
		switch {
		case isFinal(s) && t.final == nil:
			t.final = s
		case isFinal(s):
			j.hold(savedOnce, "an outcome is the same at every node and time",
				sameOutcome(s, t.final), e, id, s, "after", t.final)
		case s.State == pb.Status_STATE_CARRIED || s.State == pb.Status_STATE_WAITING:
			afterwards = append(afterwards, func() {
				j.datedStatus(e, t, s)
				j.hold(excludedFairly, "a carried obligation ends in a later cycle", s.Cycle >= t.first && s.Cycle < t.final.GetCycle(), e, id, s, "then", t.final)
			})
		}
	}
	for x := range answered[*pb.GetStatusRequest, *pb.GetStatusResponse](j) {
		if !j.hold(readsTrue, "there is an answer for each row", len(x.r.Statuses) == len(x.q.Identities), x.entry) {
			continue
		}
		for i, m := range x.q.Identities {
			id, s := identityIn(m), x.r.Statuses[i]
			t := j.trades[id]
			if caller := x.q.Pass.Member; caller != id.buyer && caller != id.seller && caller != id.venue {
				j.hold(ownBusiness, "a status is only for the parties", s.State == pb.Status_STATE_UNSPECIFIED && s.FirstCycle == 0 && s.Shortfall == nil && len(s.Parts) == 0, x.entry, id, s)
				continue
			}
			if s.State == pb.Status_STATE_UNSPECIFIED && j.wrongInItself(x.entry, m, s.Refusal, func(ed *configVersion) string { return ed.checkIdentity(m) }) {
				continue
			}
			if t == nil || t.saved == nil {
				forgotten := s.State == pb.Status_STATE_FORGOTTEN && id.date < dateOf(time.UnixMicro(x.Got).AddDate(0, 0, -j.net.TradeDays))
				j.hold(savedOnce, "what was never acknowledged is not saved", s.State == pb.Status_STATE_UNKNOWN || forgotten, x.entry, id, s)
				continue
			}
			if x.Sent > t.acknowledged && slices.Contains(t.signers, x.Node) && !slices.ContainsFunc(forgot, func(e *entry) bool {
				return e.Got > t.firstSent && e.Sent < x.Got && slices.Contains(e.Nodes, x.Node)
			}) {
				j.hold(ackProved, "a signer that has not lost its disk knows what it acknowledged", s.State != pb.Status_STATE_UNKNOWN, x.entry, id, "acknowledged at", t.acknowledged)
			}
			for k, status := range j.statusesOf(x.entry, t, s) {
				if x.q.Pass.Member == id.venue {
					afterwards = append(afterwards, func() { j.toldVenue(x.entry, t.obligations[k], status) })
					continue
				}
				learn(x.entry, x.q.Pass.Member, t.obligations[k], status)
			}
		}
	}
	j.findQueues()
	j.findPauses()
	for _, check := range afterwards {
		check()
	}

	j.reckonCredit()
	j.reckonEarnings()
	j.findAwaiting()
	complete := true
	for id, t := range j.obligations() {
		s := t.final
		if !j.hold(savedOnce, "an acknowledged obligation is settled or rejected in a committed cycle",
			bits.OnesCount8(t.finalAt) == len(groups[council]) && s.Cycle >= max(1, t.first) && s.Cycle < uint64(len(j.cycles)), id, s) {
			complete = false
			continue
		}
		if t.open != nil {
			j.closeEnding(t)
		} else {
			j.ending(t)
		}
		j.datedEnding(t)
	}
	return complete
}

// ending follows an obligation through its cycles, each under its own configuration version, to the outcome that it was given.
func (j *judge) ending(t *trade) {
	s, id, reason := t.final, identityOf(t.saved), t.final.Refusal.GetReason()
	ed := j.net.configVersionOf(s.Cycle)
	// bars are the configuration versions after its first cycle's that bar it. The first of them spares only an attempt under way.
	bars := slices.DeleteFunc(slices.Clone(j.net.configVersions), func(ed *configVersion) bool {
		return ed.since <= t.first || ed.barsObligation(t.saved) == "" && !ed.strikesVenue(id.venue)
	})
	tried := func(number uint64) {
		if len(bars) > 0 {
			j.hold(ownConfigVersion, "no attempt that follows a suspension or a delisting tries what was saved before", !j.proposedAfter(number, bars[0].since-1), id, s, "cycle", number, "barred from", bars[0].since)
		}
	}
	if !struck(s) {
		tried(s.Cycle)
	}
	for number := t.first; number < s.Cycle; number++ {
		_, awaited := j.sparedByQueues(t, number)
		j.hold(excludedFairly, "nothing is carried past its limit", isDated(t.saved) || number < t.opens()+j.net.configVersionOf(number).carry+j.spared(t.opens(), number)+j.reprieved(t, number)+awaited, id, s)
		tried(number)
	}
	// A cancellation may strike in the same cycle as a bar or a mandate's limit. Either reason is then true.
	cancelled := t.cancelled.cycle != 0 && t.cancelled.cycle <= s.Cycle
	if t.cancelled.cycle != 0 || reason == "CANCELLED" {
		j.hold(cancelsWin, "a cancellation wins, in its own cycle, exactly if there was no outcome before",
			cancelled == (reason == "CANCELLED") && t.cancelled.cycle >= s.Cycle || t.cancelled.cycle == s.Cycle && (isBar(reason) || over(t)), id, s, "cancelled for", t.cancelled.cycle)
		j.saw(cancelsWin, "it won in the first cycle", cancelled && s.Cycle == t.first)
		j.saw(cancelsWin, "it won over what was carried", cancelled && s.Cycle > t.first)
		j.saw(cancelsWin, "it lost by one cycle", t.cancelled.cycle == s.Cycle+1)
	}
	if isBar(reason) {
		j.hold(ownConfigVersion, "only a suspension or a delisting that came before its cycle's commit strikes an obligation", slices.ContainsFunc(bars, func(ed *configVersion) bool {
			return (ed.bars(cash, id.buyer, id.seller) == reason || ed.bars(movedSecurity(t.saved)) == reason || ed.strikesVenue(id.venue) && reason == "VENUE_SUSPENDED") &&
				reachedBy(j.committed, j.net.cutoff(ed.since-1)) < s.Cycle
		}), id, s)
		j.saw(ownConfigVersion, "struck in a cycle that had closed before the bar was enacted", len(bars) > 0 && s.Cycle < bars[0].since-1)
	}
	switch {
	case s.State == pb.Status_STATE_SETTLED:
		j.saw(excludedFairly, "settled after being carried", s.Cycle > t.first)
	case !struck(s):
		awaited, _ := j.sparedByQueues(t, s.Cycle)
		j.saw(excludedFairly, "spared for a queue's sake", awaited > 0)
		j.hold(excludedFairly, "a rejection comes after all the carry cycles", isDated(t.saved) || j.endsTerm(t, s.Cycle) || s.Cycle >= t.opens()+ed.carry+j.spared(t.opens(), s.Cycle)+j.reprieved(t, s.Cycle)+awaited, id, s)
		if j.heldBy(t, s.Cycle) != 0 {
			return // Its reason is for heldStatus.
		}
		short := account{s.Shortfall.GetMember(), s.Shortfall.GetAsset()}
		owed := drawsOn(t.saved, short)
		j.hold(excludedFairly, "a rejection says which party lacked what", reason == "SHORTFALL" &&
			(owed || ed.exclusion == "member" && (short.member == id.buyer || short.member == id.seller)), t.saved, s)
	}
}

// struck reports whether an obligation was rejected untried.
func struck(s *pb.Status) bool {
	return s.State == pb.Status_STATE_REJECTED && (isBar(s.Refusal.GetReason()) ||
		slices.Contains([]string{"CANCELLED", "OVER_MANDATE", "OPEN_REJECTED", "TERM_OVER", "DEFAULTED"}, s.Refusal.GetReason()))
}
