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
// A hold has a record apart from those versions, and so has the reference of each veto.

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

// provisoKeys names one signer's records for one trade.
type provisoKeys struct {
	net   *protocol.Network
	trade *protocol.Obligation
	from  protocol.Party
	// configVersion is one in which the signer had the key in question.
	configVersion uint32
}

func (s *Shard) provisosOf(trade *Row, from protocol.Party) provisoKeys {
	return provisoKeys{net: s.net, trade: trade.spell(s.net, new(protocol.Obligation)), from: from, configVersion: s.net.ConfigVersion}
}

func (k provisoKeys) versions() provisoChain       { return k.chain(protocol.LetIn, "") }
func (k provisoKeys) hold() []byte                 { return k.chain(protocol.HoldOnArrival, "").key(0) }
func (k provisoKeys) veto(reference string) []byte { return k.chain(protocol.Veto, reference).key(0) }

func (k provisoKeys) chain(p protocol.Proviso, reference string) provisoChain {
	named := k.trade.WithProviso(p, k.from, reference, 0)
	key := k.net.SenderKeyAt(&named, k.configVersion).Bytes()
	hash := sha256.Sum256(named.Append(key[:]))
	return append(binary.BigEndian.AppendUint32([]byte{keyProviso}, uint32(named.TradeDate)), hash[:20]...)
}

func (c provisoChain) key(replaced uint64) []byte { return wire.AppendUint(slices.Clip(c), replaced) }

// lastProviso returns the number of versions, and the last, or 0. It takes about 2 log₂ n lookups for n versions.
func (s *Shard) lastProviso(c provisoChain) (uint64, protocol.Proviso) {
	absent := func(replaced int) bool { return !s.has(c.key(uint64(replaced))) }
	beyond := 0
	for !absent(beyond) {
		beyond = 2*beyond + 1
	}
	if beyond == 0 {
		return 0, 0
	}
	version := uint64(sort.Search(beyond, absent))
	last, _ := machine.Lookup(s.records, c.key(version-1), readSavedProviso)
	return version, last.proviso
}

// FindVeto tells of the vetoes of a checked proviso's sender, for its trade.
func (s *Shard) FindVeto(o *protocol.Obligation) protocol.VetoStatus {
	keys := provisoKeys{net: s.net, trade: o, from: o.Side.From, configVersion: s.net.ConfigVersion}
	version, last := s.lastProviso(keys.versions())
	used := version > 0 && s.has(keys.veto(o.Side.Reference))
	usedBefore := slices.ContainsFunc(s.net.FormerKeysOf(o.Sender()), func(configVersion uint32) bool {
		keys.configVersion = configVersion
		return s.has(keys.veto(o.Side.Reference))
	})
	return protocol.VetoStatus{Version: version, InForce: last == protocol.Veto, ReferenceUsed: used, ReferenceEverUsed: used || usedBefore}
}

// heedProvisos says why its signers' provisos keep out a whole trade that could otherwise be saved, or else who holds it from the start.
func (s *Shard) heedProvisos(trade *Row, earlier *search) (_ protocol.Reason, heldBy protocol.Party) {
	if !earlier.marked || trade.Kind == protocol.CancellationRow {
		return protocol.OK, 0
	}
	reason := protocol.OK
	for _, signer := range new(trade.Identity(s.net)).Signers() {
		keys := s.provisosOf(trade, signer)
		if _, last := s.lastProviso(keys.versions()); last == protocol.Veto {
			return protocol.NotSaved, 0 // Older clients would take a new reason for final.
		}
		if !s.has(keys.hold()) {
			continue
		}
		heldBy |= signer
		if s.modificationsLeft(trade.member(signer)) < int64(trade.changeableParts()) {
			reason = protocol.ObligationLimit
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
			hold.Kind = protocol.ModificationRow
			hold.Side = protocol.Side{From: party, Hold: true}
			s.modify(&hold, trade, first, filing)
		}
	}
}

// judgeProviso is judgeOneSided for a proviso. A retry is acknowledged only while it is in force.
func (s *Shard) judgeProviso(row *Row) sideRuling {
	earlier, keys := s.searchFor(row), s.provisosOf(row, row.Side.From)
	chain, version := keys.versions(), row.Side.Replaces
	taken, replaced := machine.Lookup(s.records, chain.key(version), readSavedProviso)
	inForce := replaced && taken.tag == tagOf(row.Side) && !s.has(chain.key(version+1))
	switch row.Side.Proviso {
	case protocol.HoldOnArrival:
		replaced = false
		inForce = s.has(keys.hold()) && (!earlier.found || s.arrivedOnHold(&earlier.trade, row.Side.From))
	case protocol.Veto:
		inForce = inForce && !earlier.found
	case protocol.LetIn:
	}
	switch saved, terms := earlier.trade.Terms(s.net), row.Terms(s.net); {
	case !s.net.TakesProvisos():
		return refuseSide(protocol.ObligationLimit) // Whoever checked it knew of a switch that this shard reaches only at its cut.
	case earlier.found && saved != terms:
		return sideRuling{answer: protocol.Answer{Reason: protocol.Conflict, Differs: protocol.Differences(saved, terms).ToldTo(row.Timing)}}
	case inForce:
		return sideRuling{}
	case earlier.found:
		return refuseSide(protocol.AlreadySaved)
	case s.Forgotten(row.TradeDate):
		return refuseSide(protocol.Forgotten)
	case replaced:
		return refuseSide(protocol.StaleVersion)
	case version > 0 && !s.has(chain.key(version-1)):
		return refuseSide(protocol.FutureVersion)
	case s.roomAhead(row) <= 0:
		return refuseSide(protocol.ModificationLimit)
	}
	return sideRuling{effect: keepProviso}
}

func (s *Shard) arrivedOnHold(trade *savedTrade, by protocol.Party) bool {
	first, replaced := s.replacementOf(s.refOf(trade), by, 0)
	return replaced && first.tag == tagOf(protocol.Side{From: by, Hold: true})
}

func (s *Shard) keepProviso(row *Row, short []byte) {
	keys, tag := s.provisosOf(row, row.Side.From), tagOf(row.Side)
	switch row.Side.Proviso {
	case protocol.HoldOnArrival:
		s.records.Put(keys.hold(), nil)
	case protocol.Veto:
		if named := keys.veto(row.Side.Reference); !s.has(named) {
			s.records.Put(named, nil)
		}
		fallthrough
	case protocol.LetIn:
		s.records.Put(keys.versions().key(row.Side.Replaces), append([]byte{byte(row.Side.Proviso)}, tag[:]...))
	}
	s.markEarly(row.TradeDate, short)
	s.answering.taken.add(short)
	s.countAhead(row)
}

// Provisos, and sides that end early, leave records that are never archived, as modifications do, and have the same limits. They are
// counted apart from those, under numbers that no member has, so that they keep out no hold.
const (
	aheadOfMembers = 1 << 31
	aheadOfVenues  = 3 << 30
	aheadOfAll     = math.MaxUint32
)

func (r *Row) aheadCounter(net *protocol.Network) protocol.Member {
	if r.Side.From == protocol.BothParties {
		return aheadOfVenues + protocol.Member(r.Venue)
	}
	return aheadOfMembers + net.Firm(r.sender())
}

// roomAhead returns how many more provisos, early withdrawals and early sides a row's sender may have saved in the open cycle, in this shard.
func (s *Shard) roomAhead(row *Row) int64 {
	total := protocol.Divide(s.net.ChangeTotal(), s.net.Firms()+len(s.net.Venues), s.net.Shards)
	total.Portion = max(total.Portion, 1)
	own := s.modifiedBy[row.aheadCounter(s.net)]
	return min(protocol.MaxModifications/int64(s.net.Shards)-own, total.Room(s.modifiedBy[aheadOfAll], own))
}

func (s *Shard) countAhead(row *Row) {
	s.modifiedBy[row.aheadCounter(s.net)]++
	s.modifiedBy[aheadOfAll]++
}
