//go:build long

package audit_test

import (
	"cmp"
	"fmt"
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// A mixedOracle knows only what was sent and what was answered. It holds later answers, outcomes and balances to that.
type mixedOracle struct {
	t     *testing.T
	world *story.World

	sent     map[protocol.Hash][]protocol.Obligation // by batch
	told     map[protocol.Obligation]lastingAnswer
	trades   map[protocol.Identity]*mixedTrade
	saved    []*mixedTrade // in order
	matched  map[protocol.SideID]protocol.Identity
	dead     map[protocol.SideID]bool
	balances map[holding]int64
}

type holding struct{ member, asset string }

// A lastingAnswer is one that stays true. Saved says that its row has had an effect.
type lastingAnswer struct {
	protocol.Answer
	saved bool
}

type mixedTrade struct {
	protocol.Obligation // its identity and its terms
	first               intake.Ref
	holdable            bool
	cancelledIn         uint64
	givenUpIn           uint64
	modifications       []mixedModification
}

type mixedModification struct {
	protocol.Side
	cycle uint64
}

func (t *mixedTrade) versionOf(party protocol.Party) (version uint64) {
	for _, m := range t.modifications {
		if m.From == party {
			version++
		}
	}
	return version
}

func (t *mixedTrade) holdersIn(cycle uint64) (holders protocol.Party) {
	for _, m := range t.modifications {
		if m.cycle <= cycle && m.Hold {
			holders |= m.From
		} else if m.cycle <= cycle {
			holders &^= m.From
		}
	}
	return holders
}

func newMixedOracle(t *testing.T, w *story.World) *mixedOracle {
	return &mixedOracle{
		t: t, world: w, sent: map[protocol.Hash][]protocol.Obligation{}, told: map[protocol.Obligation]lastingAnswer{}, trades: map[protocol.Identity]*mixedTrade{},
		matched: map[protocol.SideID]protocol.Identity{}, dead: map[protocol.SideID]bool{}, balances: map[holding]int64{},
	}
}

func (j *mixedOracle) open(t *mixedTrade) bool {
	for part := range t.PartCount() {
		if !j.world.Council.Status(intake.PartRef(t.first, part)).Final() {
			return true
		}
	}
	return false
}

func (j *mixedOracle) judgeAnswers(a intake.Answered) {
	next := a.First
	for i, o := range j.sent[a.Batch] {
		answer := a.Answers[i]
		j.judgeRetry(o, answer, a.Saved[i])
		switch trade := j.trades[o.Identity]; {
		case answer.Reason == protocol.SideExpired, answer.Reason == protocol.SideWithdrawn, answer.Reason == protocol.OK && o.Side.Withdraw:
			if _, matched := j.matched[o.SideID()]; matched {
				j.t.Fatalf("%+v is answered %q, though its side is matched", o, answer.Reason)
			}
			j.dead[o.SideID()] = true
		case answer.Reason != protocol.OK:
		case o.Side.Modify && a.Saved[i]:
			if o.Side.Hold && !trade.holdable || o.Side.Replaces != trade.versionOf(o.Side.From) {
				j.t.Fatalf("%+v is saved without consent, or out of turn", o)
			}
			trade.modifications = append(trade.modifications, mixedModification{Side: o.Side, cycle: answer.Cycle})
		case o.Side.Modify:
		case o.OneSided() && o.Cancel:
			trade.cancelledIn = cmp.Or(trade.cancelledIn, answer.Cycle)
			if o.Side.GivesUpClose() {
				trade.givenUpIn = cmp.Or(trade.givenUpIn, answer.Cycle)
			}
		default:
			next = j.acknowledge(o, answer, a.Saved[i], next)
		}
	}
	story.Want(j.t, "the end of a batch's positions", a.End, next)
}

// judgeRetry holds an answer against the last that the same row had for good.
func (j *mixedOracle) judgeRetry(o protocol.Obligation, answer protocol.Answer, saved bool) {
	if answer.Reason == protocol.KeyReplaced && j.isProbe(o) {
		return
	}
	o.Salt = protocol.Salt{}
	if !o.OneSided() {
		o = protocol.Obligation{Identity: o.Identity, Terms: o.Terms, Cancel: o.Cancel} // Its answer is the same whichever other keys have signed it.
	}
	before, told := j.told[o]
	switch trade := j.trades[o.Trade(before.Match).Identity]; {
	case answer.Reason == protocol.Forgotten:
		acknowledged := told && before.Reason == protocol.OK && before.saved && !o.Side.Withdraw
		if trade != nil && j.open(trade) && (acknowledged || !o.OneSided()) {
			j.t.Fatalf("%+v is forgotten while its trade is open", o)
		}
	case !told, answer == before.Answer:
	case answer.Reason == protocol.KeyReplaced && o.OneSided() && !before.saved:
	case o.IsSide() && before.Reason != protocol.OK && before.Reason != protocol.Forgotten && answer.Reason != protocol.OK:
		// A side that can never match may have more than one reason.
	default:
		j.t.Fatalf("%+v was told %+v, and now %+v", o, before, answer)
	}
	if answer.Reason.Lasting() && (answer.Reason != protocol.Forgotten || !told) {
		j.told[o] = lastingAnswer{Answer: answer, saved: saved || before.saved}
	}
}

// isProbe reports whether both keys that signed a row had been replaced when its trade was saved, or cancelled if it is a cancellation.
func (j *mixedOracle) isProbe(o protocol.Obligation) bool {
	net, trade := j.world.Council.Network(), j.trades[o.Identity]
	if trade == nil || o.OneSided() || o.FromVenue() {
		return false
	}
	cycle := trade.first.Cycle
	if o.Cancel {
		cycle = max(cycle, trade.cancelledIn)
	}
	for version := net.ConfigVersionOf(cycle); version <= net.ConfigVersion; version++ {
		for _, party := range []protocol.Party{protocol.BuyerParty, protocol.SellerParty} {
			member, _ := net.Member(o.Name(party))
			signed := edsig.SignedDigest{Key: net.MemberKeyAt(member, version), Digest: net.ObligationDigest(&o), Signature: *o.Signature(party)}
			if edsig.VerifyAll([]edsig.SignedDigest{signed})[0] {
				return false
			}
		}
	}
	return true
}

// acknowledge takes the acknowledgement of a trade, of its side or of its cancellation, and returns the next free position.
func (j *mixedOracle) acknowledge(o protocol.Obligation, answer protocol.Answer, saved bool, next intake.Ref) intake.Ref {
	terms := o.Trade(answer.Match)
	trade := j.trades[terms.Identity]
	if trade == nil {
		if !saved || answer.Cycle != next.Cycle {
			j.t.Fatalf("the first acknowledgement of %+v saves nothing for the open cycle: %+v", o, answer)
		}
		trade = &mixedTrade{Obligation: terms, first: next, holdable: o.MayHold || o.OneSided()}
		j.trades[terms.Identity] = trade
		j.saved = append(j.saved, trade)
		next = intake.PartRef(next, terms.PartCount())
		if o.IsSide() {
			j.useSide(protocol.SideID{Identity: o.Identity, From: o.Side.From.Other(), Reference: answer.Match.Reference}, terms.Identity)
			for _, rows := range j.sent {
				for _, side := range rows {
					if side.Side.Marked() && (side == o || side.Seal() == answer.Match.Seal) && trade.versionOf(side.Side.From) == 0 {
						trade.modifications = append(trade.modifications, mixedModification{Side: side.Side, cycle: answer.Cycle})
					}
				}
			}
		}
	}
	if trade.Terms != terms.Terms || !o.Cancel && trade.first.Cycle != answer.Cycle {
		j.t.Fatalf("%+v has a second acknowledgement: %+v for %+v", trade, answer, o)
	}
	if o.IsSide() {
		j.useSide(o.SideID(), terms.Identity)
	}
	if o.Cancel {
		trade.cancelledIn = cmp.Or(trade.cancelledIn, answer.Cycle)
	}
	return next
}

func (j *mixedOracle) useSide(side protocol.SideID, trade protocol.Identity) {
	if before, matched := j.matched[side]; matched && before != trade || j.dead[side] {
		j.t.Fatalf("the side %+v is used after it has ended", side)
	}
	j.matched[side] = trade
}

// judgeOutcomes looks at how each obligation has ended, and then at the balances.
func (j *mixedOracle) judgeOutcomes() {
	for _, trade := range j.saved {
		for i, part := range trade.Parts() {
			ref := intake.PartRef(trade.first, i)
			status := j.world.Council.Status(ref)
			var fault string
			if trade.LegOf(i) == protocol.CloseLeg {
				fault = j.faultOfClose(trade, status)
			} else {
				fault = cmp.Or(j.faultOfEnding(trade, status), j.faultOnTheWay(trade, ref, status.Cycle))
			}
			if fault != "" {
				j.t.Fatalf("part %d of %+v %s: %+v", i, trade, fault, status)
			}
			if id := trade.ForLeg(trade.LegOf(i)); status.State == outcome.Settled {
				j.balances[holding{member: id.Buyer, asset: protocol.CashName}] -= int64(part.Cash)
				j.balances[holding{member: id.Seller, asset: protocol.CashName}] += int64(part.Cash)
				j.balances[holding{member: id.Buyer, asset: part.ISIN}] += int64(part.Quantity)
				j.balances[holding{member: id.Seller, asset: part.ISIN}] -= int64(part.Quantity)
			}
		}
	}
	for account, amount := range j.balances {
		j.world.Holds(account.member, account.asset, amount, 0)
	}
}

func (j *mixedOracle) faultOfEnding(t *mixedTrade, s outcome.Status) string {
	net := j.world.Council.Network()
	cancelled, held := t.cancelledIn != 0 && t.cancelledIn <= s.Cycle, s.Reason == protocol.Held
	tried := s.State == outcome.Settled || s.Reason == protocol.Shortfall
	switch {
	case !s.Final():
		return "never ends"
	case cancelled != (s.Reason == protocol.Cancelled), cancelled && s.Cycle != t.cancelledIn:
		return "does not end as its cancellation says"
	case tried && t.holdersIn(s.Cycle) != 0, held && t.holdersIn(s.Cycle) != s.HeldBy:
		return "does not end as its holds say"
	case (tried || held) && net.Day(s.Cycle) < t.SettlementDate:
		return "ends before its settlement date"
	case t.HasClose() && !net.Cutoff(s.Cycle).Before(t.CloseTime()):
		return "outlives its term"
	case (held || s.Reason == protocol.Shortfall) && (!t.HasClose() || net.Cutoff(s.Cycle+1).Before(t.CloseTime())) && net.Repairs == 0 && net.Day(s.Cycle+1) <= t.LastDay:
		return "is rejected before the end of its last day"
	case tried && t.LastDay != 0 && net.Day(s.Cycle) > t.LastDay:
		return "is tried after its last day"
	}
	return ""
}

func (j *mixedOracle) faultOfClose(t *mixedTrade, s outcome.Status) string {
	net, opening := j.world.Council.Network(), j.world.Council.Status(t.first)
	lastDay, row := cmp.Or(t.CloseLastDay, t.CloseDay().AddDays(30)), intake.TermsOf(net, &t.Obligation)
	if t.Quantity == 0 {
		row.Security = protocol.Cash
	}
	var defaultFrom uint64
	for _, a := range net.Amendments() {
		if c, ok := a.Motion.Changes[0].(protocol.DeclareDefault); ok && a.Cycle > t.first.Cycle && t.PartyOf(c.Member) != 0 {
			defaultFrom = cmp.Or(defaultFrom, a.Cycle)
		}
	}
	switch {
	case !s.Final():
		return "never ends"
	case opening.State == outcome.Rejected:
		if s.State != outcome.Rejected || s.Cycle != opening.Cycle || s.Reason == protocol.CloseFailed {
			return "is not rejected with its open"
		}
	case (s.Reason == protocol.Cancelled) != (t.givenUpIn == s.Cycle), t.givenUpIn != 0 && t.givenUpIn < s.Cycle:
		return "does not end as its parties' requests say"
	case defaultFrom != 0 && s.Cycle >= defaultFrom, s.Reason == protocol.Defaulted && defaultFrom == 0:
		return "does not end as a default says"
	case s.Cycle > opening.Cycle && (s.Reason == protocol.Cancelled || s.Reason == protocol.Defaulted):
	case s.Cycle <= opening.Cycle, net.Cutoff(s.Cycle).Before(t.CloseTime()):
		return "ends before its time"
	case s.State == outcome.Settled && net.Day(s.Cycle) > lastDay:
		return "settles after its last day"
	case s.State == outcome.Settled && net.ForCycle(s.Cycle, nil).Bars(row.Buyer, row.Seller, row.Security) != protocol.OK:
		return "settles while it is barred"
	case s.State == outcome.Rejected && (s.Reason != protocol.CloseFailed || net.Repairs == 0 && net.Day(s.Cycle+1) <= lastDay):
		return "is rejected before the end of its last day"
	}
	return ""
}

func (j *mixedOracle) faultOnTheWay(t *mixedTrade, ref intake.Ref, lastCycle uint64) string {
	for cycle := ref.Cycle; cycle < lastCycle; cycle++ {
		switch s, listed := j.world.Council.Outcomes(cycle, int(ref.Shard)).Find(ref); {
		case listed && s.Final():
			return fmt.Sprint("has also ended in cycle ", cycle)
		case listed && s.Queued():
			if !t.FromVenue() || s.HeldBy != 0 {
				return fmt.Sprint("is queued for more than a mandate in cycle ", cycle)
			}
		case listed && s.State == outcome.Carried && s.HeldBy != t.holdersIn(cycle):
			return fmt.Sprint("has other holders in cycle ", cycle)
		}
	}
	return ""
}
