package tradefile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"

	iso4217 "golang.org/x/text/currency"

	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/protocol"
)

func (f *File) parseCSV(text []byte) error {
	table, err := textfile.NewTable(bytes.NewReader(text), isColumn)
	if err != nil {
		return fmt.Errorf("%s, %w", f.Name, err)
	} else if table.Header == nil {
		return nil
	}
	outcomes := listsOutcomes(table.Header)
	if err := f.parseHeader(table.Header, table.Line(0), outcomes); err != nil {
		return err
	}
	if err := f.checkTitles(table.Titles); err != nil {
		return err
	}
	f.Titles = table.Titles
	var records []record
	for {
		cells, err := table.Next()
		if e, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("%s, line %d, column %d: %w", f.Name, e.StartLine, len(cells)+1, e.Err)
		} else if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("%s: %w", f.Name, err)
		}
		records = append(records, record{line: table.Line(0), cells: slices.Clone(cells)})
	}
	widest := f.widest(table.Header, records)
	for _, r := range records {
		row := Row{Line: r.line, Outcome: outcomes}
		row.TradeDate = f.options.Date
		row.Fault = f.checkWidth(r, table.Header, widest)
		shifted := row.Fault != nil
		if row.Fault == nil {
			f.parseCells(&row, r.cells)
		}
		if row.Fault == nil {
			row.Fault = f.checkThousands(&row, r.cells, table.Header)
			shifted = row.Fault != nil
		} else if err := f.checkHeading(r); err != nil {
			return err
		}
		if row.Fault != nil && isHeader(r.cells) {
			return fmt.Errorf("%s, line %d: this is a second header, under which the columns may mean other things: give each table as a file of its own", f.Name, r.line)
		}
		if row.Fault != nil {
			row.aliases = f.aliasesOfCells(r.cells, len(table.Header))
			row.MayBeMarked = f.fields[Cancel] > 0 && !row.Denies(Cancel)
			row.formatted = f.hasFormattedCell(r.cells, shifted)
		}
		f.Rows = append(f.Rows, row)
	}
	lastLine := string(text[bytes.LastIndexByte(text, '\n')+1:])
	if len(records) > 0 && textfile.Trim(strings.ReplaceAll(lastLine, string(table.Separator), "")) != "" {
		f.end = f.openEndOf(records, len(table.Header))
	}
	return nil
}

// A record is a row that has only been split.
type record struct {
	line  int
	cells []string
}

func isColumn(folded string) bool {
	_, known := columnNamed[folded]
	return known
}

// checkThousands refuses a short amount that is followed by what looks like its thousands. A spreadsheet that has saved
// such a row has made 0 of 000, and has given the header one more separator.
func (f *File) checkThousands(row *Row, cells, header []string) error {
	for _, c := range [...]Column{Quantity, Cash} {
		field := f.fields[c]
		if field == 0 || !hasAmount(row.Kind, c) || field >= len(cells) || len(textfile.Trim(cells[field-1])) > len("990") || row.Signed() {
			continue
		}
		if next := cells[field]; next == "000" || next == "0" && header[len(header)-1] == "" {
			return f.Errorf(row, c, "%.80q and the %q after it may be one amount with a separator in it: write it in one cell, or leave the next one empty", cells[field-1], next)
		}
	}
	return nil
}

// checkHeading fails for a row that is no trade, but gives a term to the rows below it.
func (f *File) checkHeading(r record) error {
	filled := slices.DeleteFunc(slices.Clone(r.cells), func(cell string) bool { return textfile.Trim(cell) == "" })
	heading := strings.Join(filled, " ")
	if len(filled) <= 2 && (textfile.GivesValue(heading, isColumn) || f.checkTitles([]string{heading}) != nil) {
		return fmt.Errorf("%s, line %d: %.80q seems to be about other rows: move it into a column, or delete it", f.Name, r.line, heading)
	}
	return nil
}

// isHeader reports whether a row has more names of columns than ids and notes could account for.
func isHeader(cells []string) bool {
	count := 0
	for _, cell := range cells {
		if isColumn(textfile.Fold(cell)) {
			count++
		}
	}
	return count > 3
}

const dayInTitle = `([0-9]+|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\W*[0-9]+|(mon|tues|wednes|thurs|fri|satur|sun)day|tomorrow)`

var (
	// termInTitle finds a time of settlement, or a unit for the amounts.
	termInTitle = regexp.MustCompile(`(?i)\b(T ?\+ ?[0-9]+|(settle|settles|settling|settlement|due|value|valuta|SD|VD)( on)?\W+` + dayInTitle +
		`|dollars|pounds|francs|yen|thousands|millions)\b|\B['’]000|\b(amounts?|cash|figures)( are| is)? in (eur|euros?|€)\W*$`)
	codeInTitle = regexp.MustCompile(`\b([A-Z]{3})\b|\b(?i:in) ([A-Za-z]{3})\b`)
	signInTitle = regexp.MustCompile(`\p{Sc}`)
)

// checkTitles refuses a title that gives all rows a term without naming its column.
func (f *File) checkTitles(titles []string) error {
	for _, title := range titles {
		term := termInTitle.FindString(title)
		own, _ := iso4217.ParseISO(f.options.Currency) // Without one, no sign is its own.
		for _, sign := range signInTitle.FindAllString(title, -1) {
			if sign != fmt.Sprint(iso4217.NarrowSymbol(own)) {
				term = sign
			}
		}
		for _, found := range codeInTitle.FindAllStringSubmatch(title, -1) {
			code := strings.ToUpper(found[1] + found[2])
			if _, notMoney := iso4217.ParseISO(code); notMoney == nil && code != f.options.Currency && code != "ALL" && code != "TOP" {
				term = code
			}
		}
		if term != "" {
			return fmt.Errorf("%s: %.80q is above the header, and its %q cannot be honoured there: move it into the table, or delete it", f.Name, title, term)
		}
	}
	return nil
}

func (f *File) parseHeader(header []string, line int, outcomes bool) error {
	var unknown []string
	for i, name := range header {
		c, known := columnNamed[textfile.Fold(name)]
		switch {
		case name == "", f.options.ignores(name), f.options.ignoresNumber(i + 1), outcomes && slices.Contains(outcomeNotes, textfile.Fold(name)):
		case !known, !f.options.Kind.takes(c) && (c < part || !outcomes):
			unknown = append(unknown, fmt.Sprintf("column %d (%.80q)", i+1, name))
		case f.fields[c] > 0, c == AcceptBy && f.fields[acceptByMS] > 0, c == acceptByMS && f.fields[AcceptBy] > 0,
			c == CloseAt && f.fields[closeMS] > 0, c == closeMS && f.fields[CloseAt] > 0:
			return fmt.Errorf("%s, line %d, column %d: %s is there twice", f.Name, line, i+1, names[c])
		default:
			f.fields[c] = i + 1
		}
	}
	required := f.options.Kind.required()
	var needed []string
	for _, c := range required {
		needed = append(needed, names[c])
	}
	for _, c := range required {
		if (c == Quantity || c == Cash) && f.Has(TradeKind) && (f.Has(Quantity) || f.Has(Cash)) {
			continue // The file may be all of one kind.
		}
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

// widest returns how many cells a row may have, empty ones included. A stray separator pushes the last value out of its column.
// That shows by itself only if there must be such a value. Otherwise one more empty cell is the only sign of it.
func (f *File) widest(header []string, records []record) int {
	named := len(header)
	for header[named-1] == "" {
		named--
	}
	if slices.Contains(f.options.Kind.required(), Column(slices.Index(f.fields[:], named))) && !f.Has(TradeKind) && !f.options.ignoresNumber(named+1) {
		return math.MaxInt
	}
	widest := len(header)
	for _, r := range records {
		if len(r.cells) >= named {
			widest = min(widest, len(r.cells))
		}
	}
	return widest
}

// checkWidth wants a cell for each column that has a name, and no value without one.
func (f *File) checkWidth(r record, header []string, widest int) error {
	line, cells := r.line, r.cells
	if len(cells) > widest {
		return fmt.Errorf("%s, line %d, column %d: the row has %d columns, and the header %d: a separator within a value, as in 990,000, moves all that follows",
			f.Name, line, widest+1, len(cells), widest)
	}
	for i := range max(len(cells), len(header)) {
		switch named := i < len(header) && header[i] != ""; {
		case named && i >= len(cells), i >= len(header) && textfile.Trim(cells[i]) != "":
			return fmt.Errorf("%s, line %d, column %d: the row has %d columns, and the header %d", f.Name, line, i+1, len(cells), len(header))
		case !named && i < len(cells) && textfile.Trim(cells[i]) != "" && !f.options.ignoresNumber(i+1):
			return fmt.Errorf("%s, line %d, column %d: %.80q is in a column that has no name: if it does not matter, give its number in --ignore-columns", f.Name, line, i+1, cells[i])
		}
	}
	return nil
}

// parseCells fills in a row. If that needs any doubt resolved, a signature that holds decides.
func (f *File) parseCells(row *Row, cells []string) {
	plain := f.readCells(cellReader{Row: *row}, cells)
	if plain.Signed() && (plain.Fault != nil || plain.tidied) && f.options.SignatureHolds != nil {
		for _, verbatim := range []bool{false, true} {
			r := f.readCells(cellReader{Row: *row, vouched: true, verbatim: verbatim}, cells)
			if r.Fault == nil && f.options.SignatureHolds(&r.Obligation) {
				*row = r.Row
				if written := r.written.TradeID; written != row.TradeID && textfile.Tidy(written) == row.TradeID {
					row.Untidy = written
				}
				return
			}
		}
	}
	*row = plain.Row
	if row.Fault == nil && (plain.written.TradeID != row.TradeID || plain.written.Reference != row.Side.Reference) {
		row.Written = &plain.written
	}
}

func (f *File) readCells(r cellReader, cells []string) *cellReader {
	r.currency = f.options.Currency
	read := func(c Column) {
		if field := f.fields[c]; field > 0 {
			if err := r.set(c, cells[field-1]); err != nil && r.Fault == nil {
				r.Fault = f.Errorf(&r.Row, c, "%.80q %w", cells[field-1], err)
			}
		}
	}
	read(TradeKind) // The amounts depend on it.
	for c := range columns {
		read(c)
	}
	if r.Outcome && r.Fault == nil && !f.Has(TradeKind) {
		r.Kind = kindOfSaved(r.Terms)
		r.KindInferred = r.Kind != protocol.Sale
	}
	r.takeWhole(r.partOf, r.leg)
	return &r
}

// A cellReader is one way of reading a row.
type cellReader struct {
	Row
	// vouched takes the zeros of an exponent to be exact, and verbatim takes ids and names as they stand.
	vouched, verbatim bool
	currency          string

	partOf  protocol.PartOf
	leg     protocol.RepoLeg
	written IDs
	tidied  bool // some id or name is not its cell
}

// set sets one of the row's fields. Its error is to follow the cell's text.
func (r *cellReader) set(c Column, cell string) (err error) {
	const minorUnits = "minor units, such as cents"
	switch text := textfile.Expand(textfile.Trim(cell), r.vouched); c {
	case TradeDate:
		r.TradeDate, err = ParseDate(text)
	case SettlementDate:
		r.SettlementDate, err = ParseDate(orZero(text))
	case LastDay:
		r.LastDay, err = ParseDate(orZero(text))
	case AcceptBy:
		r.AcceptByMS, err = parseTime(text)
	case acceptByMS:
		r.AcceptByMS, err = parseAmount(orZero(text), "Unix milliseconds")
	case CloseAt:
		r.CloseMS, err = parseTime(text)
	case closeMS:
		r.CloseMS, err = parseAmount(orZero(text), "Unix milliseconds")
	case closeDate:
		err = r.setCloseDate(text)
	case CloseLastDay:
		r.CloseLastDay, err = ParseDate(orZero(text))
	case CloseCash:
		r.CloseCash, err = r.parseTerm(Cash, orZero(text), minorUnits)
	case TradeID:
		r.TradeID, r.written.TradeID, err = r.parseID(cell)
	case Reference:
		r.Side.Reference, r.written.Reference, err = r.parseID(cell)
	case Buyer:
		r.Buyer, _ = r.parseName(cell, textfile.Trim)
	case Seller:
		r.Seller, _ = r.parseName(cell, textfile.Trim)
	case Venue:
		r.Venue, _ = r.parseName(cell, textfile.Trim)
	case ISIN:
		r.ISIN = textfile.Trim(cell)
	case Quantity:
		r.Quantity, err = r.parseTerm(c, text, "units")
	case tradeQuantity:
		r.partOf.TradeQuantity, err = parseAmount(orZero(text), "units")
	case Cash:
		r.Cash, err = r.parseTerm(c, text, minorUnits)
	case tradeCash:
		r.partOf.TradeCash, err = parseAmount(orZero(text), minorUnits)
	case Tolerance:
		r.Side.Tolerance, err = parseAmount(orZero(text), minorUnits)
	case Shape:
		r.Shape, err = parseShape(text)
	case part:
		err = r.setPart(text)
	case parts:
		r.partOf.Parts, err = parseShape(text)
	case TradeKind:
		r.Kind, err = ParseTradeKind(text)
	case MayHold:
		r.MayHold, err = r.parseYesOrNo(c, text)
	case Hold:
		r.Side.Hold, err = r.parseYesOrNo(c, text)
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

// parseName tidies an id or a name, unless it is exact because an apostrophe comes first.
func (r *cellReader) parseName(cell string, tidy func(string) string) (text string, exact bool) {
	if r.verbatim {
		return cell, true
	}
	text, exact = textfile.Literal(cell)
	if !exact {
		text, exact = textfile.Literal(tidy(cell))
	}
	r.tidied = r.tidied || text != cell
	return text, exact
}

// parseID also returns what else the cell may mean. A list of outcomes is ours, so its apostrophes leave no doubt.
func (r *cellReader) parseID(cell string) (id, written string, _ error) {
	id, exact := r.parseName(cell, textfile.Tidy)
	switch {
	case !exact && textfile.Rounded(id):
		return id, id, errors.New("is a number that a spreadsheet has rounded: export the column as text, or put an apostrophe first if this is meant")
	case exact && r.Outcome:
		return id, id, nil
	}
	return id, cell, nil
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
