package textfile

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Fold returns what all spellings of a column's name have in common: "Settlement Date", settlementDate and settlement_date fold alike.
func Fold(name string) string {
	return strings.Map(func(r rune) rune {
		if isBlank(r) || strings.ContainsRune("_-.:", r) {
			return -1
		}
		return unicode.ToLower(r)
	}, name)
}

// isBlank reports whether a character cannot be seen: a space of any width, even none.
func isBlank(r rune) bool { return unicode.IsSpace(r) || r == '\u200b' || r == '\ufeff' }

// Trim takes the spaces off a cell.
func Trim(cell string) string { return strings.TrimFunc(cell, isBlank) }

var plainSpaces = strings.NewReplacer("\u00a0", " ", "\u2007", " ", "\u202f", " ")

// Tidy returns one text for all those that look alike in a spreadsheet: trimmed, with plain spaces and composed accents.
func Tidy(cell string) string { return norm.NFC.String(plainSpaces.Replace(Trim(cell))) }

var scientific = regexp.MustCompile(`^[0-9]([.,][0-9]+)?[Ee]\+[0-9]+$`)

// Rounded reports whether a cell has the form in which a spreadsheet saves a long number, having dropped its last digits.
func Rounded(cell string) bool { return strings.Contains(cell, "+") && scientific.MatchString(cell) }

// Expand writes out a number such as 1.25E+02, if no digit can have been lost: it has them all, or something else vouches for it.
func Expand(cell string, vouched bool) string {
	if !Rounded(cell) {
		return cell
	}
	mantissa, exponent, _ := strings.Cut(strings.ToUpper(cell), "E+")
	digits := strings.NewReplacer(".", "", ",", "").Replace(mantissa)
	power, err := strconv.ParseUint(exponent, 10, 5)
	if zeros := int(power) + 1 - len(digits); err == nil && (zeros == 0 || zeros > 0 && vouched) {
		return digits + strings.Repeat("0", zeros)
	}
	return cell
}

// A spreadsheet that expects another separator begins a cell after each of these, whatever is quoted.
var (
	innerFormula = regexp.MustCompile(`([;\t\r\n])([\pZ"']*[=+@-])`)
	innerInert   = regexp.MustCompile(`([;\t\r\n])'([\pZ"']*[=+@-])`)
)

// Inert returns a text as a cell. It puts an apostrophe before one that a spreadsheet would run, or that a reader
// would tidy or doubt. Text that begins with an apostrophe gets one too, so that taking one off always gives the original.
// A formula after a semicolon gets an apostrophe as well.
func Inert(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return (r < '0' || r > '9') && (r|' ' < 'a' || r|' ' > 'z') }) {
		return text // Most names and ids have only plain letters and digits.
	}
	if strings.ContainsAny(text, ";\t\r\n") && innerFormula.MatchString(text) {
		return "'" + innerFormula.ReplaceAllString(text, "$1'$2")
	}
	if needsApostrophe(text) {
		return "'" + text
	}
	return text
}

func needsApostrophe(text string) bool {
	return strings.IndexAny(text, "=+-@'") == 0 || Tidy(text) != text || Rounded(text)
}

// Literal undoes Inert, if the cell has an apostrophe that Inert would have put there.
func Literal(cell string) (text string, ok bool) {
	text, ok = strings.CutPrefix(cell, "'")
	if !ok {
		return cell, false
	}
	if plain := innerInert.ReplaceAllString(text, "$1$2"); Inert(plain) == cell {
		return plain, true
	}
	if needsApostrophe(text) {
		return text, true
	}
	return cell, false
}
