package disk

import "golang.org/x/sys/unix"

// Space returns how many bytes may still be written to the file system that holds dir, and its size.
func Space(dir string) (free, size uint64, err error) {
	var fs unix.Statfs_t
	err = unix.Statfs(dir, &fs)
	return uint64(fs.Bavail) * uint64(fs.Bsize), uint64(fs.Blocks) * uint64(fs.Bsize), err
}
