package protocol

import (
	"strings"

	"korvane.example/korvane/internal/base/wire"
)

// Terms are what an obligation binds its parties to: the seller delivers Quantity units of a security,
// and the buyer pays Cash minor units of the currency. A row with the identity of a saved obligation
// is a retry if its terms are equal (==), and a conflict otherwise.
//
// This is the one declaration of the terms. Other types embed it or are converted from it. The tests in
// internal/core/intake/terms_test.go find its fields by reflection, and fail until a new field
// is signed, encoded, saved, carried by the API and the trade files, and named in a conflict.
type Terms struct {
	ISIN     string
	Quantity uint64
	Cash     uint64
	// Shape is the number of obligations into which the service divides the trade, from 2 to [MaxParts], or 0 to
	// leave it whole. Each part settles or fails by itself. See [Terms.Parts] and [Terms.Shaped].
	Shape uint8
	Timing
}

// appendTerms leaves out the shape and the timing, which go before the identity.
func (t *Terms) appendTerms(b []byte) []byte {
	b = wire.AppendBytes(b, t.ISIN)
	b = wire.AppendUint(b, t.Quantity)
	return wire.AppendUint(b, t.Cash)
}

func readTerms(r *wire.Reader, shape uint8, timing Timing) Terms {
	return Terms{
		ISIN:     r.Text(),
		Quantity: r.Uint(),
		Cash:     r.Uint(),
		Shape:    shape,
		Timing:   timing,
	}
}

// A TermSet names some of the fields of [Terms].
type TermSet uint16

// There is one bit for each field of [Terms], in the order of the fields.
const (
	TermISIN TermSet = 1 << iota
	TermQuantity
	TermCash
	TermShape
	TermSettlementDate
	TermLastDay
	TermAcceptByMS
	TermMayHold
	TermKind
	TermCloseTime
	TermCloseDate
	TermCloseLastDay
	TermCloseCash
)

// Differences names the fields in which two versions of an obligation's terms differ.
func Differences(a, b Terms) (set TermSet) {
	for i, differs := range [...]bool{
		a.ISIN != b.ISIN, a.Quantity != b.Quantity, a.Cash != b.Cash, a.Shape != b.Shape,
		a.SettlementDate != b.SettlementDate, a.LastDay != b.LastDay, a.AcceptByMS != b.AcceptByMS, a.MayHold != b.MayHold,
		a.Kind != b.Kind, a.CloseTime != b.CloseTime, a.CloseDate != b.CloseDate, a.CloseLastDay != b.CloseLastDay, a.CloseCash != b.CloseCash,
	} {
		if differs {
			set |= 1 << i
		}
	}
	return set
}

// String lists the terms, as in "quantity, cash".
func (s TermSet) String() string {
	var names []string
	for i, name := range []string{"isin", "quantity", "cash", "shape", "settlement_date", "last_day", "accept_by_ms", "may_hold", "kind", "close_time", "close_date", "close_last_day", "close_cash"} {
		if s&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}
