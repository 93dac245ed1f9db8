package blob

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/index"
	"korvane.example/korvane/internal/storage/vfs"
)

const (
	// A segment is finished at either limit. They bound the memory held for it,
	// and what Open has to read.
	segmentSize  = 32 << 20
	segmentBlobs = 32 << 10
	// roundSize is about the most that is written before a sync.
	roundSize = 1 << 20
	// maxRound is the very most. A round may be just short of roundSize before its last request, and so may that
	// request before its last blob.
	maxRound = 2*roundSize + headerSize + smallSize
	// maxUnindexed is the most segments that a store reads in place of an index that it may not write.
	maxUnindexed = 64
)

// segments holds the small blobs. One goroutine writes them, in rounds that end
// in a sync. No segment is ever added to after a restart, so a torn tail needs no
// repair.
type segments struct {
	dir       string
	failure   *failure
	catalogue *catalogue
	excerpts  excerpts
	requests  chan request // Unbuffered: the queue is the callers themselves.
	writer    sync.WaitGroup
	indexer   sync.WaitGroup
	divide    atomic.Bool
	partial   bool // Some segments were neither read nor known to be indexed.

	// These belong to the writing goroutine.
	file   vfs.File
	active segment
	next   uint32
	size   int
	buffer []byte

	mu       sync.RWMutex
	current  locations // Synced blobs in the active segment.
	finished locations // Those of the one before, until they are indexed.
}

type request struct {
	entries []entry
	size    int
	done    chan error
}

func openSegments(dir, indexDir string, f *failure) (*segments, error) {
	c, err := openCatalogue(dir, indexDir, f)
	if err != nil {
		return nil, err
	}
	s := &segments{dir: dir, failure: f, catalogue: c, excerpts: newExcerpts(), requests: make(chan request), next: uint32(c.index.Count())}
	s.writer.Go(s.run)
	return s, nil
}

// readSegments opens the segments without a writer. It holds in memory what the index lacks, which is the last
// segment or two, unless the index is lost. Of a long history it then finds only the last maxUnindexed segments.
func readSegments(dir, indexDir string, f *failure) (*segments, error) {
	x, err := index.OpenReadOnly(indexDir)
	if err != nil {
		return nil, err
	}
	c := &catalogue{dir: dir, failure: f, index: x, readOnly: true}
	s := &segments{dir: dir, failure: f, catalogue: c, excerpts: newExcerpts(), requests: make(chan request), current: make(locations)}
	all, err := listSegments(dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	indexed := x.Count()
	if err == nil && c.check(all) != nil {
		// The index counts as lost, yet it is the only way to older blobs. One that has met damage answers nothing until it is opened again.
		indexed = 0
		_ = x.Close() // Nothing was written.
		if x, err = index.OpenReadOnly(indexDir); err != nil {
			return nil, err
		}
		c.index = x
	}
	skipped := max(0, len(all)-maxUnindexed)
	s.partial = skipped > 0 && int(all[skipped-1].number) >= indexed
	for _, segment := range all[skipped:] {
		if err == nil && int(segment.number) >= indexed {
			err = segment.recover(dir, s.current)
		}
	}
	if err != nil {
		return nil, errors.Join(err, x.Close())
	}
	return s, nil
}

// read returns the latest synced copy of a blob, unverified.
func (s *segments) read(hash [32]byte) ([]byte, bool) {
	l, ok := s.locate(hash)
	if !ok {
		return nil, false
	}
	return l.read(s.dir, hash)
}

func (s *segments) locate(hash [32]byte) (location, bool) {
	s.mu.RLock()
	l, ok := s.current[hash]
	if !ok {
		l, ok = s.finished[hash]
	}
	s.mu.RUnlock()
	if ok {
		return l, true
	}
	return s.catalogue.find(hash)
}

// append returns once entries are synced. A long list goes a round at a time,
// so that other callers get their turn.
func (s *segments) append(entries []entry) error {
	for len(entries) > 0 {
		n, size := 0, 0
		for ; n < len(entries) && size < roundSize; n++ {
			size += headerSize + len(entries[n].data)
		}
		r := request{entries: entries[:n], size: size, done: make(chan error, 1)}
		s.requests <- r
		if err := <-r.done; err != nil {
			return err
		}
		entries = entries[n:]
	}
	return nil
}

func (s *segments) run() {
	for first := range s.requests {
		round := s.gather(first)
		err := s.failure.err()
		if err == nil {
			err = s.failure.record(s.write(round))
		}
		for _, r := range round {
			r.done <- err
		}
	}
}

// gather adds the callers who are already waiting to a round.
func (s *segments) gather(first request) []request {
	round := []request{first}
	for size := first.size; size < roundSize; {
		select {
		case r := <-s.requests:
			round = append(round, r)
			size += r.size
		default:
			return round
		}
	}
	return round
}

func (s *segments) write(round []request) error {
	if s.divide.Swap(false) || s.file == nil || s.size >= segmentSize || len(s.current) >= segmentBlobs {
		if err := s.roll(); err != nil {
			return err
		}
	}
	s.buffer = s.buffer[:0]
	for _, r := range round {
		for _, e := range r.entries {
			s.buffer = s.active.appendRecord(s.buffer, s.size+len(s.buffer), e)
		}
	}
	_, err := s.file.WriteAt(s.buffer, int64(s.size))
	if err == nil {
		err = vfs.SyncData(s.file)
	}
	if err == nil {
		// A file that has been removed still takes writes, but keeps none.
		_, err = vfs.Stat(s.file.Name())
	}
	if err != nil {
		// The disk may be full, and the next Open would have to write these blobs again.
		return errors.Join(err, s.file.Truncate(int64(s.size)))
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range round {
		for _, e := range r.entries {
			s.current[e.hash] = s.active.locate(s.size, e.data)
			s.size += headerSize + len(e.data)
		}
	}
	return nil
}

// roll starts a segment, and indexes the last one in the background.
func (s *segments) roll() error {
	s.indexer.Wait()
	if err := s.failure.err(); err != nil {
		return err
	}
	next := segment{number: s.next, mark: rand.Uint64()}
	file, err := vfs.OpenFile(filepath.Join(s.dir, next.name()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := disk.SyncDir(s.dir); err != nil {
		return errors.Join(err, file.Close())
	}
	lastFile := s.file
	last := s.active
	blobs := s.current
	s.file = file
	s.active = next
	s.next++
	s.size = 0
	s.mu.Lock()
	s.finished = blobs
	s.current = make(locations)
	s.mu.Unlock()
	if lastFile == nil {
		return nil
	}
	s.indexer.Go(func() {
		if s.failure.record(s.catalogue.add(last, blobs)) == nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.finished = nil
		}
	})
	return lastFile.Close()
}

// close must not run beside any other call.
func (s *segments) close() error {
	close(s.requests)
	s.writer.Wait()
	s.indexer.Wait()
	s.excerpts.files.Purge()
	err := s.catalogue.index.Close()
	if s.file != nil {
		err = errors.Join(err, s.file.Close())
	}
	return err
}
