package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/index"
)

// Each key of a finder begins with its kind, as a [Topic] does. The stamp names the last entry on its disk, and so tells a database that was restored.
const referenceKey, beforeKey, stampKey = "r", "b", "s"

const keysPerRun = 1 << 16

// A finder gives the numbers of entries by their keys. An index in the database would write a page for every random reference, in every commit.
//
// It only follows what the database has committed, so it can be lost at any time. Each process has its own.
type finder struct {
	dir     string
	runSize int

	mu    sync.RWMutex
	lock  io.Closer
	index *index.Index // nil until it is first needed
	// known is the last entry that it has followed. The keys that are not in the index are recent, or else on their way there.
	known            uint64
	recent, flushing map[string]uint64
	flushed          sync.WaitGroup
	failure          error // of the last flush, once that has ended
	// displacements is the folder's count of them, as of what it has followed.
	displacements uint64
}

// stampOf begins with the version of the keys, so that an index with other keys is made anew.
func stampOf(tx *Tx, number uint64) (stamp []byte) {
	tx.get("SELECT '2 ' || at || ' ' || reference FROM entries WHERE number = ?", []any{number}, &stamp)
	return stamp
}

// open takes the first folder that no other process has.
func (f *finder) open(tx *Tx) (err error) {
	var dir string
	for slot := 0; f.lock == nil; slot++ {
		dir = filepath.Join(f.dir, fmt.Sprint("index-", slot))
		if err := disk.MkdirAll(dir); err != nil {
			return err
		}
		if lock, err := disk.Lock(dir); err == nil {
			f.lock = lock
		} else if !errors.Is(err, disk.ErrLocked) {
			return err
		}
	}
	// A merge that fails leaves the runs as they were, or else makes lookups fail.
	f.index, err = index.Open(filepath.Join(dir, "runs"), func(error) {})
	if err != nil {
		return err
	}
	stamp, _, err := f.index.Get([]byte(stampKey))
	if err != nil || !bytes.Equal(stamp, stampOf(tx, uint64(f.index.Count()))) {
		err = f.index.Reset()
	}
	f.known = uint64(f.index.Count())
	f.recent = map[string]uint64{}
	return err
}

// close leaves the finder as it was before its first use.
func (f *finder) close() (err error) {
	f.flushed.Wait()
	if f.index != nil {
		err = f.index.Close()
	}
	if f.lock != nil {
		err = errors.Join(err, f.lock.Close())
	}
	f.index = nil
	f.lock = nil
	f.flushing = nil
	f.failure = nil
	return err
}

// follow learns of the entries that a transaction sees, which must not yet have added any. It returns how far it has come.
func (f *finder) follow(tx *Tx) (known uint64, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch count := tx.displacements(); {
	case tx.err != nil:
		return 0, nil
	case count < f.displacements:
		return 0, ErrDisplaced
	case count > f.displacements:
		f.displacements = count
		err = f.close()
	}
	if f.index == nil && err == nil {
		err = f.open(tx)
	}
	var number uint64
	var reference string
	var body []byte
	for more := true; more && err == nil; {
		from := f.known
		tx.each("SELECT number, reference, body FROM entries WHERE number > ? ORDER BY number LIMIT ?", []any{f.known, uint64(f.runSize)},
			[]any{&number, &reference, &body}, func() {
				f.known = number
				f.recent[referenceKey+reference] = number
				for _, t := range topicsOf(body) {
					last, unread := f.get(string(t))
					err = cmp.Or(err, unread)
					if last != 0 {
						f.recent[t.before(number)] = last
					}
					f.recent[string(t)] = number
				}
			})
		more = err == nil && len(f.recent) >= f.runSize && f.known > from
		if more && f.known <= tx.lastingEntries() && tx.err == nil { // The index must have none that can be taken back.
			err = f.flush(stampOf(tx, f.known))
		}
	}
	if err != nil {
		return 0, errors.Join(err, f.close())
	}
	return f.known, nil
}

// flush starts the recent keys on their way to the index, once the last lot has arrived.
func (f *finder) flush(stamp []byte) error {
	f.flushed.Wait()
	if f.failure != nil {
		return f.failure
	}
	keys, end := f.recent, int(f.known)
	f.flushing = keys
	f.recent = map[string]uint64{}
	f.flushed.Go(func() {
		var batch, number []byte
		for _, key := range slices.Sorted(maps.Keys(keys)) {
			number = binary.BigEndian.AppendUint64(number[:0], keys[key])
			batch = index.Append(batch, []byte(key), number)
		}
		f.failure = f.index.Add(f.index.Count(), end, batch, index.Append(nil, []byte(stampKey), stamp))
	})
	return nil
}

// find returns 0 for a key that no entry has. After an error the finder begins again, which repairs any damage.
func (f *finder) find(tx *Tx, key string) (uint64, error) {
	number, err := f.lookUp(tx, key)
	if err != nil && !errors.Is(err, ErrDisplaced) {
		f.mu.Lock()
		defer f.mu.Unlock()
		return 0, errors.Join(err, f.close())
	}
	return number, err
}

func (f *finder) lookUp(tx *Tx, key string) (uint64, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.displacements != tx.displacements() {
		return 0, ErrDisplaced
	}
	if f.index == nil || f.known < tx.known { // It has begun again since the transaction did.
		return 0, index.ErrDamaged
	}
	return f.get(key)
}

func (f *finder) get(key string) (uint64, error) {
	if number := max(f.recent[key], f.flushing[key]); number != 0 {
		return number, nil
	}
	value, found, err := f.index.Get([]byte(key))
	if !found {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), err
}
