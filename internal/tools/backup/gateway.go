package backup

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/tools/gateway/store"
)

// Gateway makes a new folder with a copy of a gateway's, which may be running. The folder gets its name only once the copy has passed its check.
func Gateway(ctx context.Context, dir, to string) error {
	dir, err := filepath.Abs(dir)
	if err := errors.Join(err, outside(to, dir)); err != nil {
		return err
	}
	return disk.WriteFolder(to, func(staging string) error {
		if err := store.CopyDatabase(ctx, dir, staging); err != nil {
			return err
		}
		// These come second, so that they cover every result in the database.
		if err := copyTree(ctx, filepath.Join(dir, store.Counterfoils), filepath.Join(staging, store.Counterfoils)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return store.CheckDatabase(staging)
	})
}
