// Package tradefile reads and writes the files in which members pass obligations and
// cancellations to each other: CSV with a header, or the API's JSON with one to a line.
//
// Whatever a file says is honoured or refused. Only the caller can have a column left unread.
package tradefile

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/protocol"
)

// A Kind says what a command takes a file's rows for.
type Kind int

// The kinds.
const (
	Trades Kind = iota
	// Sides have references, and need no trade ids.
	Sides
	// NewSides are Sides that are to be sent, so that no two may share a trade id either.
	NewSides
	// SavedTrades only name trades, so they may be the sides from which those were matched.
	SavedTrades
)

// OfSides reports whether the rows are sides.
func (k Kind) OfSides() bool { return k == Sides || k == NewSides }

// Options say how to read a file.
type Options struct {
	Kind Kind
	// Date, unless it is 0, is the trade date of a CSV file that has none.
	Date protocol.Date
	// Currency is the one that a row may name.
	Currency string
	// Ignore has the names, or the numbers from 1, of the columns that are not to be read.
	Ignore []string
	// SignatureHolds reports whether a party has signed just this. Without it, a signature vouches for nothing.
	SignatureHolds func(*protocol.Obligation) bool
}

func (o *Options) ignoresNumber(column int) bool {
	return slices.Contains(o.Ignore, strconv.Itoa(column))
}

func (o *Options) ignores(name string) bool {
	return slices.ContainsFunc(o.Ignore, func(ignored string) bool { return textfile.Fold(ignored) == textfile.Fold(name) })
}

// A File is some rows, each an obligation or a fault.
type File struct {
	Name string
	CSV  bool
	Rows []Row
	// Titles has the lines above the header, which are not read.
	Titles []string

	options Options
	fields  [columns]int // where each column is, from 1, or 0 if it is absent
	end     *openEnd     // nil, unless a CSV file stops in a cell that is read
}

// A Row is one obligation or cancellation.
type Row struct {
	protocol.Obligation
	Line int
	// Fault says where and why the row cannot be read, or is nil.
	Fault error
	// Outcome says that the row is from a list of outcomes, which has a trade once for each cycle and part, and lacks some terms.
	// If it is OfPart, it has the amounts of the whole trade.
	Outcome, OfPart bool
	// KindInferred says that only a zero in such a list makes the row a free delivery or a payment.
	KindInferred bool
	// Part is the number of that part, or 0 if the row does not say.
	Part uint8
	// MayBeMarked says that the row cannot be read, and may be one that the file marks to be cancelled.
	MayBeMarked bool
	// Written has the ids as they stand in the file, if they have been tidied and no signature says which was meant.
	Written *IDs
	// Untidy is the trade id as it stands in the file, if it is signed tidied, and nobody has checked that it is not saved as it stands.
	// It is written out so, for whoever can check.
	Untidy string

	// formatted says that the row cannot be read, and has an amount that may be in other units.
	formatted bool
	denied    uint32 // a bit for each column in which the row says false
	// aliases are the names that a row which cannot be read may have been meant to have. A date that cannot be read is 0.
	aliases []protocol.SideID
}

// IDs are the parts of a row's name that its parties choose freely.
type IDs struct{ TradeID, Reference string }

// Signed reports whether the row bears a party's signature.
func (r *Row) Signed() bool {
	return given(&r.BuyerSignature) != nil || given(&r.SellerSignature) != nil
}

// Denies reports whether the row says false in a column, and does not merely leave it empty.
func (r *Row) Denies(c Column) bool { return r.denied&(1<<c) != 0 }

// takeWhole makes the outcome of a part, if it is one, stand for its trade.
func (r *Row) takeWhole(p protocol.PartOf, leg protocol.RepoLeg) {
	if p.Parts != 0 {
		r.OfPart = true
		r.Part = p.Part
		r.Shape = p.Parts
		r.Quantity = p.TradeQuantity
		r.Cash = p.TradeCash
	}
	if p.Parts != 0 && leg != protocol.NoLeg {
		r.takeRepo(leg)
	}
}

// Has reports whether a CSV file has a column that is read.
func (f *File) Has(c Column) bool { return f.fields[c] > 0 }

// Errorf returns an error that names the file, the row's line and, in CSV, the column.
func (f *File) Errorf(row *Row, c Column, format string, args ...any) error {
	where := f.Name
	if row.Line > 0 {
		where += fmt.Sprintf(", line %d", row.Line)
	}
	for _, other := range []Column{closeMS, closeDate} {
		if c == CloseAt && !f.Has(c) && f.Has(other) {
			c = other
		}
	}
	if f.fields[c] > 0 {
		where += fmt.Sprintf(", column %d (%s)", f.fields[c], names[c])
	}
	return fmt.Errorf("%s: %w", where, fmt.Errorf(format, args...))
}

// Blame returns the column that a refusal is about, when one party has just signed.
func Blame(net *protocol.Network, o *protocol.Obligation, reason protocol.Reason, signer string) Column {
	_, knownBuyer := net.Member(o.Buyer)
	switch {
	case reason == protocol.BadTradeDate, reason == protocol.StaleTradeDate, reason == protocol.FutureTradeDate:
		return TradeDate
	case reason == protocol.UnknownMember && !knownBuyer:
		return Buyer
	case reason == protocol.UnknownMember, reason == protocol.SameParty:
		return Seller
	case reason == protocol.BadISIN, reason == protocol.UnknownSecurity:
		return ISIN
	case reason == protocol.BadAmount && (int64(o.Quantity) < 0 || (o.Quantity > 0) != o.Kind.HasQuantity()):
		return Quantity
	case reason == protocol.BadAmount:
		return Cash
	case reason == protocol.UnknownVenue:
		return Venue
	case reason == protocol.BadCloseTime, (reason == protocol.BadKind || reason == protocol.KindNotInForce) && o.Kind == protocol.Sale:
		return CloseAt
	case reason == protocol.BadCloseLastDay:
		return CloseLastDay
	case reason == protocol.BadCloseCash:
		return CloseCash
	case reason == protocol.BadKind, reason == protocol.KindNotInForce:
		return TradeKind
	case reason == protocol.BadShape:
		return Shape
	case reason == protocol.BadSettlementDate:
		return SettlementDate
	case reason == protocol.BadLastDay:
		return LastDay
	case reason == protocol.BadAcceptBy:
		return AcceptBy
	case reason == protocol.MissingSignature, reason == protocol.BadSignature:
		if signer == o.Buyer {
			return SellerSignature
		}
		return BuyerSignature
	}
	return TradeID
}

// Parse reads a file. It fails only if it cannot tell the rows apart, finds none, or finds a column that it cannot honour.
func Parse(name string, data []byte, options Options) (*File, error) {
	text := textfile.Decode(data)
	trimmed := bytes.TrimSpace(text)
	f := &File{Name: name, CSV: len(trimmed) > 0 && trimmed[0] != '{', options: options}
	switch {
	case bytes.HasPrefix(trimmed, []byte("[")) && bytes.HasSuffix(trimmed, []byte("]")):
		return nil, fmt.Errorf("%s is a JSON array: write one obligation to a line, as 'jq -c .[]' does", name)
	case bytes.HasPrefix(trimmed, []byte("<")), bytes.HasPrefix(trimmed, []byte("PK\x03\x04")):
		return nil, fmt.Errorf("%s is XML or a workbook: save it as CSV", name)
	case !f.CSV:
		f.parseJSON(text)
	default:
		if err := f.parseCSV(text); err != nil {
			return nil, err
		}
	}
	if len(f.Rows) == 0 {
		return nil, fmt.Errorf("%s has no obligations", f.Name)
	}
	return f, nil
}
