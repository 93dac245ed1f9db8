package intake

import (
	"math"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// Sides expire at a cut, and a batch may be in the same block. So neither does more than a little
// about it, or a sender could delay a cycle with a flood that expires. Version 1 has few sides, and bounds only what it drops.
const (
	// releasedPerCut and releasedPerBatch are how many expired sides give their room back at once. A batch adds one for each of its rows.
	releasedPerCut   = 4096
	releasedPerBatch = 512
	// droppedPerBatch is how many of those a batch takes out of memory, and one more for each of its rows.
	droppedPerBatch = 64
	// droppedAtOnce is how many a retention cut-off or a repair takes out. Batches do the rest, and so many again at each cut while archiving waits.
	droppedAtOnce = 4096
	// sweptPerBatch is how many sides a batch looks over after one of those, or an amendment.
	sweptPerBatch = 1 << 16
)

// atMost returns a bound that only version 2 has.
func (m *matching) atMost(sides int) int {
	if m.whole != nil {
		return math.MaxInt
	}
	return sides
}

// lastDayToWait returns the last day on which a side that is kept now can be matched.
func (s *Shard) lastDayToWait(row *Row) protocol.Date {
	lastDay := s.net.LastDayToSave(row.TradeDate)
	if s.isForward(row) {
		lastDay = max(lastDay, s.net.LastDayOf(row.Timing, 0))
	}
	if row.Timing.LastDay != 0 {
		return min(lastDay, row.Timing.LastDay)
	}
	return lastDay
}

// expiryOf returns the latest cut-off of a cycle for which a side can be saved, by its trade date and its timing.
func (s *Shard) expiryOf(row *Row) int64 {
	ms := s.lastDayToWait(row).AddDays(1).Midnight().UnixMilli() - 1
	if row.Timing.AcceptByMS != 0 {
		ms = min(ms, int64(row.Timing.AcceptByMS))
	}
	if row.Timing.CloseMS != 0 {
		ms = min(ms, int64(row.Timing.CloseMS)-1)
	}
	return ms
}

// live reports whether a side has not expired. It expires at once if its sender's key is replaced, or else a thief's sides would outlast the theft.
func (s *Shard) live(u *unmatchedSide) bool {
	return u.expiresMS >= s.matching.clockMS && !s.ended(u)
}

// ended reports whether something other than the clock has ended a side.
func (s *Shard) ended(u *unmatchedSide) bool {
	return s.Forgotten(u.date) && !u.forward || u.keyReplaced(s.net) || s.matching.unmatched.lapseOf(u) >= 0
}

// waits reports whether there is such a side, and it is live.
func (s *Shard) waits(h handle) bool { return h != 0 && s.live(s.matching.unmatched.at(h)) }

// drop takes a side out of memory.
func (s *Shard) drop(h handle) {
	m := &s.matching
	if u := m.unmatched.at(h); u.marks&released == 0 && !s.live(u) {
		s.noteSide(SideExpired, u)
	}
	if m.whole != nil {
		m.whole.remove(s.net, m.unmatched.at(h).number)
	}
	m.unmatched.remove(h)
}

func (s *Shard) releaseExpired(most int) {
	s.matching.unmatched.release(s.matching.clockMS, s.matching.atMost(most), func(u *unmatchedSide) { s.noteSide(SideExpired, u) })
}

func (s *Shard) dropReleased(most int) {
	for released := &s.matching.unmatched.released; most > 0 && released.Len() > 0; most-- {
		s.drop(released.sides[0])
	}
}

// dropExpired takes some sides that are no longer live out of memory, before a batch of so many rows.
func (s *Shard) dropExpired(rows int) {
	m := &s.matching
	if m.sweptIn != s.net.ConfigVersion {
		m.sweptIn = s.net.ConfigVersion
		m.sweepFrom = 1
	}
	if m.sweepFrom != 0 {
		s.sweepOn(sweptPerBatch, releasedPerBatch+rows)
	}
	s.releaseExpired(releasedPerBatch + rows)
	s.dropReleased(droppedPerBatch + rows)
}

// sweep looks at so many sides from a number on, and drops so many of those that have ended. It returns where to go on, or 0.
func (s *Shard) sweep(from rowNumber, looks, drops int, ended func(*unmatchedSide) bool) (next rowNumber) {
	var found []handle
	for h, u := range s.matching.unmatched.pages.from(from) {
		if looks == 0 || len(found) == drops {
			next = u.number
			break
		}
		looks--
		if ended(u) {
			found = append(found, h)
		}
	}
	for _, h := range found {
		s.drop(h)
	}
	return next
}

// sweepOn goes on with the sweep for the sides that an amendment, a retention cut-off or a repair has ended.
func (s *Shard) sweepOn(looks, drops int) {
	m := &s.matching
	m.sweepFrom = s.sweep(m.sweepFrom, m.atMost(looks), m.atMost(drops), s.ended)
	if m.sweepFrom == 0 {
		m.unmatched.lapses = nil
		m.unswept = 0
	}
}

// sweepSides begins to drop the sides that the retention cut-off has passed, given the one before.
// They expired a day ago or more, so this is usually the end of it.
func (s *Shard) sweepSides(before protocol.Date) {
	m := &s.matching
	if m.unswept == 0 {
		m.unswept = 1 + before
	}
	m.sweepFrom = 1
	s.sweepOn(math.MaxInt, droppedAtOnce)
	s.renewForwardPages()
	if m.whole != nil {
		m.sweptIn = s.net.ConfigVersion
	}
	s.writeSidePages()
}

// archiveCutoff is the last retention cut-off whose sides have all been dropped. A restart needs the pages of any others.
func (s *Shard) archiveCutoff() protocol.Date {
	if s.matching.unswept != 0 {
		return s.matching.unswept - 1
	}
	return s.retentionCutoff
}

// A lapse keeps expired the sides that had expired before a repair of the schedule, until they have all been dropped.
type lapse struct {
	clockMS  int64
	youngest rowNumber
}

// lapseOf returns the index of the lapse that has ended a side, or -1.
func (b *unmatchedSides) lapseOf(u *unmatchedSide) int {
	for i, l := range b.lapses {
		if u.number <= l.youngest && u.expiresMS < l.clockMS {
			return i
		}
	}
	return -1
}

func (l lapse) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendInt(b, l.clockMS), l.youngest)
}

func readLapse(r *wire.Reader) lapse {
	return lapse{
		clockMS:  r.Int(),
		youngest: rowNumber(r.Uint()),
	}
}

// turnBack follows a repair of the schedule, which has given the open cycle an earlier cut-off.
// The sides that have expired stay expired: their senders may have been told so.
func (s *Shard) turnBack(cutoffMS int64) {
	m := &s.matching
	s.releaseExpired(droppedAtOnce)
	s.dropReleased(m.atMost(droppedAtOnce))
	if b := m.unmatched; b.released.Len() > 0 || b.counted.Len() > 0 && b.at(b.counted.sides[0]).expiresMS < m.clockMS {
		b.lapses = append(b.lapses, lapse{clockMS: m.clockMS, youngest: b.pages.youngest()})
		m.sweepFrom = 1
	}
	s.writeSidePages()
	m.clockMS = cutoffMS
}

func (s *Shard) writeSidePages() {
	if s.matching.whole == nil {
		s.matching.unmatched.pages.write(s.records)
	}
}
