// Package vfs is the one way from a node to its files. Its functions are those of package os, and call them,
// unless the path is in a folder at which a simulation has mounted a file system of its own.
// journal/55-file-system-seam.md says why the path chooses, and why this is not a library's.
package vfs

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// A File is an *os.File, or else a MountedFile.
type File interface {
	io.ReadWriteSeeker
	io.ReaderAt
	io.WriterAt
	io.Closer
	Name() string
	Stat() (fs.FileInfo, error)
	Sync() error
	Truncate(size int64) error
}

// A Folder does what the functions of the same names do in package os.
type Folder interface {
	OpenFile(name string, flag int, perm fs.FileMode) (File, error)
	ReadFile(name string) ([]byte, error)
	ReadDir(name string) ([]fs.DirEntry, error)
	Stat(name string) (fs.FileInfo, error)
	Rename(from, to string) error
	Remove(name string) error
}

// A Root is a folder that is open, and may no longer be at its path. Names are relative to it.
type Root interface {
	Folder
	io.Closer
	Name() string
}

// An FS is a file system. It is given whole paths.
type FS interface {
	Folder
	OpenRoot(name string) (Root, error)
	CreateTemp(dir, pattern string) (File, error)
	Lstat(name string) (fs.FileInfo, error)
	Mkdir(name string, perm fs.FileMode) error
	MkdirAll(name string, perm fs.FileMode) error
	RemoveAll(name string) error
	Link(from, to string) error
	Chtimes(name string, accessed, modified time.Time) error
	// Space returns how many bytes may still be written, and the size of the whole.
	Space(name string) (free, size uint64, err error)
}

// A MountedFile does for itself what the kernel does for a descriptor. Its Sync also serves for SyncData.
type MountedFile interface {
	File
	// Lock holds until the file is closed. It fails with syscall.EWOULDBLOCK if another has the lock.
	Lock() error
	// Map returns the first bytes of the file.
	Map(size int) ([]byte, error)
}

// An Identity is what the Sys method of a mounted file's description returns. Its value must be comparable.
type Identity struct{ Of any }

var (
	mounts  sync.Map // of FS, by folder
	mounted atomic.Int32
)

// Mount gives a file system all the paths in an absolute, clean folder, until it is unmounted.
func Mount(dir string, system FS) (unmount func()) {
	if _, taken := mounts.LoadOrStore(dir, system); taken {
		panic("vfs: two file systems are mounted at " + dir)
	}
	mounted.Add(1)
	return sync.OnceFunc(func() {
		mounts.Delete(dir)
		mounted.Add(-1)
	})
}

// at returns the file system that has a path.
func at(path string) FS {
	if mounted.Load() > 0 {
		for dir := filepath.Clean(path); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
			if system, ok := mounts.Load(dir); ok {
				return system.(FS)
			}
		}
	}
	return host{}
}

// Open is os.Open.
func Open(name string) (File, error) { return OpenFile(name, os.O_RDONLY, 0) }

// OpenFile is os.OpenFile.
func OpenFile(name string, flag int, perm fs.FileMode) (File, error) {
	return at(name).OpenFile(name, flag, perm)
}

// OpenRoot is os.OpenRoot.
func OpenRoot(name string) (Root, error) { return at(name).OpenRoot(name) }

// CreateTemp is os.CreateTemp.
func CreateTemp(dir, pattern string) (File, error) { return at(dir).CreateTemp(dir, pattern) }

// ReadFile is os.ReadFile.
func ReadFile(name string) ([]byte, error) { return at(name).ReadFile(name) }

// ReadDir is os.ReadDir.
func ReadDir(name string) ([]fs.DirEntry, error) { return at(name).ReadDir(name) }

// Stat is os.Stat.
func Stat(name string) (fs.FileInfo, error) { return at(name).Stat(name) }

// Lstat is os.Lstat.
func Lstat(name string) (fs.FileInfo, error) { return at(name).Lstat(name) }

// Mkdir is os.Mkdir.
func Mkdir(name string, perm fs.FileMode) error { return at(name).Mkdir(name, perm) }

// MkdirAll is os.MkdirAll.
func MkdirAll(name string, perm fs.FileMode) error { return at(name).MkdirAll(name, perm) }

// Rename is os.Rename.
func Rename(from, to string) error { return at(from).Rename(from, to) }

// Link is os.Link.
func Link(from, to string) error { return at(from).Link(from, to) }

// Remove is os.Remove.
func Remove(name string) error { return at(name).Remove(name) }

// RemoveAll is os.RemoveAll.
func RemoveAll(name string) error { return at(name).RemoveAll(name) }

// Chtimes is os.Chtimes.
func Chtimes(name string, accessed, modified time.Time) error {
	return at(name).Chtimes(name, accessed, modified)
}

// Space returns how many bytes may still be written to the file system that holds a path, and its size.
func Space(name string) (free, size uint64, err error) { return at(name).Space(name) }

// SameFile is os.SameFile.
func SameFile(a, b fs.FileInfo) bool {
	if a == nil || b == nil {
		return false
	}
	if identity, ok := a.Sys().(Identity); ok {
		return identity == b.Sys()
	}
	return os.SameFile(a, b)
}
