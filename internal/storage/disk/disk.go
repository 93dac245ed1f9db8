// Package disk holds the few file operations that must survive a power cut.
package disk

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"korvane.example/korvane/internal/storage/vfs"
)

// ErrLocked means that somebody else is using a directory.
var ErrLocked = errors.New("in use by another process")

// WriteFile replaces the file at path with data, readable by its owner alone.
// After a crash the file is either wholly old or wholly new, and once
// WriteFile has returned it is new. Writers of one path must take turns.
func WriteFile(path string, data []byte) error { return WriteParts(path, [][]byte{data}) }

// WriteParts is WriteFile for data that is too large to be joined.
func WriteParts(path string, parts [][]byte) error {
	p, err := Prepare(path, parts...)
	if err != nil {
		return err
	}
	return p.Install()
}

// replaceWith writes data to an empty file, and gives that file the path as its name. If it cannot, it removes the file.
func replaceWith(f vfs.File, path string, data []byte) error {
	p, err := prepareIn(f, path, data)
	if err != nil {
		return err
	}
	return p.Install()
}

// WriteFileIn is WriteFile for a folder that is open, and may no longer be at its path.
func WriteFileIn(folder vfs.Root, name string, data []byte) error {
	temporary := name + ".tmp"
	f, err := folder.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err = writeAndClose(f, data); err == nil {
		err = folder.Rename(temporary, name)
	}
	if err != nil {
		return errors.Join(err, folder.Remove(temporary))
	}
	return SyncRoot(folder)
}

func writeAndClose(f vfs.File, data ...[]byte) error {
	size := 0
	for _, part := range data[1:] {
		size += len(part)
	}
	w := bufio.NewWriterSize(f, min(size+4096, PaceSize)) // A long first part goes past the buffer.
	for _, part := range data {
		_, _ = w.Write(part) // Flush reports any error.
	}
	err := w.Flush()
	if err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// SyncRoot is SyncDir for a folder that is open.
func SyncRoot(folder vfs.Root) error {
	f, err := folder.OpenFile(".", os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// SyncDir makes durable the creation, renaming and removal of dir's entries.
func SyncDir(dir string) error {
	f, err := vfs.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// MkdirAll durably creates dir and any missing parents, for the owner alone.
func MkdirAll(dir string) error {
	dir = filepath.Clean(dir)
	parent := filepath.Dir(dir)
	err := vfs.Mkdir(dir, 0o700)
	if errors.Is(err, fs.ErrNotExist) && parent != dir {
		if err := MkdirAll(parent); err != nil {
			return err
		}
		err = vfs.Mkdir(dir, 0o700)
	}
	if info, statErr := vfs.Stat(dir); statErr != nil || !info.IsDir() {
		return errors.Join(err, statErr)
	}
	// An earlier run may have made the directory and died before this sync.
	if unsynced := SyncDir(parent); err == nil || !errors.Is(unsynced, fs.ErrPermission) {
		return unsynced
	}
	return nil // Somebody else has made it, in a folder that this user may not read.
}

// Lock locks dir until the result is closed or the process ends. It fails at
// once with ErrLocked if dir is already claimed, even by this process.
func Lock(dir string) (io.Closer, error) {
	// Locking the directory itself leaves no file to delete by mistake.
	f, err := vfs.Open(dir)
	if err != nil {
		return nil, err
	}
	lock, err := vfs.Lock(f)
	if err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(fmt.Errorf("lock %s: %w", dir, err), f.Close())
	}
	return lock, nil
}
