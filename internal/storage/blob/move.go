package blob

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

// Divide has the next small blob begin a segment, so that those before it can be moved sooner.
func (s *Store) Divide() { s.segments.divide.Store(true) }

// Move hands over the blobs of every file that was last written before a time, and removes
// the file once put has returned. It leaves a file in which any blob stays. Damaged blobs are dropped: they were already absent.
// It calls givesUp before it removes a file that is unreadable or garbled in any part, and keeps the file if that fails.
// It returns how many bytes it moved. Only one Move may run at a time.
func (s *Store) Move(before time.Time, stays func(hash [32]byte) bool, put func(map[[32]byte][]byte) error, givesUp func() error) (moved int, _ error) {
	defer s.segments.excerpts.files.Purge() // An open file would keep its space on the disk.
	move := func(path string, read func() (map[[32]byte][]byte, bool, error)) error {
		if info, err := vfs.Stat(path); err != nil || info.ModTime().After(before) {
			return nil
		}
		blobs, damaged, err := read()
		if err != nil || slices.ContainsFunc(slices.Collect(maps.Keys(blobs)), stays) {
			return err
		}
		if err := put(blobs); err != nil {
			return err
		}
		for _, blob := range blobs {
			moved += len(blob)
		}
		s.ForgetRecent() // Otherwise the file's blobs would still seem to be here.
		if damaged {
			if err := givesUp(); err != nil {
				return err
			}
		}
		return vfs.Remove(path)
	}

	dir := s.segments.dir
	all, err := listSegments(dir)
	for _, segment := range all {
		// One that is not yet in the catalogue may still be written to.
		if err == nil && int(segment.number) < s.segments.catalogue.finished() {
			err = move(filepath.Join(dir, segment.name()), func() (map[[32]byte][]byte, bool, error) { return segment.blobs(dir) })
		}
	}
	large, unlisted := vfs.ReadDir(s.large.dir)
	for _, file := range large {
		if name, _ := hex.DecodeString(file.Name()); err == nil && len(name) == sha256.Size {
			err = move(s.large.path([32]byte(name)), func() (map[[32]byte][]byte, bool, error) { return s.large.blobs([32]byte(name)) })
		}
	}
	return moved, errors.Join(err, unlisted)
}

func (c *catalogue) finished() int {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.index.Count()
}

// blobs returns what is intact in a segment. It fails rather than take a passing error for damage, or let an unreadable file be deleted.
func (s segment) blobs(dir string) (_ map[[32]byte][]byte, damaged bool, _ error) {
	contents, unreadable, err := s.contents(dir)
	if unreadable && err == nil {
		_, err = disk.SetAside(filepath.Join(dir, s.name()), dir)
	}
	found := make(locations)
	sound := s.scan(contents, found)
	blobs := make(map[[32]byte][]byte, len(found))
	for hash, l := range found {
		blobs[hash] = contents[l.offset : l.offset+l.size]
	}
	return blobs, unreadable || !sound, err
}

func (l *largeFiles) blobs(hash [32]byte) (_ map[[32]byte][]byte, damaged bool, _ error) {
	data, err := disk.ReadOrKeep(l.path(hash), filepath.Dir(l.dir))
	if errors.Is(err, fs.ErrNotExist) || err == nil && sha256.Sum256(data) != hash {
		return nil, true, nil
	}
	return map[[32]byte][]byte{hash: data}, false, err
}

// Expire deletes every file that was last written before a time, and returns how many bytes of blobs those had. It counts as a Move.
func (s *Store) Expire(before time.Time) (deleted int, _ error) {
	return s.Move(before, func([32]byte) bool { return false }, func(map[[32]byte][]byte) error { return nil }, func() error { return nil })
}

func (s *Store) renew(path string) {
	if now := time.Now(); s.Renews {
		_ = vfs.Chtimes(path, now, now) // If the file then expires early, the scrub fetches that blob again.
	}
}
