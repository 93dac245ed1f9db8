package credit

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

const (
	// MaxRows is the most in a file of bonds or of limits, and maxFile bounds its bytes.
	MaxRows = 100_000
	maxFile = 32 << 20
	// maxPrice keeps a price in cents, or for a unit, from being taken for a percentage.
	maxPrice = 300 * Percent
)

// columnNames gives the column for each folded name. Those that stand for nothing are for people, and are not read.
var columnNames = map[string]string{
	"isin": "isin", "security": "isin", "price": "price", "haircut": "haircut",
	"member": "member", "borrower": "member", "limit": "limit",
	"name": "", "description": "", "issuer": "", "comment": "", "note": "",
}

// columnOf passes over a percent sign, as in "Haircut (%)".
func columnOf(name string) (column string, known bool) {
	column, known = columnNames[textfile.Fold(strings.Trim(name, " (%)"))]
	return column, known
}

// readRows gives a function the wanted cells of each row. The first is the row's key, which only an equal row may repeat.
// The function returns the key as it has read it, and the row's value.
func readRows[T comparable](name string, file io.Reader, wanted []string, read func(cells []string) (string, T, error)) (rows []T, _ error) {
	bad := func(format string, args ...any) error {
		return fmt.Errorf("BAD_FILE: %s: %s", name, fmt.Sprintf(format, args...))
	}
	limited := &io.LimitedReader{R: file, N: maxFile}
	table, err := textfile.NewTable(limited, func(folded string) bool {
		_, known := columnOf(folded)
		return known
	})
	if err != nil {
		return nil, bad("%v", err)
	}
	places, err := placesOf(table.Header, wanted)
	if err != nil {
		return nil, bad("%v", err)
	}
	first := map[string]int{}
	for {
		all, err := table.Next()
		switch {
		case limited.N == 0 || len(rows) > MaxRows:
			return nil, bad("it may have %d rows and %d MiB at most", MaxRows, maxFile>>20)
		case errors.Is(err, io.EOF) && rows == nil:
			return nil, bad("it has no rows")
		case errors.Is(err, io.EOF):
			return rows, nil
		case err != nil:
			return nil, bad("%v", err)
		}
		cells := make([]string, len(wanted))
		for i, cell := range all {
			if at := slices.Index(places, i); at >= 0 {
				cells[at] = textfile.Tidy(cell)
			} else if textfile.Trim(cell) != "" && (i >= len(table.Header) || table.Header[i] == "") {
				return nil, bad("line %d: %.40q is under no column: put quotes round a number that has a comma", table.Line(i), cell)
			}
		}
		key, row, err := read(cells)
		if err != nil {
			return nil, bad("line %d: %v", table.Line(0), err)
		}
		if at, repeated := first[key]; !repeated {
			first[key] = len(rows)
			rows = append(rows, row)
		} else if rows[at] != row {
			return nil, bad("line %d: an earlier line has %s with other figures", table.Line(0), key)
		}
	}
}

func placesOf(header, wanted []string) ([]int, error) {
	places := slices.Repeat([]int{-1}, len(wanted))
	for i, name := range header {
		column, known := columnOf(name)
		switch at := slices.Index(wanted, column); {
		case name == "" || known && column == "":
		case at < 0:
			return nil, fmt.Errorf("the column %.40q is none of %s: remove it, or call it note", name, strings.Join(wanted, ", "))
		case places[at] >= 0:
			return nil, fmt.Errorf("two columns give the %s", column)
		default:
			places[at] = i
		}
	}
	if at := slices.Index(places, -1); at >= 0 {
		return nil, fmt.Errorf("it has no column %s", wanted[at])
	}
	return places, nil
}

// ReadBonds reads a list with the columns isin, price and haircut. A price is in percent of the face value.
func ReadBonds(name string, file io.Reader) ([]store.Bond, error) {
	// A spreadsheet can save 2% as 0.02. Some cell of each column must rule that out, by its size or its sign.
	var some, sure [2]bool
	columns := []string{"isin", "price", "haircut"}
	bonds, err := readRows(name, file, columns, func(cells []string) (string, store.Bond, error) {
		isin := strings.ToUpper(cells[0])
		if !protocol.IsISIN(isin) {
			return "", store.Bond{}, fmt.Errorf("%.40q is no ISIN, or its check digit is wrong", cells[0])
		}
		var figures [2]uint64
		for i, cell := range cells[1:] {
			figure, err := ParsePercent(cell)
			if err != nil {
				return "", store.Bond{}, fmt.Errorf("the %s %w", columns[i+1], err)
			}
			figures[i] = figure
			some[i] = some[i] || figure > 0
			sure[i] = sure[i] || strings.HasSuffix(cell, "%") || figure > [...]uint64{maxPrice / 100, Percent}[i]
		}
		b := store.Bond{ISIN: isin, Price: figures[0], Haircut: figures[1]}
		if b.Price == 0 || b.Price > maxPrice || b.Haircut > whole {
			return "", b, fmt.Errorf("a price is above 0 and at most %s of the face value, and a haircut at most 100%%", FormatPercent(maxPrice))
		}
		return isin, b, nil
	})
	for i := range some {
		if err == nil && some[i] && !sure[i] {
			return nil, fmt.Errorf("BAD_FILE: %s: each %s is so small that it may be a fraction or a percentage: write them with %%, as in 2%% or 0.5%%", name, columns[i+1])
		}
	}
	return bonds, err
}

// ReadLimits reads a list with the columns member and limit.
func ReadLimits(name string, file io.Reader, currency protocol.Currency) ([]store.Line, error) {
	return readRows(name, file, []string{"member", "limit"}, func(cells []string) (string, store.Line, error) {
		member, _ := textfile.Literal(cells[0])
		line, err := ParseLine(member, cells[1], currency)
		return member, line, err
	})
}

// A percentage is far below 1,000, so a point or a comma in it can only mark the decimals.
var percentage = regexp.MustCompile(`^\+?(\d{0,9})(?:[.,](\d+))? ?%?$`)

// ParsePercent reads a percentage such as 2.5, 2,5 or 2.5%, and drops what is beyond six decimal places.
func ParsePercent(text string) (uint64, error) {
	parts := percentage.FindStringSubmatch(text)
	if parts == nil || parts[1]+parts[2] == "" {
		return 0, fmt.Errorf("%.40q is no percentage such as 99.25 or 2.5%%", text)
	}
	return strconv.ParseUint(parts[1]+(parts[2] + "000000")[:6], 10, 64)
}

// FormatPercent undoes ParsePercent.
func FormatPercent(figure uint64) string {
	return strings.TrimSuffix(strings.TrimRight(fmt.Sprintf("%d.%06d", figure/Percent, figure%Percent), "0"), ".") + "%"
}

var amountForm = regexp.MustCompile(`^(\d+|[1-9]\d{0,2}([ ',.’])\d{3}(?:[ ',.’]\d{3})*)(?:([.,])(\d+))?$`)

// ParseLine reads a member and its limit. The limit must show its decimal places, so that cents cannot be taken for euros. Thousands may be marked.
func ParseLine(member, limit string, currency protocol.Currency) (store.Line, error) {
	line := store.Line{Party: member}
	if member == "" || len(member) > protocol.MaxName {
		return line, fmt.Errorf("%.80q is no member's name", member)
	}
	bad := fmt.Errorf("the limit %.40q is no amount of %s with its decimal places, such as %s", limit, currency.Code, currency.Decimal(product(1000, currency.MajorUnit())))
	parts := amountForm.FindStringSubmatch(strings.TrimSpace(strings.TrimSuffix(strings.TrimPrefix(limit, currency.Code), currency.Code)))
	if parts == nil {
		return line, bad
	}
	group := parts[2]
	point := parts[3]
	fraction := parts[4]
	digits := strings.ReplaceAll(parts[1], cmp.Or(group, " "), "")
	if strings.Trim(digits+fraction, "0") == "" {
		return line, nil
	}
	// One mark before three digits may be either.
	if point == "" && currency.MinorDigits > 0 || point != "" && point == group || group == "" && len(fraction) == 3 && len(digits) <= 3 && point == "," {
		return line, bad
	}
	amount, err := currency.Parse(strings.TrimSuffix(digits+"."+fraction, "."))
	if err != nil {
		return line, bad
	}
	line.Limit = amount
	return line, nil
}
