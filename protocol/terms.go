package protocol

import (
	"math"
	"strings"

	"korvane.example/korvane/internal/base/wire"
)

// Terms are what an obligation binds its parties to: the seller delivers Quantity units of a security,
// and the buyer pays Cash minor units of the currency. Either amount may be zero only if the [TradeKind] says so.
// A row with the identity of a saved obligation is a retry if its terms are equal (==), and a conflict otherwise.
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
	TermCloseLastDay
	TermCloseMS
	TermCloseCash
)

// termTable has each term's name in the API and in files, in the order of the bits.
var termTable = [...]struct {
	name    string
	differs func(a, b Terms) bool
}{
	{name: "isin", differs: func(a, b Terms) bool { return a.ISIN != b.ISIN }},
	{name: "quantity", differs: func(a, b Terms) bool { return a.Quantity != b.Quantity }},
	{name: "cash", differs: func(a, b Terms) bool { return a.Cash != b.Cash }},
	{name: "shape", differs: func(a, b Terms) bool { return a.Shape != b.Shape }},
	{name: "settlement_date", differs: func(a, b Terms) bool { return a.SettlementDate != b.SettlementDate }},
	{name: "last_day", differs: func(a, b Terms) bool { return a.LastDay != b.LastDay }},
	{name: "accept_by_ms", differs: func(a, b Terms) bool { return a.AcceptByMS != b.AcceptByMS }},
	{name: "may_hold", differs: func(a, b Terms) bool { return a.MayHold != b.MayHold }},
	{name: "kind", differs: func(a, b Terms) bool { return a.Kind != b.Kind }},
	{name: "close_last_day", differs: func(a, b Terms) bool { return a.CloseLastDay != b.CloseLastDay }},
	{name: "close_ms", differs: func(a, b Terms) bool { return a.CloseMS != b.CloseMS }},
	{name: "close_cash", differs: func(a, b Terms) bool { return a.CloseCash != b.CloseCash }},
}

// Differences names the fields in which two versions of an obligation's terms differ.
func Differences(a, b Terms) (set TermSet) {
	if a == b {
		return 0
	}
	for i, term := range termTable {
		if term.differs(a, b) {
			set |= 1 << i
		}
	}
	return set
}

// ToldTo returns the part of the set that is in the answer to a row with some timing. A row without later terms is told only of
// the first eight, so that its answer has the bytes of version 3. If its kind differs from another's, then so does an amount.
// If the other is a repo, it is told of the shape, since a repo is saved in two parts.
func (s TermSet) ToldTo(row Timing) TermSet {
	if row.HasLaterTerms() {
		return s
	}
	if s&TermCloseMS != 0 {
		s |= TermShape
	}
	return s & math.MaxUint8
}

// String lists the terms, as in "quantity, cash".
func (s TermSet) String() string {
	var names []string
	for i, term := range termTable {
		if s&(1<<i) != 0 {
			names = append(names, term.name)
		}
	}
	return strings.Join(names, ", ")
}
