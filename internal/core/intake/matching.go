package intake

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// Matching happens inside one shard, since both sides of a trade have the same identity. The row that completes a pair saves its
// obligation, at that row's place in the batch. Whoever reads such a row gets the rest from the record of the earlier side.
//
// A side has two records, each written once: one when it is taken, and one with the answer that it has for good, once it is matched or
// withdrawn. A side that has the first alone is unmatched if it is in memory, and has expired if it is not.

// matching is a shard's state for one-sided rows.
type matching struct {
	unmatched unmatchedSides
	// clockMS is the open cycle's cut-off, or zero in the first cycle.
	clockMS int64
	// sweptIn is the configuration version by whose keys the unmatched sides were last looked over.
	sweptIn uint32
	// written counts, for each sender, its rows of the open cycle that left a record and saved no obligation.
	written     map[protocol.Member]int64
	mostWritten int64
}

func newMatching() matching {
	return matching{unmatched: newUnmatchedSides(), written: map[protocol.Member]int64{}}
}

func (m *matching) noteWritten(sender protocol.Member, rows int64) {
	m.written[sender] += rows
	m.mostWritten = max(m.mostWritten, m.written[sender])
}

// open begins a cycle. It removes no side, since it runs between a cut and finality.
func (m *matching) open(cutoffMS int64) {
	m.clockMS = cutoffMS
	clear(m.written)
	m.mostWritten = 0
}

// turnBack follows a repair of the schedule, which has given the open cycle an earlier cut-off. The sides that have
// expired leave memory first, so they stay expired: their senders may have been told so.
func (m *matching) turnBack(cutoffMS int64) {
	for len(m.unmatched.expiry) > 0 && m.unmatched.expiry[0].expiresMS < m.clockMS {
		m.unmatched.remove(m.unmatched.expiry[0])
	}
	m.clockMS = cutoffMS
}

func (m *matching) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendInt(b, m.clockMS), m.sweptIn)
	b = wire.AppendList(b, slices.Sorted(maps.Keys(m.written)), func(sender protocol.Member, b []byte) []byte {
		return wire.AppendInt(wire.AppendUint(b, sender), m.written[sender])
	})
	return m.unmatched.append(b)
}

func readMatching(r *wire.Reader, net *protocol.Network) matching {
	m := newMatching()
	m.clockMS = r.Int()
	m.sweptIn = r.Uint32()
	var last protocol.Member
	for i := range r.Count(2) {
		sender := protocol.Member(r.Uint32())
		r.Require(i == 0 || sender > last)
		m.noteWritten(sender, r.Int())
		last = sender
	}
	m.unmatched = readUnmatchedSides(r, net)
	m.unmatched.expireBefore(m.clockMS, 0)
	return m
}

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

// appendSigned appends a one-sided row that stands alone, with its signature.
func (r *Row) appendSigned(b []byte) []byte { return r.append(append(b, r.signatureBytes()...), 0) }

// readAlone takes all that is left as one row.
func readAlone(r *wire.Reader) (row Row) {
	rows := newRowReader(r.Rest(), 0)
	rows.read(&row)
	r.Require(rows.Done() == nil)
	return row
}

func readSigned(r *wire.Reader) Row {
	signature := r.Signature()
	row := readAlone(r)
	row.Signatures = signedBy(row.Side.From, signature[:])
	return row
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

// historyOf returns the history of the side that a row names, unless it is forgotten.
func (s *Shard) historyOf(row *Row, key sideKey) (h sideHistory, remembered bool) {
	if s.Forgotten(row.TradeDate) {
		return s.lastingSide(key)
	}
	h.first, _ = machine.Lookup(s.records, key.record(keySide), func(r *wire.Reader) Row {
		h.takenIn = r.Uint()
		return readAlone(r)
	})
	h.answer, _ = machine.Lookup(s.records, key.record(keySideEnd), func(r *wire.Reader) protocol.Answer {
		h.endedIn = r.Uint()
		return readAnswer(r)
	})
	return h, true
}

// take records a side without its signature, which only a proof of its trade needs.
func (s *Shard) take(key sideKey, row *Row) {
	s.records.Put(key.record(keySide), row.append(wire.AppendUint(nil, s.Open()), 0))
}

// end gives a side the answer that it has for good. If that is an acknowledgement, its trade must have been saved.
func (s *Shard) end(key sideKey, side *Row, answer protocol.Answer) {
	s.records.Put(key.record(keySideEnd), appendAnswer(answer, wire.AppendUint(nil, s.Open())))
	s.keepSideIfLasting(key, side, answer)
	if u := s.matching.unmatched.byKey[key]; u != nil {
		s.matching.unmatched.remove(u)
	}
}

func pairKey(first Ref) []byte {
	return binary.BigEndian.AppendUint32(numberKey(keyPair, first.Cycle), first.Index)
}

// EarlierSide returns the side that was waiting when another completed the trade that is saved at a position.
func EarlierSide(records machine.Records, first Ref) Row {
	side, ok := machine.Lookup(records, pairKey(first), readSigned)
	if !ok {
		panic(fmt.Sprintf("the matched trade at %v has no record of its earlier side", first))
	}
	return side
}

// Complete turns a side into the trade that it makes with an earlier one. It keeps its own Side.
func (r *Row) Complete(earlier *Row) {
	r.TradeID = r.Side.SettledID(r.TradeID, earlier.Side.Reference)
	if earlier.Side.From == protocol.SellerParty {
		r.Cash = earlier.Cash
	}
}

// completeSaved is Complete for any row that has saved a trade at a position.
func (r *Row) completeSaved(records machine.Records, first Ref) {
	if r.OneSided() {
		r.Complete(new(EarlierSide(records, first)))
	}
}

// expiryOf returns the latest cut-off of a cycle for which a side can be saved, by its trade date and its timing.
func (s *Shard) expiryOf(row *Row) int64 {
	lastDay := row.TradeDate.AddDays(s.net.TradeDays)
	if row.Timing.LastDay != 0 {
		lastDay = min(lastDay, row.Timing.LastDay)
	}
	ms := lastDay.AddDays(1).Midnight().UnixMilli() - 1
	if row.Timing.AcceptByMS != 0 {
		ms = min(ms, int64(row.Timing.AcceptByMS))
	}
	return ms
}

// live reports whether there is such a side, and it has not expired. It expires at once if its sender's key
// is replaced, or else a thief's sides would outlast the theft.
func (s *Shard) live(u *unmatchedSide) bool {
	return u != nil && u.expiresMS >= s.matching.clockMS && !s.Forgotten(u.TradeDate) && !s.keyReplaced(&u.Row, u.signedIn)
}

// droppedPerBatch is how many expired sides any batch may take out of memory.
const droppedPerBatch = 64

// dropExpired takes some sides that are no longer live out of memory, before a batch of so many rows. Sides expire at a cut,
// and a batch may be in the same block. So it does not take them all, or a sender could delay every cycle with a flood that expires.
//
// A side that has outlived its time can match nothing meanwhile: any side with the same date and timing is too late as well.
func (s *Shard) dropExpired(rows int) {
	m := &s.matching
	if m.sweptIn != s.net.ConfigVersion {
		s.sweepSides()
	}
	for left := droppedPerBatch + rows; left > 0 && len(m.unmatched.expiry) > 0 && !s.live(m.unmatched.expiry[0]); left-- {
		m.unmatched.remove(m.unmatched.expiry[0])
	}
}

// sweepSides drops the sides that an amendment or a new retention cut-off has ended. It looks at them all.
func (s *Shard) sweepSides() {
	for _, u := range slices.Clone(s.matching.unmatched.expiry) {
		if s.Forgotten(u.TradeDate) || s.keyReplaced(&u.Row, u.signedIn) {
			s.matching.unmatched.remove(u)
		}
	}
	s.matching.sweptIn = s.net.ConfigVersion
}

// inSlot returns a party's live side under a row's trade id, or nil.
func (s *Shard) inSlot(row *Row, from protocol.Party) *unmatchedSide {
	if u := s.matching.unmatched.bySlot[slotOf(row, from)]; s.live(u) {
		return u
	}
	return nil
}

func (s *Shard) mismatch(a, b *Row) protocol.TermSet {
	return protocol.Mismatch(a.Terms(s.net), b.Terms(s.net), max(a.Side.Tolerance, b.Side.Tolerance))
}

// unmatchedAnswer tells a side in which terms it differs from the opposite side with its trade id, if there is one.
func (s *Shard) unmatchedAnswer(row *Row) protocol.Answer {
	answer := protocol.Answer{Reason: protocol.Unmatched}
	if opposite := s.inSlot(row, row.Side.From.Other()); opposite != nil {
		answer.Differs = s.mismatch(row, &opposite.Row)
	}
	return answer
}

// answerBySaved answers a side whose trade id has been saved without it, for a cycle.
func (s *Shard) answerBySaved(side, trade *Row, cycle uint64) protocol.Answer {
	if differs := protocol.Mismatch(side.Terms(s.net), trade.Terms(s.net), side.Side.Tolerance); differs != 0 {
		return protocol.Answer{Reason: protocol.Conflict, Differs: differs}
	}
	return protocol.Answer{Cycle: cycle, Match: protocol.Match{Cash: trade.Cash}}
}

// endOvertakenSides answers the sides that were waiting under the identity of a trade that both parties have signed.
func (s *Shard) endOvertakenSides(trade *Row) {
	if len(s.matching.unmatched.bySlot) == 0 || trade.Venue != 0 {
		return
	}
	for _, from := range [...]protocol.Party{protocol.BuyerParty, protocol.SellerParty} {
		if u := s.inSlot(trade, from); u != nil {
			s.end(u.key, &u.Row, s.answerBySaved(&u.Row, trade, s.Open()))
		}
	}
}

// A sideEffect is what a one-sided row changes.
type sideEffect uint8

const (
	noEffect         sideEffect = iota
	keepSide                    // It is kept unmatched.
	matchSide                   // It completes a pair, and saves its obligation.
	attachSide                  // It is noted as a retry of a trade that is saved.
	withdrawSide                // It ends a side, which may not have arrived.
	keepRequest                 // It is the first request to cancel a trade.
	completeRequests            // It is the second.
	modifyTrade                 // It is the next version of a party's conditions.
)

// A sideRuling is what is to be done with a one-sided row.
type sideRuling struct {
	answer protocol.Answer
	effect sideEffect
	key    sideKey
	// opposite is the side that it matches, and earlier is what the index knows of its identity.
	opposite *unmatchedSide
	earlier  search
}

func refuseSide(reason protocol.Reason) sideRuling {
	return sideRuling{answer: protocol.Answer{Reason: reason}}
}

// judgeOneSided is judge for a row that one party has signed. It changes nothing.
func (s *Shard) judgeOneSided(row *Row, signedIn uint32, earliest, latest protocol.Date) sideRuling {
	if s.keyReplaced(row, signedIn) {
		return sideRuling{answer: s.answerFormerKey(row, signedIn)}
	}
	if row.Cancel {
		return s.judgeRequest(row, signedIn)
	}
	if row.Side.Modify {
		return s.judgeModification(row)
	}
	key := sideKeyOf(s.net, row)
	history, remembered := s.historyOf(row, key)
	switch {
	case !remembered:
		return refuseSide(protocol.Forgotten)
	case row.Side.Withdraw:
		return s.judgeWithdrawal(row, key, &history, earliest, latest)
	case history.taken() || history.ended():
		return sideRuling{answer: s.answerOldSide(row, key, &history)}
	}
	ruling := s.judgeNewSide(row, signedIn, earliest, latest)
	ruling.key = key
	return ruling
}

// answerOldSide answers a side whose id has been taken or withdrawn before.
func (s *Shard) answerOldSide(row *Row, key sideKey, history *sideHistory) protocol.Answer {
	switch first := &history.first; {
	case history.taken() && (first.Terms(s.net) != row.Terms(s.net) || first.Side != row.Side):
		return protocol.Answer{Reason: protocol.SideChanged}
	case history.ended():
		return history.answer
	case s.live(s.matching.unmatched.byKey[key]):
		return s.unmatchedAnswer(row)
	}
	return protocol.Answer{Reason: protocol.SideExpired}
}

func (s *Shard) judgeNewSide(row *Row, signedIn uint32, earliest, latest protocol.Date) (ruling sideRuling) {
	if row.TradeID == "" {
		ruling.opposite = s.matching.unmatched.opposite(row, s.net.MatchesNearestCash())
	} else {
		ruling.earlier = s.searchFor(row)
		if u := s.inSlot(row, row.Side.From.Other()); u != nil && s.mismatch(row, &u.Row) == 0 {
			ruling.opposite = u
		}
	}
	if trade := &ruling.earlier.trade; ruling.earlier.found {
		return s.judgeLateSide(row, trade)
	}
	// The limit of obligations is the last that refusal looks at, and a side that stays unmatched is no obligation.
	switch reason := s.refusal(row, signedIn, earliest, latest); {
	case reason != protocol.OK && reason != protocol.ObligationLimit:
		return refuseSide(reason)
	case s.inSlot(row, row.Side.From) != nil:
		return refuseSide(protocol.SideExists)
	case ruling.opposite != nil && reason != protocol.OK:
		return refuseSide(reason)
	case ruling.opposite != nil:
		return sideRuling{answer: protocol.Answer{Cycle: s.Open()}, effect: matchSide, opposite: ruling.opposite, earlier: ruling.earlier}
	case s.sideRoom(row) <= 0:
		return refuseSide(protocol.SideLimit)
	case s.writesLeft(row) <= 0:
		return refuseSide(protocol.ObligationLimit)
	}
	return sideRuling{answer: s.unmatchedAnswer(row), effect: keepSide}
}

// judgeLateSide judges a new side whose trade id is saved already.
func (s *Shard) judgeLateSide(row *Row, trade *savedTrade) sideRuling {
	switch answer := s.answerBySaved(row, &trade.Row, trade.cycle); {
	case answer.Reason != protocol.OK:
		return sideRuling{answer: answer}
	case s.writesLeft(row) <= 0:
		return refuseSide(protocol.ObligationLimit)
	default:
		return sideRuling{answer: answer, effect: attachSide}
	}
}

// writesLeft bounds the disk that one sender can fill in a cycle with sides that it withdraws again.
func (s *Shard) writesLeft(row *Row) int64 { return s.limit() - s.matching.written[row.sender()] }

// judgeWithdrawal answers OK if the side can never be matched from now on. A withdrawal that overtakes its side
// is recorded too, so that a late copy of the side finds it.
func (s *Shard) judgeWithdrawal(row *Row, key sideKey, history *sideHistory, earliest, latest protocol.Date) sideRuling {
	switch answer := history.answer; {
	case history.ended() && answer.Reason == protocol.OK:
		answer.Reason = protocol.AlreadyMatched
		return sideRuling{answer: answer}
	case history.ended(), history.taken() && !s.live(s.matching.unmatched.byKey[key]):
		return sideRuling{}
	case history.taken():
	case row.TradeDate < earliest:
		return refuseSide(protocol.StaleTradeDate)
	case row.TradeDate > latest:
		return refuseSide(protocol.FutureTradeDate)
	case s.writesLeft(row) <= 0:
		return refuseSide(protocol.ObligationLimit)
	}
	return sideRuling{effect: withdrawSide, key: key}
}

// requestKey names a party's request to cancel a trade. It holds the party's key in a configuration
// version, so a request that a thief has signed stops counting when that key is replaced.
func (s *Shard) requestKey(trade *savedTrade, from protocol.Party, signedIn uint32) []byte {
	key := s.net.MemberKeyAt(trade.member(from), signedIn).Bytes()
	return append(append(s.refOf(trade).Append([]byte{keyRequest}), byte(from)), key[:]...)
}

// requested reports whether a party has asked with its present key.
func (s *Shard) requested(trade *savedTrade, from protocol.Party) bool {
	_, ok := s.records.Get(s.requestKey(trade, from, s.net.ConfigVersion))
	return ok
}

// judgeRequest judges one party's request to cancel a trade.
func (s *Shard) judgeRequest(row *Row, signedIn uint32) sideRuling {
	earlier := s.searchFor(row)
	switch {
	case !earlier.found && s.Forgotten(row.TradeDate):
		return refuseSide(protocol.Forgotten)
	case !earlier.found, earlier.trade.cycle != row.Side.FirstCycle:
		return refuseSide(protocol.NotSaved)
	}
	switch answer, isNew := s.judgeCancellation(s.refOf(&earlier.trade), row, signedIn); {
	case !isNew:
		return sideRuling{answer: answer}
	case s.requested(&earlier.trade, row.Side.From.Other()):
		if s.overCancellationLimit(s.refOf(&earlier.trade), &earlier.trade.Row) {
			return refuseSide(protocol.ObligationLimit)
		}
		return sideRuling{answer: answer, effect: completeRequests, earlier: earlier}
	case s.requested(&earlier.trade, row.Side.From):
		return refuseSide(protocol.CancellationRequested)
	}
	return sideRuling{answer: protocol.Answer{Reason: protocol.CancellationRequested}, effect: keepRequest, earlier: earlier}
}

// answerOneSided is answerRow for a row that one party has signed. It also says whether the row changed anything.
func (s *Shard) answerOneSided(a *answering, i int) (_ protocol.Answer, changed bool) {
	row := &a.batch.Rows[i]
	a.indexes = append(a.indexes, uint32(s.saved))
	ruling := s.judgeOneSided(row, a.batch.ConfigVersion, a.earliest, a.latest)
	switch trade := &ruling.earlier.trade; ruling.effect {
	case noEffect:
	case matchSide:
		return s.match(a, i, &ruling), true
	case keepSide:
		s.keep(row, ruling.key, s.numberOfRow(i), a.batch.ConfigVersion)
	case attachSide:
		s.take(ruling.key, row)
		s.end(ruling.key, row, ruling.answer)
		s.matching.noteWritten(row.sender(), 1)
	case withdrawSide:
		s.withdraw(row, ruling.key)
	case keepRequest:
		s.records.Put(s.requestKey(trade, row.Side.From, s.net.ConfigVersion), nil)
	case completeRequests:
		s.records.Put(s.requestKey(trade, row.Side.From, s.net.ConfigVersion), nil)
		s.saveCancellation(s.refOf(trade), &trade.Row, &a.filing)
	case modifyTrade:
		s.modify(row, trade, &a.filing)
	}
	a.filing.pass(i, ruling.answer)
	return ruling.answer, ruling.effect != noEffect
}

func (s *Shard) keep(row *Row, key sideKey, number rowNumber, signedIn uint32) {
	s.take(key, row)
	u := &unmatchedSide{Row: *row, key: key, number: number, signedIn: signedIn, expiresMS: s.expiryOf(row)}
	u.TradeID = strings.Clone(row.TradeID) // It shares memory with its whole batch.
	u.Side.Reference = strings.Clone(row.Side.Reference)
	if expired := s.matching.unmatched.bySlot[slotOf(row, row.Side.From)]; expired != nil {
		s.matching.unmatched.remove(expired)
	}
	s.matching.unmatched.add(u)
	s.matching.noteWritten(row.sender(), 1)
}

func (s *Shard) withdraw(row *Row, key sideKey) {
	if s.matching.unmatched.byKey[key] == nil {
		s.matching.noteWritten(row.sender(), 1)
	} else if opposite := s.inSlot(row, row.Side.From.Other()); opposite != nil {
		opposite.counterpartWithdrawn = true
	}
	s.end(key, row, protocol.Answer{Reason: protocol.SideWithdrawn})
}

// match ends two sides, saves their trade at the later one's place, and returns the later one's answer.
func (s *Shard) match(a *answering, i int, ruling *sideRuling) protocol.Answer {
	row := &a.batch.Rows[i]
	first := ruling.opposite.Row
	earlierSide, laterSide := first.Obligation(s.net), row.Obligation(s.net)
	if !laterSide.Matches(&earlierSide) {
		panic(fmt.Sprintf("the side %q is matched with one that does not agree with it", row.Side.Reference))
	}
	s.records.Put(pairKey(Ref{Cycle: s.Open(), Index: uint32(s.saved)}), first.appendSigned(nil))

	trade := *row
	trade.Complete(&first)
	key := s.shortKey(&trade)
	if row.TradeID == "" {
		ruling.earlier = s.search(&trade, key[:]) // It finds nothing, but another identity may have the short key.
	}
	s.save(a, i, &trade, key[:], &ruling.earlier)

	answer := protocol.Answer{Cycle: s.Open(), Match: laterSide.MatchWith(&earlierSide)}
	s.take(ruling.key, row)
	s.end(ruling.key, row, answer)
	s.end(ruling.opposite.key, &first, protocol.Answer{Cycle: s.Open(), Match: earlierSide.MatchWith(&laterSide)})
	return answer
}
