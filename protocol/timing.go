package protocol

import (
	"cmp"
	"fmt"

	"korvane.example/korvane/internal/base/wire"
)

// MaxDays is the most days from a trade date to its settlement date, and from that to the last day.
const MaxDays = 30

// Timing has the optional terms, which say when and how an obligation may be saved and settled. Each is zero if it is not given.
// Times go by the schedule and not by anybody's clock: a cycle belongs to the day in UTC on which it is due to close.
type Timing struct {
	// SettlementDate is the first day whose cycles try the obligation.
	SettlementDate Date `json:"settlement_date,omitzero"`
	// LastDay is the last day whose cycles try it. It replaces the count of carries.
	LastDay Date `json:"last_day,omitzero"`
	// AcceptByMS is a time in Unix milliseconds. The obligation is saved only for a cycle that is due to close by then.
	AcceptByMS uint64 `json:"accept_by_ms,omitzero,string"`
	// MayHold lets either party hold the obligation back from settlement.
	MayHold bool `json:"may_hold,omitzero"`
	// Kind makes the trade a free delivery or a payment alone.
	Kind TradeKind `json:"kind,omitzero"`
	// CloseLastDay is the last day whose cycles try the close. It is after the day of CloseMS, by [MaxDays] unless it is given.
	CloseLastDay Date `json:"close_last_day,omitzero"`
	// CloseMS makes the trade a repo. Its close is due from the first cycle whose cut-off is at this time, in Unix milliseconds, or later.
	CloseMS uint64 `json:"close_ms,omitzero,string"`
	// CloseCash is what the seller then pays, as it gets the quantity back. It is zero exactly if the trade's cash is.
	CloseCash uint64 `json:"close_cash,omitzero,string"`
}

// Dated reports whether the obligation stays open until a last day, and not for a count of carries. Of a repo, it speaks of the open.
func (t Timing) Dated() bool { return t.SettlementDate != 0 || t.LastDay != 0 }

// The byte after the time for acceptance adds up these flags. A term that came after version 3 has
// a flag, and follows in the order of the flags, so it costs nothing to a trade that lacks it.
const (
	flagMayHold = 1 << iota
	flagKind
	flagClose
)

func (t Timing) flags() (flags byte) {
	if t.MayHold {
		flags |= flagMayHold
	}
	if t.Kind != Sale {
		flags |= flagKind
	}
	if t.HasClose() {
		flags |= flagClose
	}
	return flags
}

// HasLaterTerms reports whether the timing has any term that version 3 lacks.
func (t Timing) HasLaterTerms() bool { return t.flags() > flagMayHold }

// AppendTiming appends the timing's encoding.
func (t Timing) AppendTiming(b []byte) []byte {
	b = append(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, t.SettlementDate), t.LastDay), t.AcceptByMS), t.flags())
	if t.Kind != Sale {
		b = append(b, byte(t.Kind))
	}
	if t.HasClose() {
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, t.CloseMS), t.CloseLastDay), t.CloseCash)
	}
	return b
}

// ReadTiming undoes AppendTiming.
func ReadTiming(r *wire.Reader) Timing {
	t := Timing{
		SettlementDate: Date(r.Uint32()),
		LastDay:        Date(r.Uint32()),
		AcceptByMS:     r.Uint(),
	}
	flags := r.Byte()
	t.MayHold = flags&flagMayHold != 0
	if flags&flagKind != 0 {
		t.Kind = TradeKind(r.Byte())
	}
	if flags&flagClose != 0 {
		t.CloseMS = r.Uint()
		t.CloseLastDay = Date(r.Uint32())
		t.CloseCash = r.Uint()
	}
	r.Require(flags == t.flags())
	return t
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
	case t.HasClose():
		return t.checkClose(tradeDate)
	}
	return OK
}

// soonAfter reports whether a date is a real one, from another up to MaxDays later.
func (d Date) soonAfter(start Date) bool {
	return d.Valid() && d >= start && d <= start.AddDays(MaxDays)
}

// LastDayOf returns the last day of a dated obligation that is saved for a cycle of this configuration version on a day.
func (n *Network) LastDayOf(t Timing, savedOn Date) Date {
	if t.LastDay != 0 {
		return t.LastDay
	}
	return max(n.AddOpenDays(t.SettlementDate, n.FailDays), savedOn)
}

// venueDatedShares gives a venue as many open dated obligations as 32 members could sign with each other.
const venueDatedShares = 16

// VenueDatedLimit returns how many dated obligations a venue can have open, over all its members. Without it, one
// stolen key could fill every member's limit. It is never below what the venue can have open without dates.
func (n *Network) VenueDatedLimit(venue Venue) int64 {
	return max(venueDatedShares*n.DatedLimit, int64(n.CarryCycles+1)*n.Venues[venue-1].Limit)
}

// SetFailDays changes the last day of the obligations that are saved afterwards with a settlement date and no last day.
type SetFailDays struct{ Days int }

// Append implements Change.
func (c SetFailDays) Append(b []byte) []byte {
	return wire.AppendUint(append(b, tagSetFailDays), c.Days)
}

func readSetFailDays(r *wire.Reader) SetFailDays { return SetFailDays{Days: int(r.UpTo(MaxDays))} }

// String implements Change.
func (c SetFailDays) String() string {
	return fmt.Sprintf("Try a new obligation that has a settlement date and no last day for %d days after that date.", c.Days)
}

func (c SetFailDays) check() error {
	if c.Days < 0 || c.Days > MaxDays {
		return fmt.Errorf("fail_days must be between 0 and %d", MaxDays)
	}
	return nil
}

func (c SetFailDays) apply(n *Network) error {
	n.FailDays = c.Days
	return nil
}

// SetDatedLimit changes how many dated obligations a member can have open.
type SetDatedLimit struct{ Obligations int64 }

// Append implements Change.
func (c SetDatedLimit) Append(b []byte) []byte {
	return wire.AppendUint(append(b, tagSetDatedLimit), uint64(c.Obligations))
}

func readSetDatedLimit(r *wire.Reader) SetDatedLimit {
	return SetDatedLimit{Obligations: int64(r.Uint32())}
}

// String implements Change.
func (c SetDatedLimit) String() string {
	return fmt.Sprintf("Let a member have at most %d open obligations with a settlement date or a last day, and as many from each venue.", c.Obligations)
}

func (c SetDatedLimit) check() error {
	if c.Obligations < 0 || c.Obligations > MaxObligationLimit {
		return fmt.Errorf("dated_limit must be between 0 and %d", MaxObligationLimit)
	}
	return nil
}

func (c SetDatedLimit) apply(n *Network) error {
	n.DatedLimit = c.Obligations
	return nil
}
