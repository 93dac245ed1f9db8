package intake

import "korvane.example/korvane/protocol"

// CutsAtOnce is how many overdue cuts the authorities tell of at once.
const CutsAtOnce = 32

// present returns the cycle whose time it is, as far as the log shows. While a cut waits after an outage, that is a later one than the open one.
func (s *Shard) present() uint64 { return max(s.Open(), s.catchUp.upTo+1) }

// mayBeTooLate reports whether a row has a time for acceptance, while so many cuts are overdue that the log cannot show the time.
func (s *Shard) mayBeTooLate(row *Row) bool {
	return row.Timing.AcceptByMS != 0 && s.present() > s.closed+CutsAtOnce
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
