package intake

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// Matching happens inside one shard, since both sides of a trade have the same identity. The row that completes a pair saves its
// obligation, at that row's place in the batch. Whoever reads such a row gets the rest from the record of the pair.

// matching is a shard's state for one-sided rows.
type matching struct {
	unmatched *unmatchedSides
	// whole is nil after version 1, and copiedUntil is then the latest trade date that a side of version 1 may have.
	whole       *wholeSides
	copiedUntil protocol.Date
	// clockMS is the open cycle's cut-off, or zero in the first cycle.
	clockMS int64
	// sweptIn is the configuration version by whose keys the unmatched sides were last looked over. Unless sweepFrom is 0, that has yet to go on from there.
	sweptIn   uint32
	sweepFrom rowNumber
	// unswept is zero unless that sweep has forgotten sides to drop. It is then one more than the last retention cut-off that left none.
	unswept protocol.Date
	// written counts, for each firm, its rows of the open cycle that left a record and saved no obligation.
	written     map[protocol.Member]int64
	mostWritten int64

	recent   sideCache
	screened screenedSides
}

func newMatching(net *protocol.Network) matching {
	m := matching{unmatched: newUnmatchedSides(), written: map[protocol.Member]int64{}, recent: make(sideCache, recentSides/slabSides/net.Shards)}
	m.screened.indexed = new(keySieve)
	if !net.LeavesSidesInBatches() {
		m.whole = &wholeSides{signed: map[rowNumber][]byte{}, numbers: map[sideKey]rowNumber{}}
	}
	return m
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

func (m *matching) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendInt(b, m.clockMS), m.sweptIn)
	b = wire.AppendList(b, slices.Sorted(maps.Keys(m.written)), func(sender protocol.Member, b []byte) []byte {
		return wire.AppendInt(wire.AppendUint(b, sender), m.written[sender])
	})
	if m.whole != nil {
		return m.whole.append(b, m.unmatched)
	}
	b = wire.AppendList(wire.AppendUint(b, m.unswept), m.unmatched.lapses, lapse.append)
	return wire.AppendBytes(wire.AppendUint(wire.AppendUint(b, m.copiedUntil), m.sweepFrom), m.unmatched.pages.append(nil))
}

func readMatching(r *wire.Reader, net *protocol.Network, records machine.Records) matching {
	m := newMatching(net)
	m.clockMS = r.Int()
	m.sweptIn = r.Uint32()
	var last protocol.Member
	for i := range r.Count(2) {
		sender := protocol.Member(r.Uint32())
		r.Require(i == 0 || sender > last)
		m.noteWritten(sender, r.Int())
		last = sender
	}
	if m.whole != nil {
		m.whole.read(r, net, m.unmatched)
		m.unmatched.release(m.clockMS, math.MaxInt, func(*unmatchedSide) {})
		return m
	}
	m.unswept = protocol.Date(r.Uint32())
	m.unmatched.lapses = wire.List(r, 2, readLapse)
	m.copiedUntil = protocol.Date(r.Uint32())
	m.sweepFrom = rowNumber(r.Uint())
	encoded := r.Bytes()
	pages := wire.NewReader(encoded)
	m.unmatched.pages.read(pages, records, len(net.Members))
	r.Require(pages.Done() == nil && bytes.Equal(m.unmatched.pages.append(nil), encoded))
	return m
}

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

// A waitingSide is an unmatched side with its row. Its handle is 0 if there is none.
type waitingSide struct {
	Row
	handle     handle
	cachedSeal protocol.Seal
}

// inSlot returns a party's live side under a row's trade id.
func (s *Shard) inSlot(row *Row, slot place, from protocol.Party) (w waitingSide) {
	if row.TradeID == "" {
		return w
	}
	if h := s.matching.unmatched.inSlot(spotOf(row, from, slot)); s.waits(h) {
		s.readWaiting(h, &w)
		if w.sameIdentity(row) {
			w.handle = h
		}
	}
	return w
}

// inBands returns the side that a side without a trade id takes.
func (s *Shard) inBands(row *Row) (w waitingSide) {
	h, cash := s.matching.unmatched.opposite(s.net, row)
	if h == 0 {
		return w
	}
	s.readWaiting(h, &w)
	wanted := row.amounts()
	wanted.Cash = cash
	if w.sameIdentity(row) && w.Security == row.Security && w.amounts() == wanted {
		w.handle = h
	}
	return w
}

func (s *Shard) mismatch(a, b *Row) protocol.TermSet {
	if a.Security == b.Security && a.Kind == b.Kind && a.amounts() == b.amounts() {
		return 0
	}
	return protocol.Mismatch(a.Terms(s.net), b.Terms(s.net), max(a.Side.Tolerance, b.Side.Tolerance))
}

// unmatchedAnswer tells a side in which terms it differs from the opposite side with its trade id, if there is one.
func (s *Shard) unmatchedAnswer(row *Row, slot place) protocol.Answer {
	answer := protocol.Answer{Reason: protocol.Unmatched}
	if opposite := s.inSlot(row, slot, row.Side.From.Other()); opposite.handle != 0 {
		answer.Differs = s.mismatch(row, &opposite.Row).ToldTo(row.Timing)
	}
	return answer
}

// answerBySaved answers a side whose trade id has been saved without it, for a cycle.
func (s *Shard) answerBySaved(side, trade *Row, cycle uint64) protocol.Answer {
	differs := protocol.Mismatch(side.Terms(s.net), trade.Terms(s.net), side.Side.Tolerance)
	if side.Side.Marked() {
		differs |= protocol.TermMayHold // To acknowledge it would say that its marks apply.
	}
	if differs != 0 {
		return protocol.Answer{Reason: protocol.Conflict, Differs: differs.ToldTo(side.Timing)}
	}
	return protocol.Answer{Cycle: cycle, Match: protocol.Match{Cash: trade.Cash}}
}

// endOvertakenSides answers the sides that were waiting under the identity of a trade that both parties have signed.
func (s *Shard) endOvertakenSides(trade *Row) {
	if s.matching.unmatched.len() == 0 || trade.Venue != 0 {
		return
	}
	slot := slotOf(trade)
	for _, from := range [...]protocol.Party{protocol.BuyerParty, protocol.SellerParty} {
		if w := s.inSlot(trade, slot, from); w.handle != 0 {
			s.noteSide(SideOvertaken, s.matching.unmatched.at(w.handle))
			s.end(w.handle, &w.Row, s.answerBySaved(&w.Row, trade, s.Open()))
		}
	}
}

// A sideEffect is what a one-sided row changes.
type sideEffect uint8

const (
	noEffect          sideEffect = iota
	keepSide                     // It is kept unmatched.
	matchSide                    // It completes a pair, and saves its obligation.
	attachSide                   // It is noted as a retry of a trade that is saved.
	withdrawSide                 // It ends a side, which may not have arrived.
	keepRequest                  // It is the first request to cancel a trade.
	completeRequests             // It is the second.
	modifyTrade                  // It is the next version of a party's conditions.
	withdrawSideEarly            // It ends a side whose trade date has not come.
	attachSideEarly              // It is noted as a retry of a trade that was cancelled before its date.
	keepProviso                  // It is the next version of a signer's proviso.
	spendID                      // It only keeps a forward side with its id from ever matching.
)

// A sideRuling is what is to be done with a one-sided row.
type sideRuling struct {
	answer protocol.Answer
	effect sideEffect
	// opposite is the side that it matches, and earlier is what the index knows of its identity.
	opposite waitingSide
	earlier  search
}

func refuseSide(reason protocol.Reason) sideRuling {
	return sideRuling{answer: protocol.Answer{Reason: reason}}
}

// judgeOneSided is judge for a row that one party has signed. It changes nothing.
func (s *Shard) judgeOneSided(row *Row, trail *sideTrail, signedIn uint32, earliest, latest protocol.Date) sideRuling {
	if s.awaitsSwitch(row) {
		return refuseSide(protocol.ObligationLimit)
	}
	if s.keyReplaced(row, signedIn) {
		return sideRuling{answer: s.answerFormerKey(row, signedIn)}
	}
	switch row.Kind {
	case protocol.SideRow, protocol.WithdrawalRow:
		ruling := s.judgeSide(row, trail, signedIn, earliest, latest)
		if s.spendsID(row, &ruling) {
			ruling.effect = spendID
		}
		return ruling
	case protocol.CancellationRequestRow:
		return s.judgeRequest(row, signedIn)
	case protocol.ModificationRow:
		return s.judgeModification(row)
	case protocol.ProvisoRow:
		return s.judgeProviso(row)
	case protocol.TradeRow, protocol.CancellationRow:
	}
	panic("a row that both parties have signed has no one sender")
}

// judgeSide is judgeOneSided for a side or its withdrawal, which share a history.
func (s *Shard) judgeSide(row *Row, trail *sideTrail, signedIn uint32, earliest, latest protocol.Date) sideRuling {
	history, remembered := s.historyOf(row, trail)
	switch {
	case row.Side.Marked() && !s.net.TakesMarkedSides():
		return refuseSide(protocol.ObligationLimit) // Whoever checked it knew of a switch that this shard reaches only at its cut.
	case !remembered:
		return s.judgeForgotten(row, trail, signedIn, earliest, latest)
	case row.Kind == protocol.WithdrawalRow:
		return s.judgeWithdrawal(row, trail, &history, earliest, latest)
	case history.taken() || history.ended():
		return sideRuling{answer: s.answerOldSide(row, trail, &history)}
	}
	return s.judgeNewSide(row, trail, signedIn, earliest, latest)
}

// answerOldSide answers a side whose id has been taken or withdrawn before.
func (s *Shard) answerOldSide(row *Row, trail *sideTrail, history *sideHistory) protocol.Answer {
	switch first := &history.first; {
	case history.taken() && (first.Terms(s.net) != row.Terms(s.net) || first.Side != row.Side):
		return protocol.Answer{Reason: protocol.SideChanged}
	case history.ended():
		return history.answer
	case s.waits(trail.waiting):
		return s.unmatchedAnswer(row, trail.slot)
	}
	return protocol.Answer{Reason: protocol.SideExpired}
}

func (s *Shard) judgeNewSide(row *Row, trail *sideTrail, signedIn uint32, earliest, latest protocol.Date) (ruling sideRuling) {
	if row.TradeID != "" && !trail.unsaved {
		ruling.earlier = s.searchFor(row)
	}
	early := ruling.earlier.early && row.TradeDate > latest // The index cannot have a side with a future date either.
	if early && !s.net.AnswersEarlySides() {
		return refuseSide(protocol.FutureTradeDate)
	}
	if trade := &ruling.earlier.trade; ruling.earlier.found {
		return s.judgeLateSide(row, trade, early)
	}
	var differs protocol.TermSet
	ruling.opposite, differs = s.counterpartOf(row, trail)
	matches := ruling.opposite.handle != 0 && differs == 0
	if matches && s.matching.unmatched.at(ruling.opposite.handle).forward {
		earliest = 0
	}
	// The limit of obligations is the last that refusal looks at, and a side that stays unmatched is no obligation.
	switch reason := s.refusal(row, signedIn, earliest, latest); {
	case reason != protocol.OK && reason != protocol.ObligationLimit:
		return refuseSide(reason)
	case s.inSlot(row, trail.slot, row.Side.From).handle != 0:
		return refuseSide(protocol.SideExists)
	case matches && reason != protocol.OK:
		return refuseSide(reason)
	case matches && !s.roomForMarks(&ruling.opposite.Row, row):
		return refuseSide(protocol.ObligationLimit)
	case matches:
		ruling.answer.Cycle = s.Open()
		ruling.effect = matchSide
		return ruling
	case s.sideRoom(row) <= 0:
		return refuseSide(protocol.SideLimit)
	case s.writesLeft(row) <= 0:
		return refuseSide(protocol.ObligationLimit)
	}
	return sideRuling{answer: protocol.Answer{Reason: protocol.Unmatched, Differs: differs.ToldTo(row.Timing)}, effect: keepSide}
}

// counterpartOf returns the side that a new one would match, or else the opposite one under its trade id, with the terms in which that differs.
func (s *Shard) counterpartOf(row *Row, trail *sideTrail) (opposite waitingSide, differs protocol.TermSet) {
	if row.TradeID == "" {
		return s.inBands(row), 0
	}
	opposite = s.inSlot(row, trail.slot, row.Side.From.Other())
	if opposite.handle != 0 {
		differs = s.mismatch(row, &opposite.Row)
	}
	return opposite, differs
}

// judgeLateSide judges a new side whose trade id is saved already.
func (s *Shard) judgeLateSide(row *Row, trade *savedTrade, early bool) sideRuling {
	switch answer := s.answerBySaved(row, &trade.Row, trade.cycle); {
	case answer.Reason != protocol.OK:
		return sideRuling{answer: answer}
	case early && s.roomAhead(row) <= 0, !early && s.writesLeft(row) <= 0:
		return refuseSide(protocol.ObligationLimit)
	case early:
		return sideRuling{answer: answer, effect: attachSideEarly}
	default:
		return sideRuling{answer: answer, effect: attachSide}
	}
}

// writesLeft bounds the disk that one sender can fill in a cycle with sides that it withdraws again.
func (s *Shard) writesLeft(row *Row) int64 {
	return s.limit() - s.matching.written[s.net.Firm(row.sender())]
}

// judgeWithdrawal answers OK if the side can never be matched from now on. A withdrawal that overtakes its side
// is recorded too, so that a late copy of the side finds it.
func (s *Shard) judgeWithdrawal(row *Row, trail *sideTrail, history *sideHistory, earliest, latest protocol.Date) sideRuling {
	switch answer := history.answer; {
	case history.ended() && answer.Reason == protocol.OK:
		answer.Reason = protocol.AlreadyMatched
		return sideRuling{answer: answer}
	case history.ended(), history.taken() && !s.waits(trail.waiting):
		return sideRuling{}
	case history.taken():
	case row.TradeDate < earliest && !s.mayMatchLate(row):
		return refuseSide(protocol.StaleTradeDate)
	case row.TradeDate > latest && !s.net.TakesProvisos():
		return refuseSide(protocol.FutureTradeDate)
	case row.TradeDate > latest && s.roomAhead(row) <= 0:
		return refuseSide(protocol.ModificationLimit)
	case row.TradeDate > latest:
		return sideRuling{effect: withdrawSideEarly}
	case s.writesLeft(row) <= 0:
		return refuseSide(protocol.ObligationLimit)
	}
	return sideRuling{effect: withdrawSide}
}

// requestKey names a party's request to cancel a trade. It holds the party's key in a configuration
// version, so a request that a thief has signed stops counting when that key is replaced.
func (s *Shard) requestKey(trade *savedTrade, from protocol.Party, signedIn uint32) []byte {
	return requestKey(s.net, s.refOf(trade), from, trade.member(from), signedIn)
}

func requestKey(net *protocol.Network, first Ref, from protocol.Party, member protocol.Member, signedIn uint32) []byte {
	key := net.MemberKeyAt(member, signedIn).Bytes()
	return append(append(first.Append([]byte{keyRequest}), byte(from)), key[:]...)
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
	case row.Side.GivesUpClose():
		return s.judgeGivingUp(row, earlier, signedIn)
	}
	return s.judgeRequestFor(row, earlier, signedIn)
}

// judgeRequestFor is judgeRequest once the trade is found.
func (s *Shard) judgeRequestFor(row *Row, earlier search, signedIn uint32) sideRuling {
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
func (s *Shard) answerOneSided(a *answering, i int, maybeSaved bool) (_ protocol.Answer, changed bool) {
	row := a.batch.row(i)
	a.indexes = append(a.indexes, uint32(s.saved))
	trail := s.matching.nextTrail(!maybeSaved && !a.taken.mayHave(a.key(i)))
	ruling := s.judgeOneSided(row, trail, a.batch.ConfigVersion, a.earliest, a.latest)
	// A side's expiry is fixed as it is kept, and the calendar may since have let its counterpart in for longer.
	for ruling.effect == matchSide && s.net.KeepsForwardSides() && !s.waits(ruling.opposite.handle) {
		s.dropExpiredFrom(ruling.opposite.handle)
		ruling = s.judgeOneSided(row, trail, a.batch.ConfigVersion, a.earliest, a.latest)
	}
	if (ruling.effect == keepSide || ruling.effect == matchSide || ruling.effect != noEffect && row.Side.GivesUpClose()) && s.straggles(row, a.batch.Came) {
		ruling = refuseSide(protocol.NotReady)
	}
	switch trade := &ruling.earlier.trade; ruling.effect {
	case noEffect:
	case matchSide:
		s.noteTrade(SidesMatched, i, Ref{Cycle: s.Open(), Index: uint32(s.saved)}, row.PartCount())
		return s.match(a, i, trail, &ruling), true
	case keepSide:
		s.keep(row, trail, s.numberOfRow(i), a.batch.ConfigVersion)
	case attachSide:
		s.take(trail, row, s.numberOfRow(i))
		s.end(0, row, ruling.answer)
		s.matching.noteWritten(s.net.Firm(row.sender()), 1)
	case withdrawSide:
		s.withdraw(row, trail, s.numberOfRow(i))
	case withdrawSideEarly:
		s.endEarly(row, trail, nil)
	case attachSideEarly:
		s.endEarly(row, trail, &ruling.answer)
	case spendID:
		s.putEnd(sideKeyOf(s.net, row).record(keySpentSide), ruling.answer)
		s.matching.noteWritten(row.sender(), 1)
	case keepProviso:
		s.keepProviso(row, a.key(i))
	case keepRequest:
		s.keepRequest(trade, row.Side.From)
		if !row.Side.GivesUpClose() { // The counterparty would answer with a plain request.
			s.noteTrade(CancellationRequested, i, s.refOf(trade), trade.PartCount())
		}
	case completeRequests:
		s.keepRequest(trade, row.Side.From)
		if row.Side.GivesUpClose() {
			s.giveUp(s.refOf(trade), &trade.Row, &a.filing)
		} else {
			s.saveCancellation(s.refOf(trade), &trade.Row, &a.filing)
		}
	case modifyTrade:
		s.modify(row, &trade.Row, s.refOf(trade), &a.filing)
	}
	a.filing.pass(i, ruling.answer)
	return ruling.answer, ruling.effect != noEffect
}

func (s *Shard) keep(row *Row, trail *sideTrail, number rowNumber, signedIn uint32) {
	m := &s.matching
	s.take(trail, row, number)
	u := waitingAs(s.net, row, trail.slot, signedIn)
	u.number = number
	u.expiresMS = s.expiryOf(row)
	u.forward = s.isForward(row)
	if u.forward {
		s.keepForward(row, &u)
	}
	if expired := m.unmatched.inSlot(u.spot); expired != 0 && row.TradeID != "" {
		s.drop(expired)
	}
	if h := m.unmatched.add(u); m.whole == nil {
		m.recent.put(h, number, row, trail.seal)
	} else {
		m.whole.add(sideKeyOf(s.net, row), number, row.appendSigned(nil))
	}
	s.noteSide(SideKept, &u)
	m.noteWritten(s.net.Firm(row.sender()), 1)
}

func (s *Shard) withdraw(row *Row, trail *sideTrail, number rowNumber) {
	m := &s.matching
	if trail.waiting == 0 {
		s.take(trail, row, number)
		m.noteWritten(s.net.Firm(row.sender()), 1)
	} else if opposite := s.inSlot(row, trail.slot, row.Side.From.Other()); opposite.handle != 0 {
		m.unmatched.mark(m.unmatched.at(opposite.handle), counterpartWithdrawn)
	}
	if trail.waiting != 0 {
		s.noteSide(SideWithdrawn, m.unmatched.at(trail.waiting))
	}
	s.end(trail.waiting, row, protocol.Answer{Reason: protocol.SideWithdrawn})
}
