package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// Shadow makes a new folder that has all that another has, and may be changed at will while the original is only read.
// Its files are links until they are written, so it needs little room. It stays mounted, for whoever may still be using it.
func Shadow(original, dir string) error {
	original, err := filepath.Abs(original)
	if err != nil {
		return err
	}
	Mount(filepath.Clean(dir), shadow{})
	return linkAll(original, dir)
}

func linkAll(from, to string) error {
	entries, err := os.ReadDir(from)
	if err == nil {
		err = os.Mkdir(to, 0o700)
	}
	for _, e := range entries {
		if err != nil {
			break
		}
		link := os.Symlink
		if info, unread := os.Stat(filepath.Join(from, e.Name())); unread == nil && info.IsDir() && e.Name() != "lost+found" {
			link = linkAll
		}
		err = link(filepath.Join(from, e.Name()), filepath.Join(to, e.Name()))
	}
	return err
}

// shadow puts a copy in the place of a link before anything is written through it. A [Root] follows none of the links.
type shadow struct{ host }

func (s shadow) OpenFile(name string, flag int, perm fs.FileMode) (File, error) {
	if flag&(os.O_WRONLY|os.O_RDWR|os.O_TRUNC|os.O_CREATE) != 0 {
		if err := detach(name); err != nil {
			return nil, err
		}
	}
	return s.host.OpenFile(name, flag, perm)
}

func (s shadow) Chtimes(name string, accessed, modified time.Time) error {
	if err := detach(name); err != nil {
		return err
	}
	return s.host.Chtimes(name, accessed, modified)
}

func detach(name string) error {
	if info, _ := os.Lstat(name); info == nil || info.Mode()&fs.ModeSymlink == 0 {
		return nil
	}
	original, err := os.Open(name)
	if err != nil {
		return err
	}
	defer original.Close()
	own, err := os.CreateTemp(filepath.Dir(name), "detached-")
	if err != nil {
		return err
	}
	_, err = io.Copy(own, original)
	if err := errors.Join(err, own.Close()); err != nil {
		return err
	}
	return os.Rename(own.Name(), name)
}
