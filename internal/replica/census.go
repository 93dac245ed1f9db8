package replica

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/internal/storage/vfs"
)

// censusRest is how many times as long as a census took the next is put off, since a large archive may be on slow storage.
const censusRest = 100

// A census has the sizes of the archive folder's files. None ever shrinks, or goes unless it has expired, so a loss shows long before the scrub comes to it.
type census struct {
	folder fs.FileInfo
	sizes  map[string]int64
}

func (all *Followers) watchArchivedFiles(ctx context.Context, cold *coldStorage) error {
	var last census
	for rest := coldStorageWatch; idle.Beat(ctx, rest) == nil; {
		began := time.Now()
		if err := all.takeCensus(cold, &last); err != nil {
			all.Log.Error("cannot note the loss of an archived file, and will try again", "err", err)
		}
		rest = max(coldStorageWatch, min(censusRest*time.Since(began), scrubEvery))
	}
	return nil
}

// takeCensus has every archived day read again if a file has gone or shrunk since the last.
func (all *Followers) takeCensus(cold *coldStorage, last *census) error {
	folder := cold.folder.Load()
	if folder == nil {
		return nil
	}
	cold.counting.Lock()
	defer cold.counting.Unlock()
	sizes, whole := blob.Sizes(cold.dir)
	if !whole || !cold.isAt(folder.identity) {
		return nil // The folder is away, which its watcher sees to.
	}
	for name, size := range last.sizes {
		if sizes[name] < size && !cold.expired[name] && vfs.SameFile(last.folder, folder.identity) {
			all.Log.Error("a file of the archive folder has gone or shrunk", "folder", cold.dir, "file", name)
			if err := errors.Join(cold.reopen(), all.doubtArchivedDays()); err != nil {
				return err
			}
			break
		}
	}
	cold.expired = nil
	*last = census{folder: folder.identity, sizes: sizes}
	return nil
}

// reopen lets go of files that may no longer be in the folder.
func (v *coldStorage) reopen() error {
	v.changing.Lock()
	defer v.changing.Unlock()
	return v.open(blob.OpenReadOnly)
}
