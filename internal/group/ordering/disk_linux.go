package ordering

import (
	"os"
	"syscall"
)

// syncData leaves out the file's times, so overwriting costs no journal commit.
func syncData(f *os.File) error {
	for {
		if err := syscall.Fdatasync(int(f.Fd())); err != syscall.EINTR {
			return os.NewSyscallError("fdatasync "+f.Name(), err)
		}
	}
}
