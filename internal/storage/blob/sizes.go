package blob

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"path/filepath"

	"korvane.example/korvane/internal/storage/vfs"
)

// Sizes returns those of the files that hold a store's blobs, by name. It reports whether it could look at all that are there.
func Sizes(dir string) (sizes map[string]int64, whole bool) {
	sizes = map[string]int64{}
	for _, folder := range []string{"segments", "large"} {
		entries, err := vfs.ReadDir(filepath.Join(dir, folder))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, false
		}
		for _, e := range entries {
			if filepath.Ext(e.Name()) != ".seg" && len(e.Name()) != 2*sha256.Size {
				continue
			}
			name := filepath.Join(folder, e.Name())
			info, err := vfs.Stat(filepath.Join(dir, name))
			if err != nil {
				return nil, false
			}
			sizes[name] = info.Size()
		}
	}
	return sizes, true
}
