package intake

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// The side of a forward trade waits until that trade's last day, and by then its trade date may be forgotten and its batch archived.
// It must not hold back the retention of others. So the shard copies it to records that are never archived.
//
// Once its date is too old, a new side is taken only if it matches one that waits. That shows that no trade has the identity, since
// saving one ends all sides under it. The new side must not be the replay of one that has ended, so each end of a forward side has a
// lasting record too. So has every withdrawal, since that does not say what terms its side has.

func (s *Shard) isForward(row *Row) bool {
	return row.OneSided() && s.net.IsForward(row.TradeDate, row.Timing.SettlementDate)
}

// keepForward copies a forward side as it is kept.
func (s *Shard) keepForward(row *Row, u *unmatchedSide) {
	s.records.Put(numberKey(keyForwardRow, uint64(u.number)), row.appendSigned(nil))
	value := wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, s.Open()), u.number), s.lastDayToWait(row))
	s.records.Put(sideKeyOf(s.net, row).record(keyForwardSide), value)
}

// forwardSide is historyOf for a forward side that was kept, and whose trade date is forgotten. It finds it until the last day of its wait is forgotten too.
func (s *Shard) forwardSide(key sideKey, trail *sideTrail) (h sideHistory, remembered bool) {
	var number rowNumber
	lastDay, kept := machine.Lookup(s.records, key.record(keyForwardSide), func(r *wire.Reader) protocol.Date {
		h.takenIn = r.Uint()
		number = rowNumber(r.Uint())
		return protocol.Date(r.Uint32())
	})
	if !kept || s.Forgotten(lastDay) || s.has(key.record(keyLastingSide)) { // That record has a match, whose trade is forgotten.
		return sideHistory{}, false
	}
	h.first, _ = carriedSide(s.records, number)
	trail.waiting = s.matching.unmatched.pages.find(number)
	h.readEnd(s.records, key.record(keySpentSide))
	return h, true
}

// spent reports whether the lasting records show that a side's id has been used.
func (s *Shard) spent(key sideKey) bool {
	return s.has(key.record(keySpentSide)) || s.has(key.record(keyForwardSide)) || s.has(key.record(keyLastingSide)) || s.has(key.record(keyEarlySide))
}

// spendsID reports whether a row that changes nothing else tells its sender that a forward side can never match.
func (s *Shard) spendsID(row *Row, ruling *sideRuling) bool {
	if ruling.effect != noEffect || !s.net.KeepsForwardSides() {
		return false
	}
	withdraws := row.Kind == protocol.WithdrawalRow && ruling.answer.Reason == protocol.OK
	return (withdraws || ruling.answer.Reason == protocol.SideChanged && s.isForward(row)) && !s.spent(sideKeyOf(s.net, row))
}

// judgeForgotten judges a side or a withdrawal whose trade date is forgotten, and which has no history.
func (s *Shard) judgeForgotten(row *Row, trail *sideTrail, signedIn uint32, earliest, latest protocol.Date) sideRuling {
	forgotten := refuseSide(protocol.Forgotten)
	switch {
	case !s.mayMatchLate(row) || s.spent(sideKeyOf(s.net, row)):
	case row.Kind == protocol.WithdrawalRow && s.writesLeft(row) <= 0:
		return refuseSide(protocol.ObligationLimit)
	case row.Kind == protocol.WithdrawalRow:
		forgotten.effect = spendID // It may have matched back then, so all that can be done is to keep it from matching now.
	case s.matchesLate(row, trail):
		return s.judgeNewSide(row, trail, signedIn, earliest, latest)
	}
	return forgotten
}

// mayMatchLate reports whether any forward side with a row's trade date is in memory.
func (s *Shard) mayMatchLate(row *Row) bool { return s.matching.unmatched.forward[row.TradeDate] > 0 }

// matchesLate reports whether a side is a forward one, and matches one that waits.
func (s *Shard) matchesLate(row *Row, trail *sideTrail) bool {
	opposite, differs := s.counterpartOf(row, trail)
	return opposite.handle != 0 && differs == 0 && s.matching.unmatched.at(opposite.handle).forward
}

// dropExpiredFrom drops a side that has expired, and those that follow it in its queue and have too.
func (s *Shard) dropExpiredFrom(h handle) {
	for last := false; !last && !s.waits(h); {
		next := s.matching.unmatched.at(h).younger
		last = next == h
		s.drop(h)
		h = next
	}
}

// renewForwardPages has the pages written again that have a forward side whose date is forgotten, since their records are about to be archived.
func (s *Shard) renewForwardPages() {
	b := s.matching.unmatched
	if len(b.forward) == 0 {
		return
	}
	for i, page := range b.pages.all {
		for _, h := range page.sides {
			if page.record != 0 && h != 0 && b.at(h).forward && s.Forgotten(b.at(h).date) {
				b.pages.repack(i, i+1)
				break
			}
		}
	}
}
