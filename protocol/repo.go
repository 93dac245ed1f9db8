package protocol

import (
	"cmp"
	"time"
)

// A trade of any kind may have a close, which sends the same quantity back for other cash. That makes a sale a repo, a free
// delivery a loan of bonds, and a payment a loan of cash. All three are called repos here. A repo is saved as two obligations
// at consecutive positions, as the parts of a shaped trade are: part 1 is its open, and part 2 its close.

// MaxRepoDays is the most days from a repo's open to its close. It is a year, and the holidays on which that may end.
const MaxRepoDays = 370

// A RepoLeg says which of a repo's two obligations something is. Its value is the number of the part.
type RepoLeg uint8

// NoLeg is for the obligations of any other trade.
const (
	NoLeg RepoLeg = iota
	OpenLeg
	CloseLeg
)

// String returns "open", "close", or nothing.
func (l RepoLeg) String() string { return [...]string{"", "open", "close", ""}[l&3] }

// HasClose reports whether the trade is a repo.
func (t Timing) HasClose() bool { return t.CloseMS|t.CloseCash|uint64(t.CloseLastDay) != 0 }

// CloseTime returns when a repo's close falls due.
func (t Timing) CloseTime() time.Time { return time.UnixMilli(int64(t.CloseMS)).UTC() }

// CloseDay returns the day on which a repo's close falls due.
func (t Timing) CloseDay() Date { return DateOf(t.CloseTime()) }

// LegOf says which leg of a repo the trade's obligation with this index is.
func (t Timing) LegOf(index int) RepoLeg {
	if !t.HasClose() {
		return NoLeg
	}
	return RepoLeg(index + 1)
}

// OfPart returns the timing of the trade's obligation with this index. Only that of a close differs from the trade's:
// it has its own days as its settlement date and its last day, and nobody may hold it.
func (t Timing) OfPart(index int) Timing {
	if t.LegOf(index) == CloseLeg {
		t.SettlementDate = t.CloseDay()
		t.LastDay = cmp.Or(t.CloseLastDay, t.SettlementDate.AddDays(MaxDays))
		t.MayHold = false
	}
	return t
}

// ForLeg exchanges the buyer and the seller for a close. An outcome names as its buyer whoever pays, and as its seller
// whoever delivers, so that outcomes add up to what has moved. This turns a trade's identity into that, and back.
func (id Identity) ForLeg(leg RepoLeg) Identity {
	if leg == CloseLeg {
		id.Buyer, id.Seller = id.Seller, id.Buyer
	}
	return id
}

// legs is [Terms.Parts] for a repo.
func (t Terms) legs() []Terms {
	return []Terms{t, {ISIN: t.ISIN, Quantity: t.Quantity, Cash: t.CloseCash, Timing: t.OfPart(1)}}
}

// checkClose is given the timing of a repo whose other dates are good.
func (t Timing) checkClose(tradeDate Date) Reason {
	opens := cmp.Or(t.SettlementDate, tradeDate)
	switch {
	case t.CloseMS > maxTime, !t.CloseTime().After(opens.Midnight()), t.CloseDay() > opens.AddDays(MaxRepoDays):
		return BadCloseTime
	case t.CloseLastDay != 0 && (t.CloseLastDay == t.CloseDay() || !t.CloseLastDay.soonAfter(t.CloseDay())):
		return BadCloseLastDay
	case t.Kind.HasCash() && !validAmount(t.CloseCash), !t.Kind.HasCash() && t.CloseCash != 0:
		return BadCloseCash
	}
	return OK
}
