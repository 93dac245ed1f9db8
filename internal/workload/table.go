package workload

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// table describes one CSV file. Its columns are written in this order, and found by name when read.
type table struct {
	file     string
	columns  []string
	optional bool
}

// row is the line being read. Its methods take an index into the table's columns, and keep the first error.
type row struct {
	table
	path   string
	reader *csv.Reader
	at     []int // Where the file has each of the table's columns.
	fields []string
	names  map[string]string
	lastMs float64
	err    error
}

// readTable parses every line after the header.
func readTable[T any](dir string, t table, parse func(*row) T) ([]T, error) {
	path := filepath.Join(dir, t.file)
	f, err := os.Open(path)
	if t.optional && errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	in := bufio.NewReaderSize(f, 1<<20)
	const byteOrderMark = "\uFEFF"
	if start, _ := in.Peek(len(byteOrderMark)); string(start) == byteOrderMark {
		in.Discard(len(byteOrderMark))
	}
	r := &row{table: t, path: path, reader: csv.NewReader(in), names: map[string]string{}}
	r.reader.ReuseRecord = true
	r.reader.FieldsPerRecord = -1
	header, err := r.reader.Read()
	if err == io.EOF && t.optional {
		return nil, nil
	} else if err != nil && err != io.EOF {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, name := range t.columns {
		at := slices.Index(header, name)
		if at < 0 {
			return nil, fmt.Errorf("%s:1: column %s: not in the header", path, name)
		}
		r.at = append(r.at, at)
	}
	last := slices.Index(r.at, slices.Max(r.at))
	var rows []T
	for {
		if r.fields, err = r.reader.Read(); err == io.EOF {
			return rows, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if len(r.fields) <= r.at[last] {
			r.fail(last, "the line ends before it")
			return nil, r.err
		}
		if len(rows) == cap(rows) && len(rows) >= 1<<16 {
			rows = slices.Grow(rows, linesLeft(f, r.reader.InputOffset(), len(rows)))
		}
		if rows = append(rows, parse(r)); r.err != nil {
			return nil, r.err
		}
	}
}

// linesLeft estimates generously from the lines so far, to save growing a day's rows many times over.
func linesLeft(f *os.File, offset int64, lines int) int {
	info, err := f.Stat()
	if err != nil {
		return 0
	}
	return max(0, int(1.05*float64(info.Size()-offset)/float64(offset)*float64(lines)))
}

func (r *row) fail(column int, format string, args ...any) {
	if r.err == nil {
		line, _ := r.reader.FieldPos(min(r.at[column], len(r.fields)-1))
		r.err = fmt.Errorf("%s:%d: column %s: %s", r.path, line, r.columns[column], fmt.Sprintf(format, args...))
	}
}

// text shares memory with the whole line, so what is kept should be cloned or come from name.
func (r *row) text(column int) string { return r.fields[r.at[column]] }

// name returns one copy for all fields that are equal.
func (r *row) name(column int) string {
	name, ok := r.names[r.text(column)]
	if !ok {
		name = strings.Clone(r.text(column))
		r.names[name] = name
	}
	return name
}

func (r *row) number(column int) int64 {
	n, err := strconv.ParseInt(r.text(column), 10, 64)
	if err != nil {
		r.fail(column, "%q is not a whole number of 64 bits", r.text(column))
	}
	return n
}

func (r *row) ms(column int) float64 {
	ms, err := strconv.ParseFloat(r.text(column), 64)
	if err != nil || math.IsNaN(ms) || math.IsInf(ms, 0) {
		r.fail(column, "%q is not a time in milliseconds", r.text(column))
	}
	return ms
}

func (r *row) msOrNever(column int) float64 {
	if r.text(column) == "" {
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
	i := slices.Index(words, T(r.text(column)))
	if i < 0 {
		r.fail(column, "%q is not one of %q", r.text(column), words)
	}
	return max(i, 0)
}

func oneOf[T ~string](r *row, column int, words ...T) T { return words[choice(r, column, words...)] }

// line builds the line being written. Each field is followed by a comma, and the last becomes the newline.
type line struct{ b []byte }

func (l *line) text(s string) *line {
	if strings.ContainsAny(s, ",\"\r\n") {
		s = `"` + strings.ReplaceAll(s, `"`, `""`) + `"`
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

// writeTable writes the header and rows. An optional table without rows leaves no file, not even an old one.
func writeTable[T any](dir string, t table, rows []T, format func(*line, *T)) error {
	path := filepath.Join(dir, t.file)
	if t.optional && len(rows) == 0 {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	// The buffer remembers a failed write, and Flush reports it.
	out := bufio.NewWriterSize(f, 1<<20)
	out.WriteString(strings.Join(t.columns, ",") + "\n")
	var l line
	for i := range rows {
		l.b = l.b[:0]
		format(&l, &rows[i])
		l.b[len(l.b)-1] = '\n'
		out.Write(l.b)
	}
	return errors.Join(out.Flush(), f.Close())
}
