package intake

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A proviso is recorded under its trade's identity and terms, its sender's key, and the version that it replaced. So a thief's
// end with the stolen key. It leaves the marks of an early cancellation, which spare other trades the search.

// A savedProviso is the record of one version.
type savedProviso struct {
	proviso protocol.Proviso
	tag     modificationTag
}

func readSavedProviso(r *wire.Reader) (p savedProviso) {
	p.proviso = protocol.Proviso(r.Byte())
	copy(p.tag[:], r.Take(len(p.tag)))
	return p
}

// A provisoChain begins the keys of one signer's provisos for one trade.
type provisoChain []byte

func (s *Shard) chainOf(trade *Row, from protocol.Party) provisoChain {
	named := trade.spell(s.net, new(protocol.Obligation)).WithProviso(protocol.LetIn, from, "", 0)
	key := s.net.SenderKeyAt(&named, s.net.ConfigVersion).Bytes()
	hash := sha256.Sum256(named.Append(key[:]))
	return append(binary.BigEndian.AppendUint32([]byte{keyProviso}, uint32(trade.TradeDate)), hash[:20]...)
}

func (c provisoChain) key(replaced uint64) []byte { return wire.AppendUint(slices.Clip(c), replaced) }

// lastProviso returns the proviso in force, or 0. It takes about 2 log₂ n lookups for n versions.
func (s *Shard) lastProviso(c provisoChain) protocol.Proviso {
	absent := func(replaced int) bool { return !s.has(c.key(uint64(replaced))) }
	beyond := 0
	for !absent(beyond) {
		beyond = 2*beyond + 1
	}
	if beyond == 0 {
		return 0
	}
	last, _ := machine.Lookup(s.records, c.key(uint64(sort.Search(beyond, absent)-1)), readSavedProviso)
	return last.proviso
}

// heedProvisos says why its signers' provisos keep out a whole trade that could otherwise be saved, or else who holds it from the start.
func (s *Shard) heedProvisos(trade *Row, earlier *search) (_ protocol.Reason, heldBy protocol.Party) {
	if !earlier.marked || trade.Cancel {
		return protocol.OK, 0
	}
	reason := protocol.OK
	for _, signer := range new(trade.Identity(s.net)).Signers() {
		switch s.lastProviso(s.chainOf(trade, signer)) {
		case protocol.Veto:
			return protocol.NotSaved, 0 // Older clients would take a new reason for final.
		case protocol.HoldOnArrival:
			heldBy |= signer
			if s.modificationsLeft(trade.member(signer)) < int64(trade.PartCount()) {
				reason = protocol.ObligationLimit
			}
		case protocol.LetIn:
		}
	}
	return reason, heldBy
}

// holdOnArrival saves the holds that waited for a trade which has just been saved.
func (s *Shard) holdOnArrival(trade *Row, first Ref, earlier *search, filing *Filing) {
	_, heldBy := s.heedProvisos(trade, earlier)
	for _, party := range buyerAndSeller {
		if heldBy&party != 0 {
			hold := *trade
			hold.Side = protocol.Side{From: party, Hold: true}
			s.modify(&hold, trade, first, filing)
		}
	}
}

// judgeProviso is judgeOneSided for a proviso. A retry is acknowledged only while it is in force.
func (s *Shard) judgeProviso(row *Row) sideRuling {
	earlier := s.searchFor(row)
	switch saved, terms := earlier.trade.Terms(s.net), row.Terms(s.net); {
	case !s.net.TakesProvisos():
		return refuseSide(protocol.ObligationLimit) // Whoever checked it knew of a switch that this shard reaches only at its cut.
	case earlier.found && saved != terms:
		return sideRuling{answer: protocol.Answer{Reason: protocol.Conflict, Differs: protocol.Differences(saved, terms)}}
	case earlier.found:
		return refuseSide(protocol.AlreadySaved)
	case s.Forgotten(row.TradeDate):
		return refuseSide(protocol.Forgotten)
	}
	chain, version := s.chainOf(row, row.Side.From), row.Side.Replaces
	switch taken, replaced := machine.Lookup(s.records, chain.key(version), readSavedProviso); {
	case replaced && taken.tag == tagOf(row.Side) && !s.has(chain.key(version+1)):
		return sideRuling{}
	case replaced:
		return refuseSide(protocol.StaleVersion)
	case version > 0 && !s.has(chain.key(version-1)):
		return refuseSide(protocol.FutureVersion)
	case s.roomAhead(row) <= 0:
		return refuseSide(protocol.ModificationLimit)
	}
	return sideRuling{effect: keepProviso}
}

func (s *Shard) keepProviso(row *Row, short []byte) {
	tag := tagOf(row.Side)
	s.records.Put(s.chainOf(row, row.Side.From).key(row.Side.Replaces), append([]byte{byte(row.Side.Proviso)}, tag[:]...))
	s.markEarly(row.TradeDate, short)
	s.answering.taken.add(short)
	s.countAhead(row)
}

// Provisos and early withdrawals leave records that are never archived, as modifications do, and have the same limits. They are
// counted apart from those, under numbers that no member has, so that they keep out no hold.
const (
	aheadOfMembers = 1 << 31
	aheadOfVenues  = 3 << 30
	aheadOfAll     = math.MaxUint32
)

func (r *Row) aheadCounter() protocol.Member {
	if r.Side.From == protocol.BothParties {
		return aheadOfVenues + protocol.Member(r.Venue)
	}
	return aheadOfMembers + r.sender()
}

// roomAhead returns how many more provisos and early withdrawals a row's sender may have saved in the open cycle, in this shard.
func (s *Shard) roomAhead(row *Row) int64 {
	total := protocol.Divide(s.net.ChangeTotal(), len(s.net.Members)+len(s.net.Venues), s.net.Shards)
	total.Portion = max(total.Portion, 1)
	own := s.modifiedBy[row.aheadCounter()]
	return min(protocol.MaxModifications/int64(s.net.Shards)-own, total.Room(s.modifiedBy[aheadOfAll], own))
}

func (s *Shard) countAhead(row *Row) {
	s.modifiedBy[row.aheadCounter()]++
	s.modifiedBy[aheadOfAll]++
}
