package tradefile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/protocol"
)

func (f *File) parseCSV(text []byte) error {
	table, err := textfile.NewTable(bytes.NewReader(text), func(name string) bool {
		_, known := columnNamed[name]
		return known
	})
	if err != nil {
		return fmt.Errorf("%s, %w", f.Name, err)
	} else if table.Header == nil {
		return nil
	}
	outcomes := listsOutcomes(table.Header)
	if err := f.parseHeader(table.Header, table.Line(0), outcomes); err != nil {
		return err
	}
	for {
		cells, err := table.Next()
		if e, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("%s, line %d, column %d: %w", f.Name, e.StartLine, len(cells)+1, e.Err)
		} else if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("%s: %w", f.Name, err)
		}
		row := Row{Line: table.Line(0), Outcome: outcomes}
		row.TradeDate = f.options.Date
		row.Fault = f.checkWidth(row.Line, cells, table.Header)
		if row.Fault == nil {
			f.parseCells(&row, cells)
		}
		f.Rows = append(f.Rows, row)
	}
	if last := Column(slices.Index(f.fields[:], len(table.Header))); last >= 0 && !bytes.HasSuffix(text, []byte("\n")) {
		f.lastColumn = &last
	}
	return nil
}

func (f *File) parseHeader(header []string, line int, outcomes bool) error {
	var unknown []string
	for i, name := range header {
		c, known := columnNamed[textfile.Fold(name)]
		switch {
		case name == "", f.options.ignores(name), outcomes && slices.Contains(outcomeNotes, textfile.Fold(name)):
		case !known, c >= parts && !outcomes, (c == Reference || c == Tolerance) && f.options.Kind == Trades:
			unknown = append(unknown, fmt.Sprintf("column %d (%.80q)", i+1, name))
		case f.fields[c] > 0, c == AcceptBy && f.fields[acceptByMS] > 0, c == acceptByMS && f.fields[AcceptBy] > 0:
			return fmt.Errorf("%s, line %d, column %d: %s is there twice", f.Name, line, i+1, names[c])
		default:
			f.fields[c] = i + 1
		}
	}
	required := []Column{TradeDate, TradeID, Buyer, Seller, ISIN, Quantity, Cash}
	if f.options.Kind.sides() {
		required[1] = Reference
	}
	var needed []string
	for _, c := range required {
		needed = append(needed, names[c])
	}
	for _, c := range required {
		if f.fields[c] == 0 && (c != TradeDate || f.options.Date == 0) {
			return fmt.Errorf("%s, line %d, column %d: the header has no %s; it needs %s",
				f.Name, line, len(header)+1, names[c], strings.Join(needed, ","))
		}
	}
	if len(unknown) > 0 {
		return fmt.Errorf("%s, line %d: this command cannot honour %s: --help lists the columns that it can. Name any that do not matter in --ignore-columns",
			f.Name, line, strings.Join(unknown[:min(len(unknown), 20)], ", "))
	}
	return nil
}

// checkWidth wants a cell for each column that has a name, and no value without one.
func (f *File) checkWidth(line int, cells, header []string) error {
	for i := range max(len(cells), len(header)) {
		switch named := i < len(header) && header[i] != ""; {
		case named && i >= len(cells), i >= len(header) && textfile.Trim(cells[i]) != "":
			return fmt.Errorf("%s, line %d, column %d: the row has %d columns, and the header %d", f.Name, line, i+1, len(cells), len(header))
		case !named && i < len(cells) && textfile.Trim(cells[i]) != "":
			return fmt.Errorf("%s, line %d, column %d: %.80q is in a column that has no name", f.Name, line, i+1, cells[i])
		}
	}
	return nil
}

func (f *File) parseCells(row *Row, cells []string) {
	filled := func(c Column) bool { return f.fields[c] > 0 && textfile.Trim(cells[f.fields[c]-1]) != "" }
	r := cellReader{Row: row, signed: filled(BuyerSignature) || filled(SellerSignature), currency: f.options.Currency}
	for c, field := range f.fields {
		if field == 0 {
			continue
		}
		if err := r.set(Column(c), cells[field-1]); err != nil && row.Fault == nil {
			row.Fault = f.Errorf(row, Column(c), "%.80q %w", cells[field-1], err)
		}
	}
	row.takeWhole(r.partOf)
}

// A cellReader fills in one row.
type cellReader struct {
	*Row
	signed   bool
	currency string
	partOf   protocol.PartOf
}

// set sets one of the row's fields. Its error is to follow the cell's text.
func (r *cellReader) set(c Column, cell string) (err error) {
	const minorUnits = "minor units, such as cents"
	switch text := textfile.Expand(textfile.Trim(cell), r.signed); c {
	case TradeDate:
		r.TradeDate, err = parseDate(text)
	case SettlementDate:
		r.SettlementDate, err = parseDate(orZero(text))
	case LastDay:
		r.LastDay, err = parseDate(orZero(text))
	case AcceptBy:
		r.AcceptByMS, err = parseTime(text)
	case acceptByMS:
		r.AcceptByMS, err = parseAmount(orZero(text), "Unix milliseconds")
	case TradeID:
		r.TradeID, err = r.parseName(cell)
	case Reference:
		r.Side.Reference, err = r.parseName(cell)
	case Buyer:
		r.Buyer, err = r.parseName(cell)
	case Seller:
		r.Seller, err = r.parseName(cell)
	case Venue:
		r.Venue, err = r.parseName(cell)
	case ISIN:
		r.ISIN = textfile.Trim(cell)
	case Quantity:
		r.Quantity, err = parseAmount(text, "units")
	case tradeQuantity:
		r.partOf.TradeQuantity, err = parseAmount(orZero(text), "units")
	case Cash:
		r.Cash, err = parseAmount(text, minorUnits)
	case tradeCash:
		r.partOf.TradeCash, err = parseAmount(orZero(text), minorUnits)
	case Tolerance:
		r.Side.Tolerance, err = parseAmount(orZero(text), minorUnits)
	case Shape:
		r.Shape, err = parseShape(text)
	case parts:
		r.partOf.Parts, err = parseShape(text)
	case MayHold:
		r.MayHold, err = r.parseYesOrNo(c, text)
	case Cancel:
		r.Cancel, err = r.parseYesOrNo(c, text)
	case BuyerSignature:
		r.BuyerSignature, err = parseSignature(text)
	case SellerSignature:
		r.SellerSignature, err = parseSignature(text)
	case currency:
		if text != "" && !strings.EqualFold(text, r.currency) {
			err = fmt.Errorf("is not %s, which is the one currency that this network settles", r.currency)
		}
	}
	return err
}

// parseName takes stray spaces off an id or a name, unless an apostrophe or a signature vouches for them.
func (r *cellReader) parseName(cell string) (string, error) {
	if text, ok := textfile.Literal(cell); ok || r.signed && textfile.Trim(cell) != "" {
		return text, nil
	}
	text, literal := textfile.Literal(textfile.Trim(cell))
	if !literal && textfile.Rounded(text) {
		return text, errors.New("is a number that a spreadsheet has rounded: export the column as text, or put an apostrophe first if this is meant")
	}
	return text, nil
}

func (r *cellReader) parseYesOrNo(c Column, text string) (bool, error) {
	switch strings.ToLower(text) {
	case "true", "t", "yes", "y", "1":
		return true, nil
	case "false", "f", "no", "n", "0":
		r.denied |= 1 << c
	case "":
	default:
		return false, errors.New("is not true or false")
	}
	return false, nil
}
