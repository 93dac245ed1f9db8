package store

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"korvane.example/korvane/internal/storage/disk"
)

// Counterfoils is the folder, within the store's, that has the evidence for its results. A firm moves it aside to go on with a
// group that has lost a confirmation. The gateway keeps a file in it, by which it can tell.
const Counterfoils = "counterfoils"

const evidenceFile = "kept"

// EvidenceLosses returns how often the counterfoils have been found missing, now included.
func (s *Store) EvidenceLosses(ctx context.Context) (uint64, error) {
	path := filepath.Join(s.finder.dir, Counterfoils, evidenceFile)
	mark := func() error { return errors.Join(disk.MkdirAll(filepath.Dir(path)), disk.WriteFile(path, nil)) }
	var losses uint64
	var missing bool
	fault, err := Update(ctx, s, func(tx *Tx) error {
		if !tx.get("SELECT value FROM settings WHERE name = 'evidence_losses'", nil, &losses) {
			err := mark()
			if err == nil {
				tx.run("INSERT INTO settings VALUES ('evidence_losses', 0)")
			}
			return err
		}
		_, err := os.Stat(path)
		missing = errors.Is(err, fs.ErrNotExist)
		if !missing {
			return err
		}
		losses++
		tx.run("UPDATE settings SET value = ? WHERE name = 'evidence_losses'", losses)
		return nil
	})
	if err := errors.Join(err, fault); err != nil {
		return 0, err
	}
	if missing { // The count is on the disk first, so that a crash cannot hide the loss.
		err = mark()
	}
	return losses, err
}
