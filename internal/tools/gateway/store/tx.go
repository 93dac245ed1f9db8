package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// A process that finds the database locked looks again so often, for so long.
const lockPoll, lockWait = 100 * time.Microsecond, 10 * time.Second

// A Tx reads or changes the store. After an error it does nothing, and [View] or [Update] returns that error.
type Tx struct {
	conn       *sqlite3.Conn
	statements map[string]*sqlite3.Stmt
	finder     *finder
	archive    *archive
	shapes     map[string]*shape
	transaction
}

// A transaction is what a connection forgets when one ends.
type transaction struct {
	err error
	// added has the keys of the entries that it has added. It is nil until the finder has followed it, as far as known.
	added map[string]uint64
	known uint64
	// The calls that share a commit read and write these once.
	dailySums *Sums
	used      map[string]Sums
	reach     *reach
	displaced *uint64

	// These say where the folder stood before its writes.
	follows       string
	entriesBefore uint64
	// writing takes the rows that change, unless it is nil. Their cells are cut from a common buffer.
	writes     []*write
	writing    *write
	cells      []byte
	uncaptured error
	draft      *draft
}

func (s *Store) connect(path string) (*Tx, error) {
	tx, err := connect(path)
	if err == nil {
		tx.finder = s.finder
		tx.archive = s.archive
	}
	return tx, err
}

func connect(path string) (*Tx, error) {
	return connectBy(path, func(conn *sqlite3.Conn) error {
		return errors.Join(conn.Exec("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -32768"), keepWAL(conn))
	})
}

// connectArchive keeps the archive in one file, which needs no shared memory.
func connectArchive(path string) (*Tx, error) {
	return connectBy(path, func(conn *sqlite3.Conn) error { return conn.Exec("PRAGMA synchronous = EXTRA") })
}

func connectBy(path string, setUp func(*sqlite3.Conn) error) (*Tx, error) {
	conn, err := sqlite3.OpenFlags(path, sqlite3.OPEN_READWRITE)
	if err != nil {
		return nil, err
	}
	var since time.Time
	err = conn.BusyHandler(func(_ context.Context, tries int) bool {
		if tries == 0 {
			since = time.Now()
		}
		time.Sleep(lockPoll)
		return time.Since(since) < lockWait
	})
	if err == nil {
		err = setUp(conn)
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return &Tx{conn: conn, statements: map[string]*sqlite3.Stmt{}, shapes: map[string]*shape{}}, nil
}

func (tx *Tx) close() (err error) {
	for _, statement := range tx.statements {
		err = errors.Join(err, statement.Close())
	}
	return errors.Join(err, tx.conn.Close())
}

// begin comes before a transaction's writes.
func (tx *Tx) begin() {
	tx.follows = tx.lastLine()
	tx.entriesBefore = tx.LastNumber()
}

// end commits, or rolls back after an error, and leaves the connection ready for another transaction.
func (tx *Tx) end() error {
	tx.run("COMMIT")
	err := tx.err
	tx.transaction = transaction{}
	if !tx.conn.GetAutocommit() {
		err = errors.Join(err, tx.conn.Exec("ROLLBACK"))
	}
	return err
}

func (tx *Tx) run(query string, args ...any) {
	if w := tx.writing; w != nil && w.kind == setting {
		w.steps = append(w.steps, tx.stepOf(query, args))
	}
	tx.each(query, args, nil, func() {})
}

func (tx *Tx) setPragma(name string, value uint64) {
	if tx.err == nil {
		tx.err = tx.conn.Exec(fmt.Sprintf("PRAGMA %s = %d", name, value))
	}
}

// get reads a row, and reports whether there was one.
func (tx *Tx) get(query string, args []any, columns ...any) (found bool) {
	tx.each(query, args, columns, func() { found = true })
	return found
}

// each reads every row into the columns, and calls a function after each.
func (tx *Tx) each(query string, args, columns []any, row func()) {
	if tx.err != nil {
		return
	}
	statement := tx.statements[query]
	if statement == nil {
		statement, _, tx.err = tx.conn.Prepare(query)
		if tx.err != nil {
			return
		}
		tx.statements[query] = statement
	}
	for i, arg := range args {
		tx.err = bind(statement, i+1, arg)
		if tx.err != nil {
			return
		}
	}
	for statement.Step() {
		for i, column := range columns {
			scan(statement, i, column)
		}
		row()
	}
	tx.err = errors.Join(tx.err, statement.Reset())
}

func bind(s *sqlite3.Stmt, i int, arg any) error {
	switch arg := arg.(type) {
	case string:
		return s.BindText(i, arg)
	case uint64:
		return s.BindInt64(i, int64(arg))
	case bool:
		return s.BindBool(i, arg)
	case time.Time:
		return s.BindInt64(i, arg.UnixMilli())
	case cell:
		return arg.bind(s, i)
	case []byte:
		if arg == nil {
			return s.BindNull(i)
		}
		return s.BindBlob(i, arg)
	}
	panic(fmt.Sprintf("a %T cannot be stored", arg))
}

func scan(s *sqlite3.Stmt, i int, into any) {
	switch into := into.(type) {
	case *string:
		*into = s.ColumnText(i)
	case *uint64:
		*into = uint64(s.ColumnInt64(i))
	case *bool:
		*into = s.ColumnBool(i)
	case *time.Time:
		*into = time.UnixMilli(s.ColumnInt64(i))
	case *cell:
		*into = appendCell(nil, column{statement: s, index: i})
	case *[]byte:
		*into = s.ColumnBlob(i, nil)
	default:
		panic(fmt.Sprintf("a %T cannot be read", into))
	}
}
