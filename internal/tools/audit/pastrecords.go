package audit

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/index"
	"korvane.example/korvane/protocol"
)

// A result has all the audit's own records, for good. Nearly all are about a trade, and lie in runs of one trade date, which are
// opened only when that date is asked for. The others are indexed again by each audit. So a new kind of record is kept without
// being listed anywhere, and dateOf need know only those of which there are many.

// pageBytes is about how much of a run is read, and checked, to find one record.
const pageBytes = 4 << 10

// dateOf returns the trade date in one of the audit's own keys, or zero.
func dateOf(key []byte) protocol.Date {
	r := wire.NewReader(key[1:])
	switch key[0] {
	case keyKeptSide, keyEndedSide, keyRequested:
		r.Byte()
		r.Bytes()
		fallthrough
	case keySaved:
		return protocol.TradeDateIn(r.Rest())
	}
	return 0
}

func datedKey(key []byte) []byte {
	return append(binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(key)), uint32(dateOf(key))), key...)
}

// A runName names a file of sorted records, in pages. The list of those follows them at an offset, and has this hash.
type runName struct {
	hash   protocol.Hash
	offset int64
}

func (n runName) path(dir string) string {
	return filepath.Join(dir, fmt.Sprintf("records-%x", n.hash[:]))
}

type page struct {
	first []byte
	size  int
	hash  protocol.Hash

	offset int64
}

func (p page) append(b []byte) []byte {
	return append(wire.AppendUint(wire.AppendBytes(b, p.first), p.size), p.hash[:]...)
}

func readPage(r *wire.Reader) page {
	return page{
		first: r.Bytes(),
		size:  int(r.Uint32()),
		hash:  r.Hash(),
	}
}

// writeRuns writes a run for each date among some records, whose keys are by datedKey. It returns their names after the earlier ones.
func writeRuns(dir string, earlier map[protocol.Date][]runName, records *archive.Sealed) (map[protocol.Date][]runName, error) {
	names := maps.Clone(earlier)
	var w *runWriter
	finish := func() error {
		if w == nil {
			return nil
		}
		name, err := w.finish(dir)
		names[w.date] = append(slices.Clip(names[w.date]), name)
		return err
	}
	for key, value := range records.Records() {
		if date := protocol.Date(binary.BigEndian.Uint32(key)); w == nil || w.date != date {
			if err := finish(); err != nil {
				return nil, err
			}
			file, err := disk.CreateBeside(filepath.Join(dir, "records"))
			if err != nil {
				return nil, err
			}
			w = &runWriter{date: date, file: file, out: bufio.NewWriterSize(file, 1<<20)}
		}
		w.put(key[4:], value)
	}
	return names, errors.Join(finish(), records.Err(), disk.SyncDir(dir))
}

type runWriter struct {
	date   protocol.Date
	file   *os.File
	out    *bufio.Writer // Flush has any error.
	pages  []page
	open   []byte
	offset int64
}

func (w *runWriter) put(key, value []byte) {
	w.open = index.Append(w.open, key, value)
	if len(w.open) >= pageBytes {
		w.endPage()
	}
}

func (w *runWriter) endPage() {
	if first, _, _, ok := index.Cut(w.open); ok {
		w.pages = append(w.pages, page{first: bytes.Clone(first), size: len(w.open), hash: sha256.Sum256(w.open)})
		_, _ = w.out.Write(w.open)
		w.offset += int64(len(w.open))
		w.open = w.open[:0]
	}
}

func (w *runWriter) finish(dir string) (runName, error) {
	w.endPage()
	list := wire.AppendList(nil, w.pages, page.append)
	_, _ = w.out.Write(list)
	name := runName{hash: sha256.Sum256(list), offset: w.offset}
	if err := errors.Join(w.out.Flush(), w.file.Sync(), w.file.Close()); err != nil {
		return name, errors.Join(err, os.Remove(w.file.Name()))
	}
	return name, os.Rename(w.file.Name(), name.path(dir))
}

// A run is an open file, whose list of pages has been checked.
type run struct {
	file  *os.File
	pages []page
}

func openRun(dir string, name runName) (*run, error) {
	file, err := os.Open(name.path(dir))
	if err != nil {
		return nil, err
	}
	r := &run{file: file}
	var list []byte
	info, err := file.Stat()
	if err == nil {
		list, err = r.read(page{offset: name.offset, size: int(max(0, info.Size()-name.offset)), hash: name.hash})
	}
	if err == nil {
		r.pages, err = wire.Parse(list, func(r *wire.Reader) []page { return wire.List(r, sha256.Size, readPage) })
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	for i := 1; i < len(r.pages); i++ {
		r.pages[i].offset = r.pages[i-1].offset + int64(r.pages[i-1].size)
	}
	return r, nil
}

func (r *run) read(p page) ([]byte, error) {
	data := make([]byte, p.size)
	if _, err := r.file.ReadAt(data, p.offset); err != nil {
		return nil, fmt.Errorf("%s: %w", r.file.Name(), err)
	}
	if sha256.Sum256(data) != p.hash {
		return nil, fmt.Errorf("%s has changed since an audit wrote it: restore it, or name a new folder of results", r.file.Name())
	}
	return data, nil
}

func (r *run) get(key []byte) (_ []byte, found bool, _ error) {
	i := sort.Search(len(r.pages), func(i int) bool { return bytes.Compare(r.pages[i].first, key) > 0 })
	if i == 0 {
		return nil, false, nil
	}
	records, err := r.read(r.pages[i-1])
	for other, value, rest, ok := index.Cut(records); ok; other, value, rest, ok = index.Cut(rest) {
		if bytes.Equal(other, key) {
			return value, true, nil
		}
	}
	return nil, false, err
}

// openRuns is the most that stay open. Forward trades can name many dates, each with a run for each day on which one was changed.
const openRuns = 128

// pastRecords are the audit's own records of one audit log, as an earlier result has them.
type pastRecords struct {
	dir   string
	names map[protocol.Date][]runName
	open  map[runName]*run
}

func (p *pastRecords) get(key []byte, must func(error)) ([]byte, bool) {
	date := dateOf(key)
	if date == 0 {
		return nil, false
	}
	for _, name := range p.names[date] {
		r, err := p.run(name)
		must(err)
		value, ok, err := r.get(key)
		must(err)
		if ok {
			return value, true
		}
	}
	return nil, false
}

func (p *pastRecords) run(name runName) (r *run, err error) {
	if p.open[name] != nil {
		return p.open[name], nil
	}
	if p.open == nil || len(p.open) == openRuns {
		err = p.close()
		p.open = map[runName]*run{}
	}
	if err == nil {
		r, err = openRun(p.dir, name)
	}
	if err == nil {
		p.open[name] = r
	}
	return r, err
}

func (p *pastRecords) eachUndated(visit func(key, value []byte)) error {
	for _, name := range p.names[0] {
		r, err := p.run(name)
		if err != nil {
			return err
		}
		for _, page := range r.pages {
			records, err := r.read(page)
			if err != nil {
				return err
			}
			for key, value, rest, ok := index.Cut(records); ok; key, value, rest, ok = index.Cut(rest) {
				visit(key, value)
			}
		}
	}
	return nil
}

// close may be called on nil.
func (p *pastRecords) close() (err error) {
	if p != nil {
		for _, r := range p.open {
			err = errors.Join(err, r.file.Close())
		}
	}
	return err
}
