package audit

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// keyConditions begins the audit's own record of one version of a party's conditions of a trade.
const keyConditions = 'V'

func conditionsKey(first intake.Ref, party protocol.Party, version uint64) []byte {
	return wire.AppendUint(first.Append([]byte{keyConditions, byte(party)}), version)
}

// conditionsOf returns a party's latest conditions of a trade, by the audit's own books.
func (s *shardAudit) conditionsOf(o *protocol.Obligation, first intake.Ref, party protocol.Party) protocol.Conditions {
	most := math.MaxInt
	for _, bound := range [...]int{1 << 12, 1 << 4, 0} { // Nearly every trade has few versions.
		if !s.has(conditionsKey(first, party, uint64(bound)+1)) {
			most = bound
		}
	}
	version := uint64(sort.Search(most, func(i int) bool { return !s.has(conditionsKey(first, party, uint64(i)+1)) }))
	c, _ := machine.Lookup(s.notes(), conditionsKey(first, party, version), func(r *wire.Reader) protocol.Conditions {
		ended := r.Uint() < s.holdsReleased(o.Name(party))
		return protocol.Conditions{
			Version: version,
			Hold:    r.Bool() && !ended,
			Urgent:  r.Bool(),
		}
	})
	return c
}

// holdsReleased goes by the cycle of the present batch, though its block may have a cut after it.
func (s *shardAudit) holdsReleased(name string) uint64 {
	net := s.Network()
	member, _ := net.Member(name)
	if net.HoldsReleased(member) > s.cycle {
		net = net.ForCycle(s.cycle, nil)
	}
	return net.HoldsReleased(member)
}

// bookModification checks a modification that is acknowledged. If it is new, the council must be handed what follows from it.
func (s *shardAudit) bookModification(o *protocol.Obligation, answer protocol.Answer) error {
	saved, known := machine.Lookup(s.notes(), o.Identity.Append([]byte{keySaved}), readSavedTrade)
	first, side := intake.Ref{Cycle: saved.cycle, Shard: s.index, Index: saved.index}, o.Side
	switch version := s.conditionsOf(o, first, side.From).Version; {
	case !known:
		return fmt.Errorf("%s is modified, and was never saved", describe(o))
	case side.Hold && !saved.mayHold:
		return fmt.Errorf("%s is held, which its parties had not allowed", describe(o))
	case side.Replaces < version:
		return nil // It is a retry.
	case side.Replaces > version || answer.Cycle != s.cycle:
		return fmt.Errorf("%s is modified out of turn", describe(o))
	}
	s.bookConditions(o, first, side, saved.shape, saved.settlementDate)
	return nil
}

// bookConditions notes the next version of a party's conditions, which a modification or a marked side gives.
func (s *shardAudit) bookConditions(o *protocol.Obligation, first intake.Ref, side protocol.Side, shape uint8, settlementDate protocol.Date) {
	s.notes().Put(conditionsKey(first, side.From, side.Replaces+1), wire.AppendBool(wire.AppendBool(wire.AppendUint(nil, s.cycle), side.Hold), side.Urgent))
	m := intake.Modification{SettlementDate: settlementDate}
	for _, party := range [...]protocol.Party{protocol.BuyerParty, protocol.SellerParty} {
		c := s.conditionsOf(o, first, party)
		if c.Hold {
			m.HeldBy |= party
		}
		if c.Urgent {
			m.UrgentBy |= party
		}
	}
	for part := range max(1, int(shape)) {
		m.Ref = intake.PartRef(first, part)
		s.open.modified = append(s.open.modified, m)
	}
}

// matchModifications holds a chunk's modifications against the next ones in the audit's books.
func (c *openCycle) matchModifications(chunk intake.Chunk) error {
	want := c.modified
	if !chunk.Last {
		want = want[:min(len(want), len(chunk.Modified))]
	}
	if !slices.Equal(chunk.Modified, want) {
		return errors.New("the council is not handed the holds, releases and urgent marks that were acknowledged")
	}
	c.modified = c.modified[len(want):]
	return nil
}

// checkHold holds how an open obligation stands after a cycle against who was holding it at the cut.
// An error completes a sentence about the obligation.
func checkHold(heldBy protocol.Party, status outcome.Status) error {
	tried := status.State == outcome.Settled || status.Reason == protocol.Shortfall || status.Reason == protocol.NettingBudget
	switch blamesHold := status.HeldBy != 0 || status.Reason == protocol.Held; {
	case heldBy != 0 && (tried || status.State == outcome.Carried && !blamesHold && !status.Queued()):
		return errors.New("is tried, though a party held it")
	case blamesHold && (heldBy == 0 || status.HeldBy != heldBy):
		return errors.New("is said to be held by a party that did not hold it, or not by one that did")
	}
	return nil
}
