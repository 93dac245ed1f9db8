package textfile

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"
	"golang.org/x/text/transform"
)

const (
	// A header is looked for in so many bytes and rows.
	headBytes = 64 << 10
	headRows  = 20

	separators = ",;\t|"
)

// A Table reads the rows of a CSV file. The header decides what separates the cells, and whether spaces pad them.
type Table struct {
	// Header has the names of the columns, without spaces around them. It is nil if the file is empty.
	Header []string
	// Titles has the rows above the header.
	Titles []string
	// Offset is where in the undecoded file the rows begin, for [Table.Part]. It is 0 if they need decoding.
	Offset int64
	// Separator is the character between cells.
	Separator rune

	reader *csv.Reader
	padded bool
}

// NewTable reads up to the header, which is the first row with two names that are known. It gives them to known folded.
// A title may come before it, but nothing that could be a row, or a value for all rows.
func NewTable(file io.Reader, known func(folded string) bool) (*Table, error) {
	raw := bufio.NewReaderSize(file, headBytes)
	start, _ := raw.Peek(headBytes) // An error comes again with the reading.
	start = bytes.Clone(start)
	text := transform.NewReader(raw, decoder())
	head, _, _ := transform.Bytes(decoder(), start)
	if first, _, _ := bytes.Cut(head, []byte("\n")); bytes.Contains(bytes.TrimRight(first, "\r"), []byte("\r")) {
		text = transform.NewReader(text, returnsToNewlines)
		head = bytes.ReplaceAll(head, []byte("\r"), []byte("\n"))
	}
	t := &Table{Separator: ','}
	titles := t.findHeader(head, known)
	t = t.Part(text)

	t.reader.LazyQuotes = true
	for range titles {
		cells, err := t.Next()
		if err != nil {
			return nil, err
		}
		title := strings.Join(cells, string(t.Separator))
		if !isTitle(cells, known) {
			return nil, fmt.Errorf("line %d: %.80q is above the header, and is more than a title: move it into the table, or delete it", t.Line(0), title)
		}
		t.Titles = append(t.Titles, title)
	}
	t.reader.LazyQuotes = false
	header, err := t.Next()
	if errors.Is(err, io.EOF) {
		return t, nil
	}
	for _, name := range header {
		t.Header = append(t.Header, Trim(name))
	}
	if end := t.reader.InputOffset(); end <= int64(len(head)) {
		if at := bytes.Index(start, head[:end]); at >= 0 {
			t.Offset = int64(at) + end
		}
	}
	return t, err
}

// findHeader sets the separator and the padding, and returns how many rows come before the header.
func (t *Table) findHeader(head []byte, known func(string) bool) (titles int) {
	most := 1
	for _, separator := range separators {
		trial := (&Table{Separator: separator}).Part(bytes.NewReader(head))
		trial.reader.LazyQuotes = true
		for row := range headRows {
			cells, _ := trial.Next()
			names, padded := 0, false
			for _, cell := range cells {
				if known(Fold(strings.Trim(Trim(cell), `"`))) {
					names++
					padded = padded || Trim(cell) != cell
				}
			}
			if names > most {
				most = names
				titles = row
				t.Separator = separator
				t.padded = padded
			}
			if names > 1 {
				break
			}
		}
	}
	return titles
}

// isTitle reports whether a row is a label, with at most one value, that says nothing about a column.
func isTitle(cells []string, known func(string) bool) bool {
	filled := slices.DeleteFunc(slices.Clone(cells), isEmpty)
	namesColumn := func(cell string) bool {
		label := cell[:strings.IndexAny(cell+":", ":=0123456789")]
		return known(Fold(strings.TrimLeft(label, "#")))
	}
	return len(filled) <= 2 && strings.Trim(filled[0], "0123456789.") != "" && !slices.ContainsFunc(filled, namesColumn) &&
		!GivesValue(strings.Join(filled, " "), known)
}

// wordsInName is the most words that a column's name has.
const wordsInName = 3

// GivesValue reports whether a text has a column's name with a value after it. A name of one word may be only prose, as in "Cash trades".
func GivesValue(text string, known func(string) bool) bool {
	words := strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	for next := range words {
		for first := max(0, next-wordsInName); first < next; first++ {
			name := strings.Join(words[first:next], "")
			if known(Fold(name)) && (next-first > 1 || isValue(words[next], name)) {
				return true
			}
		}
	}
	return false
}

// isValue reports whether a word is a number, a code, a yes or a no.
func isValue(word, after string) bool {
	_, notMoney := currency.ParseISO(word)
	return notMoney == nil || strings.ContainsFunc(word, unicode.IsDigit) || word == strings.ToUpper(word) && after != strings.ToUpper(after) ||
		slices.Contains([]string{"true", "false", "yes", "no"}, strings.ToLower(word))
}

func isEmpty(cell string) bool { return Trim(cell) == "" }

// Part returns a table that reads some whole rows of the same file, and counts their lines from 1.
func (t *Table) Part(rows io.Reader) *Table {
	part := *t
	part.reader = csv.NewReader(bufio.NewReaderSize(rows, headBytes))
	part.reader.Comma = t.Separator
	part.reader.TrimLeadingSpace = t.padded && t.Separator != '\t'
	part.reader.FieldsPerRecord = -1
	part.reader.ReuseRecord = true
	return &part
}

// Next returns the cells of the next row that is not empty, which the next call overwrites, or io.EOF.
// Beside a [csv.ParseError] it returns the cells before the bad one.
func (t *Table) Next() ([]string, error) {
	for {
		cells, err := t.reader.Read()
		if i := slices.IndexFunc(cells, t.swallowsRow); i >= 0 && err == nil {
			return cells[:i], &csv.ParseError{StartLine: t.Line(i), Line: t.Line(i), Err: errSwallowedRow}
		}
		if err != nil || slices.ContainsFunc(cells, func(cell string) bool { return !isEmpty(cell) }) {
			return cells, err
		}
	}
}

var errSwallowedRow = errors.New("a quotation mark here runs on to a later line, and hides a row: write out what a ditto mark stands for")

// swallowsRow reports whether a cell has a line's end, and as many separators as lie between a column and the same one a row later.
func (t *Table) swallowsRow(cell string) bool {
	if t.Header == nil || !strings.Contains(cell, "\n") {
		return false
	}
	named := len(t.Header)
	for named > 0 && t.Header[named-1] == "" {
		named--
	}
	return strings.Count(cell, string(t.Separator)) >= max(named-1, 1)
}

// Line returns the line on which a cell of the last row begins.
func (t *Table) Line(cell int) int {
	line, _ := t.reader.FieldPos(cell)
	return line
}
