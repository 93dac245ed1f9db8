package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/index"
)

// Each key of a finder begins with its kind, as a [Topic] does. The stamp names the last entry on its disk, and so tells a database that was restored.
const referenceKey, beforeKey, stampKey = "r", "b", "s"

const keysPerRun = 1 << 16

const indexPrefix, upgradedMark = "index-", "archives"

// A finder gives the numbers of entries by their keys. An index in the database would write a page for every random reference, in every commit.
//
// It only follows what the database has committed, so it can be lost at any time. Each process has its own.
type finder struct {
	dir     string
	runSize int

	mu         sync.RWMutex
	lock, mark io.Closer
	index      *index.Index // nil until it is first needed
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
	tx.entryRow("SELECT '2 ' || at || ' ' || reference FROM entries WHERE number = ?", number, &stamp)
	return stamp
}

// open takes the first folder that no other process has.
func (f *finder) open(tx *Tx) (err error) {
	var dir string
	for slot := 0; f.lock == nil; slot++ {
		dir = filepath.Join(f.dir, fmt.Sprint(indexPrefix, slot))
		if err := disk.MkdirAll(dir); err != nil {
			return err
		}
		if lock, err := disk.Lock(dir); err == nil {
			f.lock = lock
		} else if !errors.Is(err, disk.ErrLocked) {
			return err
		}
	}
	mark := filepath.Join(dir, upgradedMark)
	if err := disk.MkdirAll(mark); err != nil {
		return err
	}
	f.mark, _ = disk.Lock(mark) // Without it, the archive only begins later.
	// A merge that fails leaves the runs as they were, or else makes lookups fail.
	f.index, err = index.Open(filepath.Join(dir, "runs"), func(error) {})
	if err != nil {
		return err
	}
	stamp, _, err := f.index.Get([]byte(stampKey))
	wanted := stampOf(tx, uint64(f.index.Count()))
	if tx.err != nil {
		return tx.err
	}
	if err != nil || !bytes.Equal(stamp, wanted) {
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
	for _, lock := range []io.Closer{f.mark, f.lock} {
		if lock != nil {
			err = errors.Join(err, lock.Close())
		}
	}
	f.mark = nil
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
	for more := true; more && err == nil; {
		from, archived := f.known, tx.archived().entries
		if from < archived {
			tx.inArchive(func(old *Tx) { err = f.read(old, archived) })
		} else {
			err = f.read(tx, math.MaxInt64)
		}
		if from == f.known && from < archived {
			err = cmp.Or(err, tx.err, errors.New("the archive lacks entries"))
		}
		full := err == nil && len(f.recent) >= f.runSize && f.known > from
		more = full || from < archived
		if full && f.known <= tx.lastingEntries() { // The index must have none that can be taken back.
			stamp := stampOf(tx, f.known)
			err = tx.err
			if err == nil {
				err = f.flush(stamp)
			}
		}
	}
	if err != nil {
		return 0, errors.Join(err, f.close())
	}
	return f.known, nil
}

// read follows the next entries, up to a number.
func (f *finder) read(tx *Tx, upTo uint64) (err error) {
	var number uint64
	var reference string
	var body []byte
	tx.each("SELECT number, reference, body FROM entries WHERE number > ? AND number <= ? ORDER BY number LIMIT ?", []any{f.known, upTo, uint64(f.runSize)},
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
	return err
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
