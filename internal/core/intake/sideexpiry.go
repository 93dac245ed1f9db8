package intake

import "math"

// Sides expire at a cut, and a batch may be in the same block. So neither does more than a little
// about it, or a sender could delay a cycle with a flood that expires. Version 1 has few sides, and bounds only what it drops.
const (
	// releasedPerCut and releasedPerBatch are how many expired sides give their room back at once. A batch adds one for each of its rows.
	releasedPerCut   = 4096
	releasedPerBatch = 512
	// droppedPerBatch is how many of those a batch takes out of memory, and one more for each of its rows.
	droppedPerBatch = 64
	// sweptPerBatch is how many sides a batch looks over after an amendment.
	sweptPerBatch = 1 << 16
)

// atMost returns a bound that only version 2 has.
func (m *matching) atMost(sides int) int {
	if m.whole != nil {
		return math.MaxInt
	}
	return sides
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

// live reports whether a side has not expired. It expires at once if its sender's key is replaced, or else a thief's sides would outlast the theft.
func (s *Shard) live(u *unmatchedSide) bool {
	return u.expiresMS >= s.matching.clockMS && !s.Forgotten(u.date) && !u.keyReplaced(s.net)
}

// waits reports whether there is such a side, and it is live.
func (s *Shard) waits(h handle) bool { return h != 0 && s.live(s.matching.unmatched.at(h)) }

// drop takes a side out of memory.
func (s *Shard) drop(h handle) {
	m := &s.matching
	if m.whole != nil {
		m.whole.remove(s.net, m.unmatched.at(h).number)
	}
	m.unmatched.remove(h)
}

func (s *Shard) releaseExpired(most int) {
	s.matching.unmatched.release(s.matching.clockMS, s.matching.atMost(most))
}

func (s *Shard) dropReleased(most int) {
	for released := &s.matching.unmatched.released; most > 0 && released.Len() > 0; most-- {
		s.drop(released.sides[0])
	}
}

// dropExpired takes some sides that are no longer live out of memory, before a batch of so many rows.
//
// A side that has outlived its time can match nothing meanwhile: any side with the same date and timing is too late as well.
func (s *Shard) dropExpired(rows int) {
	m := &s.matching
	if m.sweptIn != s.net.ConfigVersion {
		m.sweptIn = s.net.ConfigVersion
		m.sweepFrom = 1
	}
	if m.sweepFrom != 0 {
		ended := func(u *unmatchedSide) bool { return u.keyReplaced(s.net) }
		m.sweepFrom = s.sweep(m.sweepFrom, m.atMost(sweptPerBatch), m.atMost(releasedPerBatch+rows), ended)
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

// sweepSides drops all the sides that a new retention cut-off has passed, since their pages may now be archived.
// They expired a day ago or more, so few are left.
func (s *Shard) sweepSides() {
	m := &s.matching
	s.sweep(0, math.MaxInt, math.MaxInt, func(u *unmatchedSide) bool { return s.Forgotten(u.date) || m.whole != nil && u.keyReplaced(s.net) })
	if m.whole != nil {
		m.sweptIn = s.net.ConfigVersion
	}
	s.writeSidePages()
}

// turnBack follows a repair of the schedule, which has given the open cycle an earlier cut-off. The sides that have
// expired leave memory first, so they stay expired: their senders may have been told so.
func (s *Shard) turnBack(cutoffMS int64) {
	s.releaseExpired(math.MaxInt)
	s.dropReleased(math.MaxInt)
	s.writeSidePages()
	s.matching.clockMS = cutoffMS
}

func (s *Shard) writeSidePages() {
	if s.matching.whole == nil {
		s.matching.unmatched.pages.write(s.records)
	}
}
