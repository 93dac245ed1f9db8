// Package archive is the write-once history of one deterministic state machine.
//
// New records wait in memory, in the open volume, because the log can replay
// them. At a checkpoint the caller seals that volume, extends the [Contents] by
// it, loads those, and releases the memory. Volumes and contents are the same on
// every replica, so a wiped node can fetch them by hash; the indexes on disk are
// only a cache of them.
//
// Most records are serial: their keys rise with time. Those have an index for each
// day, which is removed when the day is archived. They can still be read after that,
// slowly, so archiving changes no answer. Other records are lasting, and stay indexed.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/index"
)

// Archive is safe for concurrent use, but for Load, Lacks, Spill and Close, which go one at a time.
type Archive struct {
	// Series says which records are serial. Set it before any other use, and always the same.
	Series Series

	dir     string
	lock    io.Closer
	fatal   func(error)
	lasting *index.Index
	days    map[uint32]*index.Index // all that are on this disk, by date
	recent  recent

	viewing sync.RWMutex // Readers hold it while they use a day's index.
	view    view

	mu     sync.RWMutex
	open   *table
	sealed []*Sealed // Oldest first.
}

// Open opens or creates the archive in dir. It answers truly only after Load,
// which makes up for any index that was missing or damaged.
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
	a := &Archive{dir: dir, lock: lock, fatal: fatal, days: map[uint32]*index.Index{}, open: new(table)}
	if err := a.openIndexes(); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

// Get looks among all the records. For an archived one it waits until its volume
// can be fetched. The caller must not modify the value.
func (a *Archive) Get(key []byte) ([]byte, bool) {
	// Memory comes first: a record leaves it only after reaching an index.
	if value, ok := a.unindexed(key); ok {
		return value, true
	}
	value, ok, err := a.stored(key)
	a.insist(err)
	return value, ok
}

// insist returns only if there is no error.
func (a *Archive) insist(err error) {
	if errors.Is(err, context.Canceled) {
		select {} // The process is about to exit, and no answer is better than a false one.
	} else if err != nil {
		err = fmt.Errorf("archive: %w", err)
		a.fatal(err)
		panic(err)
	}
}

// MayHave is false for each key that Get would surely not find. It reads only memory and filters. The
// keys all have one size, and lie end to end.
func (a *Archive) MayHave(keys []byte, keySize int) []bool {
	maybe := make([]bool, len(keys)/keySize)
	hashes := make([]uint32, len(maybe))
	places := make([]place, len(maybe))
	var wanted ranges
	anyLasting := false
	for i := range maybe {
		key := keys[i*keySize:][:keySize]
		hashes[i] = hashKey(key)
		p, serial := a.Series.place(key)
		places[i] = p
		if !serial {
			anyLasting = true
		} else if !wanted.hold(p) {
			wanted.join(span{series: p.series, low: p.number, high: p.number})
		}
	}
	// Memory comes first: a record leaves it only after reaching an index.
	a.mu.RLock()
	a.open.mayHave(hashes, maybe)
	for _, s := range a.sealed {
		s.table.mayHave(hashes, maybe)
	}
	a.mu.RUnlock()

	var err error
	if anyLasting {
		err = a.lasting.MayHave(keys, keySize, maybe)
	}
	a.viewing.RLock()
	v := a.view
	for _, day := range v.days {
		if err == nil && day.ranges.overlap(wanted) {
			err = day.index.MayHave(keys, keySize, maybe)
		}
	}
	a.viewing.RUnlock()
	a.insist(err)
	if v.archived != nil && v.archived.ranges.overlap(wanted) {
		for i, p := range places {
			maybe[i] = maybe[i] || v.archived.ranges.hold(p)
		}
	}
	return maybe
}

// Fetch returns a blob in the way that was last given to Load.
func (a *Archive) Fetch(blob Hash) ([]byte, error) {
	a.viewing.RLock()
	v := a.view
	a.viewing.RUnlock()
	return v.archived.fetch(blob)
}

func (a *Archive) stored(key []byte) (value []byte, ok bool, err error) {
	p, serial := a.Series.place(key)
	if !serial {
		return a.lasting.Get(key)
	}
	a.viewing.RLock()
	v := a.view
	for _, day := range v.days {
		if !ok && err == nil && day.ranges.hold(p) {
			value, ok, err = day.index.Get(key)
		}
	}
	a.viewing.RUnlock()
	if ok || err != nil {
		return value, ok, err
	}
	return v.archived.get(key, p)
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

// Put copies a record into the open volume. A key may be put only once in the state machine's life;
// Put panics if it is already in the open volume.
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
	s := &Sealed{table: a.open, series: &a.Series}
	a.open = &table{expected: s.table.count}
	a.sealed = append(a.sealed, s)
	return s
}

// Release drops s from memory. Contents that include it must have been loaded.
func (a *Archive) Release(s *Sealed) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sealed = slices.DeleteFunc(a.sealed, func(other *Sealed) bool { return other == s })
}

// DropUnindexed forgets the open and sealed records.
func (a *Archive) DropUnindexed() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open = new(table)
	a.sealed = nil
}

// Close releases the directory. Readers must have stopped: a later Get is fatal.
func (a *Archive) Close() error {
	var err error
	if a.lasting != nil {
		err = a.lasting.Close()
	}
	for _, x := range a.days {
		err = errors.Join(err, x.Close())
	}
	return errors.Join(err, a.lock.Close())
}
