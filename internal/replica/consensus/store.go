package consensus

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

const (
	segmentSize   = 1 << 20
	segmentSuffix = ".blocks"
	maxRecent     = 8 << 20 // The weight of the blocks that are kept in memory.
)

var (
	errNotYet  = errors.New("block not decided yet")
	errDamaged = errors.New("block damaged on disk")
)

// stored is a decided block as the store sees it.
type stored struct {
	Block
	record []byte // The framed commit and block, as peers fetch them.
}

func (s stored) weight() int { return len(s.record) + entryWeight }

// segment is one file of consecutive blocks, named by its first height.
type segment struct {
	first   uint64
	offsets []int64 // Where each block starts, and then where the last one ends.
	prints  []fingerprint
}

func (s *segment) next() uint64 { return s.first + uint64(len(s.offsets)) - 1 }
func (s *segment) end() int64   { return s.offsets[len(s.offsets)-1] }

// endAt forgets the blocks from a height on.
func (s *segment) endAt(height uint64) {
	s.offsets = s.offsets[:height-s.first+1]
	s.prints = s.prints[:height-s.first]
}

// store keeps an unbroken run of decided blocks, and any that damage has cut off from it (gaps.go).
// Segments are filled with zeros ahead of time, since a sync that does not grow the file is three times as quick.
// One goroutine at a time may call append, excise, clear and close.
type store struct {
	dir   string
	log   *slog.Logger
	tail  vfs.File   // The last segment, if there is one.
	spare chan error // Yields once the spare segment is ready.

	removing sync.Mutex  // Lets one goroutine at a time add or remove older files.
	short    atomic.Bool // It has lost its last blocks since it was opened.

	mu           sync.Mutex
	segments     []*segment // None is empty.
	stranded     []*segment // Older ones, which a gap parts from those.
	floor        uint64     // The blocks below this height count as pruned.
	reached      uint64     // See highest.
	recent       []stored
	recentWeight int
	changed      chan struct{}
}

// openStore keeps the blocks of each file up to the first that is damaged, and those behind it that are proved.
func openStore(dir string, proves proof, log *slog.Logger) (*store, error) {
	s := &store{dir: dir, log: log, spare: make(chan error, 1), changed: make(chan struct{})}
	firsts, err := listSegments(dir)
	if err != nil {
		return nil, err
	}
	var all []*segment
	var lastBlocks []byte
	for len(firsts) > 0 {
		first, later := firsts[0], firsts[1:]
		s.floor = cmp.Or(s.floor, first)
		seg, data, err := s.scan(first)
		if err != nil {
			return nil, err
		}
		rescued, err := s.rescue(seg, data, later, proves)
		if err != nil {
			return nil, err
		}
		firsts = slices.Concat(rescued, later)
		if seg.next() > first {
			all = append(all, seg)
			lastBlocks = data[:seg.end()]
			continue
		}
		log.Warn("dropping a file of blocks that is damaged", "from", first)
		if err := s.remove(first); err != nil {
			return nil, err
		}
	}
	s.arrange(all)
	if s.hasGap() {
		log.Warn("some blocks are missing, and will be fetched again", "below", s.segments[0].first)
	}
	if err := s.renewTail(lastBlocks); err != nil {
		return nil, err
	}
	if err := s.openTail(); err != nil {
		return nil, err
	}
	go s.prepareSpare()
	return s, nil
}

// listSegments returns the first height of each file of blocks, in order.
func listSegments(dir string) (firsts []uint64, _ error) {
	files, err := disk.List(dir)
	for _, file := range files {
		name, isSegment := strings.CutSuffix(file.Name(), segmentSuffix)
		if first, err := strconv.ParseUint(name, 10, 63); isSegment && err == nil {
			firsts = append(firsts, first)
		}
	}
	return firsts, err
}

func (s *store) path(first uint64) string {
	return filepath.Join(s.dir, fmt.Sprintf("%020d%s", first, segmentSuffix))
}

func (s *store) last() *segment { return s.segments[len(s.segments)-1] }

// scan reads a segment up to its first damaged block, and returns the whole file as well.
func (s *store) scan(first uint64) (*segment, []byte, error) {
	data, err := disk.ReadOrSalvage(s.path(first), s.log)
	if err != nil {
		return nil, nil, err
	}
	seg := &segment{first: first, offsets: []int64{0}}
	for {
		record, ok := unsealBlock(data[seg.end():], seg.next())
		if !ok {
			return seg, data, nil
		}
		seg.offsets = append(seg.offsets, seg.end()+sealSize+8+int64(len(record)))
		seg.prints = append(seg.prints, printIn(record))
	}
}

func unsealBlock(b []byte, height uint64) (record []byte, ok bool) {
	contents, ok := unseal(b)
	if !ok || len(contents) < 8 || binary.BigEndian.Uint64(contents) != height {
		return nil, false
	}
	return contents[8:], true
}

// renewTail replaces the last segment by a new file with these blocks, which were read from it, and zeros.
//
// A block that can be read need not be on the disk: after a failed sync Linux keeps the pages and marks them clean,
// so that another sync writes nothing. Only the last segment can hold such a block, since a failed append ends the
// process. And the remains of a torn write hold bytes that members chose, which must never be read as a record.
func (s *store) renewTail(blocks []byte) error {
	if len(s.segments) == 0 {
		return nil
	}
	return replaceSynced(s.path(s.last().first), slices.Concat(blocks, zeros[min(len(blocks), segmentSize):]))
}

// openTail opens the last segment, in which nothing but zeros may follow the last block.
func (s *store) openTail() (err error) {
	if len(s.segments) > 0 {
		s.tail, err = vfs.OpenFile(s.path(s.last().first), os.O_WRONLY, 0)
	}
	return err
}

func (s *store) closeTail() error {
	if s.tail == nil {
		return nil
	}
	tail := s.tail
	s.tail = nil
	return tail.Close()
}

var zeros [segmentSize]byte

func (s *store) createSpare() error { return createSynced(filepath.Join(s.dir, "spare"), zeros[:]) }

func (s *store) prepareSpare() {
	err := s.createSpare()
	if err != nil {
		s.log.Error("cannot prepare the next file of blocks, and will try again when it is needed", "err", err)
	}
	s.spare <- err
}

// roll makes the spare file the last segment.
func (s *store) roll(first uint64) error {
	err := <-s.spare
	if err != nil {
		err = s.createSpare() // That failure may be hours old.
	}
	err = errors.Join(err, s.closeTail())
	if err == nil {
		err = vfs.Rename(filepath.Join(s.dir, "spare"), s.path(first))
	}
	go s.prepareSpare()
	if err != nil {
		return err
	}
	s.tail, err = vfs.OpenFile(s.path(first), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return disk.SyncDir(s.dir)
}

// append syncs consecutive blocks, and then shows them to readers. An empty store
// may begin at any height.
func (s *store) append(blocks ...stored) error {
	seg := &segment{first: blocks[0].Height, offsets: []int64{0}}
	s.mu.Lock()
	if len(s.segments) > 0 {
		if next := s.last().next(); next != seg.first {
			s.mu.Unlock()
			return fmt.Errorf("block %d cannot follow block %d", seg.first, next-1)
		}
		if s.last().end() < segmentSize {
			seg = s.last()
		}
	}
	start := seg.end()
	s.mu.Unlock()

	if start == 0 {
		if err := s.roll(seg.first); err != nil {
			return err
		}
	}
	var data []byte
	ends := make([]int64, len(blocks))
	for i, b := range blocks {
		data = seal(data, binary.BigEndian.AppendUint64(nil, b.Height), b.record)
		ends[i] = start + int64(len(data))
	}
	if err := writeSynced(s.tail, data, start); err != nil {
		return err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.segments) == 0 {
		s.floor = seg.first
	}
	if start == 0 {
		s.segments = append(s.segments, seg)
	}
	seg.offsets = append(seg.offsets, ends...)
	for _, b := range blocks {
		seg.prints = append(seg.prints, printIn(b.record))
		s.recent = append(s.recent, b)
		s.recentWeight += b.weight()
	}
	for s.recentWeight > maxRecent {
		s.forgetOldest()
	}
	s.noteHeight()
	s.announce()
	return nil
}

// forgetOldest takes a block out of memory. It needs the lock.
func (s *store) forgetOldest() {
	s.recentWeight -= s.recent[0].weight()
	s.recent[0] = stored{}
	s.recent = s.recent[1:]
}

// remembered returns a block's copy in memory. It needs the lock, and a height that is not above the last.
func (s *store) remembered(height uint64) (_ stored, ok bool) {
	if len(s.recent) == 0 || height < s.recent[0].Height {
		return stored{}, false
	}
	return s.recent[height-s.recent[0].Height], true
}

// announce wakes the readers that wait for blocks. It needs the lock.
func (s *store) announce() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// changes returns a channel that is closed when blocks are next added.
func (s *store) changes() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed
}

// span returns the first and last heights of the unbroken run. An empty store spans 1 to 0.
func (s *store) span() (base, height uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.spanLocked()
}

func (s *store) spanLocked() (base, height uint64) {
	if len(s.segments) == 0 {
		return 1, 0
	}
	return s.segments[0].first, s.last().next() - 1
}

// load returns a block's record, and its entries too if they are in memory.
func (s *store) load(height uint64) (stored, error) {
	s.mu.Lock()
	// The file is read under the lock, so that it cannot be removed or cleared
	// meanwhile and be taken for damaged.
	defer s.mu.Unlock()
	base, last := s.spanLocked()
	if height > last {
		return stored{}, errNotYet
	}
	if b, ok := s.remembered(height); ok && height >= base {
		return b, nil
	}
	switch seg := s.holder(height); {
	case seg != nil:
		record, err := s.read(seg, height)
		return stored{record: record}, err
	case height >= max(s.floor, 1):
		return stored{}, errMissing
	}
	return stored{}, PrunedError{Base: base}
}

// holder returns the segment that has a block, or nil. It needs the lock.
func (s *store) holder(height uint64) *segment {
	for _, run := range [][]*segment{s.stranded, s.segments} {
		i := sort.Search(len(run), func(i int) bool { return run[i].next() > height })
		if i < len(run) && run[i].first <= height {
			return run[i]
		}
	}
	return nil
}

// read returns a block's record from its file. It needs the lock.
func (s *store) read(seg *segment, height uint64) ([]byte, error) {
	start, end := seg.offsets[height-seg.first], seg.offsets[height-seg.first+1]
	f, err := vfs.Open(s.path(seg.first))
	if errors.Is(err, os.ErrNotExist) {
		return nil, errDamaged
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	data := make([]byte, end-start)
	n, err := f.ReadAt(data, start) // A short read fails the checksum.
	if disk.IsUnreadable(err) {
		_, _ = disk.SetAside(f.Name(), s.dir) // The block must be fetched again whether or not the file can be kept.
	} else if err != nil && err != io.EOF {
		return nil, err
	}
	record, ok := unsealBlock(data[:n], height)
	if !ok {
		return nil, errDamaged
	}
	return record, nil
}

func (s *store) block(height uint64) (Block, error) {
	b, err := s.load(height)
	if err != nil || b.Height != 0 {
		return b.Block, err
	}
	return decodeRecord(height, b.record)
}

func decodeRecord(height uint64, record []byte) (Block, error) {
	var block cmtproto.Block
	fields, err := split(record)
	if err != nil || len(fields) != 2 || block.Unmarshal(fields[1]) != nil {
		return Block{}, errDamaged
	}
	return newBlock(int64(height), block.Header.AppHash, block.Data.Txs), nil
}

// remove syncs after each file, so that a crash cannot leave a gap.
func (s *store) remove(first uint64) error {
	if err := vfs.Remove(s.path(first)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return disk.SyncDir(s.dir)
}

func (s *store) prune(below uint64) error {
	s.removing.Lock()
	defer s.removing.Unlock()
	s.mu.Lock()
	var gone []*segment
	all := slices.Concat(s.stranded, s.segments)
	for len(all) > 1 && all[0].next() <= below {
		gone = append(gone, all[0])
		all = all[1:]
	}
	s.mu.Unlock()
	if err := s.keepPrints(gone); err != nil {
		return err
	}
	s.mu.Lock()
	all = slices.Concat(s.stranded, s.segments)[len(gone):] // Another may have begun meanwhile.
	s.arrange(all)
	if len(all) > 0 {
		s.floor = max(s.floor, min(below, all[0].first))
	}
	s.mu.Unlock()
	for _, seg := range gone {
		if err := s.remove(seg.first); err != nil {
			return err
		}
	}
	return nil
}

// clear drops every block, so that the store can begin again further on.
func (s *store) clear() error {
	s.removing.Lock()
	defer s.removing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	all := slices.Concat(s.stranded, s.segments)
	if err := s.keepPrints(all); err != nil {
		return err
	}
	s.arrange(nil)
	s.recent = nil
	s.recentWeight = 0
	if err := s.closeTail(); err != nil {
		return err
	}
	for _, seg := range all {
		if err := s.remove(seg.first); err != nil {
			return err
		}
	}
	return nil
}

func (s *store) close() error {
	<-s.spare //nolint:errcheck // The spare segment will not be used.
	return s.closeTail()
}
