package archive

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"korvane.example/korvane/internal/storage/index"
)

// archived reads the serial records of days that have no index any more, straight from their volumes.
// That is slow for one key, and quick for keys in order, as an export asks for them.
type archived struct {
	shelves []Shelf
	ranges  ranges // of them all
	fetch   Fetch
	recent  *recent
}

func (r *archived) add(s Shelf) {
	r.shelves = append(r.shelves, s)
	r.ranges.join(s.ranges...)
}

func (r *archived) get(key []byte, p place) ([]byte, bool, error) {
	if r == nil || !r.ranges.hold(p) {
		return nil, false, nil
	}
	for _, shelf := range r.shelves {
		if !shelf.ranges.hold(p) {
			continue
		}
		day, err := r.recent.days.get(shelf.Hash, func() (Day, error) { return shelf.read(r.fetch) })
		if err != nil {
			return nil, false, err
		}
		for _, v := range day.Serial {
			if !v.ranges.hold(p) {
				continue
			}
			open, err := r.recent.volumes.get(v.Hash, func() (openVolume, error) { return openArchived(v.Hash, r.fetch) })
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

// few holds the last few blobs that were asked for, decoded. It loads one at a time,
// so that those who ask about the distant past can take no more than one core between them.
type few[T any] struct {
	mu   sync.Mutex
	held []held[T] // most recent first
}

type held[T any] struct {
	hash  Hash
	value T
}

func (f *few[T]) get(hash Hash, load func() (T, error)) (T, error) {
	const most = 4
	f.mu.Lock()
	defer f.mu.Unlock()
	first := held[T]{hash: hash}
	if i := slices.IndexFunc(f.held, func(h held[T]) bool { return h.hash == hash }); i >= 0 {
		first = f.held[i]
		f.held = slices.Delete(f.held, i, i+1)
	} else {
		var err error
		first.value, err = load()
		if err != nil {
			return first.value, err
		}
	}
	f.held = slices.Insert(f.held[:min(len(f.held), most-1)], 0, first)
	return first.value, nil
}
