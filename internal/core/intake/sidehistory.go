package intake

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/hashes"
)

// A side's only copy is in its batch. An index maps its id to the first row that had an effect under it, by short and long keys as for
// identities. The side that completes a pair under a trade id is left out, since the index of identities leads to it.
//
// A matched side's answer follows from its counterpart's row. Any other answer that a side has for good is in a record
// under its long key. A side that has neither is unmatched if it is in memory, and has expired if it is not.

// A sideKey is a side's trade date, and 160 bits of the hash of its id.
type sideKey [4 + 20]byte

func sideKeyOf(net *protocol.Network, row *Row) (key sideKey) {
	id := protocol.SideID{Identity: row.Identity(net), From: row.Side.From, Reference: row.Side.Reference}
	hash := sha256.Sum256(id.Append(make([]byte, 0, 320)))
	binary.BigEndian.PutUint32(key[:], uint32(row.TradeDate))
	copy(key[4:], hash[:])
	return key
}

func (k sideKey) record(kind byte) []byte { return append([]byte{kind}, k[:]...) }

// appendOwnName appends what makes a row's identity into a side's id.
func (r *Row) appendOwnName(b []byte) []byte {
	return append(append(b, byte(r.Side.From)), r.Side.Reference...)
}

func (r *Row) sameSideID(other *Row) bool {
	return r.sameIdentity(other) && r.Side.From == other.Side.From && r.Side.Reference == other.Side.Reference
}

func shortSideKey(date protocol.Date, id protocol.Hash) shortKey {
	key := shortKeyOf(date, id)
	key[0] = keySideRow
	return key
}

// A sideTrail is how to find what there is of the side that a row names.
type sideTrail struct {
	short shortKey
	slot  place
	seal  protocol.Seal // only for a row of the batch that is being answered
	// unseen says that the short key is surely not in the index, and unsaved that the identity is not.
	unseen, unsaved bool

	// historyOf sets the rest. Indexed says that the index has the id, and crowded that its short key belongs to another.
	indexed, crowded bool
	waiting          handle
}

func trailOf(row *Row) *sideTrail {
	id := sha256.Sum256(row.appendOwnName(row.appendIdentity(make([]byte, 0, 160))))
	return &sideTrail{short: shortSideKey(row.TradeDate, id), slot: slotOf(row)}
}

// sideHashes has what can be worked out of a batch's one-sided rows before it is ordered.
type sideHashes struct {
	slots []place
	seals []protocol.Seal
	keys  []byte // their short keys, end to end
}

func (c *columns) hashSides(spelling *protocol.Spelling) (h sideHashes) {
	var sides []int
	for i := range c.Len() {
		if !c.plain(i) && c.row(i).OneSided() {
			sides = append(slices.Grow(sides, c.Len()-i), i)
		}
	}
	if len(sides) == 0 {
		return h
	}
	sums := make([]protocol.Hash, 2*len(sides))
	hashes.Build(sums, nil, func(b []byte, i int) []byte {
		side := c.row(sides[i/2])
		if i%2 == 0 {
			return side.appendIdentity(b)
		}
		return side.appendOwnName(side.appendIdentity(b))
	})
	h = sideHashes{slots: make([]place, len(sides)), keys: make([]byte, 0, len(sides)*shortKeySize)}
	for i, side := range sides {
		key := shortSideKey(c.date(side), sums[2*i+1])
		h.slots[i] = place(sums[2*i][:])
		h.keys = append(h.keys, key[:]...)
	}
	h.seals = spelling.Pick(sides).Seals(sums)
	return h
}

// screenedSides is what is known of the one-sided rows of the batch that is being answered.
type screenedSides struct {
	sideHashes
	maybeSeen []bool
	next      int
	trail     sideTrail
	// indexed has the short keys that this batch has put in the index.
	indexed *keySieve
	// relied says that the batch is the only copy of a side.
	relied  bool
	scratch []byte
	warmed  uint64 // means nothing
}

// screenSides asks the records about all of a batch's one-sided rows at once.
func (s *Shard) screenSides(h sideHashes, early bool) {
	c := &s.matching.screened
	*c = screenedSides{sideHashes: h, indexed: c.indexed, scratch: c.scratch}
	if len(h.slots) > 0 {
		clear(c.indexed[:])
		c.maybeSeen = s.screen(h.keys, early)
	}
}

// nextTrail returns the trail of the batch's next one-sided row.
func (m *matching) nextTrail(unsaved bool) *sideTrail {
	c := &m.screened
	if c.next%warmedSides == 0 {
		c.warmed = m.warm(c.slots[c.next:min(c.next+warmedSides, len(c.slots))])
	}
	short := shortKey(c.keys[c.next*shortKeySize:])
	c.trail = sideTrail{short: short, slot: c.slots[c.next], seal: c.seals[c.next], unseen: !c.maybeSeen[c.next] && !c.indexed.mayHave(short[:]), unsaved: unsaved}
	c.next++
	return &c.trail
}

// A sideHistory is what the records have of a side.
type sideHistory struct {
	first  Row             // the side as it was taken
	answer protocol.Answer // which it has for good
	// These are the cycles in which it was taken and ended, or 0 if it was not.
	takenIn, endedIn uint64
}

func (h *sideHistory) taken() bool { return h.takenIn != 0 }
func (h *sideHistory) ended() bool { return h.endedIn != 0 }

func (h *sideHistory) matched(cycle uint64, m protocol.Match) {
	h.endedIn = cycle
	h.answer = protocol.Answer{Cycle: cycle, Match: m}
}

// historyOf returns the history of the side that a row names, unless it is forgotten.
func (s *Shard) historyOf(row *Row, trail *sideTrail) (h sideHistory, remembered bool) {
	m := &s.matching
	copied := m.whole != nil || row.TradeDate <= m.copiedUntil
	if trail.unseen && (trail.unsaved || row.TradeID == "") && !copied && !s.Forgotten(row.TradeDate) {
		return h, true
	}
	key := sideKeyOf(s.net, row)
	if s.Forgotten(row.TradeDate) {
		if matched, found := s.lastingSide(key); found {
			return matched, true
		}
		return s.forwardSide(key, trail)
	}
	if early, found := s.endedEarly(key, trail); found {
		return early, true
	}
	if copied {
		h.first, _ = machine.Lookup(s.records, key.record(keySide), func(r *wire.Reader) Row {
			h.takenIn = r.Uint()
			return readAlone(r)
		})
	}
	var number rowNumber
	switch {
	case m.whole != nil:
		number = m.whole.numbers[key]
	case h.taken():
		number = s.numberUnder(key.record(keySideRow))
	default:
		number = s.findInIndex(row, key, trail, &h)
	}
	if number != 0 {
		trail.waiting = m.unmatched.pages.find(number)
	}
	if trail.waiting != 0 || m.whole == nil && s.findMatch(row, number, trail, &h) || !copied && !trail.indexed {
		return h, true
	}
	h.readEnd(s.records, key.record(keySideEnd))
	return h, true
}

// readEnd takes the answer that a side has for good, if there is such a record.
func (h *sideHistory) readEnd(records machine.Records, key []byte) {
	h.answer, _ = machine.Lookup(records, key, func(r *wire.Reader) protocol.Answer {
		h.endedIn = r.Uint()
		return readAnswer(r)
	})
}

func (s *Shard) putEnd(key []byte, answer protocol.Answer) {
	s.records.Put(key, appendAnswer(answer, wire.AppendUint(nil, s.Open())))
}

// numberUnder returns the number of a row that a record has, or 0.
func (s *Shard) numberUnder(key []byte) rowNumber {
	number, _ := machine.Lookup(s.records, key, (*wire.Reader).Uint)
	return rowNumber(number)
}

// findInIndex returns the number of the row that the index has for a side, unless that is only a withdrawal.
func (s *Shard) findInIndex(row *Row, key sideKey, trail *sideTrail, h *sideHistory) rowNumber {
	for _, record := range [...][]byte{slices.Clone(trail.short[:]), key.record(keySideRow)} {
		number := s.numberUnder(record)
		if number == 0 {
			break
		}
		first, cycle := s.sideInBatch(number, false)
		if !first.sameSideID(row) {
			trail.crowded = true
			continue
		}
		trail.indexed = true
		if first.Kind == protocol.WithdrawalRow {
			break
		}
		h.first = first
		h.takenIn = cycle
		return number
	}
	return 0
}

// findMatch completes the history of a side that does not wait, if it is one of a pair. Its number is 0 unless it is known to be taken.
func (s *Shard) findMatch(row *Row, number rowNumber, trail *sideTrail, h *sideHistory) (found bool) {
	var other rowNumber
	switch {
	case row.TradeID != "" && !trail.unsaved:
		earlier := s.searchFor(row)
		later := &earlier.trade
		if !earlier.found || !later.OneSided() {
			return false
		}
		if later.sameSideID(row) && later.pair.distance != 0 {
			h.first = later.Row
			h.first.Cash = later.pair.laterCash
			h.takenIn = later.cycle
			h.matched(later.cycle, later.pair.Match)
			return true
		}
		if later.pair.distance != 0 && later.number-later.pair.distance == number {
			other = later.number
		}
	case row.TradeID == "" && number != 0:
		other = s.numberUnder(numberKey(keyCounterpart, uint64(number)))
	}
	if other == 0 {
		return false
	}
	counterpart, carried := carriedSide(s.records, other)
	var cycle uint64
	if !carried {
		counterpart, cycle = s.sideInBatch(other, true)
	}
	h.matched(max(cycle, h.takenIn), new(h.first.Obligation(s.net)).MatchWith(new(counterpart.Obligation(s.net))))
	return true
}

// take records that a row is the first to have an effect under its side's id.
func (s *Shard) take(trail *sideTrail, row *Row, number rowNumber) {
	c := &s.matching.screened
	c.scratch = wire.AppendUint(c.scratch[:0], number)
	switch {
	case s.matching.whole != nil && row.Kind == protocol.WithdrawalRow, trail.indexed, s.Forgotten(row.TradeDate):
	case s.matching.whole != nil:
		s.records.Put(sideKeyOf(s.net, row).record(keySide), row.append(wire.AppendUint(nil, s.Open()), 0))
	case trail.crowded:
		c.relied = true
		s.records.Put(sideKeyOf(s.net, row).record(keySideRow), c.scratch)
	default:
		c.relied = true
		c.indexed.add(trail.short[:])
		s.records.Put(trail.short[:], c.scratch)
	}
}

// end gives a side the answer that it has for good. If that is an acknowledgement, its trade must have been saved.
func (s *Shard) end(waiting handle, side *Row, answer protocol.Answer) {
	key := sideKeyOf(s.net, side)
	if !s.Forgotten(side.TradeDate) {
		s.putEnd(key.record(keySideEnd), answer)
	}
	if lasts := side.Kind == protocol.WithdrawalRow && s.net.KeepsForwardSides() || s.isForward(side); lasts && !s.has(key.record(keySpentSide)) {
		s.putEnd(key.record(keySpentSide), answer)
	}
	s.keepSideIfLasting(key, side, answer)
	if waiting != 0 {
		s.drop(waiting)
	}
}
