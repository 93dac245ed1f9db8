package archive

import (
	"errors"
	"fmt"
	"iter"
	"path/filepath"

	"korvane.example/korvane/internal/storage/index"
	"korvane.example/korvane/internal/storage/vfs"
)

// One block may put gigabytes of records, and no checkpoint can come before its end. So a table that has grown large moves its
// records to a scratch index. That changes no answer and no volume, and a restart throws it away, as it does the memory.

const (
	// DefaultMemoryBytes is [Archive.MemoryBytes] unless that is set.
	DefaultMemoryBytes = 128 << 20
	// recordOverhead is what a record takes in memory besides its key and value, until it has been sorted.
	recordOverhead = 80
	overflowName   = "overflow"
)

// An overflow has the records of one table that have left memory.
type overflow struct {
	index *index.Index
	dir   string
	size  int   // of its keys and values
	err   error // of reading them back
}

// overflowOpen needs a.mu.
func (a *Archive) overflowOpen() error {
	t := a.open
	if t.overflow == nil {
		a.overflows++
		dir := filepath.Join(a.dir, overflowName, fmt.Sprint(a.overflows))
		x, err := index.Open(dir, a.fatal)
		if err != nil {
			return err
		}
		t.overflow = &overflow{index: x, dir: dir}
	}
	x := t.overflow.index
	if err := x.Add(x.Count(), x.Count()+1, t.batch()); err != nil {
		return err
	}
	t.overflow.size = t.size
	*t = table{kept: t.kept, size: t.size, overflow: t.overflow}
	return nil
}

// memory returns about how many bytes the table's records take there.
func (t *table) memory() int {
	if t.overflow == nil {
		return t.size + t.count*recordOverhead
	}
	return t.size - t.overflow.size + t.count*recordOverhead
}

// batch returns the records that are in memory, as an index takes them.
func (t *table) batch() []byte {
	size := 0
	for _, chunk := range t.chunks {
		size += len(chunk)
	}
	batch := make([]byte, 0, size)
	_, all := t.tags(func([]byte) bool { return true })
	for key, value := range t.inOrder(all) {
		batch = index.Append(batch, key, value)
	}
	return batch
}

// find is get for all the table's records.
func (t *table) find(hash uint32, key []byte) ([]byte, bool, error) {
	if value, ok := t.get(hash, key); ok || t.overflow == nil {
		return value, ok, nil
	}
	return t.overflow.index.Get(key)
}

// merged yields, in order, those of all its records that are wanted.
func (t *table) merged(wanted func(key []byte) bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		enough := errors.New("enough")
		err := t.overflow.index.Each(t.batch(), func(key, value []byte) error {
			if wanted(key) && !yield(key, value) {
				return enough
			}
			return nil
		})
		if !errors.Is(err, enough) {
			t.overflow.err = errors.Join(t.overflow.err, err)
		}
	}
}

func (o *overflow) failure() error {
	if o == nil {
		return nil
	}
	return o.err
}

// discard removes the overflows of tables that nobody reads any longer.
func discard(tables ...*table) (err error) {
	for _, t := range tables {
		if o := t.overflow; o != nil {
			err = errors.Join(err, o.index.Close(), vfs.RemoveAll(o.dir))
		}
	}
	return err
}
