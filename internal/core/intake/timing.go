package intake

import "korvane.example/korvane/protocol"

// CutsAtOnce is how many overdue cuts the authorities tell of at once.
const CutsAtOnce = 32

// present returns the cycle whose time it is, as far as the log shows. While a cut waits after an outage, that is a later one than the open one.
func (s *Shard) present() uint64 { return max(s.Open(), s.catchUp.upTo+1) }

// mayBeTooLate reports whether the log cannot show whether a row's time for acceptance has passed: too many cuts are overdue, or the schedule has just changed.
func (s *Shard) mayBeTooLate(row *Row) bool {
	by := int64(row.Timing.AcceptByMS)
	return by != 0 && (s.present() > s.closed+s.net.AwayReach() || by < s.catchUp.doubtUntilMS)
}

// reschedule keeps the time of an outage that has outlasted the cut, if amendments have changed the schedule.
func (s *Shard) reschedule(earlier *protocol.Network) {
	c := &s.catchUp
	if !s.net.Reschedules(earlier) {
		return
	}
	c.doubtUntilMS = 0
	away := c.upTo + 1
	if c.upTo == 0 || away < s.Open() {
		return
	}
	if s.net.Repairs == earlier.Repairs {
		c.doubtUntilMS = earlier.Cutoff(away).UnixMilli()
	}
	if present := s.net.Rescheduled(away, earlier); present > away {
		s.reach(present)
	} else {
		c.upTo = present - 1
	}
}

// tooLate reports whether the open cycle closes after a row's time for acceptance, or after its last day. A shard has
// no clock, and cannot tell how much of the cycle has passed. So it goes by the cut-off, and errs towards refusing.
func (s *Shard) tooLate(row *Row) bool {
	t := &row.Timing
	if t.AcceptByMS == 0 && t.LastDay == 0 {
		return false
	}
	return t.AcceptByMS != 0 && int64(t.AcceptByMS) < s.net.Cutoff(s.present()).UnixMilli() || t.LastDay != 0 && t.LastDay < protocol.DateOf(s.net.Cutoff(s.Open()))
}
