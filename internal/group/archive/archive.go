// Package archive is the write-once history of one deterministic state machine.
//
// New records wait in memory, in the open volume, because the log can replay
// them. At a checkpoint the caller seals that volume, stores the resulting
// bytes as blobs, indexes them, and releases the memory. Those bytes are the
// same on every replica, so a wiped node can fetch them by hash; the index on
// disk is only a cache of them.
package archive

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"korvane.example/korvane/internal/disk"
	"korvane.example/korvane/internal/disk/index"
)

// Archive is safe for concurrent use.
type Archive struct {
	lock  io.Closer
	index *index.Index
	fatal func(error)

	mu     sync.RWMutex
	open   *table
	sealed []*Sealed // Oldest first.
}

// Open opens or creates the archive in dir. If the index is damaged it starts
// empty, and the caller should index the volumes from Indexed on again.
//
// Damage found later condemns the index, for the next Open to discard, and
// calls fatal, as does a failure to write in the background. That should end
// the process. If it returns, Get has no true answer to give, and panics.
func Open(dir string, fatal func(error)) (*Archive, error) {
	if err := disk.MkdirAll(dir); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(dir)
	if err != nil {
		return nil, err
	}
	x, err := index.Open(filepath.Join(dir, "index"), fatal)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &Archive{lock: lock, index: x, fatal: fatal, open: new(table)}, nil
}

// Get looks among the open, sealed and indexed records. The caller must not
// modify the value.
func (a *Archive) Get(key []byte) ([]byte, bool) {
	// Memory comes first: a record leaves it only after reaching the index.
	if value, ok := a.unindexed(key); ok {
		return value, true
	}
	value, ok, err := a.index.Get(key)
	if err != nil {
		err = fmt.Errorf("archive: %w", err)
		a.fatal(err)
		panic(err)
	}
	return value, ok
}

func (a *Archive) unindexed(key []byte) ([]byte, bool) {
	hash := hashKey(key)
	a.mu.RLock()
	defer a.mu.RUnlock()
	value, ok := a.open.get(hash, key)
	for i := len(a.sealed) - 1; i >= 0 && !ok; i-- {
		value, ok = a.sealed[i].table.get(hash, key)
	}
	return value, ok
}

// Put copies a record into the open volume. A key may be put only once in the
// machine's life; Put panics if it is already in the open volume.
func (a *Archive) Put(key, value []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open.put(key, value)
}

// Keep notes in the open volume that history depends on a blob.
func (a *Archive) Keep(blob [32]byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open.kept = append(a.open.kept, blob)
	a.open.size += len(blob)
}

// OpenSize returns the total length of the keys, values and hashes given to
// Put and Keep since the open volume began.
func (a *Archive) OpenSize() int {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.open.size
}

// Seal starts a new open volume, in constant time. The sealed records stay in
// memory, and readable, until Release.
func (a *Archive) Seal() *Sealed {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := &Sealed{a.open}
	a.open, a.sealed = new(table), append(a.sealed, s)
	return s
}

// Index adds the volumes numbered from first, which must equal Indexed, durably
// and in one step. A malformed volume changes nothing.
func (a *Archive) Index(first int, volumes ...[]byte) error {
	if indexed := a.Indexed(); first != indexed {
		return fmt.Errorf("archive: volume %d is next, not %d", indexed, first)
	}
	if len(volumes) == 0 {
		return nil
	}
	batches := make([][]byte, len(volumes))
	for i, volume := range volumes {
		var err error
		if _, batches[i], err = split(volume); err != nil {
			return fmt.Errorf("archive: volume %d: %w", first+i, err)
		}
	}
	if err := a.index.Add(first, first+len(volumes), batches...); err != nil {
		return fmt.Errorf("archive: indexing from volume %d: %w", first, err)
	}
	return nil
}

// Release drops s from memory. Its volumes must have been indexed.
func (a *Archive) Release(s *Sealed) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sealed = slices.DeleteFunc(a.sealed, func(other *Sealed) bool { return other == s })
}

// Indexed returns the number of volumes in the index.
func (a *Archive) Indexed() int { return a.index.Count() }

// DropUnindexed forgets the open and sealed records.
func (a *Archive) DropUnindexed() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open, a.sealed = new(table), nil
}

// Reset durably forgets everything, the index too.
func (a *Archive) Reset() error {
	a.DropUnindexed()
	return a.index.Reset()
}

// Close releases the directory. Readers must have stopped: a later Get is fatal.
func (a *Archive) Close() error {
	return errors.Join(a.index.Close(), a.lock.Close())
}
