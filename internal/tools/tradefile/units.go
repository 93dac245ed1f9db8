package tradefile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"korvane.example/korvane/internal/base/textfile"
)

// A spreadsheet saves 9950.50 as 9950.5, and 9900.00 as 9900. Only the first shows that the column is in euros,
// so one such cell puts the amounts of all the file's rows in doubt.

var (
	plainNumber = regexp.MustCompile(`^[-+]?[0-9]+$`)
	// splitOff is what a decimal or thousands comma leaves in a cell of its own.
	splitOff     = regexp.MustCompile(`^[0-9]{1,3}$`)
	amountInJSON = regexp.MustCompile(`(?i)"(?:cash|quantity|qty|tolerance)"\s*:\s*(?:"([^"]*)"|([0-9.,]*[0-9]))`)
)

// isFormatted reports whether an amount has more than digits, as in 9950.5, 9,900, €9900 and 10m.
func isFormatted(cell string) bool {
	text := textfile.Trim(cell)
	return strings.ContainsAny(text, "0123456789") && !plainNumber.MatchString(text) && !textfile.Rounded(text)
}

// hasFormattedCell is for a CSV row that cannot be read. It is shifted if its cells may be out of their columns.
func (f *File) hasFormattedCell(cells []string, shifted bool) bool {
	for _, c := range [...]Column{Quantity, Cash, Tolerance} {
		if field := f.fields[c]; field > 0 && field <= len(cells) && (isFormatted(cells[field-1]) || shifted && slices.ContainsFunc(cells[field:], splitOff.MatchString)) {
			return true
		}
	}
	return false
}

// hasFormattedValue is for a line of JSON that cannot be read.
func hasFormattedValue(line []byte) bool {
	return slices.ContainsFunc(amountInJSON.FindAllStringSubmatch(string(line), -1), func(found []string) bool { return isFormatted(found[1] + found[2]) })
}

// CheckUnits fails if any row shows that the file's amounts may be in other units than the network's.
// No amount of such a file may be signed, though its own row can be read.
func (f *File) CheckUnits() error {
	for i := range f.Rows {
		if row := &f.Rows[i]; row.formatted {
			return fmt.Errorf("%w\nThe other rows may be in the same units, so nothing was sent. Write all cash in minor units, such as 990000 for 9,900.00, and all amounts in digits alone", row.Fault)
		}
	}
	return nil
}

// leastFace is the face value, in major units, below which a row's price says nothing of its units.
const leastFace = 1000

// CheckPrices fails if more of the rows that are to be signed would be near par in major units than can only be in minor units. A file whose
// amounts are all whole shows them in no other way. FaceValue returns that of a unit of a security, in minor units, or 0 if it is not listed.
func (f *File) CheckPrices(signs func(*Row) bool, majorUnit uint64, faceValue func(isin string) uint64) (doubt error) {
	var doubtful, plain int
	for i := range f.Rows {
		row := &f.Rows[i]
		if row.Fault != nil || !signs(row) || row.Cash == 0 || majorUnit == 1 {
			continue
		}
		face := float64(row.Quantity) * float64(faceValue(row.ISIN))
		price := float64(row.Cash) / face
		switch inMajorUnits := price * float64(majorUnit); {
		case face == 0:
		case inMajorUnits > 20:
			plain++
		case inMajorUnits >= 0.5 && inMajorUnits <= 2 && face >= leastFace*float64(majorUnit):
			doubtful++
			if doubt == nil {
				doubt = f.Errorf(row, Cash, "%d minor units is %.2g%% of face, and few rows' prices or none are much higher. The file may be in major units, so nothing was sent. "+
					"Write cash in minor units, such as cents. If the prices are right, give --low-prices", row.Cash, 100*price)
			}
		}
	}
	if doubtful <= plain {
		return nil
	}
	return doubt
}
