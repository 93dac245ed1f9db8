package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ncruces/go-sqlite3"
)

// CopyDatabase copies a folder's database, as it is at one moment, into an empty folder. Gateways go on writing meanwhile.
func CopyDatabase(dir, to string) error {
	path, target := filepath.Join(dir, fileName), filepath.Join(to, fileName)
	if err := errors.Join(checkWAL(dir), os.WriteFile(target, nil, 0o600)); err != nil {
		return err
	}
	tx, err := connect(path, nil)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	// Its own checkpoint at the end would not be counted.
	if _, err := tx.conn.Config(sqlite3.DBCONFIG_NO_CKPT_ON_CLOSE, true); err != nil {
		return errors.Join(err, tx.close())
	}
	return errors.Join(tx.conn.Backup("main", target), tx.close())
}

// CheckDatabase reads every page and index of the database in a folder that no gateway is using.
func CheckDatabase(dir string) (err error) {
	path := filepath.Join(dir, fileName)
	tx, err := connect(path, nil)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	defer func() { err = errors.Join(err, tx.close()) }()
	check, _, err := tx.conn.Prepare("PRAGMA integrity_check(1)")
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	defer check.Close()
	if !check.Step() || check.ColumnText(0) != "ok" {
		return errors.Join(fmt.Errorf("%s is damaged: %s", path, check.ColumnText(0)), check.Err())
	}
	return nil
}
