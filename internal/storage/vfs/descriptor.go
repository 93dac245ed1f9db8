package vfs

import (
	"errors"
	"io"
	"os"
	"reflect"

	"golang.org/x/sys/unix"
)

// Lock locks an open file or folder until the result is closed, which closes the file too.
// It fails at once with syscall.EWOULDBLOCK if another has the lock.
func Lock(f File) (io.Closer, error) {
	if file, ok := f.(*os.File); ok {
		return lock{file: file}, unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	return f, f.(MountedFile).Lock()
}

type lock struct{ file *os.File }

// Close unlocks explicitly, because a child process that is just starting may still share the descriptor.
func (l lock) Close() error {
	return errors.Join(unix.Flock(int(l.file.Fd()), unix.LOCK_UN), l.file.Close())
}

// A Mapping is the start of a file that no longer changes, in memory. Its zero value is empty.
type Mapping struct {
	// Bytes raises a fault if a page of it cannot be read.
	Bytes  []byte
	kernel bool
}

// Map maps the first bytes of a file for reading.
func Map(f File, size int) (m Mapping, err error) {
	if file, ok := f.(*os.File); ok {
		m.Bytes, err = unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
		m.kernel = err == nil
	} else {
		m.Bytes, err = f.(MountedFile).Map(size)
	}
	return m, os.NewSyscallError("mmap", err)
}

// Holds reports whether an address, such as that of a fault, is in the mapping.
func (m Mapping) Holds(address uintptr) bool {
	return address-reflect.ValueOf(m.Bytes).Pointer() < uintptr(len(m.Bytes))
}

// Shed lets go of the pages touched so far. They come back when they are next read.
func (m Mapping) Shed() {
	if m.kernel {
		_ = unix.Madvise(m.Bytes, unix.MADV_DONTNEED) // Only advice.
	}
}

// Close ends the mapping.
func (m Mapping) Close() error {
	if m.kernel {
		return unix.Munmap(m.Bytes)
	}
	return nil
}
