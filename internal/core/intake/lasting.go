package intake

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A trade whose last day is far off may still be open when its trade date is forgotten, and its batch archived. It must
// not hold back the retention of others. So the shard keeps a copy of its row in a record that is never archived, and of each side that is acknowledged with it.

func lastingKey(row *Row) []byte {
	key := wire.AppendUint(append(make([]byte, 0, 24+len(row.TradeID)), keyLasting), row.TradeDate)
	return append(wire.AppendUint(wire.AppendUint(wire.AppendUint(key, row.Buyer), row.Seller), row.Venue), row.TradeID...)
}

// lastDayIfLasting reports whether a trade that is saved now may be tried later than one without dates can be saved, or is matched from forward sides.
func (s *Shard) lastDayIfLasting(row *Row) (lastDay protocol.Date, lasting bool) {
	if !row.hasDates() {
		return 0, false
	}
	lastDay = s.net.LastDayOf(row.Timing.OfPart(1), s.net.Day(s.Open())) // No open outlasts its close.
	return lastDay, lastDay > s.net.LastDayToSave(row.TradeDate) || s.isForward(row)
}

// keepIfLasting copies such a trade as it is saved.
func (s *Shard) keepIfLasting(row *Row) (lasting bool) {
	lastDay, lasting := s.lastDayIfLasting(row)
	if lasting {
		s.keepLasting(row, lastDay)
	}
	return lasting
}

// keepLasting copies a trade that is being saved, to be found until a day is forgotten.
func (s *Shard) keepLasting(row *Row, lastDay protocol.Date) {
	terms := *row
	terms.TradeID = "" // The key has it.
	value := wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, lastDay), s.Open()), s.saved)
	s.records.Put(lastingKey(row), terms.append(value, row.TradeDate))
}

// searchLasting looks for an identity whose trade date is forgotten. It finds it until its last day is forgotten too.
func (s *Shard) searchLasting(row *Row) (result search) {
	var lastDay protocol.Date
	trade, found := machine.Lookup(s.records, lastingKey(row), func(r *wire.Reader) (trade savedTrade) {
		lastDay = protocol.Date(r.Uint32())
		trade.cycle = r.Uint()
		trade.index = r.Uint32()
		newRowReader(r.Rest(), row.TradeDate).read(&trade.Row)
		return trade
	})
	if !found || s.Forgotten(lastDay) {
		return search{}
	}
	trade.TradeID = row.TradeID
	return search{found: true, trade: trade}
}

// tradeOfSide returns a row with the identity of the trade that a side has become.
func tradeOfSide(side *Row, m protocol.Match) *Row {
	trade := *side
	trade.TradeID = side.Side.SettledID(side.TradeID, m.Reference)
	return &trade
}

// keepSideIfLasting copies a side that is being acknowledged, if its trade has a copy. Its sender has no other row to send again.
func (s *Shard) keepSideIfLasting(key sideKey, side *Row, answer protocol.Answer) {
	if answer.Reason != protocol.OK || !side.hasDates() {
		return
	}
	if _, lasting := s.records.Get(lastingKey(tradeOfSide(side, answer.Match))); lasting {
		s.records.Put(key.record(keyLastingSide), side.append(appendAnswer(answer, wire.AppendUint(nil, s.Open())), 0))
	}
}

// lastingSide is historyOf for a side whose trade date is forgotten. It finds it for as long as its trade is found.
// The side counts as taken in the cycle in which it ended, since its sender had one key throughout.
func (s *Shard) lastingSide(key sideKey) (_ sideHistory, remembered bool) {
	h, found := machine.Lookup(s.records, key.record(keyLastingSide), func(r *wire.Reader) sideHistory { return readAcknowledgedSide(r, r.Uint()) })
	if !found || !s.searchLasting(tradeOfSide(&h.first, h.answer.Match)).found {
		return sideHistory{}, false
	}
	return h, true
}

// readAcknowledgedSide takes all that is left as the answer and the row of a side that was taken and ended in one cycle.
func readAcknowledgedSide(r *wire.Reader, cycle uint64) sideHistory {
	h := sideHistory{takenIn: cycle, endedIn: cycle}
	h.answer = readAnswer(r)
	h.first = readAlone(r)
	return h
}
