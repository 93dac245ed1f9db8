package archive

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync"

	"korvane.example/korvane/internal/storage/index"
)

// archived reads the serial records of days that have no index any more, straight from their volumes.
// That is slow for one key, and quick for keys in order, as an export asks for them.
type archived struct {
	shelves       []Shelf
	ranges        ranges // of them all
	fetch, recall Fetch  // as they were given to Load
	recent        *recent
}

func (r *archived) add(s Shelf) {
	r.shelves = append(r.shelves, s)
	r.ranges.join(s.ranges...)
}

func (r *archived) get(key []byte, p place, l loader) ([]byte, bool, error) {
	for _, shelf := range r.shelves {
		if !shelf.ranges.hold(p) {
			continue
		}
		day, err := r.recent.days.get(shelf.Hash, l, func() (Day, error) { return shelf.read(l.fetch) })
		if err != nil {
			return nil, false, err
		}
		for _, v := range day.Serial {
			if !v.ranges.hold(p) {
				continue
			}
			open, err := r.recent.volumes.get(v.Hash, l, func() (openVolume, error) { return openArchived(v.Hash, l.fetch) })
			if err != nil {
				return nil, false, err
			}
			if value, ok := open.get(key); ok {
				return value, true, nil
			}
		}
	}
	return nil, false, nil
}

// An openVolume is sorted records, and where each begins.
type openVolume struct {
	records []byte
	starts  []uint32
}

func openArchived(hash Hash, fetch Fetch) (openVolume, error) {
	records, err := fetchRecords(hash, fetch)
	v := openVolume{records: records}
	for rest, ok := records, true; ok && len(rest) > 0; _, _, rest, ok = index.Cut(rest) {
		v.starts = append(v.starts, uint32(len(records)-len(rest)))
	}
	return v, err
}

func (v openVolume) get(key []byte) (value []byte, ok bool) {
	i, ok := sort.Find(len(v.starts), func(i int) int {
		other, _, _, _ := index.Cut(v.records[v.starts[i]:])
		return bytes.Compare(key, other)
	})
	if ok {
		_, value, _, _ = index.Cut(v.records[v.starts[i]:])
	}
	return bytes.Clone(value), ok
}

// recent is the archived lists and volumes that were last read.
type recent struct {
	days    few[Day]
	volumes few[openVolume]
}

// A loader is how one caller gets what is not among the recent.
type loader struct {
	fetch Fetch
	// Unless turn is nil, the caller waits for its place, or until ctx ends.
	turn chan struct{}
	ctx  context.Context
}

// few holds the last few blobs that were asked for, decoded.
type few[T any] struct {
	mu   sync.Mutex
	held []held[T] // most recent first
}

type held[T any] struct {
	hash  Hash
	value T
}

func (f *few[T]) get(hash Hash, l loader, load func() (T, error)) (T, error) {
	value, ok := f.find(hash)
	if !ok && l.turn != nil {
		select {
		case l.turn <- struct{}{}:
			defer func() { <-l.turn }()
		case <-l.ctx.Done():
			return value, l.ctx.Err()
		}
		value, ok = f.find(hash)
	}
	if ok {
		return value, nil
	}
	value, err := load()
	if err == nil {
		f.keep(hash, value)
	}
	return value, err
}

func (f *few[T]) find(hash Hash) (value T, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.IndexFunc(f.held, func(h held[T]) bool { return h.hash == hash })
	if i < 0 {
		return value, false
	}
	found := f.held[i]
	f.held = slices.Insert(slices.Delete(f.held, i, i+1), 0, found)
	return found.value, true
}

func (f *few[T]) keep(hash Hash, value T) {
	const most = 4
	f.mu.Lock()
	defer f.mu.Unlock()
	f.held = slices.DeleteFunc(f.held, func(h held[T]) bool { return h.hash == hash })
	f.held = slices.Insert(f.held[:min(len(f.held), most-1)], 0, held[T]{hash: hash, value: value})
}
