package tradefile

import (
	"fmt"
	"math/big"
	"slices"
	"unicode/utf8"

	"korvane.example/korvane/protocol"

	"korvane.example/korvane/internal/base/textfile"
)

// TotalCash adds up the cash of all rows.
func (f *File) TotalCash() *big.Int {
	total, cash := new(big.Int), new(big.Int)
	for i := range f.Rows {
		total.Add(total, cash.SetUint64(f.Rows[i].Cash))
	}
	return total
}

// An openEnd is the cell in which a file stops, with no end to its line. Many programs save files so, and so does a cut.
type openEnd struct {
	column Column
	text   string
	// alwaysFilled says that there are several other rows, and that each has a value there.
	alwaysFilled bool
	// narrow says that the header and every other row go on beyond it.
	narrow bool
}

func (f *File) openEndOf(records []record, width int) *openEnd {
	others, last := records[:len(records)-1], records[len(records)-1].cells
	column := Column(slices.Index(f.fields[:], len(last)))
	if column < 0 {
		return nil
	}
	lacks := func(r record) bool { return len(r.cells) < len(last) || textfile.Trim(r.cells[len(last)-1]) == "" }
	return &openEnd{
		column: column, text: textfile.Trim(last[len(last)-1]), alwaysFilled: len(others) > 1 && !slices.ContainsFunc(others, lacks),
		narrow: len(last) < width && !slices.ContainsFunc(others, func(r record) bool { return len(r.cells) <= len(last) }),
	}
}

// judge says what the form of the cell shows: that no other value begins so, or that it is not how a whole one ends. It may show neither.
func (e *openEnd) judge() (whole, cut bool) {
	if e.text == "" {
		return false, e.alwaysFilled || e.narrow
	}
	if last, _ := utf8.DecodeLastRuneInString(e.text); last == utf8.RuneError {
		return false, true
	}
	switch e.column {
	case Cancel, MayHold, TradeKind, Hold, currency, BuyerSignature, SellerSignature:
		return true, false
	case ISIN:
		whole = len(e.text) >= len("XS0000000009")
	case acceptByMS, closeMS:
		whole = len(e.text) >= len("1800000000000")
	case TradeDate, SettlementDate, LastDay, closeDate, CloseLastDay:
		_, noLonger := ParseDate(e.text + "0")
		_, noLater := ParseDate(e.text + "1")
		whole = noLonger != nil && noLater != nil
	case AcceptBy, CloseAt:
		_, noLonger := parseTime(e.text + "00")
		whole = noLonger != nil
	default:
		return false, e.narrow
	}
	none := e.text == "0" // That may also be the start of 04.01.2027.
	return whole && !none, !whole && !none
}

// oddPrice is how many times too low a last amount must be to count as cut short. A lost digit makes it ten times.
const oddPrice = 5

// An EndCheck is what the caller can hold the end of a file against.
type EndCheck struct {
	// RowsCounted and CashAdded say which control totals the file has met.
	RowsCounted, CashAdded bool
	// FaceValue returns that of a unit of a security, or 0 if it is not listed.
	FaceValue func(isin string) (uint64, error)
}

// CheckEnd looks for a cut within the last cell, which only a signature, a total or the cell's form can rule out. With any control total
// it fails unless one does. Without, it fails only on a sign of a cut, and returns a doubt if there is no sign to look for.
func (f *File) CheckEnd(against EndCheck) (doubt string, _ error) {
	row, end := &f.Rows[len(f.Rows)-1], f.end
	if end == nil || row.Fault != nil {
		return "", nil
	}
	whole, cut := end.judge()
	amount := end.column == Cash || end.column == Quantity
	covered := against.CashAdded && end.column == Cash || amount && !hasAmount(row.Kind, end.column)
	sign := fmt.Sprintf("stops at %.80q", end.text)
	switch {
	case whole, covered, row.Signed() && f.options.SignatureHolds != nil && f.options.SignatureHolds(&row.Obligation):
		return "", nil
	case against.RowsCounted || against.CashAdded:
		return "", f.Errorf(row, end.column, "the file may have been cut short: its last line has no end, and no total covers this cell. End the line")
	case amount && row.Kind == protocol.Sale:
		unit, err := against.FaceValue(row.ISIN)
		if err != nil {
			return "", err
		} else if unit == 0 {
			break
		}
		cash, face := float64(row.Cash), float64(row.Quantity)*float64(unit)
		cut = end.column == Cash && cash*oddPrice < face || end.column == Quantity && face*oddPrice < cash
		if !cut {
			return "", nil
		}
		sign = fmt.Sprintf("a price of %.3g%% of face", 100*cash/face)
	}
	if cut {
		return "", f.Errorf(row, end.column, "the file seems cut short: its last line has no end, and %s. If that is right, end the line", sign)
	}
	return f.Errorf(row, end.column, "the last line has no end, so it could not be checked that %.80q is the whole cell", end.text).Error(), nil
}
