package blob

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/index"
	"korvane.example/korvane/internal/storage/vfs"
)

// catalogue is the index of finished segments. Its count is the number of the
// first segment that it does not cover. It rebuilds itself when damaged.
//
// It also has the name of each segment that it has read, which no other folder shares. Files go by their paths, so
// when a mount comes or goes, a sound run can land in the wrong folder, where it would hide the segments of those numbers.
type catalogue struct {
	dir      string // Of the segments.
	failure  *failure
	readOnly bool
	mu       sync.RWMutex // Locked for writing only to rebuild.
	index    *index.Index
}

// openCatalogue indexes every segment that is not indexed yet.
func openCatalogue(dir, indexDir string, f *failure) (*catalogue, error) {
	if err := disk.MkdirAll(dir); err != nil {
		return nil, err
	}
	// A process that was killed may have left a new segment's name unsynced.
	if err := disk.SyncDir(dir); err != nil {
		return nil, err
	}
	all, err := listSegments(dir)
	if err != nil {
		return nil, err
	}
	x, err := index.Open(indexDir, func(err error) {
		// Damage is repaired by the next call that meets it.
		if !errors.Is(err, index.ErrDamaged) {
			_ = f.record(err)
		}
	})
	if err != nil {
		return nil, err
	}
	c := &catalogue{dir: dir, failure: f, index: x}
	err = c.check(all)
	if errors.Is(err, index.ErrDamaged) {
		err = x.Reset() // It comes first, since the last segment is taken to be synced if the index counts it.
	}
	if err == nil && len(all) > 0 && int(all[len(all)-1].number) >= x.Count() {
		err = all[len(all)-1].rewriteLastRound(dir)
	}
	if err == nil && len(all) > 0 {
		end := int(all[len(all)-1].number) + 1
		if err = c.catchUp(end); errors.Is(err, index.ErrDamaged) {
			err = c.rebuild(end)
		}
	}
	if err != nil {
		return nil, errors.Join(err, x.Close())
	}
	return c, nil
}

// check fails with index.ErrDamaged if the index counts one of these segments without having read all of it.
func (c *catalogue) check(segments []segment) error {
	for _, s := range segments {
		if int(s.number) >= c.index.Count() {
			continue
		}
		length, read, err := c.index.Get([]byte(s.name()))
		if err != nil {
			return err
		}
		if !read || s.isLongerThan(length, c.dir) {
			return fmt.Errorf("%w: it was not made from %s", index.ErrDamaged, s.name())
		}
	}
	return nil
}

// appendName adds the record by which the index shows that it has read the segment. A name is shorter than a hash.
//
// A copy of the folder has the same names, and may have only the start of a segment. So the record also says how many bytes were read.
// It says nothing if there are no contents: the file could not be opened, or this store has written all of it, and no copy is longer.
func (s segment) appendName(batch, contents []byte) []byte {
	var length []byte
	if contents != nil {
		length = binary.BigEndian.AppendUint32(nil, uint32(len(contents)))
	}
	return index.Append(batch, []byte(s.name()), length)
}

// isLongerThan reports whether the segment can be seen to have more to read than its record in the index says.
func (s segment) isLongerThan(length []byte, dir string) bool {
	if len(length) != 4 {
		return false
	}
	info, err := vfs.Stat(filepath.Join(dir, s.name()))
	return err == nil && min(info.Size(), maxContents) > int64(binary.BigEndian.Uint32(length))
}

// catchUp reads and indexes the segments before end that are not indexed yet.
func (c *catalogue) catchUp(end int) error {
	all, err := listSegments(c.dir)
	if err != nil {
		return err
	}
	first, found := c.index.Count(), make(locations)
	var names []byte
	for _, s := range all {
		number := int(s.number)
		if number < first || number >= end {
			continue
		}
		if len(found) >= segmentBlobs && number > first {
			if err := c.index.Add(first, number, found.batch(), names); err != nil {
				return err
			}
			first = number
			found = make(locations)
			names = nil
		}
		contents, unreadable, err := s.contents(c.dir)
		if err != nil {
			return err
		}
		s.scan(contents, found)
		if contents != nil || unreadable { // A file that was absent may come back with its mount.
			names = s.appendName(names, contents)
		}
	}
	if first >= end {
		return nil
	}
	return c.index.Add(first, end, found.batch(), names)
}

func (c *catalogue) rebuild(end int) error {
	if err := c.index.Reset(); err != nil {
		return err
	}
	return c.catchUp(end)
}

// repairing calls use, and if that meets damage, rebuilds and calls it again.
func (c *catalogue) repairing(use func() error) error {
	c.mu.RLock()
	err := use()
	c.mu.RUnlock()
	if !errors.Is(err, index.ErrDamaged) {
		return err
	}
	if c.readOnly {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := use(); !errors.Is(err, index.ErrDamaged) {
		return err // Somebody else got here first.
	}
	if err := c.rebuild(c.index.Count()); err != nil {
		return err
	}
	return use()
}

func (c *catalogue) find(hash [32]byte) (location, bool) {
	var value []byte
	err := c.repairing(func() (err error) {
		value, _, err = c.index.Get(hash[:])
		return err
	})
	if c.failure.record(err) != nil {
		return location{}, false
	}
	return decodeLocation(value)
}

// add indexes the next segment.
func (c *catalogue) add(s segment, blobs locations) error {
	batch := blobs.batch()
	return c.repairing(func() error { return c.index.Add(int(s.number), int(s.number)+1, batch, s.appendName(nil, nil)) })
}
