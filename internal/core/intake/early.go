package intake

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A trade that is refused for a future date can be saved once that date has come, so its parties must be able to cancel
// it before. The index of identities cannot have such an early cancellation, since it is archived a few days after it is
// written. So the trade has only its lasting copy. Two marks spare other rows the search for one: of its date, and of its short key.

// cancelsEarly reports whether a row is a cancellation that may be saved although its trade date is after the latest.
func (s *Shard) cancelsEarly(row *Row, latest protocol.Date) bool {
	return row.TradeDate > latest && row.Cancel && s.net.CancelsRefusedTrades() && row.TradeDate <= latest.AddDays(protocol.EarlyCancellationDays)
}

func earlyDateKey(date protocol.Date) []byte { return wire.AppendUint([]byte{keyEarlyDate}, date) }

func earlyKey(short []byte) []byte { return append([]byte{keyEarly}, short[1:shortKeySize]...) }

func (s *Shard) has(key []byte) bool {
	_, ok := s.records.Get(key)
	return ok
}

// saveEarly records an early cancellation's trade. It takes no place, since it is never open.
func (s *Shard) saveEarly(row *Row, short []byte) {
	s.keepLasting(row, row.TradeDate)
	for _, mark := range [][]byte{earlyDateKey(row.TradeDate), earlyKey(short)} {
		if !s.has(mark) {
			s.records.Put(mark, nil)
		}
	}
}

// searchEarly looks for an identity among the early cancellations.
func (s *Shard) searchEarly(row *Row, short []byte) (result search) {
	if s.net.CancelsRefusedTrades() && s.has(earlyKey(short)) {
		result = s.searchLasting(row)
		result.early = result.found
	}
	return result
}

// screenEarly also marks as maybe saved those rows of a batch that may have been cancelled early.
func (s *Shard) screenEarly(batch *Prepared, maybeSaved []bool) {
	if !s.net.CancelsRefusedTrades() || !s.hasEarlyDate(batch.Rows) {
		return
	}
	keys := slices.Clone(batch.keys)
	for key := range slices.Chunk(keys, shortKeySize) {
		key[0] = keyEarly
	}
	for i, maybe := range s.records.MayHave(keys, shortKeySize) {
		maybeSaved[i] = maybeSaved[i] || maybe
	}
}

func (s *Shard) hasEarlyDate(rows []Row) bool {
	var unmarked []protocol.Date
	for i := range rows {
		if date := rows[i].TradeDate; !slices.Contains(unmarked, date) {
			// With more dates than a window has, it is cheaper to screen every row.
			if len(unmarked) > s.net.TradeDays+1 || s.has(earlyDateKey(date)) {
				return true
			}
			unmarked = append(unmarked, date)
		}
	}
	return false
}
