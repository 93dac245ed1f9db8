package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// SyncData makes f's contents and length durable, but not its timestamps.
func SyncData(f *os.File) error {
	return retry("fdatasync", f, unix.Fdatasync)
}

// writeBack waits for the pages sent to the disk last time, and sends the next.
func writeBack(f *os.File) error {
	return retry("write back", f, func(fd int) error {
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
