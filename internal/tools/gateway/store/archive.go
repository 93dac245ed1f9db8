package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"korvane.example/korvane/internal/storage/disk"
)

// Old entries, lines of the log and names of changes move to a second database. It has a copy of every row up to a number, and a row
// that is in both counts as the folder has it. Each copy of the folder archives by itself, so the journal has none of this.
//
// What needs a row of an archive that is missing, or is older than the folder, fails. So an old reference is never taken for new.

const (
	// Archive is the folder, within the store's, that has the archive. It may be a link to another disk.
	Archive     = "archive"
	archiveName = "archive.db"
)

const archiveSchema = `
CREATE TABLE IF NOT EXISTS entries (` + entryColumns + `);
CREATE TABLE IF NOT EXISTS log (` + logColumns + `);
CREATE TABLE IF NOT EXISTS changes (` + changeColumns + `) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS own (name TEXT PRIMARY KEY, value NOT NULL);`

// A reach is what a folder or its archive knows of the moves between them.
type reach struct {
	id string
	// moves counts them. The others are the numbers up to which the archive has every row.
	moves, entries, lines, changes uint64
}

func (tx *Tx) archived() reach {
	if tx.reach == nil {
		r := new(reach)
		var text string
		if tx.get("SELECT value FROM own WHERE name = 'archived'", nil, &text) {
			_, tx.err = fmt.Sscan(text, &r.id, &r.moves, &r.entries, &r.lines, &r.changes)
		}
		tx.reach = r
	}
	return *tx.reach
}

func (tx *Tx) setArchived(r reach) {
	tx.run("REPLACE INTO own VALUES ('archived', ?)", fmt.Sprintln(r.id, r.moves, r.entries, r.lines, r.changes))
	tx.reach = &r
}

// An archive has one connection, which is made when it is first needed, and anew after an error.
type archive struct {
	dir string
	mu  sync.Mutex
	tx  *Tx
}

func (a *archive) close() (err error) {
	if a.tx != nil {
		err = a.tx.close()
	}
	a.tx = nil
	return err
}

// use runs a transaction, if the archive has all the moves that a folder knows of.
func (a *archive) use(needed reach, begin string, act func(*Tx)) (err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	path := filepath.Join(a.dir, archiveName)
	if a.tx == nil {
		a.tx, err = connectArchive(path)
	}
	if err == nil {
		a.tx.run(begin)
		if has := a.tx.archived(); a.tx.err == nil && needed.moves > 0 && (has.id != needed.id || has.moves < needed.moves) {
			a.tx.err = errors.New("it is another folder's, or older than this one")
		}
		act(a.tx)
		err = a.tx.end()
	}
	if err != nil {
		return errors.Join(fmt.Errorf("the archive %s: %w", path, err), a.close())
	}
	return nil
}

// inArchive reads the archive as part of a transaction.
func (tx *Tx) inArchive(read func(*Tx)) {
	if needed := tx.archived(); tx.err == nil {
		tx.err = tx.archive.use(needed, "BEGIN", read)
	}
}

// entryRow reads one entry from wherever it is, and reports whether there is one.
func (tx *Tx) entryRow(query string, number uint64, columns ...any) (found bool) {
	found = tx.get(query, []any{number}, columns...)
	if !found && number != 0 && number <= tx.archived().entries {
		tx.inArchive(func(old *Tx) {
			found = old.get(query, []any{number}, columns...)
			if !found && old.err == nil {
				old.err = fmt.Errorf("it lacks entry %d", number)
			}
		})
	}
	return found && tx.err == nil
}

// recall brings an entry back from the archive, which comes before any change to it.
func (tx *Tx) recall(number uint64) {
	if number > tx.archived().entries {
		return
	}
	s := tx.shapeOf("entries")
	cells, columns := s.blank()
	if tx.entryRow(s.get, number, columns...) {
		writing := tx.writing
		tx.writing = nil
		tx.run(s.replace, asArguments(cells)...)
		tx.writing = writing
	}
}

// create is for a folder that has moved nothing yet.
func (a *archive) create() error {
	if err := disk.MkdirAll(a.dir); err != nil {
		return err
	}
	path := filepath.Join(a.dir, archiveName)
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Close(), disk.SyncDir(a.dir)); err != nil {
		return err
	}
	tx, err := connectArchive(path)
	if err != nil {
		return err
	}
	return errors.Join(tx.conn.Exec(archiveSchema), tx.close())
}

// nextMove returns what the archive knows once it has a move. Its count never goes back, though the folder's may.
func nextMove(archive, folder reach) reach {
	if archive.id == "" {
		archive.id = rand.Text()
	}
	folder.id = archive.id
	folder.moves = archive.moves + 1
	return folder
}

// CheckArchive says why the archive cannot be read, if the folder has one.
func (s *Store) CheckArchive(ctx context.Context) error {
	_, err := View(ctx, s, func(tx *Tx) bool {
		if tx.archived().moves > 0 {
			tx.inArchive(func(*Tx) {})
		}
		return true
	})
	return err
}
