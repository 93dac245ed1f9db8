// Package archive is the write-once history of one deterministic state machine.
//
// New records wait in memory, in the open volume, because the log can replay
// them. Very many wait in scratch files. At a checkpoint the caller seals that volume, extends the [Contents] by
// it, loads those, and releases the memory. Volumes and contents are the same on
// every replica, so a wiped node can fetch them by hash; the indexes on disk are
// only a cache of them.
//
// Most records are serial: their keys rise with time. Those have an index for each
// day, which is removed when the day is archived. They can still be read after that,
// slowly, so archiving changes no answer. Other records are lasting, and stay indexed.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/index"
)

// Archive is safe for concurrent use, but for Load, Lacks, Spill and Close, which go one at a time.
type Archive struct {
	// Series says which records are serial. Set it before any other use, and always the same.
	Series Series
	// MemoryBytes is about the most that the open volume keeps in memory. Zero stands for the default.
	MemoryBytes int

	dir       string
	lock      io.Closer
	fatal     func(error)
	lasting   *index.Index
	days      map[uint32]*index.Index // all that are on this disk, by date
	recent    recent
	spares    spares
	recalling chan struct{} // has one place, for the caller of Recall that is loading

	screens atomic.Bool // MayHave has been called

	viewing sync.RWMutex // Readers hold it while they use a day's index.
	view    view

	mu     sync.RWMutex
	open   *table
	sealed []*Sealed // Oldest first.
	// overflows counts those that have been made.
	overflows int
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
	a := &Archive{dir: dir, lock: lock, fatal: fatal, days: map[uint32]*index.Index{}, open: new(table), recalling: make(chan struct{}, 1)}
	if err := a.openIndexes(); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

// Get looks among all the records. For an archived one it waits until its volume
// can be fetched. The caller must not modify the value.
func (a *Archive) Get(key []byte) ([]byte, bool) {
	value, ok, archived := a.AtHand(key)
	if !archived {
		return value, ok
	}
	r := a.archived()
	p, _ := a.Series.place(key)
	value, ok, err := r.get(key, p, loader{fetch: r.recall})
	a.insist(err)
	return value, ok
}

// AtHand is Get without the archived days. It reports whether the record may be among those, and then knows nothing more.
func (a *Archive) AtHand(key []byte) (value []byte, ok, archived bool) {
	// Memory comes first: a record leaves it only after reaching an index.
	value, ok, err := a.unindexed(key)
	if !ok && err == nil {
		value, ok, archived, err = a.indexed(key)
	}
	a.insist(err)
	return value, ok, archived
}

// Recall looks for a record that AtHand has called archived, and fails if fetch does or ctx ends. Its callers load one list or volume
// at a time between them, so that those who ask about the distant past can take little memory or processor time. Get does not wait for them.
func (a *Archive) Recall(ctx context.Context, key []byte, fetch Fetch) ([]byte, bool, error) {
	p, _ := a.Series.place(key)
	return a.archived().get(key, p, loader{fetch: fetch, ctx: ctx, turn: a.recalling})
}

func (a *Archive) archived() *archived {
	a.viewing.RLock()
	defer a.viewing.RUnlock()
	return a.view.archived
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
	a.screens.Store(true)
	var wanted ranges
	anyLasting := false
	for i := range maybe {
		key := keys[i*keySize:][:keySize]
		hashes[i] = hashKey(key)
		p, serial := a.Series.place(key)
		if !serial {
			anyLasting = true
		} else if !wanted.hold(p) {
			wanted.join(span{series: p.series, low: p.number, high: p.number})
		}
	}
	// Memory comes first: a record leaves it only after reaching an index.
	a.mu.RLock()
	var err error
	for _, t := range a.tables() {
		t.mayHave(hashes, maybe)
		if t.overflow != nil && err == nil {
			err = t.overflow.index.MayHave(keys, keySize, maybe)
		}
	}
	a.mu.RUnlock()

	if anyLasting && err == nil {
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
		for i := range maybe {
			p, _ := a.Series.place(keys[i*keySize:][:keySize])
			maybe[i] = maybe[i] || v.archived.ranges.hold(p)
		}
	}
	return maybe
}

// Fetch returns a blob with the fetch that was last given to Load.
func (a *Archive) Fetch(blob Hash) ([]byte, error) { return a.archived().fetch(blob) }

func (a *Archive) indexed(key []byte) (value []byte, ok, archived bool, err error) {
	p, serial := a.Series.place(key)
	if !serial {
		value, ok, err = a.lasting.Get(key)
		return value, ok, false, err
	}
	a.viewing.RLock()
	defer a.viewing.RUnlock()
	v := a.view
	for _, day := range v.days {
		if !ok && err == nil && day.ranges.hold(p) {
			value, ok, err = day.index.Get(key)
		}
	}
	return value, ok, !ok && v.archived != nil && v.archived.ranges.hold(p), err
}

func (a *Archive) unindexed(key []byte) ([]byte, bool, error) {
	hash := hashKey(key)
	a.mu.RLock()
	defer a.mu.RUnlock()
	value, ok, err := a.open.find(hash, key)
	for i := len(a.sealed) - 1; i >= 0 && !ok && err == nil; i-- {
		value, ok, err = a.sealed[i].table.find(hash, key)
	}
	return value, ok, err
}

// tables returns the open one and the sealed ones. It needs a.mu.
func (a *Archive) tables() []*table {
	all := []*table{a.open}
	for _, s := range a.sealed {
		all = append(all, s.table)
	}
	return all
}

// Put copies a record into the open volume. A key may be put only once in the state machine's life;
// Put panics if it is already in the open volume's memory.
func (a *Archive) Put(key, value []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open.put(key, value)
	a.boundOpen()
}

// PutAll is Put for keys of one size and values of one size, which lie end to end.
func (a *Archive) PutAll(keys []byte, keySize int, values []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for valueSize := len(values) / max(1, len(keys)/keySize); len(keys) > 0; {
		a.open.put(keys[:keySize], values[:valueSize])
		keys = keys[keySize:]
		values = values[valueSize:]
	}
	a.boundOpen()
}

func (a *Archive) boundOpen() {
	if a.open.memory() > cmp.Or(a.MemoryBytes, DefaultMemoryBytes) {
		a.insist(a.overflowOpen())
	}
}

// Keep notes in the open volume that history depends on a blob.
func (a *Archive) Keep(blob [32]byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open.kept = append(a.open.kept, blob)
	a.open.size += len(blob)
}

// KeptInMemory returns the blobs that the open and the sealed volumes keep.
func (a *Archive) KeptInMemory() []Hash {
	a.mu.RLock()
	defer a.mu.RUnlock()
	kept := slices.Clone(a.open.kept)
	for _, s := range a.sealed {
		kept = append(kept, s.table.kept...)
	}
	return kept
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
	a.open.slots = a.spares.take(slotsFor(s.table.count))
	a.sealed = append(a.sealed, s)
	return s
}

// Release drops s from memory. Contents that include it must have been loaded.
func (a *Archive) Release(s *Sealed) {
	a.mu.Lock()
	a.sealed = slices.DeleteFunc(a.sealed, func(other *Sealed) bool { return other == s })
	slots := s.table.slots
	s.table.slots = nil
	a.mu.Unlock()
	a.spares.give(slots)
	a.insist(discard(s.table))
}

// DropUnindexed forgets the open and sealed records.
func (a *Archive) DropUnindexed() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.insist(discard(a.tables()...))
	a.open = new(table)
	a.sealed = nil
}

// Close releases the directory. Readers must have stopped: a later Get is fatal.
func (a *Archive) Close() error {
	a.mu.Lock()
	err := discard(a.tables()...)
	a.mu.Unlock()
	if a.lasting != nil {
		err = errors.Join(err, a.lasting.Close())
	}
	for _, x := range a.days {
		err = errors.Join(err, x.Close())
	}
	return errors.Join(err, a.lock.Close())
}
