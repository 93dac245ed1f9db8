package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ncruces/go-sqlite3"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/storage/disk"
)

// CopyDatabase copies a folder's database, as it is at one moment, into an empty folder, with its archive. Gateways go on writing meanwhile.
func CopyDatabase(ctx context.Context, dir, to string) error {
	if err := checkWAL(dir); err != nil {
		return err
	}
	if err := copyFile(connect, filepath.Join(dir, fileName), filepath.Join(to, fileName)); err != nil {
		return err
	}
	// This comes second, so that it has every move that the database knows of.
	from := filepath.Join(dir, Archive)
	if _, err := os.Stat(filepath.Join(from, archiveName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	turn, err := disk.Lock(from)
	for errors.Is(err, disk.ErrLocked) && idle.For(ctx, lockPoll) == nil {
		turn, err = disk.Lock(from)
	}
	if err != nil {
		return err
	}
	defer turn.Close()
	if err := disk.MkdirAll(filepath.Join(to, Archive)); err != nil {
		return err
	}
	return copyFile(connectArchive, filepath.Join(from, archiveName), filepath.Join(to, Archive, archiveName))
}

func copyFile(connect func(string) (*Tx, error), path, target string) error {
	if err := os.WriteFile(target, nil, 0o600); err != nil {
		return err
	}
	tx, err := connect(path)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	// Its own checkpoint at the end would not be counted.
	if _, err := tx.conn.Config(sqlite3.DBCONFIG_NO_CKPT_ON_CLOSE, true); err != nil {
		return errors.Join(err, tx.close())
	}
	return errors.Join(tx.conn.Backup("main", target), tx.close())
}

// CheckDatabase reads every page and index of the database and the archive in a folder that no gateway is using.
func CheckDatabase(dir string) (err error) {
	path := filepath.Join(dir, fileName)
	tx, err := connect(path)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	tx.archive = &archive{dir: filepath.Join(dir, Archive)}
	defer func() { err = errors.Join(err, tx.archive.close(), tx.close()) }()
	tx.checkPages()
	if tx.get("SELECT 1 FROM sqlite_schema WHERE name = 'own'", nil) && tx.archived().moves > 0 {
		tx.inArchive((*Tx).checkPages)
	}
	if tx.err != nil {
		return fmt.Errorf("%s: %w", path, tx.err)
	}
	return nil
}

func (tx *Tx) checkPages() {
	var verdict string
	if tx.get("PRAGMA integrity_check(1)", nil, &verdict) && verdict != "ok" {
		tx.err = errors.Join(tx.err, fmt.Errorf("it is damaged: %s", verdict))
	}
}
