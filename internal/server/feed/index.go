package feed

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"maps"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// segmentBytes ends a segment, so that a page reads little that it does not need.
const segmentBytes = 16 << 10

// An indexKey names an index of one stretch.
type indexKey struct {
	shard uint16
	cycle uint64
	start uint32 // the index of the stretch's first obligation
	// exceptional says that the index has only the obligations that did not settle in their first cycle.
	exceptional bool
	// lasting says that it has only those with distant last days instead, and is made without their batches.
	lasting bool
}

// An index is one stretch's obligations by reader. They gather on shelves in memory as
// far as its batches have been read, and go to a file once no more can come.
type index struct {
	batch   uint64 // the number of the next batch to read, or 0 before the first
	reached uint32 // the index of the next obligation
	date    protocol.Date
	shelves map[Reader]*shelf
	bytes   int64 // on the shelves, or in the file

	path     string
	segments []segment // of the file, by reader and position
	omitted  []omission
	held     []uint32 // the obligations' indexes in the shard, if the index is of lasting ones
}

// A shelf is one reader's rows. It only grows, so a copy of it can be read at leisure.
type shelf struct {
	data     []byte
	segments []segment // with offsets in data, and no sizes or sums yet
	// rows counts the reader's obligations so far, and omitted those of them that the index leaves out.
	rows, omitted uint32
	last          place // of the last row in data
}

// A place is a row's position and its index in the shard. Each row is stored with its distance from the one before.
type place struct{ position, index uint32 }

// A segment is some consecutive rows of one reader.
type segment struct {
	reader            Reader
	first             place
	offset, size, sum uint32
}

// An omission counts the obligations of one reader that an index leaves out.
type omission struct {
	reader Reader
	count  uint32
}

func (x *index) weigh() weight {
	if x.path == "" {
		return weight{memory: 2*x.bytes + 160*int64(len(x.shelves)) + 4*int64(cap(x.held))}
	}
	return weight{memory: 24*int64(cap(x.segments)) + 8*int64(cap(x.omitted)) + 4*int64(cap(x.held)), disk: x.bytes}
}

// discard leaves the index as new.
func (x *index) discard() {
	if x.path != "" {
		_ = vfs.Remove(x.path) // The next start empties the folder.
	}
	*x = index{}
}

func (x *index) shelfOf(reader Reader) *shelf {
	s := x.shelves[reader]
	if s == nil {
		s = new(shelf)
		x.shelves[reader] = s
	}
	return s
}

// add shelves the rows that a batch saved, as far as they are in the stretch. Exceptions are those of the
// stretch's cycle, and matter only to an exceptional index.
func (x *index) add(net *protocol.Network, records machine.Records, key indexKey, end uint32, filing intake.Filing, data []byte, exceptions outcome.Outcomes) error {
	whole := false
	defer func() {
		if !whole {
			x.discard() // It has only a part of the batch.
		}
	}()
	var body []byte
	var readers []Reader
	exceptions = since(exceptions, key.cycle, max(key.start, filing.First.Index))
	err := eachSaved(net, records, filing, data, func(row *Row) {
		if row.Ref.Index < key.start || row.Ref.Index >= end {
			return
		}
		readers = row.appendReaders(readers[:0], key.exceptional)
		if key.exceptional {
			if len(exceptions) == 0 || exceptions[0].Ref != row.Ref {
				x.omit(readers)
				return
			}
			exceptions = exceptions[1:]
		}
		x.date = cmp.Or(x.date, row.TradeDate)
		body = row.appendBody(body[:0], x.date)
		for _, reader := range readers {
			s := x.shelfOf(reader)
			x.bytes += int64(s.put(reader, place{position: key.start + s.rows, index: row.Ref.Index}, body))
		}
	})
	x.batch++
	x.reached = min(filing.First.Index+filing.Count, end)
	whole = err == nil
	return err
}

func (x *index) omit(readers []Reader) {
	for _, reader := range readers {
		s := x.shelfOf(reader)
		s.rows++
		s.omitted++
	}
}

// put adds a row, and returns its size.
func (s *shelf) put(reader Reader, at place, body []byte) int {
	before := len(s.data)
	if len(s.segments) == 0 || before-int(s.segments[len(s.segments)-1].offset) >= segmentBytes {
		s.segments = append(s.segments, segment{reader: reader, first: at, offset: uint32(before)})
		s.last = at
	}
	s.data = append(wire.AppendUint(wire.AppendUint(s.data, at.position-s.last.position), at.index-s.last.index), body...)
	s.last = at
	s.rows++
	return len(s.data) - before
}

// segment returns the rows of one of the shelf's segments.
func (s *shelf) segment(i int) []byte {
	if i+1 < len(s.segments) {
		return s.data[s.segments[i].offset:s.segments[i+1].offset]
	}
	return s.data[s.segments[i].offset:]
}

// spill moves the shelves to a file. It is not synced, for a restart empties the folder.
func (x *index) spill(dir string) error {
	file, err := vfs.CreateTemp(dir, "")
	if err != nil {
		return err
	}
	x.path = file.Name()
	w := bufio.NewWriterSize(file, 256<<10)
	var offset uint32
	for _, reader := range slices.Sorted(maps.Keys(x.shelves)) {
		s := x.shelves[reader]
		for i, seg := range s.segments {
			data := s.segment(i)
			_, _ = w.Write(data) // Flush reports it.
			x.segments = append(x.segments, segment{reader: reader, first: seg.first, offset: offset, size: uint32(len(data)), sum: crc32.ChecksumIEEE(data)})
			offset += uint32(len(data))
		}
		if s.omitted > 0 {
			x.omitted = append(x.omitted, omission{reader: reader, count: s.omitted})
		}
	}
	x.shelves = nil
	return errors.Join(w.Flush(), file.Close())
}

// extend reads batches into an index until it has the obligations before an index, which a batch up to through has saved.
// If the caller hangs up, what was read is kept for the next.
func (f *Feed) extend(records machine.Records, batches Batches, x *index, key indexKey, end uint32, through uint64, exceptions outcome.Outcomes) error {
	net := f.source.Network()
	if x.batch == 0 {
		before, _ := intake.Batches(records, key.cycle-1)
		x.batch = before + 1 + uint64(sort.Search(int(through-before), func(i int) bool {
			filing, _ := intake.Filed(records, before+1+uint64(i)) // Every batch up to through is filed.
			return filing.First.Index+filing.Count > key.start
		}))
		x.shelves = map[Reader]*shelf{}
	}
	for x.reached < end {
		filing, filed := intake.Filed(records, x.batch)
		if !filed || x.batch > through {
			x.discard()
			return ErrEarly
		}
		if filing.Count == 0 {
			x.batch++
			continue
		}
		data, err := batches(filing.Batch)
		if err != nil {
			return err
		}
		if err := x.add(net, records, key, key.start+f.stretchRows, filing, data, exceptions); err != nil {
			return fmt.Errorf("batch %x: %w", filing.Batch, err)
		}
	}
	last, closed := intake.Batches(records, key.cycle)
	if x.reached == key.start+f.stretchRows || closed && through == last {
		if err := x.spill(f.cache.dir); err != nil {
			x.discard()
			return err
		}
	}
	return nil
}

// addLasting makes the whole index of a closed stretch's lasting obligations.
func (f *Feed) addLasting(records machine.Records, x *index, key indexKey) error {
	x.shelves = map[Reader]*shelf{}
	var body []byte
	for o := range intake.LastingIn(records, key.cycle, key.start) {
		row := lastingRow(&o)
		x.date = cmp.Or(x.date, row.TradeDate)
		body = row.appendBody(body[:0], x.date)
		put := func(reader Reader, before uint32) {
			x.bytes += int64(x.shelfOf(reader).put(reader, place{position: key.start + before, index: o.Index}, body))
		}
		put(Reader(o.Buyer), o.BuyersBefore)
		put(Reader(o.Seller), o.SellersBefore)
		put(Operator, o.Index-key.start)
		if o.Venue != 0 {
			put(VenueReader(o.Venue), o.VenuesBefore)
		}
		x.held = append(x.held, o.Index)
	}
	x.reached = key.start + f.stretchRows
	if len(x.held) == 0 {
		return nil
	}
	err := x.spill(f.cache.dir)
	if err != nil {
		x.discard()
	}
	return err
}

// holdsAll reports whether an index of lasting obligations has all of these, and how many it has.
func (f *Feed) holdsAll(ctx context.Context, key indexKey, wanted iter.Seq[uint32]) (rows uint32, hasAll bool, _ error) {
	entry := f.cache.indexes.take(key)
	defer entry.release()
	var held []uint32
	if err := entry.use(ctx, func(x *index) error {
		err := f.complete(ctx, x, key, key.start+f.stretchRows, 0)
		held = x.held
		return err
	}); err != nil {
		return 0, false, err
	}
	rows = uint32(len(held))
	for index := range wanted {
		for len(held) > 0 && held[0] < index {
			held = held[1:]
		}
		if len(held) == 0 || held[0] != index {
			return rows, false, nil
		}
	}
	return rows, true, nil
}

// rowsOf visits a reader's rows of one stretch, as a scan says.
// It returns how many of the reader's obligations the whole index leaves out.
func (f *Feed) rowsOf(ctx context.Context, key indexKey, through uint64, reader Reader, s *scan) (omitted uint32, _ error) {
	entry := f.cache.indexes.take(key)
	defer entry.release()
	s.row.Ref = intake.Ref{Cycle: key.cycle, Shard: key.shard}
	if err := entry.use(ctx, func(x *index) error {
		if err := f.complete(ctx, x, key, s.end, through); err != nil {
			return err
		}
		omitted = s.choose(x, reader)
		return nil
	}); err != nil || len(s.segments) == 0 {
		return omitted, err
	}

	var err error
	if gone := f.source.Turn(ctx, func() { err = s.run() }); gone != nil {
		return 0, gone
	}
	if err != nil {
		// The file is damaged or gone. The next caller makes it afresh.
		_ = entry.use(ctx, func(x *index) error {
			if x.path == s.path {
				x.discard()
			}
			return nil
		})
	}
	return omitted, err
}

// complete extends an index in its turn, unless it has come far enough.
func (f *Feed) complete(ctx context.Context, x *index, key indexKey, end uint32, through uint64) (err error) {
	if x.reached >= end {
		return nil
	}
	if key.lasting {
		gone := f.source.IndexTurn(ctx, func(records machine.Records, _ Batches) { err = f.addLasting(records, x, key) })
		return cmp.Or(gone, err)
	}
	var exceptions outcome.Outcomes
	if key.exceptional {
		exceptions, err = f.exceptions(ctx, key.cycle, key.cycle, key.start)
		if err != nil {
			return err
		}
	}
	gone := f.source.IndexTurn(ctx, func(records machine.Records, batches Batches) {
		err = f.extend(records, batches, x, key, end, through, exceptions)
	})
	return cmp.Or(gone, err)
}

// A scan goes through one reader's segments, which are in a file or else on a copy of a shelf.
type scan struct {
	shelf
	path string
	date protocol.Date
	from uint32 // a position
	end  uint32 // an index
	// only has, unless it is nil, the indexes of all the rows that are still wanted.
	only  []uint32
	visit func(*Row) (more bool)
	row   Row
}

// choose takes a reader's segments from an index, and returns how many of its obligations that leaves out.
func (s *scan) choose(x *index, reader Reader) (omitted uint32) {
	s.path = x.path
	s.date = x.date
	if own := x.shelves[reader]; own != nil {
		s.shelf = *own
		return own.omitted
	}
	rest := x.segments[sort.Search(len(x.segments), func(i int) bool { return x.segments[i].reader >= reader }):]
	s.segments = rest[:sort.Search(len(rest), func(i int) bool { return rest[i].reader > reader })]
	i, found := slices.BinarySearchFunc(x.omitted, reader, func(o omission, reader Reader) int { return cmp.Compare(o.reader, reader) })
	if !found {
		return 0
	}
	return x.omitted[i].count
}

func (s *scan) run() error {
	var file vfs.File
	if s.path != "" {
		var err error
		file, err = vfs.Open(s.path)
		if err != nil {
			return err
		}
		defer file.Close()
	}
	var data []byte
	later := sort.Search(len(s.segments), func(i int) bool { return s.segments[i].first.position > s.from })
	for i := max(later-1, 0); i < len(s.segments); i++ {
		seg := s.segments[i]
		if len(s.only) > 0 && i+1 < len(s.segments) && s.segments[i+1].first.index <= s.only[0] {
			continue
		}
		if file == nil {
			data = s.segment(i)
		} else {
			data = slices.Grow(data[:0], int(seg.size))[:seg.size]
			if _, err := file.ReadAt(data, int64(seg.offset)); err != nil {
				return fmt.Errorf("%s: %w", s.path, err)
			}
			if crc32.ChecksumIEEE(data) != seg.sum {
				return fmt.Errorf("%s is damaged", s.path)
			}
		}
		if !s.rows(seg.first, data) {
			return nil
		}
	}
	return nil
}

func (s *scan) rows(first place, data []byte) (more bool) {
	row := &s.row
	row.Position = first.position
	row.Ref.Index = first.index
	for r := wire.NewReader(data); r.Len() > 0; {
		row.Position += r.Uint32()
		row.Ref.Index += r.Uint32()
		row.readBody(r, s.date)
		wanted := row.Position >= s.from && (s.only == nil || s.only[0] == row.Ref.Index)
		if row.Ref.Index >= s.end || wanted && !s.visit(row) {
			return false
		}
		if wanted && s.only != nil {
			s.only = s.only[1:]
			if len(s.only) == 0 {
				return false
			}
		}
	}
	return true
}
