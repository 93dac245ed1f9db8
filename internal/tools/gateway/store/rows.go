package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/disk"
)

// SQLite reports each row that a transaction changes, so the journal needs no code for a table. A table needs a primary key, and no real numbers.

// ownTables say how this copy of the folder stands to the others, and stay out of the journal.
var ownTables = []string{"changes", "unsealed", "outbox", "lock", "doubt", "own"}

// A cell is a value behind its kind. An empty one stands for the value that the row has.
type cell []byte

const nullCell, integerCell, textCell, blobCell = 0, 1, 2, 3

// A rowChange has no cells before an insertion, and none after a deletion. Its key does not change.
type rowChange struct {
	table         string
	before, after []cell
}

// A valueOf is a value of a row that is changing, or a column of a query.
type valueOf interface {
	Type() sqlite3.Datatype
	Int64() int64
	RawText() []byte
	RawBlob() []byte
}

type column struct {
	statement *sqlite3.Stmt
	index     int
}

func (c column) Type() sqlite3.Datatype { return c.statement.ColumnType(c.index) }
func (c column) Int64() int64           { return c.statement.ColumnInt64(c.index) }
func (c column) RawText() []byte        { return c.statement.ColumnRawText(c.index) }
func (c column) RawBlob() []byte        { return c.statement.ColumnRawBlob(c.index) }

func appendCell[V valueOf](b []byte, v V) []byte {
	switch v.Type() {
	case sqlite3.NULL:
		return append(b, nullCell)
	case sqlite3.INTEGER:
		return wire.AppendInt(append(b, integerCell), v.Int64())
	case sqlite3.TEXT:
		return append(append(b, textCell), v.RawText()...)
	case sqlite3.BLOB:
		return append(append(b, blobCell), v.RawBlob()...)
	}
	panic("a real number cannot be stored")
}

func (c cell) bind(s *sqlite3.Stmt, i int) error {
	switch c[0] {
	case integerCell:
		return s.BindInt64(i, wire.NewReader(c[1:]).Int())
	case textCell:
		return s.BindRawText(i, c[1:])
	case blobCell:
		return s.BindBlob(i, c[1:])
	}
	return s.BindNull(i)
}

func (c cell) equals(other cell) bool { return bytes.Equal(c, other) }

// capture adds a row to the write that is under way, if there is one.
func (tx *Tx) capture(change sqlite3.PreUpdateData) {
	if tx.writing == nil || slices.Contains(ownTables, change.Table) {
		return
	}
	read := func(value func(int) (sqlite3.Value, error)) []cell {
		cells := make([]cell, change.Count())
		for i := range cells {
			v, err := value(i)
			if err != nil {
				tx.uncaptured = err
				return nil
			}
			if cap(tx.cells)-len(tx.cells) < 256 {
				tx.cells = make([]byte, 0, 16<<10)
			}
			cells[i] = slices.Clip(appendCell(tx.cells, v))
			if len(cells[i]) <= cap(tx.cells) {
				tx.cells = tx.cells[len(cells[i]):len(cells[i])]
			}
		}
		return cells
	}
	r := rowChange{table: change.Table}
	if change.Op != sqlite3.AUTH_INSERT {
		r.before = read(change.Old)
	}
	if change.Op != sqlite3.AUTH_DELETE {
		r.after = read(change.New)
	}
	tx.writing.rows = append(tx.writing.rows, r)
}

// A shape is a table's columns, and the statements that reach one of its rows.
type shape struct {
	inKey                        []bool
	get, insert, replace, remove string
}

func (tx *Tx) shapeOf(table string) *shape {
	if s := tx.shapes[table]; s != nil {
		return s
	}
	s := new(shape)
	var name string
	var inKey bool
	var key []string
	tx.each("SELECT name, pk > 0 FROM pragma_table_info(?) ORDER BY cid", []any{table}, []any{&name, &inKey}, func() {
		s.inKey = append(s.inKey, inKey)
		if inKey {
			key = append(key, fmt.Sprintf("%q = ?", name))
		}
	})
	if tx.err == nil && key == nil {
		tx.err = disk.UnknownFormat(fmt.Sprintf("the journal's table %q", table))
	}
	if tx.err != nil {
		return s
	}
	one := fmt.Sprintf(" FROM %q WHERE %s", table, strings.Join(key, " AND "))
	into := fmt.Sprintf(" INTO %q VALUES (?%s)", table, strings.Repeat(", ?", len(s.inKey)-1))
	s.get = "SELECT *" + one
	s.remove = "DELETE" + one
	s.insert = "INSERT" + into
	s.replace = "REPLACE" + into
	tx.shapes[table] = s
	return s
}

// shapeFor fails the transaction, and returns nil, if a row has other columns than its table.
func (tx *Tx) shapeFor(r rowChange) *shape {
	s := tx.shapeOf(r.table)
	if tx.err == nil && len(r.cells()) != len(s.inKey) {
		tx.err = disk.UnknownFormat(fmt.Sprintf("a row of the journal's table %q", r.table))
	}
	if tx.err != nil {
		return nil
	}
	return s
}

func (r rowChange) cells() []cell {
	if len(r.after) > 0 {
		return r.after
	}
	return r.before
}

func (r rowChange) reversed() rowChange {
	return rowChange{table: r.table, before: r.after, after: r.before}
}

func (s *shape) keyOf(cells []cell) (key []any) {
	for i, c := range cells {
		if s.inKey[i] {
			key = append(key, c)
		}
	}
	return key
}

func asArguments(cells []cell) []any {
	args := make([]any, len(cells))
	for i, c := range cells {
		args[i] = c
	}
	return args
}

// brief leaves out the cells that whoever has the row does not need.
func (tx *Tx) brief(r rowChange) rowChange {
	if len(r.before) == 0 {
		return r
	}
	s := tx.shapeFor(r)
	if s == nil {
		return r
	}
	cells := make([]cell, len(r.before))
	for i, c := range r.cells() {
		switch changed := !c.equals(r.before[i]); {
		case changed && s.inKey[i]:
			tx.err = fmt.Errorf("the key of a row of %q must not change", r.table)
		case changed, s.inKey[i]:
			cells[i] = c
		}
	}
	if len(r.after) == 0 {
		return rowChange{table: r.table, before: cells}
	}
	return rowChange{table: r.table, before: []cell{nil}, after: cells}
}

// blank returns the cells of a row, and the columns by which a query fills them.
func (s *shape) blank() (cells []cell, columns []any) {
	cells = make([]cell, len(s.inKey))
	for i := range cells {
		columns = append(columns, &cells[i])
	}
	return cells, columns
}

// present returns the row that has a change's key, or nil.
func (tx *Tx) present(s *shape, r rowChange) []cell {
	if r.table == "entries" {
		tx.recall(numberIn(r.cells()[0]))
	}
	cells, columns := s.blank()
	if !tx.get(s.get, s.keyOf(r.cells()), columns...) {
		return nil
	}
	return cells
}

// apply makes a change, whole or brief. It fails with [ErrDiverged] if the row is there or missing against its expectation.
func (tx *Tx) apply(r rowChange) {
	s := tx.shapeFor(r)
	if s == nil {
		return
	}
	if len(r.before) == 0 {
		tx.run(s.insert, asArguments(r.after)...)
		if errors.Is(tx.err, sqlite3.CONSTRAINT) {
			tx.err = ErrDiverged
		}
		return
	}
	cells := tx.present(s, r)
	if cells == nil && tx.err == nil {
		tx.err = ErrDiverged
	}
	if cells == nil {
		return
	}
	for i, c := range r.after {
		if len(c) > 0 {
			cells[i] = c
		}
	}
	if len(r.after) > 0 {
		r.after = cells
	}
	tx.impose(s, r)
}

// impose makes a whole change, whatever the row is now.
func (tx *Tx) impose(s *shape, r rowChange) {
	if len(r.after) == 0 {
		tx.run(s.remove, s.keyOf(r.before)...)
	} else {
		tx.run(s.replace, asArguments(r.after)...)
	}
}

func appendCells(b []byte, cells []cell) []byte {
	return wire.AppendList(b, cells, func(c cell, b []byte) []byte { return wire.AppendBytes(b, c) })
}

func readCells(r *wire.Reader) []cell {
	return wire.List(r, 1, func(r *wire.Reader) cell { return r.Bytes() })
}

func (r rowChange) append(b []byte) []byte {
	return appendCells(appendCells(wire.AppendBytes(b, r.table), r.before), r.after)
}

func readRowChange(r *wire.Reader) rowChange {
	return rowChange{
		table:  r.Text(),
		before: readCells(r),
		after:  readCells(r),
	}
}
