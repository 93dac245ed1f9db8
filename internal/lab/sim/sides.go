package sim

import (
	"fmt"
	"slices"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// planSides has members send sides, withdraw them, and ask alone to cancel trades.
func planSides(w *world) {
	m := w.members
	for kind, do := range []func(){m.sendSides, m.withdrawSide, m.requestCancellation} {
		for range []int{6 + w.IntN(6), w.IntN(5), w.IntN(6)}[kind] {
			w.after(w.between(0, w.healsAt-1), do)
		}
	}
}

// sendAlone signs a one-sided row, and sends it within a cycle.
func (m *members) sendAlone(o protocol.Obligation) {
	sender := o.Name(o.Side.From)
	key := m.keys(sender).key(sender)
	*o.Signature(o.Side.From) = m.SignAs(key, m.Net.ObligationDigest(&o))
	m.check.parties[o] = [2]string{key}
	m.unacked = append(m.unacked, o)
	m.after(m.between(0, cycleTime), func() { m.submit([]protocol.Obligation{o}) })
}

// sendSides has one or both parties send sides of a trade. So few terms, ids and references are in use that they often meet another trade's.
func (m *members) sendSides() {
	trade := protocol.Obligation{
		Identity: protocol.Identity{TradeDate: cast.Today, Buyer: cast.Members[0], Seller: cast.Members[1], TradeID: pick(m.world, "", "", "0", "1", "2")},
		Terms:    protocol.Terms{ISIN: m.securities[0], Quantity: 3, Cash: 10, Timing: m.timing()},
	}
	switch {
	case len(m.trades) > 0 && m.chance(30):
		if other := pick(m.world, m.trades...); other.Venue == "" && other.TradeDate == cast.Today {
			trade = other
		}
	case m.chance(30):
		trade.Buyer, trade.Seller = trade.Seller, trade.Buyer
	}
	for _, from := range []protocol.Party{protocol.BuyerParty, protocol.SellerParty, pick(m.world, protocol.BuyerParty, protocol.SellerParty)} {
		if m.chance(25) {
			continue
		}
		side := trade.AsSide(from, fmt.Sprint("r", m.IntN(8)))
		if side.Shape == 0 {
			side.Cash -= pick[uint64](m.world, 0, 0, 1, 2)
		}
		if from == protocol.BuyerParty {
			side.Side.Tolerance = pick[uint64](m.world, 0, 1, 2)
		}
		m.sides = append(m.sides, side)
		m.sendAlone(side)
	}
}

// withdrawSide withdraws a side, which may be on its way, unmatched or matched, and then replays it.
func (m *members) withdrawSide() {
	if len(m.sides) > 0 {
		side := pick(m.world, m.sides...)
		m.sendAlone(new(side.SideID()).Withdrawal())
		m.sendAlone(side)
	}
}

func (m *members) requestCancellation() {
	if len(m.check.saved) == 0 {
		return
	}
	trade := m.check.saved[len(m.check.saved)-1-m.IntN(min(3, len(m.check.saved)))]
	for _, from := range []protocol.Party{protocol.BuyerParty, protocol.SellerParty} {
		if m.chance(75) {
			m.sendAlone(trade.CancellationRequest(from, trade.first))
		}
	}
}

// A sideRegister is the model of matching. It searches a plain list.
type sideRegister struct {
	sides    []*keptSide
	ends     map[protocol.SideID]protocol.Answer
	requests map[protocol.SideID]protocol.Obligation
	told     map[toldAnswer]bool
	// saved has the signed rows that keep their answers when their key is replaced.
	saved map[protocol.Obligation]bool
}

type keptSide struct {
	protocol.Obligation
	key string
	// expired is set by a repair of the schedule, which must not bring the side back.
	expired bool
}

type toldAnswer struct {
	row    protocol.Obligation
	answer protocol.Answer
}

// waits reports whether a side can still be matched.
func (c *checker) waits(s *keptSide) bool {
	_, ended := c.matching.ends[s.SideID()]
	return !ended && !s.expired && s.key == c.law().key(s.Name(s.Side.From)) && c.tooLate(s.Obligation) == protocol.OK
}

// keepExpired is called before the schedule is repaired.
func (c *checker) keepExpired() {
	for _, s := range c.matching.sides {
		s.expired = s.expired || c.tooLate(s.Obligation) != protocol.OK
	}
}

// oldestWaiting returns the oldest waiting side from a party under an identity that is wanted.
func (c *checker) oldestWaiting(id protocol.Identity, from protocol.Party, wanted func(*keptSide) bool) *keptSide {
	for _, s := range c.matching.sides {
		if s.Identity == id && s.Side.From == from && c.waits(s) && wanted(s) {
			return s
		}
	}
	return nil
}

// partnerOf returns the waiting side that a new one takes: of those that agree, the oldest with the nearest cash.
func (c *checker) partnerOf(o protocol.Obligation) (partner *keptSide) {
	gap := func(s *keptSide) uint64 { return max(o.Cash, s.Cash) - min(o.Cash, s.Cash) }
	for {
		nearer := c.oldestWaiting(o.Identity, o.Side.From.Other(), func(other *keptSide) bool {
			return apart(o, other.Obligation) == 0 && (partner == nil || gap(other) < gap(partner))
		})
		if nearer == nil {
			return partner
		}
		partner = nearer
	}
}

// underTradeID returns a party's waiting side with a row's trade id.
func (c *checker) underTradeID(o protocol.Obligation, from protocol.Party) *keptSide {
	return c.oldestWaiting(o.Identity, from, func(*keptSide) bool { return o.TradeID != "" })
}

func apart(a, b protocol.Obligation) protocol.TermSet {
	differs := protocol.Differences(a.Terms, b.Terms)
	if tolerance := a.Side.Tolerance + b.Side.Tolerance; a.Cash <= b.Cash+tolerance && b.Cash <= a.Cash+tolerance {
		differs &^= protocol.TermCash
	}
	return differs
}

// takeOneSided works out the answer to a one-sided row.
func (c *checker) takeOneSided(o protocol.Obligation) (answer protocol.Answer) {
	if c.matching.ends == nil {
		c.matching = sideRegister{
			ends: map[protocol.SideID]protocol.Answer{}, requests: map[protocol.SideID]protocol.Obligation{}, told: map[toldAnswer]bool{}, saved: map[protocol.Obligation]bool{},
		}
	}
	var first *keptSide
	if i := slices.IndexFunc(c.matching.sides, func(s *keptSide) bool { return s.SideID() == o.SideID() }); i >= 0 {
		first = c.matching.sides[i]
	}
	switch {
	case c.byOldKey(o) && !c.matching.saved[o]:
		answer = protocol.Answer{Reason: protocol.KeyReplaced}
	case o.Side.Proviso != 0:
		answer = c.takeProviso(o)
	case o.Side.Modify:
		answer = c.takeModification(o)
	case o.Cancel:
		answer = c.takeRequest(o)
	case o.Side.Withdraw:
		answer = c.takeWithdrawal(o, first)
	default:
		answer = c.takeSide(o, first)
	}
	c.matching.told[toldAnswer{row: o, answer: answer}] = true
	return answer
}

func (c *checker) byOldKey(o protocol.Obligation) bool {
	return c.parties[o][0] != c.law().key(o.Name(o.Side.From))
}

func (c *checker) takeRequest(o protocol.Obligation) protocol.Answer {
	trade := c.identities[o.Identity]
	switch other, asked := c.matching.requests[protocol.SideID{Identity: o.Identity, From: o.Side.From.Other()}]; {
	case trade.first != o.Side.FirstCycle:
		return protocol.Answer{Reason: protocol.NotSaved}
	case trade.cancelled != 0:
	case !asked || c.byOldKey(other):
		c.matching.requests[o.SideID()] = o
		return protocol.Answer{Reason: protocol.CancellationRequested}
	default:
		c.note("cancelled by two requests", o.Identity)
		c.matching.requests[o.SideID()] = o
		c.cancelParts(trade.parts)
	}
	return protocol.Answer{Cycle: trade.cancelled}
}

// honourRequests notes the requests that count when a trade is cancelled.
func (c *checker) honourRequests(id protocol.Identity) {
	for _, from := range []protocol.Party{protocol.BuyerParty, protocol.SellerParty} {
		if request, asked := c.matching.requests[protocol.SideID{Identity: id, From: from}]; asked && !c.byOldKey(request) {
			c.matching.saved[request] = true
		}
	}
}

func (c *checker) takeWithdrawal(o protocol.Obligation, side *keptSide) protocol.Answer {
	switch end, ended := c.matching.ends[o.SideID()]; {
	case ended && end.Reason == protocol.OK:
		end.Reason = protocol.AlreadyMatched
		return end
	case ended, side != nil && !c.waits(side):
	default:
		c.matching.saved[o] = true
		c.matching.ends[o.SideID()] = protocol.Answer{Reason: protocol.SideWithdrawn}
	}
	return protocol.Answer{}
}

func (c *checker) takeSide(o protocol.Obligation, first *keptSide) protocol.Answer {
	if first != nil && (first.Terms != o.Terms || first.Side != o.Side) {
		return protocol.Answer{Reason: protocol.SideChanged}
	}
	switch end, ended := c.matching.ends[o.SideID()]; {
	case ended:
		return end
	case first != nil && c.waits(first):
		return c.unmatched(o)
	case first != nil:
		return protocol.Answer{Reason: protocol.SideExpired}
	}
	return c.takeNewSide(&keptSide{Obligation: o, key: c.parties[o][0]})
}

func (c *checker) unmatched(o protocol.Obligation) protocol.Answer {
	answer := protocol.Answer{Reason: protocol.Unmatched}
	if opposite := c.underTradeID(o, o.Side.From.Other()); opposite != nil {
		answer.Differs = apart(o, opposite.Obligation)
	}
	return answer
}

func answerBy(trade *saved, side protocol.Obligation) protocol.Answer {
	if differs := apart(side, trade.Obligation); differs != 0 {
		return protocol.Answer{Reason: protocol.Conflict, Differs: differs}
	}
	return protocol.Answer{Cycle: trade.first, Match: protocol.Match{Cash: trade.Cash}}
}

func (c *checker) takeNewSide(s *keptSide) protocol.Answer {
	o, trade := s.Obligation, c.identities[s.Identity]
	switch barred := c.bars(c.law(), o.Buyer, o.Seller, o.ISIN); {
	case trade != nil && apart(o, trade.Obligation) != 0:
		return answerBy(trade, o)
	case trade != nil:
		c.matching.sides = append(c.matching.sides, s)
		c.matching.saved[o] = true
		c.matching.ends[o.SideID()] = answerBy(trade, o)
		return answerBy(trade, o)
	case barred != protocol.OK:
		return protocol.Answer{Reason: barred}
	case c.tooLate(o) != protocol.OK:
		return protocol.Answer{Reason: protocol.TooLate}
	case c.underTradeID(o, o.Side.From) != nil:
		return protocol.Answer{Reason: protocol.SideExists}
	}
	opposite := c.partnerOf(o)
	c.matching.sides = append(c.matching.sides, s)
	c.matching.saved[o] = true
	if opposite == nil {
		return c.unmatched(o)
	}
	c.pair(s, opposite)
	return c.matching.ends[o.SideID()]
}

func (c *checker) pair(buyer, seller *keptSide) {
	if buyer.Side.From == protocol.SellerParty {
		buyer, seller = seller, buyer
	}
	trade := protocol.Obligation{Identity: seller.Identity, Terms: seller.Terms}
	if trade.TradeID == "" {
		c.note("matched without a trade id")
		trade.TradeID = protocol.PairID(buyer.Side.Reference, seller.Side.Reference)
	}
	if buyer.Cash != seller.Cash {
		c.note("matched within a tolerance")
	}
	for side, other := range map[*keptSide]*keptSide{buyer: seller, seller: buyer} {
		c.matching.ends[side.SideID()] = protocol.Answer{Cycle: c.closed + 1, Match: protocol.Match{Cash: seller.Cash, Reference: other.Side.Reference, Seal: other.Seal()}}
	}
	c.save(trade)
	c.identities[trade.Identity].matched = true
}

// overtakeSides ends the sides that wait under the identity of a trade that has just been saved.
func (c *checker) overtakeSides(trade *saved) {
	for _, from := range []protocol.Party{protocol.BuyerParty, protocol.SellerParty} {
		if s := c.underTradeID(trade.Obligation, from); s != nil {
			c.note("side overtaken by a signed trade")
			c.matching.ends[s.SideID()] = answerBy(trade, s.Obligation)
		}
	}
}
