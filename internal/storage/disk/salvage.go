package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"korvane.example/korvane/internal/storage/vfs"
)

const (
	// A read that the disk fails is tried readAttempts times, retryPause apart.
	readAttempts = 3
	retryPause   = 50 * time.Millisecond
	// pageSize is the most that one unreadable sector takes with it.
	pageSize = 4096
	// asideMark is in the name of every file that has been set aside.
	asideMark = ".unreadable-"
)

// IsUnreadable reports whether an error means that the disk cannot give back what it was given. Other
// errors, such as too many open files, say nothing about a file's contents.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// Insist repeats a read for as long as the disk fails it, but only a few times.
func Insist[T any](read func() (T, error)) (T, error) {
	result, err := read()
	for attempt := 1; attempt < readAttempts && IsUnreadable(err); attempt++ {
		time.Sleep(retryPause)
		result, err = read()
	}
	return result, err
}

// ReadOrKeep is os.ReadFile for a file that is wanted whole or not at all. If the disk keeps failing the
// read, it sets the file aside in a folder, and returns no data and no error. The file may then be replaced or removed.
func ReadOrKeep(path, dir string) ([]byte, error) {
	data, err := Insist(func() ([]byte, error) { return vfs.ReadFile(path) })
	if IsUnreadable(err) {
		_, err := SetAside(path, dir)
		return nil, err
	}
	return data, err
}

// ReadOrSalvage is os.ReadFile for a file that has checksums, and that nobody else is writing. If the disk keeps
// failing the read, it sets the file aside, and replaces it by a copy with zeros for the pages that cannot be read. The
// caller then gets a garbled file, now and after any crash, and never a missing one.
func ReadOrSalvage(path string, log *slog.Logger) ([]byte, error) {
	data, err := Insist(func() ([]byte, error) { return vfs.ReadFile(path) })
	if !IsUnreadable(err) {
		return data, err
	}
	data, err = salvageFile(path)
	if err != nil {
		return nil, err
	}
	aside, err := SetAside(path, filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("%s cannot be read, or set aside: %w", path, err)
	}
	log.Error("the disk cannot read all of a file, so it is set aside and counts as damaged", "file", path, "kept_as", aside)
	return data, WriteFile(path, data)
}

func salvageFile(path string) ([]byte, error) {
	f, err := vfs.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	return Salvage(f, info.Size())
}

// Salvage reads a page at a time, and leaves zeros for those that the disk cannot read.
func Salvage(file io.ReaderAt, size int64) ([]byte, error) {
	data := make([]byte, size)
	for at := int64(0); at < size; at += pageSize {
		page := data[at:min(at+pageSize, size)]
		if _, err := file.ReadAt(page, at); IsUnreadable(err) {
			clear(page)
		} else if err != nil && err != io.EOF {
			return nil, err
		}
	}
	return data, nil
}

// SetAside gives a file a second name in a folder, under which it is kept when it is replaced or removed.
// To do so again does nothing.
func SetAside(path, dir string) (aside string, _ error) {
	file, err := vfs.Lstat(path)
	if err != nil {
		return "", err
	}
	for n := 1; ; n++ {
		aside = filepath.Join(dir, fmt.Sprint(file.Name(), asideMark, n))
		other, err := vfs.Lstat(aside)
		if errors.Is(err, fs.ErrNotExist) {
			return aside, vfs.Link(path, aside)
		}
		if err != nil || vfs.SameFile(file, other) {
			return aside, err
		}
	}
}

// IsSetAside reports whether SetAside gave a name. Whoever tidies a folder must leave such a file alone.
func IsSetAside(name string) bool { return strings.Contains(name, asideMark) }
