package journals

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// A file has records one after another, each behind its length. It needs no checksum, since a record is asked for by its hash.
type file struct {
	path   string
	serial uint64
	begun  time.Time

	// read says that places has all its records. A file from before the start is read when it is first needed.
	read   bool
	places []place
	size   int
}

// A place is where a record is whose hash begins with a key.
type place struct {
	key          uint64
	offset, size uint32
}

const lengthSize = 4

// find returns the last place before one that has a key, or -1.
func (f *file) find(key uint64, before int) int {
	for i := before - 1; i >= 0; i-- {
		if f.places[i].key == key {
			return i
		}
	}
	return -1
}

func (f *file) list(key uint64, size int) {
	f.places = append(f.places, place{key: key, offset: uint32(f.size + lengthSize), size: uint32(size)})
	f.size += lengthSize + size
}

func (f *file) add(records [][]byte, keys []uint64) error {
	var data []byte
	for _, record := range records {
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(record))), record...)
	}
	out, err := vfs.OpenFile(f.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = out.WriteAt(data, int64(f.size))
	if err := errors.Join(err, vfs.SyncData(out), out.Close()); err != nil {
		return err
	}
	for i, record := range records {
		f.list(keys[i], len(record))
	}
	return nil
}

// isLost reports whether an error means that the data will not come back.
func isLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || disk.IsUnreadable(err)
}

func (f *file) load() error {
	data, err := vfs.ReadFile(f.path)
	if err != nil && !isLost(err) {
		return err
	}
	for len(data) >= lengthSize && len(f.places) < protocol.MaxRecordsPerPage {
		size := int(binary.BigEndian.Uint32(data))
		data = data[lengthSize:]
		if size > min(len(data), protocol.MaxRecordBytes) {
			break
		}
		f.list(keyOf(sha256.Sum256(data[:size])), size)
		data = data[size:]
	}
	f.read = true
	return nil
}

// record returns nothing for one that is lost.
func (f *file) record(i int) ([]byte, error) {
	encoded := make([]byte, f.places[i].size)
	in, err := vfs.Open(f.path)
	if err == nil {
		defer in.Close()
		_, err = in.ReadAt(encoded, int64(f.places[i].offset))
	}
	if isLost(err) {
		return nil, nil
	}
	return encoded, err
}
