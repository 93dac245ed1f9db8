package simdisk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"korvane.example/korvane/internal/storage/vfs"
)

// A view is a disk that is mounted, and takes whole paths, or a folder that is open, and takes paths within it.
type view struct {
	disk   *Disk
	top    *inode
	name   string
	prefix string // of every path that it is given, with a slash if there is one
}

func failure(op, path string, err error) error {
	if err == nil || err == io.EOF {
		return err
	}
	return &fs.PathError{Op: op, Path: path, Err: err}
}

func (v *view) whole(path string) string {
	if v.prefix == "" {
		return filepath.Join(v.name, path)
	}
	return path
}

// find returns the name that a path ends in, with its folder and what has it, if anything.
func (v *view) find(path string) (edit, error) {
	within, ok := strings.CutPrefix(filepath.Clean(path)+"/", v.prefix)
	if !ok {
		return edit{}, syscall.EXDEV
	}
	at := edit{to: v.top}
	for name := range strings.SplitSeq(within, "/") {
		switch {
		case name == "" || name == ".":
		case at.to == nil:
			return edit{}, syscall.ENOENT
		case !at.to.isFolder():
			return edit{}, syscall.ENOTDIR
		default:
			at = edit{folder: at.to, name: name, to: at.to.names[name]}
		}
	}
	return at, nil
}

func (v *view) existing(path string) (edit, error) {
	at, err := v.find(path)
	if err == nil && at.to == nil {
		err = syscall.ENOENT
	}
	return at, err
}

// with calls a function, under the lock, with what is at a path.
func (v *view) with(op, path string, do func(*inode) error) error {
	return v.disk.look(op, v.whole(path), func() error {
		at, err := v.existing(path)
		if err != nil {
			return err
		}
		return do(at.to)
	})
}

// create gives an inode a name that must be free.
func (v *view) create(path string, n *inode) error {
	return v.disk.perform(Call{Op: Create, Path: v.whole(path)}, func() error {
		at, err := v.find(path)
		switch {
		case err != nil:
			return err
		case at.to != nil:
			return syscall.EEXIST
		case at.folder != v.disk.root && at.folder.links == 0:
			return syscall.ENOENT
		case v.disk.isFull():
			return syscall.ENOSPC
		}
		v.disk.change(edit{folder: at.folder, name: at.name, to: n})
		return nil
	})
}

func (v *view) OpenFile(path string, flag int, _ fs.FileMode) (vfs.File, error) {
	f := &file{disk: v.disk, name: v.whole(path), flag: flag}
	err := v.with("open", path, func(n *inode) error {
		f.inode = n
		switch {
		case flag&os.O_EXCL != 0:
			return syscall.EEXIST
		case n.isFolder() && f.writable():
			return syscall.EISDIR
		}
		return nil
	})
	switch {
	case errors.Is(err, fs.ErrNotExist) && flag&os.O_CREATE != 0:
		f.inode = newFile()
		err = v.create(path, f.inode)
		if errors.Is(err, fs.ErrExist) {
			return v.OpenFile(path, flag, 0) // Another has just made it.
		}
	case err == nil && flag&os.O_TRUNC != 0:
		err = f.Truncate(0)
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (v *view) CreateTemp(dir, pattern string) (vfs.File, error) {
	v.disk.mu.Lock()
	name := fmt.Sprint(pattern, v.disk.random.Uint64())
	v.disk.mu.Unlock()
	return v.OpenFile(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0)
}

func (v *view) OpenRoot(path string) (vfs.Root, error) {
	root := &view{disk: v.disk, name: path}
	err := v.with("open", path, func(n *inode) error {
		root.top = n
		if !n.isFolder() {
			return syscall.ENOTDIR
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return root, nil
}

func (v *view) Name() string { return v.name }
func (v *view) Close() error { return nil }

func (v *view) ReadFile(path string) (data []byte, _ error) {
	err := v.with("read", path, func(n *inode) error {
		if n.isFolder() {
			return syscall.EISDIR
		}
		data = make([]byte, n.seen.size)
		count, err := n.seen.read(data, 0)
		data = data[:count]
		return err
	})
	return data, err
}

func (v *view) ReadDir(path string) (entries []fs.DirEntry, _ error) {
	err := v.with("readdir", path, func(n *inode) error {
		if !n.isFolder() {
			return syscall.ENOTDIR
		}
		for _, name := range n.sortedNames() {
			entries = append(entries, fs.FileInfoToDirEntry(n.names[name].describe(name)))
		}
		return nil
	})
	return entries, err
}

func (v *view) Stat(path string) (info fs.FileInfo, _ error) {
	err := v.with("stat", path, func(n *inode) error {
		info = n.describe(path)
		return nil
	})
	return info, err
}

func (v *view) Lstat(path string) (fs.FileInfo, error) { return v.Stat(path) }

func (v *view) Chtimes(path string, _, modified time.Time) error {
	return v.with("chtimes", path, func(n *inode) error {
		if !modified.IsZero() {
			n.modified = modified
		}
		return nil
	})
}

func (v *view) Space(path string) (free, size uint64, _ error) {
	err := v.with("statfs", path, func(*inode) error {
		free = uint64(max(0, v.disk.size-v.disk.used))
		size = uint64(v.disk.size)
		return nil
	})
	return free, size, err
}

func (v *view) Mkdir(path string, _ fs.FileMode) error { return v.create(path, newFolder()) }

func (v *view) MkdirAll(path string, perm fs.FileMode) error {
	err := v.Mkdir(path, perm)
	if errors.Is(err, fs.ErrNotExist) {
		if err = v.MkdirAll(filepath.Dir(path), perm); err == nil {
			err = v.Mkdir(path, perm)
		}
	}
	if info, missing := v.Stat(path); missing == nil && info.IsDir() {
		return nil
	}
	return err
}

func (v *view) Link(from, to string) error {
	var target *inode
	err := v.with("link", from, func(n *inode) error {
		target = n
		if n.isFolder() {
			return syscall.EPERM
		}
		return nil
	})
	if err != nil {
		return err
	}
	return v.create(to, target)
}

func (v *view) Rename(from, to string) error {
	return v.disk.perform(Call{Op: Rename, Path: v.whole(from)}, func() error {
		source, err := v.existing(from)
		if err != nil {
			return err
		}
		target, err := v.find(to)
		switch {
		case err != nil:
			return err
		case target.to != nil && target.to.isFolder():
			return syscall.EEXIST
		case target.to == source.to:
			return nil
		case source.to.isFolder() && target.to != nil:
			return syscall.ENOTDIR
		case source.folder == nil || strings.HasPrefix(filepath.Clean(to), filepath.Clean(from)+"/"):
			return syscall.EINVAL
		}
		v.disk.change(edit{folder: target.folder, name: target.name, to: source.to}, edit{folder: source.folder, name: source.name})
		return nil
	})
}

func (v *view) Remove(path string) error {
	return v.disk.perform(Call{Op: Remove, Path: v.whole(path)}, func() error {
		at, err := v.existing(path)
		switch {
		case err != nil:
			return err
		case at.folder == nil:
			return syscall.EBUSY
		case len(at.to.names) > 0:
			return syscall.ENOTEMPTY
		}
		v.disk.change(edit{folder: at.folder, name: at.name})
		return nil
	})
}

// RemoveAll goes a name at a time, so that a crash can leave it half done.
func (v *view) RemoveAll(path string) error {
	entries, _ := v.ReadDir(path) // It may be a file, or absent.
	for _, entry := range entries {
		if err := v.RemoveAll(filepath.Join(path, entry.Name())); err != nil {
			return err
		}
	}
	if err := v.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
