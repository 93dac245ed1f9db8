package blob

import (
	"bytes"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

// largeFiles keeps each large blob in a file named by its hash.
type largeFiles struct {
	dir     string
	failure *failure
	writing sync.Mutex               // One at a time leaves the disk room for others.
	pending atomic.Pointer[[32]byte] // May have its name, but not yet durably.
}

func openLargeFiles(dir string, f *failure) (*largeFiles, error) {
	if err := disk.MkdirAll(dir); err != nil {
		return nil, err
	}
	// A process that was killed may have left a rename unsynced.
	return &largeFiles{dir: dir, failure: f}, disk.SyncDir(dir)
}

func (l *largeFiles) path(hash [32]byte) string {
	return filepath.Join(l.dir, hex.EncodeToString(hash[:]))
}

// read returns what is stored under hash, unverified.
func (l *largeFiles) read(hash [32]byte) ([]byte, bool) {
	file, err := vfs.Open(l.path(hash))
	if err != nil {
		return nil, false
	}
	defer file.Close()
	if pending := l.pending.Load(); pending != nil && *pending == hash {
		return nil, false
	}
	info, err := file.Stat()
	if err != nil || info.Size() > MaxSize {
		return nil, false
	}
	data := make([]byte, info.Size())
	_, err = disk.Insist(func() (int, error) { return file.ReadAt(data, 0) })
	if disk.IsUnreadable(err) {
		_, _ = disk.SetAside(file.Name(), filepath.Dir(l.dir)) // The blob is missing whether or not the file can be kept.
	}
	return data, err == nil
}

func (l *largeFiles) put(hash [32]byte, data []byte) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.failure.err(); err != nil {
		return err
	}
	if stored, ok := l.read(hash); ok && bytes.Equal(stored, data) {
		return nil
	}
	l.pending.Store(&hash)
	if err := l.write(hash, data); err != nil {
		return l.failure.record(err)
	}
	l.pending.Store(nil)
	return nil
}

func (l *largeFiles) write(hash [32]byte, data []byte) error {
	file, err := vfs.OpenFile(filepath.Join(l.dir, "incoming"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = (disk.Paced{File: file}).Write(data); err == nil {
		err = vfs.SyncData(file)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := vfs.Rename(file.Name(), l.path(hash)); err != nil {
		return err
	}
	return disk.SyncDir(l.dir)
}
