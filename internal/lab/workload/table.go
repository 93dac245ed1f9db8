package workload

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/storage/disk"
)

// table describes one CSV file. Its columns are written in this order, and found by name when read.
type table struct {
	file     string
	columns  []string
	optional bool
	// gained is how many of the last columns a file or a line may lack. They then read as empty.
	gained int
	// long says that the file may have millions of rows, and that these can be parsed in any order.
	long bool
}

// row is the line being read. Its methods take an index into the table's columns, and keep the first error.
type row struct {
	table
	path      string
	reader    *textfile.Table
	at        []int // Where the file has each of the table's columns.
	rightmost int   // Which of the table's columns comes last in the file.
	fields    []string
	names     map[string]string
	kept      []byte
	lastMs    float64
	err       error
}

// part is what one reader made of a run of rows.
type part[T any] struct {
	rows            []T
	kept            []byte  // What the rows gave to keep.
	firstMs, lastMs float64 // The ends of the column by which they are sorted, if there is one.
}

// readTable parses every line after the header.
func readTable[T any](dir string, t table, parse func(*row) T) ([]T, error) {
	_, rows, err := readParts(dir, t, parse)
	return rows, err
}

// readParts is like readTable, and also returns the rows part by part.
func readParts[T any](dir string, t table, parse func(*row) T) ([]part[T], []T, error) {
	path := filepath.Join(dir, t.file)
	f, err := os.Open(path)
	if t.optional && errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	r, err := readHeader(f, t)
	if err != nil || r == nil {
		return nil, nil, err
	}
	if t.long && r.reader.Offset > 0 {
		if parts, rows, ok := readBlocks(f, r.reader.Offset, *r, parse); ok {
			return parts, rows, nil
		}
	}
	whole, err := readRows(r, nil, parse)
	return []part[T]{whole}, whole.rows, err
}

// readHeader finds the table's columns. The file may have others. An optional file that is empty has no reader.
func readHeader(f *os.File, t table) (r *row, err error) {
	r = &row{table: t, path: f.Name()}
	r.reader, err = textfile.NewTable(f, func(name string) bool { return indexFolded(t.columns, name) >= 0 })
	if err != nil {
		return nil, fmt.Errorf("%s: %w", r.path, err)
	} else if r.reader.Header == nil && t.optional {
		return nil, nil
	}
	for column, name := range t.columns {
		at := slices.Index(r.reader.Header, name)
		if at < 0 {
			at = indexFolded(r.reader.Header, name)
		}
		gained := column >= len(t.columns)-t.gained
		if at < 0 && !gained {
			return nil, fmt.Errorf("%s:1: column %s: not in the header", r.path, name)
		}
		r.at = append(r.at, at)
		if at > r.at[r.rightmost] && !gained {
			r.rightmost = column
		}
	}
	return r, nil
}

func indexFolded(names []string, name string) int {
	return slices.IndexFunc(names, func(other string) bool { return textfile.Fold(other) == textfile.Fold(name) })
}

// next goes on to the next line, unless there is an error. That is io.EOF at the end of the file.
func (r *row) next() bool {
	if r.err != nil {
		return false
	}
	r.fields, r.err = r.reader.Next()
	if r.err != nil && r.err != io.EOF {
		r.err = fmt.Errorf("%s: %w", r.path, r.err)
	} else if r.err == nil && len(r.fields) <= r.at[r.rightmost] {
		r.fail(r.rightmost, "the line ends before it")
	}
	return r.err == nil
}

// readRows parses all that the row's reader has left, and appends it to rows.
func readRows[T any](r *row, rows []T, parse func(*row) T) (p part[T], err error) {
	r.names = map[string]string{}
	for r.next() {
		rows = append(rows, parse(r))
		if len(rows) == 1 {
			p.firstMs = r.lastMs
		}
	}
	if r.err != io.EOF {
		return p, r.err
	}
	return part[T]{rows: rows, kept: r.kept, firstMs: p.firstMs, lastMs: r.lastMs}, nil
}

func (r *row) fail(column int, format string, args ...any) {
	if r.err == nil {
		line := r.reader.Line(min(r.at[column], len(r.fields)-1))
		r.err = fmt.Errorf("%s:%d: column %s: %s", r.path, line, r.columns[column], fmt.Sprintf(format, args...))
	}
}

// text shares memory with the whole line, so what is kept should be cloned or come from name.
func (r *row) text(column int) string {
	if r.at[column] < 0 || r.at[column] >= len(r.fields) {
		return ""
	}
	return r.fields[r.at[column]]
}

// word is text for a number or a keyword, of which spaces can be no part.
func (r *row) word(column int) string { return textfile.Trim(r.text(column)) }

// among is word for a name, unless the name is one of these as it stands.
func (r *row) among(column int, names []string) string {
	if word := r.word(column); word == r.text(column) || !slices.Contains(names, r.text(column)) {
		return word
	}
	return r.text(column)
}

// formatted matches a whole number with a mark for thousands, or with zeros after its point.
var formatted = regexp.MustCompile(`^[0-9]{1,3}([,. \x{a0}\x{202f}][0-9]{3})+$|^[0-9]+[.,]0+$`)

// amount returns an amount, which may be wrong on purpose. One that a spreadsheet has formatted is an error, since it would pass for such a one.
func (r *row) amount(column int) string {
	text := textfile.Expand(r.word(column), false)
	if strings.ContainsFunc(text, func(c rune) bool { return c < '0' || c > '9' }) && (textfile.Rounded(text) || formatted.MatchString(text)) {
		r.fail(column, "%q is a formatted number: save the column as plain digits", text)
	}
	return text
}

// name returns one copy for all fields that are equal.
func (r *row) name(column int) string {
	name, ok := r.names[r.text(column)]
	if !ok {
		name = strings.Clone(r.text(column))
		r.names[name] = name
	}
	return name
}

// keep adds a field to the part's text, and names it as if that were all the workload's.
func (r *row) keep(column int) TradeID {
	id := newTradeID(len(r.kept), r.text(column))
	r.kept = append(r.kept, r.text(column)[:id.length()]...)
	return id
}

func (r *row) number(column int) int64 {
	n, err := strconv.ParseInt(textfile.Expand(r.word(column), false), 10, 64)
	if err != nil {
		r.fail(column, "%q is not a whole number of 64 bits", r.text(column))
	}
	return n
}

func (r *row) smallNumber(column int) int32 {
	n := r.number(column)
	if n != int64(int32(n)) {
		r.fail(column, "%d is out of range", n)
	}
	return int32(n)
}

func (r *row) ms(column int) float64 {
	ms, err := strconv.ParseFloat(r.word(column), 64)
	if err != nil || math.IsNaN(ms) || math.IsInf(ms, 0) {
		r.fail(column, "%q is not a time in milliseconds", r.text(column))
	} else if r.reader.Separator == ';' && formatted.MatchString(r.word(column)) {
		r.fail(column, "%q may have a point for thousands, as files with semicolons do: save the column as plain digits", r.text(column))
	}
	return ms
}

func (r *row) msOrNever(column int) float64 {
	if r.word(column) == "" {
		return Never
	}
	return r.ms(column)
}

// sortedMs reads the column by which a workload's file is sorted.
func (r *row) sortedMs(column int) float64 {
	ms := r.ms(column)
	if ms < r.lastMs {
		r.fail(column, "%v comes after %v, but lines must be sorted from 0 up", ms, r.lastMs)
	}
	r.lastMs = ms
	return ms
}

// choice returns the index of the field among words.
func choice[T ~string](r *row, column int, words ...T) int {
	text := r.word(column)
	i := slices.IndexFunc(words, func(word T) bool { return strings.EqualFold(string(word), text) })
	if i < 0 {
		r.fail(column, "%q is not one of %q", r.text(column), words)
	}
	return max(i, 0)
}

func oneOf[T ~string](r *row, column int, words ...T) T { return words[choice(r, column, words...)] }

// line builds the line being written. Each field is followed by a comma, and the last becomes the newline.
type line struct{ b []byte }

func (l *line) text(s string) *line {
	for _, c := range []byte(s) {
		if c <= ',' && (c == ',' || c == '"' || c == '\r' || c == '\n') {
			s = `"` + strings.ReplaceAll(s, `"`, `""`) + `"`
			break
		}
	}
	l.b = append(append(l.b, s...), ',')
	return l
}

func (l *line) number(n int64) *line {
	l.b = append(strconv.AppendInt(l.b, n, 10), ',')
	return l
}

// ms writes a time to the microsecond.
func (l *line) ms(ms float64) *line {
	switch ms {
	case Never:
		return l.text("")
	case math.Trunc(ms):
		return l.number(int64(ms))
	}
	l.b = append(strconv.AppendFloat(l.b, math.Round(ms*1000)/1000, 'f', -1, 64), ',')
	return l
}

// A sink takes a file by its name, and has write fill it. If write is nil there is to be no such file.
type sink func(file string, write func(io.Writer) error) error

// saveFolder puts into a folder all the files that save gives to its sink, or none. It leaves no old one in place of a
// file that there is not to be.
func saveFolder(dir string, save func(sink) error) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	var absent []string
	err := disk.ReplaceFiles(dir, func(staging string) error {
		return save(func(file string, write func(io.Writer) error) error {
			if write == nil {
				absent = append(absent, file)
				return nil
			}
			f, err := os.Create(filepath.Join(staging, file))
			if err != nil {
				return err
			}
			return errors.Join(write(f), f.Close())
		})
	})
	if err != nil {
		return err
	}
	for _, file := range absent {
		if err := os.Remove(filepath.Join(dir, file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return disk.SyncDir(dir)
}

// writeTable writes the header and rows. An optional table without rows has no file.
func writeTable[T any](to sink, t table, rows []T, format func(*line, *T)) error {
	if t.optional && len(rows) == 0 {
		return to(t.file, nil)
	}
	return to(t.file, func(out io.Writer) error {
		if _, err := io.WriteString(out, strings.Join(t.columns, ",")+"\n"); err != nil {
			return err
		}
		return writeRows(out, rows, format)
	})
}
