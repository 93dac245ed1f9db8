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
// Each modification that is saved leaves two records under its trade. One is numbered, and has both parties' conditions
// after it. The other is under the version that it replaced, so that any row is judged by one or two lookups: a
// Byzantine authority can have millions of replays ordered, and every cut waits behind them.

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
	// HeldSince is the cycle from which HeldBy applies, or 0 if that has never changed.
	HeldSince uint64
	versions  [protocol.BothParties]uint64 // by party
}

// Of returns one party's conditions.
func (c TradeConditions) Of(party protocol.Party) protocol.Conditions {
	return protocol.Conditions{Version: c.versions[party], Hold: c.HeldBy&party != 0, Urgent: c.UrgentBy&party != 0}
}

// count returns how many modifications have led to the conditions.
func (c TradeConditions) count() uint64 {
	return c.versions[protocol.BuyerParty] + c.versions[protocol.SellerParty]
}

// Heeding returns the conditions without the holds that motions have ended since.
func (c TradeConditions) Heeding(net *protocol.Network, buyer, seller protocol.Member) TradeConditions {
	since := c.HeldSince
	end := func(party protocol.Party, from uint64) {
		if c.HeldBy&party != 0 && since < from {
			c.HeldBy &^= party
			c.HeldSince = max(c.HeldSince, from)
		}
	}
	end(protocol.BuyerParty, net.HoldsReleased(buyer))
	end(protocol.SellerParty, net.HoldsReleased(seller))
	return c
}

// after returns the conditions that a modification leaves, if it is saved for this cycle.
func (c TradeConditions) after(side protocol.Side, cycle uint64) TradeConditions {
	if side.Hold != c.Of(side.From).Hold {
		c.HeldSince = cycle
	}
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

// A savedModification is the numbered record of one.
type savedModification struct {
	TradeConditions
	batch uint64
}

func (m *savedModification) encode() []byte {
	b := wire.AppendUint(wire.AppendUint([]byte{byte(m.HeldBy), byte(m.UrgentBy)}, m.versions[protocol.BuyerParty]), m.versions[protocol.SellerParty])
	return wire.AppendUint(wire.AppendUint(b, m.HeldSince), m.batch)
}

func readSavedModification(r *wire.Reader) (m savedModification) {
	m.HeldBy = readParties(r)
	m.UrgentBy = readParties(r)
	m.versions[protocol.BuyerParty] = r.Uint()
	m.versions[protocol.SellerParty] = r.Uint()
	m.HeldSince = r.Uint()
	m.batch = r.Uint()
	return m
}

func modificationKey(first Ref, number uint64) []byte {
	return wire.AppendUint(first.Append(append(make([]byte, 0, 24), keyModified)), number)
}

// ConditionsOf returns the conditions of the trade that begins at a position, once the shard had answered a batch. It takes
// one lookup for a trade without modifications, and about 2 log₂ n for one with n. It needs only the shard's records, and so does not make the shard wait.
func ConditionsOf(records machine.Records, first Ref, batch uint64) TradeConditions {
	return conditionsSince(records, first, 0, batch)
}

// conditionsSince is ConditionsOf for a trade that is known to have had so many modifications by then. Its cost depends only on the later ones.
func conditionsSince(records machine.Records, first Ref, known, batch uint64) (last TradeConditions) {
	from := max(known, 1)
	try := func(later int) bool {
		m, found := machine.Lookup(records, modificationKey(first, from+uint64(later)), readSavedModification)
		found = found && m.batch <= batch
		if found && m.count() > last.count() {
			last = m.TradeConditions
		}
		return found
	}
	if !try(0) {
		return last
	}
	beyond := 1
	for try(beyond) {
		beyond *= 2
	}
	sort.Search(beyond/2-1, func(i int) bool { return !try(beyond/2 + 1 + i) })
	return last
}

// A replacement is the record of the modification that replaced one version of a party's conditions.
type replacement struct {
	number uint64 // among the trade's modifications
	cycle  uint64
	// tag tells a retry from another row that names the same version.
	tag modificationTag
}

type modificationTag [16]byte

func tagOf(side protocol.Side) modificationTag {
	hash := sha256.Sum256(side.AppendSide(nil))
	return modificationTag(hash[:])
}

func (m *replacement) encode() []byte {
	return append(wire.AppendUint(wire.AppendUint(nil, m.number), m.cycle), m.tag[:]...)
}

func readReplacement(r *wire.Reader) (m replacement) {
	m.number = r.Uint()
	m.cycle = r.Uint()
	copy(m.tag[:], r.Take(len(m.tag)))
	return m
}

func versionKey(first Ref, party protocol.Party, version uint64) []byte {
	return wire.AppendUint(append(first.Append(append(make([]byte, 0, 32), keyVersion)), byte(party)), version)
}

func (s *Shard) replacementOf(first Ref, party protocol.Party, version uint64) (replacement, bool) {
	return machine.Lookup(s.records, versionKey(first, party, version), readReplacement)
}

// FindModification looks for the last modification with a side's sender and reference, below the version that it names.
func (s *Shard) FindModification(id *protocol.Identity, side protocol.Side) protocol.FoundModification {
	first, saved := s.Find(id)
	for back := uint64(1); saved && back <= min(side.Replaces, protocol.ModificationsSearched); back++ {
		version := side.Replaces - back
		taken, _ := s.replacementOf(first, side.From, version)
		for marks := range 4 {
			c := protocol.Conditions{Version: version, Hold: marks&1 != 0, Urgent: marks&2 != 0}
			if taken.tag == tagOf(id.Modification(side.From, side.Reference, c).Side) {
				return protocol.FoundModification{Replaces: version, Cycle: taken.cycle}
			}
		}
	}
	return protocol.FoundModification{}
}

// reached reports whether a party's conditions have come to a version. If so, it also returns the number of the modification that made it, or 0.
func (s *Shard) reached(first Ref, party protocol.Party, version uint64) (number uint64, _ bool) {
	if version == 0 {
		return 0, true
	}
	before, replaced := s.replacementOf(first, party, version-1)
	return before.number, replaced
}

// modificationCounts has, for each firm, how many obligations it has modified in the open cycle.
type modificationCounts map[protocol.Member]int64

func (counts modificationCounts) append(b []byte) []byte {
	return wire.AppendList(b, slices.Sorted(maps.Keys(counts)), func(member protocol.Member, b []byte) []byte {
		return wire.AppendInt(wire.AppendUint(b, member), counts[member])
	})
}

func readModificationCounts(r *wire.Reader) modificationCounts {
	counts := modificationCounts{}
	var last protocol.Member
	for i := range r.Count(2) {
		member := protocol.Member(r.Uint32())
		r.Require(i == 0 || member > last)
		counts[member] = r.Int()
		last = member
	}
	return counts
}

// modificationsLeft returns how many more obligations a member may modify in the open cycle, in this shard.
func (s *Shard) modificationsLeft(member protocol.Member) int64 {
	total := protocol.Divide(s.net.ChangeTotal(), s.net.Firms(), s.net.Shards)
	total.Portion = max(total.Portion, protocol.MaxParts)
	own := s.modifiedBy[s.net.Firm(member)]
	return min(max(protocol.MaxModifications/int64(s.net.Shards), protocol.MaxParts)-own, total.Room(int64(len(s.modified)), own))
}

// roomForMarks reports whether each modification fits that would follow if two sides were matched. Each is judged
// alone, so that no shape waits for ever. Together they can pass the common half by one trade.
func (s *Shard) roomForMarks(earlier, later *Row) bool {
	fits := func(side *Row) bool {
		return !side.Side.Marked() || s.modificationsLeft(side.sender()) >= int64(side.changeableParts())
	}
	return fits(earlier) && fits(later)
}

// judgeModification is judgeOneSided for a modification.
func (s *Shard) judgeModification(row *Row) sideRuling {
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
	taken, replaced := s.replacementOf(s.refOf(trade), side.From, side.Replaces)
	switch {
	case replaced && taken.tag == tagOf(side):
		return sideRuling{answer: protocol.Answer{Cycle: taken.cycle}}
	case replaced:
		return refuseSide(protocol.StaleVersion)
	}
	switch _, reached := s.reached(s.refOf(trade), side.From, side.Replaces); {
	case !reached:
		return refuseSide(protocol.FutureVersion)
	case s.modificationsLeft(row.sender()) < int64(trade.changeableParts()):
		return refuseSide(protocol.ModificationLimit)
	}
	return sideRuling{answer: protocol.Answer{Cycle: s.Open()}, effect: modifyTrade, earlier: earlier}
}

// modify saves a modification, which applies to every part of a shaped trade.
func (s *Shard) modify(row, trade *Row, first Ref, filing *Filing) {
	// The search passes only what the other party has done since this one last did anything.
	known, _ := s.reached(first, row.Side.From, row.Side.Replaces)
	batch := s.open.last + 1
	saved := savedModification{TradeConditions: conditionsSince(s.records, first, known, batch).Heeding(s.net, trade.Buyer, trade.Seller).after(row.Side, s.Open()), batch: batch}
	s.records.Put(modificationKey(first, saved.count()), saved.encode())
	replaced := replacement{number: saved.count(), cycle: s.Open(), tag: tagOf(row.Side)}
	s.records.Put(versionKey(first, row.Side.From, row.Side.Replaces), replaced.encode())
	for part := range trade.changeableParts() {
		m := Modification{Ref: PartRef(first, part), HeldBy: saved.HeldBy, UrgentBy: saved.UrgentBy, SettlementDate: trade.Timing.SettlementDate}
		s.modified = append(s.modified, m)
		filing.Modified = append(filing.Modified, m)
	}
	s.modifiedBy[s.net.Firm(row.sender())] += int64(trade.changeableParts())
}
