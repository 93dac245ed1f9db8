package feed

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A Row is a saved obligation, as one of its parties sees it.
type Row struct {
	Ref intake.Ref
	// Position counts the member's obligations of that first cycle and shard, from 0.
	Position  uint32
	TradeDate protocol.Date
	TradeID   string
	// Terms are the obligation's own, also if it is a part of a shaped trade.
	Terms netting.Obligation
	protocol.PartOf
}

// firstPart returns where the row's trade is saved.
func (r *Row) firstPart() intake.Ref {
	first := r.Ref
	first.Index -= uint32(r.Index())
	return first
}

// An index is one cycle's obligations by member, as far as its batches have been read.
// They gather in memory, and go to the file a run at a time.
type index struct {
	shard   uint16
	last    uint64 // the number of the last batch read
	members map[protocol.Member]*shelf

	path            string // empty until something is written
	written, unsent int64
	segments        int
}

// A shelf is one member's rows. Both lists only grow, so a copy of a shelf can be read at leisure.
type shelf struct {
	segments []segment
	tail     []byte
	tailRows uint32
}

// A segment is one member's part of a run.
type segment struct {
	offset          int64
	size, rows, sum uint32
}

func (x *index) weigh() weight {
	return weight{memory: 2*x.unsent + 48*int64(x.segments) + 96*int64(len(x.members)), disk: x.written}
}

// discard leaves the index as new.
func (x *index) discard() {
	if x.path != "" {
		_ = os.Remove(x.path) // The next start empties the folder.
	}
	*x = index{}
}

// add takes in the rows that a batch saved.
func (x *index) add(net *protocol.Network, number uint64, filing intake.Filing, data []byte) error {
	batch, err := intake.ParseOrdered(net, data)
	if err != nil {
		return fmt.Errorf("batch %d: %w", number, err)
	}
	if x.members == nil {
		x.members = map[protocol.Member]*shelf{}
	}
	var row []byte
	var parts []netting.Obligation
	at, passed := filing.First.Index, filing.Passed
	for i := range batch.Rows {
		if len(passed) > 0 && passed[0] == uint32(i) {
			passed = passed[1:]
			continue
		}
		o := &batch.Rows[i]
		parts = o.AppendParts(parts[:0])
		for part, terms := range parts {
			row = wire.AppendUint(wire.AppendUint(wire.AppendUint(row[:0], number), at), o.TradeDate)
			row = intake.AppendTerms(terms, wire.AppendBytes(row, o.TradeID))
			row = appendPartOf(row, o.PartOf(part))
			x.shelve(terms.Buyer, row)
			x.shelve(terms.Seller, row)
			at++
		}
	}
	x.shard = filing.First.Shard
	x.last = number
	return nil
}

func (x *index) shelve(party protocol.Member, row []byte) {
	s := x.members[party]
	if s == nil {
		s = new(shelf)
		x.members[party] = s
	}
	s.tail = wire.AppendBytes(s.tail, row)
	s.tailRows++
	x.unsent += int64(len(row) + 1)
}

func appendPartOf(b []byte, p protocol.PartOf) []byte {
	if p.Part == 0 {
		return append(b, 0)
	}
	return wire.AppendUint(wire.AppendUint(append(b, p.Part, p.Parts), p.TradeQuantity), p.TradeCash)
}

func readPartOf(r *wire.Reader) protocol.PartOf {
	part := r.Byte()
	if part == 0 {
		return protocol.PartOf{}
	}
	return protocol.PartOf{
		Part:          part,
		Parts:         r.Byte(),
		TradeQuantity: r.Uint(),
		TradeCash:     r.Uint(),
	}
}

// spill moves the rows in memory to the file. It is not synced, for a restart empties the folder.
func (x *index) spill(dir string) (err error) {
	var file *os.File
	if x.path == "" {
		file, err = os.CreateTemp(dir, "")
	} else {
		file, err = os.OpenFile(x.path, os.O_WRONLY|os.O_APPEND, 0)
	}
	if err != nil {
		return err
	}
	x.path = file.Name()
	x.unsent = 0
	w := bufio.NewWriterSize(file, 256<<10)
	for _, s := range x.members {
		if s.tailRows > 0 {
			_, _ = w.Write(s.tail) // Flush reports it.
			s.segments = append(s.segments, segment{offset: x.written, size: uint32(len(s.tail)), rows: s.tailRows, sum: crc32.ChecksumIEEE(s.tail)})
			x.written += int64(len(s.tail))
			x.segments++
			s.tail = nil
			s.tailRows = 0
		}
	}
	return errors.Join(w.Flush(), file.Close())
}

// extend reads one more batch of the cycle into its index.
func (f *Feed) extend(ctx context.Context, x *index, cycle, number uint64) error {
	filing, ok := intake.Filed(f.source.Records, number)
	if !ok {
		return ErrEarly
	}
	data, err := f.source.Blob(ctx, filing.Batch)
	if err != nil {
		return err
	}
	last, closed := intake.Batches(f.source.Records, cycle)
	if gone := f.source.Turn(ctx, func() {
		err = x.add(f.source.Network(), number, filing, data)
		if err == nil && (x.unsent >= f.runBytes || x.unsent > 0 && closed && number == last) {
			err = x.spill(f.dir)
		}
	}); gone != nil {
		return gone
	}
	if err != nil {
		x.discard()
	}
	return err
}

// rowsOf visits a member's rows of a cycle, from a position and as far as a batch, for as long as more are wanted.
func (f *Feed) rowsOf(ctx context.Context, cycle, through uint64, member protocol.Member, from uint32, visit func(*Row) (more bool)) error {
	before, closed := intake.Batches(f.source.Records, cycle-1)
	if !closed {
		return ErrEarly
	}
	entry := f.indexes.take(cycle)
	defer entry.release()

	// Each caller reads a batch in its turn. If it hangs up, nothing is lost and nothing goes on.
	s := scan{from: from, through: through, visit: visit}
	for ready := false; !ready; {
		if err := entry.use(ctx, func(x *index) error {
			if last := max(x.last, before); last < through {
				return f.extend(ctx, x, cycle, last+1)
			}
			if own := x.members[member]; own != nil {
				s.shelf = *own
			}
			s.path = x.path
			s.row.Ref = intake.Ref{Cycle: cycle, Shard: x.shard}
			ready = true
			return nil
		}); err != nil {
			return err
		}
	}

	var err error
	if gone := f.source.Turn(ctx, func() { err = s.run() }); gone != nil {
		return gone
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
	return err
}

// A scan goes through a copy of a shelf.
type scan struct {
	shelf
	path    string
	from    uint32
	through uint64
	visit   func(*Row) bool
	row     Row
}

func (s *scan) run() error {
	var file io.ReaderAt
	var data []byte
	for _, seg := range s.segments {
		if s.row.Position+seg.rows <= s.from {
			s.row.Position += seg.rows
			continue
		}
		if file == nil {
			opened, err := os.Open(s.path)
			if err != nil {
				return err
			}
			defer opened.Close()
			file = opened
		}
		if cap(data) < int(seg.size) {
			data = make([]byte, seg.size)
		}
		data = data[:seg.size]
		if _, err := file.ReadAt(data, seg.offset); err != nil {
			return fmt.Errorf("%s: %w", s.path, err)
		}
		if crc32.ChecksumIEEE(data) != seg.sum {
			return fmt.Errorf("%s is damaged", s.path)
		}
		if !s.rows(data) {
			return nil
		}
	}
	s.rows(s.tail)
	return nil
}

func (s *scan) rows(data []byte) (more bool) {
	for ; len(data) > 0; s.row.Position++ {
		size, n := binary.Uvarint(data)
		encoded := data[n : n+int(size)]
		data = data[n+int(size):]
		if s.row.Position < s.from {
			continue
		}
		r, row := wire.NewReader(encoded), &s.row
		if r.Uint() > s.through {
			return false
		}
		row.Ref.Index = r.Uint32()
		row.TradeDate = protocol.Date(r.Uint32())
		row.TradeID = r.Text()
		row.Terms = intake.ReadTerms(r)
		row.PartOf = readPartOf(r)
		if !s.visit(row) {
			return false
		}
	}
	return true
}
