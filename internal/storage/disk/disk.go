// Package disk holds the few file operations that must survive a power cut.
package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ErrLocked means that somebody else is using a directory.
var ErrLocked = errors.New("in use by another process")

// WriteFile replaces the file at path with data, readable by its owner alone.
// After a crash the file is either wholly old or wholly new, and once
// WriteFile has returned it is new. Writers of one path must take turns.
func WriteFile(path string, data []byte) error {
	// A fixed name means that crashes leave at most one stray file.
	f, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return replaceWith(f, path, data)
}

// replaceWith writes data to an empty file, and gives that file the path as its name. If it cannot, it removes the file.
func replaceWith(f *os.File, path string, data []byte) (err error) {
	temporary := f.Name()
	if err = writeAndClose(f, data); err == nil {
		err = os.Rename(temporary, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary))
	}
	return SyncDir(filepath.Dir(path))
}

// WriteFileIn is WriteFile for a folder that is open, and may no longer be at its path.
func WriteFileIn(folder *os.Root, name string, data []byte) error {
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

func writeAndClose(f *os.File, data []byte) error {
	_, err := f.Write(data)
	if err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// SyncRoot is SyncDir for a folder that is open.
func SyncRoot(folder *os.Root) error {
	f, err := folder.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// SyncDir makes durable the creation, renaming and removal of dir's entries.
func SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// MkdirAll durably creates dir and any missing parents, for the owner alone.
func MkdirAll(dir string) error {
	dir = filepath.Clean(dir)
	parent := filepath.Dir(dir)
	err := os.Mkdir(dir, 0o700)
	if errors.Is(err, fs.ErrNotExist) && parent != dir {
		if err := MkdirAll(parent); err != nil {
			return err
		}
		err = os.Mkdir(dir, 0o700)
	}
	if info, statErr := os.Stat(dir); statErr != nil || !info.IsDir() {
		return errors.Join(err, statErr)
	}
	// An earlier run may have made the directory and died before this sync.
	return SyncDir(parent)
}

// Lock locks dir until the result is closed or the process ends. It fails at
// once with ErrLocked if dir is already claimed, even by this process.
func Lock(dir string) (io.Closer, error) {
	// Locking the directory itself leaves no file to delete by mistake.
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(fmt.Errorf("lock %s: %w", dir, err), f.Close())
	}
	return lock{dir: f}, nil
}

type lock struct{ dir *os.File }

// Close unlocks explicitly, because a child process that is just starting may
// still share the descriptor.
func (l lock) Close() error {
	return errors.Join(unix.Flock(int(l.dir.Fd()), unix.LOCK_UN), l.dir.Close())
}
