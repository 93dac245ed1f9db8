package simdisk

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"korvane.example/korvane/internal/storage/vfs"
)

// A file is an open inode. The disk's lock guards it.
type file struct {
	disk          *Disk
	inode         *inode
	name          string
	flag          int
	offset        int64
	closed, locks bool
}

var _ vfs.MountedFile = (*file)(nil)

func (f *file) Name() string   { return f.name }
func (f *file) writable() bool { return f.flag&(os.O_WRONLY|os.O_RDWR) != 0 }

// ifOpen returns a function that calls another, unless the file is closed.
func (f *file) ifOpen(do func() error) func() error {
	return func() error {
		if f.closed {
			return fs.ErrClosed
		}
		return do()
	}
}

func (f *file) look(op string, do func() error) error { return f.disk.look(op, f.name, f.ifOpen(do)) }

func (f *file) modify(size int, do func() error) error {
	return f.disk.perform(Call{Op: Write, Path: f.name, Size: size}, f.ifOpen(func() error {
		if !f.writable() {
			return syscall.EBADF
		}
		f.inode.modified = time.Now()
		return do()
	}))
}

func (f *file) read(buffer []byte, offset int64) (int, error) {
	switch {
	case f.flag&os.O_WRONLY != 0:
		return 0, syscall.EBADF
	case f.inode.isFolder():
		return 0, syscall.EISDIR
	case offset < 0:
		return 0, syscall.EINVAL
	}
	return f.inode.seen.read(buffer, offset)
}

func (f *file) Read(buffer []byte) (n int, _ error) {
	err := f.look("read", func() (err error) {
		n, err = f.read(buffer, f.offset)
		f.offset += int64(n)
		if err == nil && n == 0 && len(buffer) > 0 {
			return io.EOF
		}
		return err
	})
	return n, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (n int, _ error) {
	err := f.look("read", func() (err error) {
		n, err = f.read(buffer, offset)
		if err == nil && n < len(buffer) {
			return io.EOF
		}
		return err
	})
	return n, err
}

func (f *file) Write(data []byte) (n int, _ error) {
	err := f.modify(len(data), func() (err error) {
		if f.flag&os.O_APPEND != 0 {
			f.offset = f.inode.seen.size
		}
		n, err = f.disk.write(f.inode, data, f.offset)
		f.offset += int64(n)
		return err
	})
	return n, err
}

func (f *file) WriteAt(data []byte, offset int64) (n int, _ error) {
	err := f.modify(len(data), func() (err error) {
		n, err = f.disk.write(f.inode, data, offset)
		return err
	})
	return n, err
}

func (f *file) Truncate(size int64) error {
	return f.modify(0, func() error {
		f.disk.truncate(f.inode, size)
		return nil
	})
}

func (f *file) Seek(offset int64, whence int) (int64, error) {
	err := f.look("seek", func() error {
		offset += [...]int64{io.SeekStart: 0, io.SeekCurrent: f.offset, io.SeekEnd: f.inode.seen.size}[whence]
		if offset < 0 {
			return syscall.EINVAL
		}
		f.offset = offset
		return nil
	})
	return offset, err
}

func (f *file) Sync() error {
	return f.disk.perform(Call{Op: Sync, Path: f.name}, f.ifOpen(func() error { return f.disk.sync(f.inode) }))
}

func (f *file) Stat() (info fs.FileInfo, _ error) {
	err := f.look("stat", func() error {
		info = f.inode.describe(f.name)
		return nil
	})
	return info, err
}

func (f *file) Lock() error {
	return f.look("lock", func() error {
		if f.inode.locked {
			return syscall.EWOULDBLOCK
		}
		f.inode.locked = true
		f.locks = true
		return nil
	})
}

// Map returns a copy, as if the kernel had cached every page. It cannot raise a fault, so an unreadable page is zeros.
func (f *file) Map(size int) ([]byte, error) {
	data := make([]byte, size)
	return data, f.look("map", func() error {
		for at := 0; at < size; at += pageSize {
			_, _ = f.read(data[at:min(at+pageSize, size)], int64(at))
		}
		return nil
	})
}

func (f *file) Close() error {
	return f.look("close", func() error {
		f.closed = true
		if f.locks {
			f.inode.locked = false
		}
		return nil
	})
}

type description struct {
	of       *inode
	name     string
	size     int64
	modified time.Time
}

func (n *inode) describe(path string) fs.FileInfo {
	return description{of: n, name: filepath.Base(path), size: n.seen.size, modified: n.modified}
}

func (d description) Name() string       { return d.name }
func (d description) Size() int64        { return d.size }
func (d description) ModTime() time.Time { return d.modified }
func (d description) IsDir() bool        { return d.of.isFolder() }
func (d description) Sys() any           { return vfs.Identity{Of: d.of} }

func (d description) Mode() fs.FileMode {
	if d.IsDir() {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
