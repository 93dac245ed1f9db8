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

// EvidenceLosses returns how often the counterfoils have been found missing.
func (tx *Tx) EvidenceLosses() (losses uint64) {
	tx.get("SELECT value + (SELECT count(*) FROM losses) FROM settings WHERE name = 'evidence_losses'", nil, &losses)
	return losses
}

// CheckEvidence counts a loss if they are missing now.
func (s *Store) CheckEvidence(ctx context.Context) error {
	path := filepath.Join(s.finder.dir, Counterfoils, evidenceFile)
	mark := func() error { return errors.Join(disk.MkdirAll(filepath.Dir(path)), disk.WriteFile(path, nil)) }
	var missing bool
	fault, err := Update(ctx, s, func(tx *Tx) error {
		if !tx.get("SELECT 1 FROM settings WHERE name = 'evidence_losses'", nil) {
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
		tx.run("INSERT INTO losses VALUES (randomblob(16))") // Each copy's losses count, in whatever order they are sealed.
		return nil
	})
	if err := errors.Join(err, fault); err != nil {
		return err
	}
	if missing { // The count is on the disk first, so that a crash cannot hide the loss.
		err = mark()
	}
	return err
}
