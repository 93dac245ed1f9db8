package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// syncData makes f's contents and length durable, but not its timestamps.
func syncData(f File) error {
	if file, ok := f.(*os.File); ok {
		return retry("fdatasync", file, unix.Fdatasync)
	}
	return f.Sync()
}

// WriteBack waits for the pages sent to the disk last time, and sends the next. It makes nothing durable.
func WriteBack(f File) error {
	file, ok := f.(*os.File)
	if !ok {
		return nil
	}
	return retry("write back", file, func(fd int) error {
		return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	})
}

func retry(op string, f *os.File, call func(fd int) error) error {
	for {
		switch err := call(int(f.Fd())); err {
		case nil:
			return nil
		case unix.EINTR:
		default:
			return &os.PathError{Op: op, Path: f.Name(), Err: err}
		}
	}
}
