package vfs

import (
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// host is the operating system's file system.
type host struct{}

// opened keeps a nil pointer from passing for a File.
func opened(f *os.File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (host) OpenFile(name string, flag int, perm fs.FileMode) (File, error) {
	return opened(os.OpenFile(name, flag, perm))
}

func (host) CreateTemp(dir, pattern string) (File, error) { return opened(os.CreateTemp(dir, pattern)) }
func (host) ReadFile(name string) ([]byte, error)         { return os.ReadFile(name) }
func (host) ReadDir(name string) ([]fs.DirEntry, error)   { return os.ReadDir(name) }
func (host) Stat(name string) (fs.FileInfo, error)        { return os.Stat(name) }
func (host) Lstat(name string) (fs.FileInfo, error)       { return os.Lstat(name) }
func (host) Mkdir(name string, perm fs.FileMode) error    { return os.Mkdir(name, perm) }
func (host) MkdirAll(name string, perm fs.FileMode) error { return os.MkdirAll(name, perm) }
func (host) Rename(from, to string) error                 { return os.Rename(from, to) }
func (host) Link(from, to string) error                   { return os.Link(from, to) }
func (host) Remove(name string) error                     { return os.Remove(name) }
func (host) RemoveAll(name string) error                  { return os.RemoveAll(name) }

func (host) Chtimes(name string, accessed, modified time.Time) error {
	return os.Chtimes(name, accessed, modified)
}

func (host) Space(name string) (free, size uint64, err error) {
	var info unix.Statfs_t
	err = unix.Statfs(name, &info)
	return uint64(info.Bavail) * uint64(info.Bsize), uint64(info.Blocks) * uint64(info.Bsize), err
}

func (host) OpenRoot(name string) (Root, error) {
	root, err := os.OpenRoot(name)
	if err != nil {
		return nil, err
	}
	return hostRoot{Root: root}, nil
}

type hostRoot struct{ *os.Root }

func (r hostRoot) OpenFile(name string, flag int, perm fs.FileMode) (File, error) {
	return opened(r.Root.OpenFile(name, flag, perm))
}

func (r hostRoot) ReadDir(name string) ([]fs.DirEntry, error) { return fs.ReadDir(r.FS(), name) }
