// Package tradefile reads and writes the files in which members pass obligations and
// cancellations to each other: CSV with a header, or the API's JSON with one to a line.
package tradefile

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// A Column is one of a CSV file. A file may have them in any order, and others beside.
type Column int

// The columns. A file must have those from TradeID to Cash.
const (
	TradeDate Column = iota
	TradeID
	Buyer
	Seller
	ISIN
	Quantity
	Cash
	Cancel
	BuyerSignature
	SellerSignature
	Shape
	Venue
	SettlementDate
	LastDay
	AcceptBy
	MayHold
	// Only a file of sides has these two.
	Reference
	Tolerance
	columns
)

var names = [columns]string{
	"trade_date", "trade_id", "buyer", "seller", "isin", "quantity", "cash", "cancel", "buyer_signature", "seller_signature", "shape", "venue",
	"settlement_date", "last_day", "accept_by", "may_hold", "reference", "tolerance",
}

// A File is some rows, each an obligation or a fault.
type File struct {
	Name string
	CSV  bool
	Rows []Row

	sides  bool
	fields [columns]int // where each column is, from 1, or 0 if it is absent
}

// A Row is one obligation or cancellation.
type Row struct {
	protocol.Obligation
	Line int
	// Fault says where and why the row cannot be read, or is nil.
	Fault error
}

// Signed reports whether the row bears a party's signature.
func (r *Row) Signed() bool {
	return given(&r.BuyerSignature) != nil || given(&r.SellerSignature) != nil
}

// Errorf returns an error that names the file, the row's line and, in CSV, the column.
func (f *File) Errorf(row *Row, c Column, format string, args ...any) error {
	where := f.Name
	if row.Line > 0 {
		where += fmt.Sprintf(", line %d", row.Line)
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
	case reason == protocol.BadAmount && int64(o.Quantity) <= 0:
		return Quantity
	case reason == protocol.BadAmount:
		return Cash
	case reason == protocol.UnknownVenue:
		return Venue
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

// Parse reads a file. A CSV file without trade dates takes the given one, unless that is 0.
// It fails only if it cannot tell the rows apart, or finds none.
func Parse(name string, data []byte, date protocol.Date) (*File, error) {
	return parse(&File{Name: name}, data, date)
}

// ParseSides is Parse for a member's own sides, which have references and need no trade ids.
func ParseSides(name string, data []byte, date protocol.Date) (*File, error) {
	return parse(&File{Name: name, sides: true}, data, date)
}

func parse(f *File, data []byte, date protocol.Date) (*File, error) {
	data = bytes.TrimPrefix(data, []byte("\ufeff")) // as spreadsheets write
	text := bytes.TrimSpace(data)
	f.CSV = len(text) > 0 && text[0] != '{'
	if !f.CSV {
		f.parseJSON(data)
	} else if err := f.parseCSV(data, date); err != nil {
		return nil, err
	}
	if len(f.Rows) == 0 {
		return nil, fmt.Errorf("%s has no obligations", f.Name)
	}
	return f, nil
}

func (f *File) parseJSON(data []byte) {
	var row Row
	for line := range bytes.Lines(data) {
		row = (Row{Line: row.Line + 1})
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		var m pb.Obligation
		if err := protojson.Unmarshal(line, &m); err != nil {
			row.Fault = f.Errorf(&row, TradeID, "write one obligation to a line, as 'korvane sign' does (%w)", err)
		} else {
			row.Obligation = api.ToObligation(&m)
		}
		if row.OneSided() && !f.sides {
			row.Fault = f.Errorf(&row, TradeID, "one party signs this row alone: only its sender can send it, with 'korvane match'")
		}
		f.Rows = append(f.Rows, row)
	}
}

func (f *File) parseCSV(data []byte, date protocol.Date) error {
	r := csv.NewReader(bytes.NewReader(data))
	r.FieldsPerRecord = -1
	r.ReuseRecord = true
	for width := 0; ; {
		record, err := r.Read()
		if e, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("%s, line %d, column %d: %w", f.Name, e.StartLine, len(record)+1, e.Err)
		} else if err != nil {
			return nil // That is the end, for nothing else can go wrong in memory.
		}
		row := Row{}
		row.Line, _ = r.FieldPos(0)
		row.TradeDate = date
		switch {
		case width == 0:
			if err := f.parseHeader(record, row.Line, date != 0); err != nil {
				return err
			}
			width = len(record)
			continue
		case len(record) != width:
			row.Fault = fmt.Errorf("%s, line %d, column %d: the row has %d columns, and the header %d", f.Name, row.Line, min(len(record), width)+1, len(record), width)
		default:
			f.parseRecord(&row, record)
		}
		f.Rows = append(f.Rows, row)
	}
}

func (f *File) parseHeader(record []string, line int, dated bool) error {
	known, required := names[:Reference], []Column{TradeDate, TradeID, Buyer, Seller, ISIN, Quantity, Cash}
	if f.sides {
		known = names[:]
		required[1] = Reference
	}
	for i, name := range record {
		if c := slices.Index(known, strings.ToLower(strings.TrimSpace(name))); c >= 0 && f.fields[c] > 0 {
			return fmt.Errorf("%s, line %d, column %d: %s is there twice", f.Name, line, i+1, names[c])
		} else if c >= 0 {
			f.fields[c] = i + 1
		}
	}
	var needed []string
	for _, c := range required {
		needed = append(needed, names[c])
	}
	for _, c := range required {
		if f.fields[c] == 0 && (c != TradeDate || !dated) {
			return fmt.Errorf("%s, line %d, column %d: the header has no %s; it needs %s",
				f.Name, line, len(record)+1, names[c], strings.Join(needed, ","))
		}
	}
	return nil
}

func (f *File) parseRecord(row *Row, record []string) {
	for c, field := range f.fields {
		if field == 0 {
			continue
		}
		if want := set(&row.Obligation, Column(c), record[field-1]); want != "" && row.Fault == nil {
			row.Fault = f.Errorf(row, Column(c), "%.80q is not %s", record[field-1], want)
		}
	}
}

// set sets one of an obligation's fields, or says what the text should have been.
func set(o *protocol.Obligation, c Column, text string) (want string) {
	var err error
	switch c {
	case TradeDate:
		o.TradeDate, err = parseDate(text)
		want = "a date such as 20270104 or 2027-01-04"
	case SettlementDate:
		o.SettlementDate, err = parseDate(cmp.Or(text, "0"))
		want = "a date such as 20270104 or 2027-01-04, or else nothing"
	case LastDay:
		o.LastDay, err = parseDate(cmp.Or(text, "0"))
		want = "a date such as 20270104 or 2027-01-04, or else nothing"
	case AcceptBy:
		o.AcceptByMS, err = ParseTime(text)
		want = "a time such as 2027-01-04T17:00:00Z, or else nothing"
	case MayHold:
		o.MayHold, err = strconv.ParseBool(cmp.Or(text, "false"))
		want = "true or false"
	case TradeID:
		o.TradeID = text
	case Reference:
		o.Side.Reference = text
	case Tolerance:
		o.Side.Tolerance, err = strconv.ParseUint(cmp.Or(text, "0"), 10, 64)
		want = "a whole number of minor units, such as cents, or else nothing"
	case Buyer:
		o.Buyer = text
	case Seller:
		o.Seller = text
	case Venue:
		o.Venue = text
	case ISIN:
		o.ISIN = text
	case Quantity:
		o.Quantity, err = strconv.ParseUint(text, 10, 64)
		want = "a whole number of units, in at most 19 digits and nothing else"
	case Cash:
		o.Cash, err = strconv.ParseUint(text, 10, 64)
		want = "a whole number of minor units, such as cents, in at most 19 digits and nothing else"
	case Shape:
		var parts uint64
		parts, err = strconv.ParseUint(cmp.Or(text, "0"), 10, 8)
		o.Shape = uint8(parts)
		want = "a number of parts from 2 to 16, or else 0 or nothing"
	case Cancel:
		want = "true or false"
		if text != "" {
			o.Cancel, err = strconv.ParseBool(text)
		}
	case BuyerSignature, SellerSignature:
		signature := &o.BuyerSignature
		if c == SellerSignature {
			signature = &o.SellerSignature
		}
		decoded, err := base64.StdEncoding.DecodeString(text)
		copy(signature[:], decoded)
		if err != nil || text != "" && len(decoded) != len(signature) {
			return "a signature: 64 bytes in base64"
		}
	}
	if err != nil {
		return want
	}
	return ""
}

func parseDate(text string) (protocol.Date, error) {
	if len(text) == len("2006-01-02") && text[4] == '-' && text[7] == '-' {
		text = text[:4] + text[5:7] + text[8:]
	}
	date, err := strconv.ParseUint(text, 10, 32)
	return protocol.Date(date), err
}

// ParseTime returns the Unix milliseconds of a time in the form of RFC 3339, or 0 for an empty text.
func ParseTime(text string) (uint64, error) {
	if text == "" {
		return 0, nil
	}
	t, err := time.Parse(time.RFC3339, text)
	if err != nil || t.UnixMilli() < 1 {
		return 0, fmt.Errorf("%.80q is not a time such as 2027-01-04T17:00:00Z", text)
	}
	return uint64(t.UnixMilli()), nil
}

// formatTime undoes ParseTime.
func formatTime(ms uint64) string {
	if ms == 0 {
		return ""
	}
	return time.UnixMilli(int64(ms)).UTC().Format(time.RFC3339Nano)
}

// given returns a signature, or nil if it is missing.
func given(s *edsig.Signature) []byte {
	if *s == (edsig.Signature{}) {
		return nil
	}
	return s[:]
}

// Write writes the rows, none of which may have a fault.
func (f *File) Write(out io.Writer) error {
	if !f.CSV {
		return f.writeJSON(out)
	}
	w := csv.NewWriter(out)
	width := Shape // The last columns are written only if some row needs them.
	if slices.ContainsFunc(f.Rows, func(row Row) bool { return row.Timing != protocol.Timing{} }) {
		width = MayHold + 1
	} else if slices.ContainsFunc(f.Rows, func(row Row) bool { return row.Venue != "" }) {
		width = Venue + 1
	} else if slices.ContainsFunc(f.Rows, func(row Row) bool { return row.Shape != 0 }) {
		width = Shape + 1
	}
	_ = w.Write(names[:width]) // It remembers its first error.
	for i := range f.Rows {
		o, encode := &f.Rows[i], base64.StdEncoding.EncodeToString
		_ = w.Write([]string{
			fmt.Sprint(o.TradeDate), o.TradeID, o.Buyer, o.Seller, o.ISIN, fmt.Sprint(o.Quantity), fmt.Sprint(o.Cash),
			fmt.Sprint(o.Cancel), encode(given(&o.BuyerSignature)), encode(given(&o.SellerSignature)), fmt.Sprint(o.Shape), o.Venue,
			fmt.Sprint(o.SettlementDate), fmt.Sprint(o.LastDay), formatTime(o.AcceptByMS), fmt.Sprint(o.MayHold),
		}[:width])
	}
	w.Flush()
	return w.Error()
}

func (f *File) writeJSON(out io.Writer) error {
	for i := range f.Rows {
		o := &f.Rows[i].Obligation
		m := api.FromObligation(o)
		m.BuyerSignature = given(&o.BuyerSignature)
		m.SellerSignature = given(&o.SellerSignature)
		text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m)
		if err == nil {
			// This takes out the spaces that protojson varies on purpose.
			err = json.NewEncoder(out).Encode(json.RawMessage(text))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
