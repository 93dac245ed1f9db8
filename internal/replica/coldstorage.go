package replica

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/protocol"
)

const (
	// coldStorageReaders bounds the reads that a slow archive folder can hold up.
	coldStorageReaders = 8
	// coldStorageTimeout is how long a read waits for it, before the peers are asked instead.
	coldStorageTimeout = 2 * time.Second
	// coldStorageRetry is how long after a failure it is tried again.
	coldStorageRetry = 10 * time.Second
)

// A coldStorage is the blobs of archived days, in the archive folder. That may be on cheap storage
// which is slow, full or away, so neither a start nor a cycle ever depends on it.
type coldStorage struct {
	dir      string
	store    atomic.Pointer[blob.Store] // nil until it is open
	opening  sync.Mutex
	readers  chan struct{}
	archived chan time.Time // all that was written before this may move
}

func newColdStorage(dir string) *coldStorage {
	return &coldStorage{dir: dir, readers: make(chan struct{}, coldStorageReaders), archived: make(chan time.Time, 1)}
}

func (v *coldStorage) open() (*blob.Store, error) {
	v.opening.Lock()
	defer v.opening.Unlock()
	if store := v.store.Load(); store != nil {
		return store, nil
	}
	store, err := blob.Open(v.dir)
	v.store.Store(store)
	return store, err
}

// put returns once the blobs are synced. After a failure it opens the folder afresh.
func (v *coldStorage) put(blobs ...[]byte) error {
	store, err := v.open()
	if err != nil {
		return err
	}
	if _, err = store.Put(blobs...); err != nil && v.store.CompareAndSwap(store, nil) {
		err = errors.Join(err, store.Close())
	}
	return err
}

func (v *coldStorage) get(hash protocol.Hash) ([]byte, bool) {
	store := v.store.Load()
	if store == nil {
		return nil, false
	}
	select {
	case v.readers <- struct{}{}:
	default:
		return nil, false
	}
	got := make(chan []byte, 1)
	go func() {
		data, _ := store.Get(hash)
		<-v.readers
		got <- data
	}()
	select {
	case data := <-got:
		return data, data != nil
	case <-time.After(coldStorageTimeout):
		return nil, false
	}
}

// archive asks for the files from before a time to be moved. If a request is already
// waiting, they go with the next day's.
func (v *coldStorage) archive(before time.Time) {
	select {
	case v.archived <- before:
	default:
	}
}

// keepColdStorage opens the archive folder, if there is one yet, and moves old blobs into it.
func (f *Fetcher) keepColdStorage(ctx context.Context) error {
	v := f.coldStorage
	insist := func(what string, do func() error) {
		for err := do(); err != nil && ctx.Err() == nil; err = do() {
			f.Log.Error("cannot "+what+" the archive folder, and will try again", "folder", v.dir, "err", err)
			idle.For(ctx, coldStorageRetry)
		}
	}
	if _, err := os.Stat(v.dir); !errors.Is(err, os.ErrNotExist) {
		insist("open", func() error {
			_, err := v.open()
			return err
		})
	}
	for {
		select {
		case before := <-v.archived:
			insist("move history to", func() error {
				moved, err := f.Blobs.Move(before, func(blobs ...[]byte) error {
					idle.For(ctx, f.untilCalm())
					return v.put(blobs...)
				})
				if moved > 0 {
					f.Log.Info("moved history to the archive folder", "bytes", moved)
				}
				return err
			})
		case <-ctx.Done():
			return nil
		}
	}
}

// stored returns a blob that is on this node's disks, and intact.
func (f *Fetcher) stored(hash protocol.Hash) ([]byte, bool) {
	if data, err := f.Blobs.Get(hash); err == nil {
		return data, true
	}
	return f.coldStorage.get(hash)
}
