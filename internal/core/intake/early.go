package intake

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A trade that is refused for a future date can be saved once that date has come, so its parties must be able to cancel
// it before. The index of identities cannot have such an early cancellation, since it is archived a few days after it is
// written. So the trade has only its lasting copy. Two marks spare other rows the search for one: of its date, and of its short key.
// A side that is withdrawn early, or acknowledged as a retry of such a trade, has a lasting record too, and the same marks.

// cancelsEarly reports whether a row is a cancellation that may be saved although its trade date is after the latest.
func (s *Shard) cancelsEarly(row *Row, latest protocol.Date) bool {
	return row.TradeDate > latest && row.Kind == protocol.CancellationRow && s.net.CancelsRefusedTrades() && row.TradeDate <= latest.AddDays(protocol.EarlyCancellationDays)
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
	s.markEarly(row.TradeDate, short)
}

func (s *Shard) markEarly(date protocol.Date, short []byte) {
	for _, mark := range [][]byte{earlyDateKey(date), earlyKey(short)} {
		if !s.has(mark) {
			s.records.Put(mark, nil)
		}
	}
}

func (s *Shard) markedEarly(short []byte) bool {
	return s.net.CancelsRefusedTrades() && s.has(earlyKey(short))
}

// endEarly records a side whose trade date is after the latest: with its acknowledgement, or without one as withdrawn.
func (s *Shard) endEarly(row *Row, trail *sideTrail, acknowledgement *protocol.Answer) {
	value := wire.AppendUint(nil, s.Open())
	if acknowledgement != nil {
		value = row.append(appendAnswer(*acknowledgement, value), 0)
	}
	s.records.Put(sideKeyOf(s.net, row).record(keyEarlySide), value)
	s.markEarly(row.TradeDate, trail.short[:])
	s.matching.screened.indexed.add(trail.short[:])
	s.countAhead(row)
}

// endedEarly returns the history of a side, if it has such a record.
func (s *Shard) endedEarly(key sideKey, trail *sideTrail) (_ sideHistory, found bool) {
	if trail.unseen || !s.net.TakesProvisos() {
		return sideHistory{}, false
	}
	return machine.Lookup(s.records, key.record(keyEarlySide), func(r *wire.Reader) sideHistory {
		cycle := r.Uint()
		if r.Len() == 0 {
			return sideHistory{endedIn: cycle, answer: protocol.Answer{Reason: protocol.SideWithdrawn}}
		}
		return readAcknowledgedSide(r, cycle)
	})
}

// screen says of some short keys whether each may be in the index or, if some date has early marks, may have one.
func (s *Shard) screen(keys []byte, early bool) []bool {
	maybe := s.records.MayHave(keys, shortKeySize)
	if !early {
		return maybe
	}
	marks := slices.Clone(keys)
	for mark := range slices.Chunk(marks, shortKeySize) {
		mark[0] = keyEarly
	}
	for i, marked := range s.records.MayHave(marks, shortKeySize) {
		maybe[i] = maybe[i] || marked
	}
	return maybe
}

func (s *Shard) hasEarlyDate(batch *Prepared) bool {
	var unmarked []protocol.Date
	for i := range batch.Len() {
		if date := batch.date(i); !slices.Contains(unmarked, date) {
			// With more dates than a window has, it is cheaper to screen every row.
			if len(unmarked) > s.net.TradeDays+1 || s.has(earlyDateKey(date)) {
				return true
			}
			unmarked = append(unmarked, date)
		}
	}
	return false
}
