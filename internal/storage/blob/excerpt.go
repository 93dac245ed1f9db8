package blob

import (
	"path/filepath"

	lru "github.com/hashicorp/golang-lru/v2"

	"korvane.example/korvane/internal/storage/vfs"
)

const (
	// knownLocations and openSegmentFiles bound what is kept so that an excerpt takes one system call: some 20 MB when full.
	knownLocations   = 1 << 17
	openSegmentFiles = 512
)

// excerpts reads short stretches of blobs in segments.
type excerpts struct {
	locations *lru.Cache[[32]byte, location]
	files     *lru.Cache[segment, vfs.File]
}

func newExcerpts() excerpts {
	// These fail only for a size below 1. A file that is closed under its reader makes that read fail, and no worse.
	locations, _ := lru.New[[32]byte, location](knownLocations)
	files, _ := lru.NewWithEvict(openSegmentFiles, func(_ segment, file vfs.File) { _ = file.Close() })
	return excerpts{locations: locations, files: files}
}

// Excerpt returns a stretch of a small blob, without reading the rest. So the blob's hash cannot vouch for it, and intact
// must. If Excerpt fails, Get may yet succeed. The caller must not modify the bytes.
func (s *Store) Excerpt(hash [32]byte, offset, size int, intact func([]byte) bool) ([]byte, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed {
		return nil, false
	}
	if data, ok := s.recent.get(hash); ok && offset+size <= len(data) {
		return data[offset : offset+size], true
	}
	known := s.segments.excerpts
	l, ok := known.locations.Get(hash)
	if !ok {
		l, ok = s.segments.locate(hash)
		if !ok {
			return nil, false
		}
		known.locations.Add(hash, l)
	}
	data, ok := known.read(s.segments.dir, l, offset, size)
	if !ok || !intact(data) {
		known.locations.Remove(hash) // The blob will be put again, somewhere else.
		return nil, false
	}
	return data, true
}

func (e excerpts) read(dir string, l location, offset, size int) ([]byte, bool) {
	file, ok := e.files.Get(l.segment)
	if !ok {
		var err error
		file, err = vfs.Open(filepath.Join(dir, l.name()))
		if err != nil {
			return nil, false
		}
		if raced, _ := e.files.ContainsOrAdd(l.segment, file); raced {
			defer file.Close()
		}
	}
	data := make([]byte, size)
	_, err := file.ReadAt(data, int64(l.offset)+int64(offset))
	return data, err == nil
}
