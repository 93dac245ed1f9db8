package protocol

import (
	"cmp"

	"korvane.example/korvane/internal/base/wire"
)

// MaxDays is the most days from a trade date to its settlement date, and from that to the last day.
const MaxDays = 30

// Timing has the terms that say when an obligation may be saved and settled. Each is optional, and zero if it is not given.
// They go by the schedule and not by anybody's clock: a cycle belongs to the day in UTC on which it is due to close.
type Timing struct {
	// SettlementDate is the first day whose cycles try the obligation.
	SettlementDate Date `json:"settlement_date,omitzero"`
	// LastDay is the last day whose cycles try it. It replaces the count of carries.
	LastDay Date `json:"last_day,omitzero"`
	// AcceptByMS is a time in Unix milliseconds. The obligation is saved only for a cycle that is due to close by then.
	AcceptByMS uint64 `json:"accept_by_ms,omitzero,string"`
	// MayHold lets either party hold the obligation back from settlement.
	MayHold bool `json:"may_hold,omitzero"`
}

// Dated reports whether the obligation stays open until a last day, and not for a count of carries.
func (t Timing) Dated() bool { return t.SettlementDate != 0 || t.LastDay != 0 }

// AppendTiming appends the timing's encoding.
func (t Timing) AppendTiming(b []byte) []byte {
	return wire.AppendBool(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, t.SettlementDate), t.LastDay), t.AcceptByMS), t.MayHold)
}

// ReadTiming undoes AppendTiming.
func ReadTiming(r *wire.Reader) Timing {
	return Timing{
		SettlementDate: Date(r.Uint32()),
		LastDay:        Date(r.Uint32()),
		AcceptByMS:     r.Uint(),
		MayHold:        r.Bool(),
	}
}

// check says what is wrong with the timing of a trade that has a valid date.
func (t Timing) check(tradeDate Date) Reason {
	switch {
	case t.SettlementDate != 0 && !t.SettlementDate.soonAfter(tradeDate):
		return BadSettlementDate
	case t.LastDay != 0 && !t.LastDay.soonAfter(cmp.Or(t.SettlementDate, tradeDate)):
		return BadLastDay
	case t.AcceptByMS > maxTime:
		return BadAcceptBy
	}
	return OK
}

// soonAfter reports whether a date is a real one, from another up to MaxDays later.
func (d Date) soonAfter(start Date) bool {
	return d.Valid() && d >= start && d <= start.AddDays(MaxDays)
}
