package intake

import (
	"cmp"

	"korvane.example/korvane/protocol"
)

// tooLate reports whether the open cycle closes after a row's time for acceptance, or after its last day. A shard has
// no clock, and cannot tell how much of the cycle has passed. So it goes by the cut-off, and errs towards refusing.
func (s *Shard) tooLate(row *Row) bool {
	t := &row.Timing
	lastDay := cmp.Or(t.LastDay, t.CloseLastDay)
	if t.AcceptByMS == 0 && lastDay == 0 {
		return false
	}
	cutoff := s.net.Cutoff(s.Open())
	return t.AcceptByMS != 0 && int64(t.AcceptByMS) < cutoff.UnixMilli() || lastDay != 0 && lastDay < protocol.DateOf(cutoff)
}
