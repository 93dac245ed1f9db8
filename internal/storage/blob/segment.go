package blob

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/index"
	"korvane.example/korvane/internal/storage/vfs"
)

// A segment is a file of records: the segment's mark, the blob's offset and
// length as big-endian 32-bit numbers, its hash, and the blob. The mark is
// random and is in the file's name. It finds the next record after damage, and
// nobody can plant it in a blob. The offset tells a record from a stray copy.
type segment struct {
	number uint32
	mark   uint64
}

const (
	markSize   = 8
	headerSize = markSize + 4 + 4 + sha256.Size
	nameFormat = "%010d-%016x.seg"
	// maxContents is the most that is read of a segment. Only damage makes one so long.
	maxContents = 2 * segmentSize
)

func (s segment) name() string { return fmt.Sprintf(nameFormat, s.number, s.mark) }

// listSegments returns the segments in dir, oldest first.
func listSegments(dir string) ([]segment, error) {
	entries, err := disk.List(dir)
	var found []segment
	for _, entry := range entries {
		var s segment
		if _, err := fmt.Sscanf(entry.Name(), nameFormat, &s.number, &s.mark); err == nil && s.name() == entry.Name() {
			found = append(found, s)
		}
	}
	return found, err
}

// locate says where a blob is if its record starts at the given offset.
func (s segment) locate(at int, data []byte) location {
	return location{segment: s, offset: uint32(at + headerSize), size: uint32(len(data))}
}

// appendRecord adds a record that will start at the given offset in the file.
func (s segment) appendRecord(dst []byte, at int, e entry) []byte {
	return append(s.locate(at, e.data).appendHeader(dst, e.hash), e.data...)
}

// scan adds the intact records in a segment's contents to found. It reports whether the contents are nothing but those.
func (s segment) scan(contents []byte, found locations) (sound bool) {
	mark := binary.BigEndian.AppendUint64(nil, s.mark)
	for at, intact := 0, 0; ; {
		skip := bytes.Index(contents[at:], mark)
		at += skip
		if skip < 0 || len(contents)-at < headerSize {
			return intact == len(contents)
		}
		header, rest := contents[at:at+headerSize], contents[at+headerSize:]
		l := location{segment: s, offset: binary.BigEndian.Uint32(header[markSize:]), size: binary.BigEndian.Uint32(header[markSize+4:])}
		hash := [32]byte(header[markSize+8:])
		if int(l.offset) != at+headerSize || int(l.size) > min(len(rest), smallSize) || sha256.Sum256(rest[:l.size]) != hash {
			at++
			continue
		}
		found[hash] = l
		at += headerSize + int(l.size)
		intact += headerSize + int(l.size)
	}
}

// recover adds the segment's intact records to found.
func (s segment) recover(dir string, found locations) error {
	contents, _, err := s.contents(dir)
	s.scan(contents, found)
	return err
}

// rewriteLastRound makes sure that whatever can be read in the last segment is on the disk. The process that wrote it
// may have ended before its last sync, or that sync may have failed. Linux then keeps the pages and marks them clean,
// so that another sync writes nothing. Every byte is written over itself, so a power cut meanwhile harms none.
func (s segment) rewriteLastRound(dir string) error {
	contents, _, err := s.contents(dir)
	found := make(locations)
	s.scan(contents, found)
	if err != nil || len(found) == 0 {
		return err
	}
	file, err := vfs.OpenFile(filepath.Join(dir, s.name()), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	before, err := file.Stat()
	if err != nil {
		return err
	}
	for _, l := range found {
		if start, end := int(l.offset)-headerSize, int(l.offset+l.size); end > len(contents)-maxRound {
			if _, err := file.WriteAt(contents[start:end], int64(start)); err != nil {
				return err
			}
		}
	}
	if err := vfs.SyncData(file); err != nil {
		return err
	}
	return vfs.Chtimes(file.Name(), time.Time{}, before.ModTime()) // Move goes by this.
}

type segmentFile interface {
	io.ReaderAt
	io.Closer
	Stat() (fs.FileInfo, error)
}

// openSegment is replaced only by the test that simulates a failing disk.
var openSegment = func(path string) (segmentFile, error) { return vfs.Open(path) }

// contents returns the segment's bytes. Pages that the disk keeps failing to read are zero, which loses only the blobs in them.
// It then reports that the file is unreadable, so that whoever removes it can set it aside.
func (s segment) contents(dir string) (contents []byte, unreadable bool, _ error) {
	path := filepath.Join(dir, s.name())
	file, err := disk.Insist(func() (segmentFile, error) { return openSegment(path) })
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, false, nil
	case disk.IsUnreadable(err):
		return nil, true, nil
	case err != nil:
		return nil, false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, false, err
	}
	contents = make([]byte, min(info.Size(), maxContents))
	_, err = disk.Insist(func() (int, error) { return file.ReadAt(contents, 0) })
	switch {
	case disk.IsUnreadable(err):
		contents, err = disk.Salvage(file, int64(len(contents)))
		return contents, true, err
	case err != nil && err != io.EOF:
		return nil, false, err
	}
	return contents, false, nil
}

// location says where a blob's bytes are.
type location struct {
	segment
	offset, size uint32
}

const locationSize = 20

func (l location) append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(dst, l.number)
	dst = binary.BigEndian.AppendUint64(dst, l.mark)
	dst = binary.BigEndian.AppendUint32(dst, l.offset)
	return binary.BigEndian.AppendUint32(dst, l.size)
}

func decodeLocation(b []byte) (location, bool) {
	if len(b) != locationSize {
		return location{}, false
	}
	s := segment{number: binary.BigEndian.Uint32(b), mark: binary.BigEndian.Uint64(b[4:])}
	l := location{segment: s, offset: binary.BigEndian.Uint32(b[12:]), size: binary.BigEndian.Uint32(b[16:])}
	return l, l.size <= smallSize
}

func (l location) appendHeader(dst []byte, hash [32]byte) []byte {
	dst = binary.BigEndian.AppendUint64(dst, l.mark)
	dst = binary.BigEndian.AppendUint32(dst, l.offset)
	dst = binary.BigEndian.AppendUint32(dst, l.size)
	return append(dst, hash[:]...)
}

// read returns the bytes at l, unverified. A damaged header counts as absence,
// so that it is repaired: otherwise the blob would vanish with the index.
func (l location) read(dir string, hash [32]byte) ([]byte, bool) {
	file, err := vfs.Open(filepath.Join(dir, l.name()))
	if err != nil {
		return nil, false
	}
	defer file.Close()
	record := make([]byte, headerSize+l.size)
	_, err = file.ReadAt(record, int64(l.offset)-headerSize)
	return record[headerSize:], err == nil && bytes.HasPrefix(record, l.appendHeader(make([]byte, 0, headerSize), hash))
}

type locations map[[32]byte]location

// batch encodes the locations for the index.
func (ls locations) batch() []byte {
	var batch []byte
	var value [locationSize]byte
	for _, hash := range slices.SortedFunc(maps.Keys(ls), func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) }) {
		batch = index.Append(batch, hash[:], ls[hash].append(value[:0]))
	}
	return batch
}
