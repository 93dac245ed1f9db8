package intake

import (
	"crypto/sha256"
	"maps"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A party modifies a saved trade to hold it, release it, or mark it urgent. The shard judges that by version alone, and
// hands it to the council with the cycle's contribution. Only the council knows whether the trade is still open by then.
//
// Each modification that is saved leaves one numbered record under its trade, with both parties' conditions after it.

// A Modification tells the council an obligation's conditions, from the cycle whose contribution has it.
type Modification struct {
	Ref              Ref
	HeldBy, UrgentBy protocol.Party
	// SettlementDate is the obligation's. It spares the council a search among those that wait.
	SettlementDate protocol.Date
}

// Append appends the modification's encoding.
func (m Modification) Append(b []byte) []byte {
	return wire.AppendUint(append(m.Ref.Append(b), byte(m.HeldBy), byte(m.UrgentBy)), m.SettlementDate)
}

func readParties(r *wire.Reader) protocol.Party {
	return protocol.Party(r.UpTo(uint64(protocol.BothParties)))
}

// ReadModifications reads a list of what Append has written.
func ReadModifications(r *wire.Reader) []Modification {
	return wire.List(r, 6, func(r *wire.Reader) Modification {
		return Modification{
			Ref:            protocol.ReadPosition(r),
			HeldBy:         readParties(r),
			UrgentBy:       readParties(r),
			SettlementDate: protocol.Date(r.Uint32()),
		}
	})
}

// TradeConditions are both parties' conditions of one trade.
type TradeConditions struct {
	HeldBy, UrgentBy protocol.Party
	versions         [protocol.BothParties]uint64 // by party
}

// Of returns one party's conditions.
func (c TradeConditions) Of(party protocol.Party) protocol.Conditions {
	return protocol.Conditions{Version: c.versions[party], Hold: c.HeldBy&party != 0, Urgent: c.UrgentBy&party != 0}
}

// count returns how many modifications have led to the conditions.
func (c TradeConditions) count() uint64 {
	return c.versions[protocol.BuyerParty] + c.versions[protocol.SellerParty]
}

func (c TradeConditions) after(side protocol.Side) TradeConditions {
	c.versions[side.From]++
	c.HeldBy &^= side.From
	c.UrgentBy &^= side.From
	if side.Hold {
		c.HeldBy |= side.From
	}
	if side.Urgent {
		c.UrgentBy |= side.From
	}
	return c
}

// A savedModification is the record of one.
type savedModification struct {
	TradeConditions
	cycle, batch uint64
	// tag tells a retry from another row that names the same version.
	tag modificationTag
}

type modificationTag [16]byte

func tagOf(side protocol.Side) modificationTag {
	hash := sha256.Sum256(side.AppendSide(nil))
	return modificationTag(hash[:])
}

func (m *savedModification) encode() []byte {
	b := wire.AppendUint(wire.AppendUint([]byte{byte(m.HeldBy), byte(m.UrgentBy)}, m.versions[protocol.BuyerParty]), m.versions[protocol.SellerParty])
	return append(wire.AppendUint(wire.AppendUint(b, m.cycle), m.batch), m.tag[:]...)
}

func readSavedModification(r *wire.Reader) (m savedModification) {
	m.HeldBy = readParties(r)
	m.UrgentBy = readParties(r)
	m.versions[protocol.BuyerParty] = r.Uint()
	m.versions[protocol.SellerParty] = r.Uint()
	m.cycle = r.Uint()
	m.batch = r.Uint()
	copy(m.tag[:], r.Take(len(m.tag)))
	return m
}

func modificationKey(first Ref, number uint64) []byte {
	return wire.AppendUint(first.Append(append(make([]byte, 0, 24), keyModified)), number)
}

// lastModification returns the last of a trade's modifications that is wanted, or the zero value. If
// one is wanted, all before it must be. It takes one lookup for a trade that has none.
func lastModification(records machine.Records, first Ref, wanted func(*savedModification) bool) (last savedModification) {
	try := func(number int) bool {
		m, found := machine.Lookup(records, modificationKey(first, uint64(number)), readSavedModification)
		found = found && wanted(&m)
		if found && m.count() > last.count() {
			last = m
		}
		return found
	}
	beyond := 1
	for try(beyond) {
		beyond *= 2
	}
	sort.Search(beyond/2-1, func(i int) bool { return !try(beyond/2 + 1 + i) })
	return last
}

// ConditionsOf returns the conditions of the trade that begins at a position, once the shard had answered a batch.
func ConditionsOf(records machine.Records, first Ref, batch uint64) TradeConditions {
	return lastModification(records, first, func(m *savedModification) bool { return m.batch <= batch }).TradeConditions
}

// Conditions returns the present conditions of the trade that begins at a position.
func (s *Shard) Conditions(first Ref) TradeConditions {
	return ConditionsOf(s.records, first, s.open.last+1)
}

// modificationCounts has, for each member, how many obligations it has modified in the open cycle.
type modificationCounts map[protocol.Member]int64

func (counts modificationCounts) append(b []byte) []byte {
	return wire.AppendList(b, slices.Sorted(maps.Keys(counts)), func(member protocol.Member, b []byte) []byte {
		return wire.AppendInt(wire.AppendUint(b, member), counts[member])
	})
}

func readModificationCounts(r *wire.Reader) modificationCounts {
	counts := modificationCounts{}
	for range r.Count(2) {
		member := protocol.Member(r.Uint32())
		counts[member] = r.Int()
	}
	return counts
}

// modificationsLeft returns how many more obligations a member may modify in the open cycle, in this shard.
func (s *Shard) modificationsLeft(member protocol.Member) int64 {
	total := protocol.Divide(s.net.ChangeTotal(), len(s.net.Members), s.net.Shards)
	total.Portion = max(total.Portion, protocol.MaxParts)
	own := s.modifiedBy[member]
	return min(max(protocol.MaxModifications/int64(s.net.Shards), protocol.MaxParts)-own, total.Room(int64(len(s.modified)), own))
}

// judgeModification is judgeOneSided for a modification.
func (s *Shard) judgeModification(row *Row, signedIn uint32) sideRuling {
	earlier := s.searchFor(row)
	trade, side := &earlier.trade, row.Side
	switch {
	case !earlier.found && s.Forgotten(row.TradeDate):
		return refuseSide(protocol.Forgotten)
	case !earlier.found:
		return refuseSide(protocol.NotSaved)
	case side.Hold && !trade.Holdable():
		return refuseSide(protocol.NotHoldable)
	}
	switch version := s.Conditions(s.refOf(trade)).versions[side.From]; {
	case side.Replaces < version:
		return sideRuling{answer: s.answerOldModification(s.refOf(trade), side)}
	case s.keyReplaced(row, signedIn):
		return refuseSide(protocol.KeyReplaced)
	case side.Replaces > version:
		return refuseSide(protocol.FutureVersion)
	case s.modificationsLeft(row.sender()) < int64(trade.PartCount()):
		return refuseSide(protocol.ModificationLimit)
	}
	return sideRuling{answer: protocol.Answer{Cycle: s.Open()}, effect: modifyTrade, earlier: earlier}
}

// answerOldModification answers a row that names a version which has been replaced. The row that replaced it gets its first answer again.
func (s *Shard) answerOldModification(first Ref, side protocol.Side) protocol.Answer {
	before := lastModification(s.records, first, func(m *savedModification) bool { return m.versions[side.From] <= side.Replaces })
	taken, _ := machine.Lookup(s.records, modificationKey(first, before.count()+1), readSavedModification)
	if taken.tag != tagOf(side) {
		return protocol.Answer{Reason: protocol.StaleVersion}
	}
	return protocol.Answer{Cycle: taken.cycle}
}

// modify saves a modification, which applies to every part of a shaped trade.
func (s *Shard) modify(row *Row, trade *savedTrade, filing *Filing) {
	first := s.refOf(trade)
	saved := savedModification{TradeConditions: s.Conditions(first).after(row.Side), cycle: s.Open(), batch: s.open.last + 1, tag: tagOf(row.Side)}
	s.records.Put(modificationKey(first, saved.count()), saved.encode())
	for part := range trade.PartCount() {
		m := Modification{Ref: PartRef(first, part), HeldBy: saved.HeldBy, UrgentBy: saved.UrgentBy, SettlementDate: trade.Timing.SettlementDate}
		s.modified = append(s.modified, m)
		filing.Modified = append(filing.Modified, m)
	}
	s.modifiedBy[row.sender()] += int64(trade.PartCount())
}
