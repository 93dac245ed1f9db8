package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// This file is for what a command writes at a path that its user names. All of it is on the disk when the function
// returns, and a run that fails, or a power cut, leaves what was there before.

const (
	// syncsAtOnce lets a file system put many files' syncs into one commit of its journal.
	syncsAtOnce = 128
	// stagingPrefix begins the name of a file or a folder that is not whole yet.
	stagingPrefix = ".partial-"
	// replacingFolder holds whole files that have yet to be moved into the folder around it.
	replacingFolder = ".replacing"
)

// syncPath syncs a file or a folder. Tests watch it.
var syncPath = SyncDir

// WriteOutput is WriteFile for a path that may be anything. It writes through a symbolic link, and refuses what is no regular file.
func WriteOutput(path string, data []byte) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return writeBeside(path, data)
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file, and is left as it is", path)
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	return writeBeside(target, data)
}

// ReplaceOutput is WriteOutput that replaces only an empty file, or one of the same kind, which read can read.
func ReplaceOutput[T any](path string, data []byte, kind string, read func(path string) (T, error)) error {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		if _, err := read(path); err != nil {
			return fmt.Errorf("%s is there already, and is no %s: move it aside, or name another file", path, kind)
		}
	}
	return WriteOutput(path, data)
}

// WriteNew is WriteOutput for a file that must replace none, however many make it at once. It needs a file system with hard links.
func WriteNew(path string, data []byte) error {
	f, err := CreateBeside(path)
	if err != nil {
		return err
	}
	err = writeAndClose(f, data)
	if err == nil {
		err = os.Link(f.Name(), path)
	}
	if err := errors.Join(err, os.Remove(f.Name())); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// writeBeside is WriteFile by way of a new file.
func writeBeside(path string, data []byte) error {
	f, err := CreateBeside(path)
	if err != nil {
		return err
	}
	return replaceWith(f, path, data)
}

// CreateBeside makes a new file that can be renamed to the path. In a user's folder a fixed name may be that of another file, or of somebody's link.
func CreateBeside(path string) (*os.File, error) {
	return os.CreateTemp(filepath.Dir(path), stagingPrefix)
}

// WriteFolder makes a new folder, whole or not at all, of what fill writes in a staging folder.
func WriteFolder(dir string, fill func(staging string) error) error {
	dir = filepath.Clean(dir)
	if err := requireAbsent(dir); err != nil {
		return err
	}
	return stage(filepath.Dir(dir), fill, func(staging string) error { return os.Rename(staging, dir) })
}

// AddFiles adds to a folder the files with these names, which fill writes in a staging folder. It replaces none.
func AddFiles(dir string, names []string, fill func(staging string) error) error {
	allAbsent := func() error {
		for _, name := range names {
			if err := requireAbsent(filepath.Join(dir, name)); err != nil {
				return err
			}
		}
		return nil
	}
	if err := errors.Join(MkdirAll(dir), FinishReplacing(dir), allAbsent()); err != nil {
		return err
	}
	return stage(dir, fill, func(staging string) error {
		if err := allAbsent(); err != nil {
			return err
		}
		return moveFiles(staging, dir)
	})
}

// ReplaceFiles puts into a folder all the files that fill writes in a staging folder, or none. Other files stay.
// Whoever reads the folder must call FinishReplacing first.
func ReplaceFiles(dir string, fill func(staging string) error) error {
	if err := errors.Join(MkdirAll(dir), FinishReplacing(dir)); err != nil {
		return err
	}
	if err := stage(dir, fill, func(staging string) error { return os.Rename(staging, filepath.Join(dir, replacingFolder)) }); err != nil {
		return err
	}
	return FinishReplacing(dir)
}

// FinishReplacing completes a ReplaceFiles that was stopped while it moved its files. Otherwise it writes nothing.
func FinishReplacing(dir string) error {
	pending := filepath.Join(dir, replacingFolder)
	info, err := os.Lstat(pending)
	if err != nil {
		return nil // If the folder itself is amiss, its reader will say so.
	}
	// The folder may come from somebody else, whose link could name any of the reader's own.
	if !info.IsDir() {
		return fmt.Errorf("%s is not a folder, so no command has left it: remove it", pending)
	}
	// The process that was stopped may not have synced the name on which all the moves depend.
	if err := syncPath(dir); err != nil {
		return err
	}
	if err := moveFiles(pending, dir); err != nil {
		return err
	}
	if err := syncPath(dir); err != nil {
		return err
	}
	return os.Remove(pending)
}

func requireAbsent(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s is there already, and is not replaced: remove it, or name another folder", path)
	}
	return nil
}

// stage has fill write in a new folder within parent, syncs all that, and then has publish give it its names there.
func stage(parent string, fill, publish func(staging string) error) (err error) {
	staging, err := os.MkdirTemp(parent, stagingPrefix)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(staging)) }()
	if err := fill(staging); err != nil {
		return err
	}
	if err := syncTree(staging); err != nil {
		return err
	}
	if err := publish(staging); err != nil {
		return err
	}
	return syncPath(parent)
}

func syncTree(root string) error {
	var syncs errgroup.Group
	syncs.SetLimit(syncsAtOnce)
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err == nil {
			syncs.Go(func() error { return syncPath(path) })
		}
		return err
	})
	return errors.Join(err, syncs.Wait())
}

func moveFiles(from, to string) error {
	entries, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := os.Rename(filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())); err != nil {
			return err
		}
	}
	return nil
}

// WriteForAll is WriteOutput for a file that anybody may read.
func WriteForAll(path string, data []byte) error {
	if err := WriteOutput(path, data); err != nil {
		return err
	}
	return os.Chmod(path, 0o644)
}
