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
// And the database counts its openings and its checkpoints, as does a file beside it, so that an older one can be told.

const (
	openingsFile = "openings"
	// openingsOffset is that of SQLite's application id, which holds the count.
	openingsOffset = 68
	// walLimit is the size to which a log is cut back. Without a limit, SQLite would not empty the log that it keeps.
	walLimit = 64 << 20
	// A log of checkpointPages gets a checkpoint. If readers keep it from beginning anew, it gets another with each retryPages more.
	checkpointPages, retryPages = 1000, 250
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

// watchWAL takes the place of SQLite's own checkpoints, which would not be counted.
func (s *Store) watchWAL() {
	var before int
	s.writer.conn.WALHook(func(_ *sqlite3.Conn, _ string, pages int) error {
		s.checkpointDue = pages >= checkpointPages && pages/retryPages != before/retryPages
		before = pages
		return nil
	})
}

// checkpoint raises the count and moves the log into the database. If all of it has moved, and so is synced, it notes the count beside that.
func (s *Store) checkpoint() error {
	var count uint64
	unraised := s.commit([]change{{apply: func(tx *Tx) {
		tx.get("PRAGMA application_id", nil, &count)
		count++
		tx.setPragma("application_id", count)
	}}})
	s.checkpointDue = false
	pages, moved, err := s.writer.conn.WALCheckpoint("main", sqlite3.CHECKPOINT_PASSIVE)
	if err := errors.Join(unraised, err); err != nil || moved < pages {
		return err
	}
	return s.commit([]change{{apply: func(tx *Tx) {
		tx.err = errors.Join(tx.err, disk.WriteFile(filepath.Join(s.finder.dir, openingsFile), binary.BigEndian.AppendUint32(nil, uint32(count))))
	}}})
}
