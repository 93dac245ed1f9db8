package index

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

// A source yields sorted records a block at a time, and an empty block at the
// end. A block is valid until the next call.
type source func() ([]byte, error)

// writeRun durably merges sources, oldest first, into a new run. Between them
// they hold no more than the given number of keys.
func writeRun(ctx context.Context, dir string, s span, keys int64, sources []source) (*run, error) {
	path := filepath.Join(dir, s.name())
	file, err := vfs.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	w := &writer{
		ctx:    ctx,
		file:   file,
		out:    bufio.NewWriterSize(disk.Paced{File: file}, disk.PaceSize),
		offset: (keys + groupKeys - 1) / groupKeys * filterSize,
		salt:   rand.Uint32(),
	}
	if _, err = file.Seek(w.offset, io.SeekStart); err == nil {
		err = merge(sources, w.add)
	}
	if err == nil {
		err = w.finish(s)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = vfs.Rename(file.Name(), path)
	}
	if err != nil {
		return nil, errors.Join(err, vfs.Remove(file.Name()))
	}
	if err := disk.SyncDir(dir); err != nil {
		return nil, err
	}
	return openRun(dir, s)
}

// writer lays out one run, holding only one group's filter and directory.
type writer struct {
	ctx    context.Context
	file   vfs.File
	out    *bufio.Writer
	offset int64
	salt   uint32
	keys   int64

	packer                         Packer // of the block
	last, block, directory, groups []byte
	filter                         [filterSize]byte
}

// add takes records in order. Of those with one key it keeps the first.
func (w *writer) add(key, value []byte) error {
	if w.keys > 0 && bytes.Equal(key, w.last) {
		return nil
	}
	if len(w.block)+1+2*binary.MaxVarintLen32+len(key)+len(value) > blockSize {
		w.endBlock()
	}
	w.last = append(w.last[:0], key...)
	w.block = w.packer.Append(w.block, key, value)
	p := newProbe(xxhash.Sum64(key))
	p.set(w.filter[:])
	w.keys++
	if w.keys%groupKeys == 0 {
		return w.endGroup()
	}
	return nil
}

// frame writes data and its checksum. The buffered writer remembers any error
// and returns it from Flush.
func (w *writer) frame(salt uint32, data []byte) extent {
	e := extent{Offset: w.offset, Size: int64(len(data))}
	_, _ = w.out.Write(data)
	_, _ = w.out.Write(binary.BigEndian.AppendUint32(w.out.AvailableBuffer(), checksum(salt, e.Offset, data)))
	w.offset += e.Size + crc32.Size
	return e
}

// enter writes data and lists it in directory under the latest key.
func (w *writer) enter(directory, data []byte) []byte {
	e := w.frame(w.salt, data).encode()
	return Append(directory, w.last, e[:])
}

func (w *writer) endBlock() {
	if len(w.block) > 0 {
		w.directory = w.enter(w.directory, w.block)
		w.block = w.block[:0]
		w.packer.reset()
	}
}

func (w *writer) endGroup() error {
	w.endBlock()
	w.groups = w.enter(w.groups, w.directory)
	w.directory = w.directory[:0]

	start := (w.keys - 1) / groupKeys * filterSize
	for at := 0; at < filterSize; at += lineSize {
		line := w.filter[at : at+lineBits/8]
		binary.BigEndian.PutUint32(w.filter[at+len(line):], checksum(w.salt, start+int64(at), line))
	}
	_, err := w.file.WriteAt(w.filter[:], start)
	clear(w.filter[:])
	return errors.Join(err, w.out.Flush(), w.ctx.Err())
}

func (w *writer) finish(s span) error {
	if w.keys%groupKeys != 0 {
		if err := w.endGroup(); err != nil {
			return err
		}
	}
	t := trailer{Format: format, Salt: w.salt, First: int64(s.first), End: int64(s.end), Keys: w.keys, Groups: w.frame(w.salt, w.groups)}
	data, err := binary.Append(nil, binary.BigEndian, t)
	if err != nil {
		return err
	}
	w.frame(0, data)
	if err := w.out.Flush(); err != nil {
		return err
	}
	return vfs.SyncData(w.file)
}
