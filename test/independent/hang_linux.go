package main

import (
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// hang takes a lease on each file in a folder that nobody has open. Whoever opens one then waits, as on a mount that does not answer.
func hang(folder string) (release func()) {
	var files []*os.File
	_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil // A node may be moving its files.
		}
		if file, err := os.Open(path); err == nil {
			files = append(files, file)
			_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		}
		return nil
	})
	return func() {
		for _, file := range files {
			file.Close()
		}
	}
}
