package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ncruces/go-sqlite3"

	"korvane.example/korvane/internal/storage/disk"
)

// SQLite applies whatever write-ahead log lies beside a database. If a backup is copied over a crashed gateway's folder and the crash's
// log stays, that damages the backup. Two things prevent it. A closed folder keeps an empty log, which a whole copy puts in the other's place.
// And the database counts the times that it has been opened, as does a file beside it, so that an older one can be told.

const (
	openingsFile = "openings"
	// openingsOffset is that of SQLite's application id, which holds the count.
	openingsOffset = 68
	// walLimit is the size to which a log is cut back. Without a limit, SQLite would not empty the log that it keeps.
	walLimit = 64 << 20
)

func keepWAL(conn *sqlite3.Conn) error {
	_, err := conn.FileControl("main", sqlite3.FCNTL_PERSIST_WAL, true)
	return errors.Join(err, conn.Exec(fmt.Sprint("PRAGMA journal_size_limit = ", walLimit)))
}

// countAt reads four bytes of a file. One that is missing or shorter has the count 0.
func countAt(path string, offset int64) (uint32, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	var count [4]byte
	if _, err := file.ReadAt(count[:], offset); errors.Is(err, io.EOF) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint32(count[:]), nil
}

// checkWAL comes before SQLite is shown the folder.
func checkWAL(dir string) error {
	path := filepath.Join(dir, fileName)
	seen, unseen := countAt(filepath.Join(dir, openingsFile), 0)
	has, unread := countAt(path, openingsOffset)
	if err := errors.Join(unseen, unread); err != nil || has >= seen {
		return err
	}
	if info, err := os.Stat(path + "-wal"); err == nil && info.Size() > 0 {
		return fmt.Errorf("an older copy has been put in this folder, and a later one's %s-wal would damage it: restore the copy into an empty folder, without any file named %s", fileName, openingsFile)
	}
	return os.RemoveAll(filepath.Join(dir, openingsFile))
}

// countOpening raises the count, and notes beside the database what has reached that file itself.
func (s *Store) countOpening() error {
	raise := func(tx *Tx) {
		var count uint64
		tx.get("PRAGMA application_id", nil, &count)
		tx.setPragma("application_id", count+1)
	}
	note := func(tx *Tx) {
		count, err := countAt(filepath.Join(s.finder.dir, fileName), openingsOffset)
		if err == nil {
			err = disk.WriteFile(filepath.Join(s.finder.dir, openingsFile), binary.BigEndian.AppendUint32(nil, count))
		}
		tx.err = errors.Join(tx.err, err)
	}
	return errors.Join(s.commit([]change{{apply: raise}}), s.writer.conn.Exec("PRAGMA wal_checkpoint(PASSIVE)"), s.commit([]change{{apply: note}}))
}
