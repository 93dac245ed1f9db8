// Package blob stores bulk data on the local disk under its SHA-256 hash.
//
// Small blobs are appended to segments, so that many share one sync. Large
// ones get a file each, so that small ones never wait for them. Every read is
// checked against the hash, and whatever fails is simply absent until it is
// put again. The index of the segments is only a cache of them.
package blob

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

// MaxSize is the length of the longest blob.
const MaxSize = 48 << 20

// smallSize is the length of the longest blob that goes in a segment.
const smallSize = 2 << 20

// ErrMissing means that a blob is absent or damaged.
var ErrMissing = errors.New("blob is missing")

// Store is safe for concurrent use.
type Store struct {
	// Renews has Put count a file as written now if it has the blob already, so that Expire keeps it. Set it before any other use.
	Renews bool

	lock     io.Closer
	segments *segments
	large    *largeFiles
	recent   cache
	failure  failure
	stall    stall
	readOnly bool

	mu     sync.RWMutex // Close takes it to wait for calls in progress.
	closed bool
}

// failure holds the first failed write or sync. After one, the kernel may have
// dropped pages that it still reports as clean, so nothing more is written.
type failure struct{ first atomic.Pointer[error] }

// record notes err, unless it is nil, and returns it.
func (f *failure) record(err error) error {
	if err != nil {
		wrapped := fmt.Errorf("blob store cannot write: %w", err)
		f.first.CompareAndSwap(nil, &wrapped)
		return wrapped
	}
	return nil
}

func (f *failure) err() error {
	if err := f.first.Load(); err != nil {
		return *err
	}
	return nil
}

// Open opens or creates the store in dir. It reads only the last segment or
// two, unless the index is lost and has to be rebuilt from them all.
func Open(dir string) (*Store, error) {
	if err := disk.MkdirAll(dir); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(dir)
	if err != nil {
		return nil, err
	}
	s := &Store{lock: lock}
	s.large, err = openLargeFiles(filepath.Join(dir, "large"), &s.failure)
	if err == nil {
		s.segments, err = openSegments(filepath.Join(dir, "segments"), filepath.Join(dir, "index"), &s.failure)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return s, nil
}

// OpenReadOnly opens the store in dir as it is now, and needs neither room nor the right to write. It takes no lock, so a
// store can be open for writing beside it, though what that one adds or rebuilds may not be seen. Every Put fails.
func OpenReadOnly(dir string) (*Store, error) {
	s := &Store{lock: io.NopCloser(nil), readOnly: true}
	s.large = &largeFiles{dir: filepath.Join(dir, "large"), failure: &s.failure}
	var err error
	s.segments, err = readSegments(filepath.Join(dir, "segments"), filepath.Join(dir, "index"), &s.failure)
	if err != nil {
		return nil, err
	}
	return s, nil
}

// HasAny reports whether a store in dir can be seen to have any file of blobs.
func HasAny(dir string) bool {
	segments, _ := listSegments(filepath.Join(dir, "segments"))
	large, _ := vfs.ReadDir(filepath.Join(dir, "large"))
	return len(segments)+len(large) > 0
}

// ReadOnly reports whether the store was opened by OpenReadOnly.
func (s *Store) ReadOnly() bool { return s.readOnly }

// Partial reports whether the store may have blobs that it cannot find, because it may only read and has lost the index of a long history.
func (s *Store) Partial() bool { return s.segments.partial }

// Err returns the store's first failure. After one, it may find fewer blobs than it would if it were opened again.
func (s *Store) Err() error { return s.failure.err() }

// Put stores blobs and returns their hashes once all are synced. It rewrites
// any whose copy on disk is damaged. The caller keeps ownership of data. After
// any failed write or sync, every later Put fails.
func (s *Store) Put(data ...[]byte) ([][32]byte, error) {
	hashes := make([][32]byte, len(data))
	for i, d := range data {
		hashes[i] = sha256.Sum256(d)
	}
	if err := s.put(hashes, data, bytes.Clone); err != nil {
		return nil, err
	}
	return hashes, nil
}

// PutHashed is Put for one blob that the caller has hashed itself. The store may keep the data, so nobody may change it afterwards.
func (s *Store) PutHashed(hash [32]byte, data []byte) error {
	return s.put([][32]byte{hash}, [][]byte{data}, slices.Clip)
}

// put caches what keep makes of each blob.
func (s *Store) put(hashes [][32]byte, data [][]byte, keep func([]byte) []byte) error {
	for _, d := range data {
		if len(d) > MaxSize {
			return fmt.Errorf("blob of %d bytes is longer than %d", len(d), MaxSize)
		}
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed {
		return fs.ErrClosed
	}
	if s.readOnly {
		return fs.ErrPermission
	}
	if err := s.failure.err(); err != nil {
		return err
	}
	s.stall.begin()
	defer s.stall.end()

	var fresh []entry
	seen := make(map[[32]byte]bool, len(data))
	for i, hash := range hashes {
		if seen[hash] {
			continue
		}
		seen[hash] = true
		if len(data[i]) > smallSize {
			if err := s.large.put(hash, data[i]); err != nil {
				return err
			}
			s.renew(s.large.path(hash))
		} else if stored, ok := s.segments.read(hash); !ok || !bytes.Equal(stored, data[i]) {
			fresh = append(fresh, entry{hash: hash, data: data[i]})
		} else if s.Renews {
			l, _ := s.segments.locate(hash)
			s.renew(filepath.Join(s.segments.dir, l.name()))
		}
	}
	if err := s.segments.append(fresh); err != nil {
		return err
	}
	for _, e := range fresh {
		s.recent.add(entry{hash: e.hash, data: keep(e.data)})
	}
	return nil
}

// Get returns a blob that has been synced, or ErrMissing. The caller must not
// modify it.
func (s *Store) Get(h [32]byte) ([]byte, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed {
		return nil, fs.ErrClosed
	}
	if data, ok := s.recent.get(h); ok {
		return data, nil
	}
	data, ok := s.segments.read(h)
	if !ok {
		data, ok = s.large.read(h)
	}
	if !ok || sha256.Sum256(data) != h {
		return nil, ErrMissing
	}
	return data, nil
}

// Has reports whether Get would succeed, and costs as much.
func (s *Store) Has(h [32]byte) bool {
	_, err := s.Get(h)
	return err == nil
}

// HasFilesIn reports whether the files that hold some blobs are in a folder, which is meant to be the store's own. It reads one blob from each, and none from memory.
func (s *Store) HasFilesIn(folder vfs.Root, data ...[]byte) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed {
		return false
	}
	seen := make(map[segment]bool)
	for _, d := range data {
		hash := sha256.Sum256(d)
		name, offset := filepath.Join("large", hex.EncodeToString(hash[:])), int64(0)
		if len(d) <= smallSize {
			l, ok := s.segments.locate(hash)
			if !ok {
				return false
			}
			if seen[l.segment] {
				continue
			}
			seen[l.segment] = true
			name = filepath.Join("segments", l.name())
			offset = int64(l.offset)
		}
		if !fileHas(folder, name, offset, d) {
			return false
		}
	}
	return true
}

// fileHas reports whether a file has some data at an offset.
func fileHas(folder vfs.Root, name string, offset int64, data []byte) bool {
	file, err := folder.OpenFile(name, os.O_RDONLY, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	stored := make([]byte, len(data))
	_, err = file.ReadAt(stored, offset)
	return err == nil && bytes.Equal(stored, data)
}

// Close waits for calls in progress. Later ones fail with fs.ErrClosed.
func (s *Store) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	return errors.Join(s.segments.close(), s.lock.Close())
}

type entry struct {
	hash [32]byte
	data []byte
}
