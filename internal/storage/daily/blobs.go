package daily

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// ErrNoBlob says that an export lacks something that a closing state names, or has it only with damage.
var ErrNoBlob = errors.New("the export lacks it, or its copy is damaged")

// Blobs finds by their hashes what the closing states of one audit log name. It looks through the newest files
// first, and through no more than it must, so recent blobs cost the same at any age. It is safe for concurrent use.
type Blobs struct {
	mu              sync.Mutex
	closings, parts []File // that have not been looked through
	places          map[protocol.Hash]place
}

type place struct {
	path   *string
	offset int64
	size   int
}

// Blobs returns a new finder.
func (l Log) Blobs() *Blobs {
	b := &Blobs{parts: l.Parts, places: map[protocol.Hash]place{}}
	for _, c := range l.Closings {
		b.closings = append(b.closings, c.File)
	}
	return b
}

// Volume returns a volume, or a day's list of them.
func (b *Blobs) Volume(hash protocol.Hash) ([]byte, error) { return b.get(hash, false) }

// Kept returns a blob that a volume keeps.
func (b *Blobs) Kept(hash protocol.Hash) ([]byte, error) { return b.get(hash, true) }

func (b *Blobs) get(hash protocol.Hash, kept bool) ([]byte, error) {
	p, err := b.find(hash, kept)
	if err != nil {
		return nil, err
	}
	file, err := vfs.Open(*p.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	blob := make([]byte, p.size)
	if _, err := file.ReadAt(blob, p.offset); err != nil && err != io.EOF {
		return nil, err
	}
	if sha256.Sum256(blob) != hash {
		return nil, fmt.Errorf("blob %x in %s: %w", hash, filepath.Base(*p.path), ErrNoBlob)
	}
	return blob, nil
}

func (b *Blobs) find(hash protocol.Hash, kept bool) (p place, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for found := false; err == nil; {
		p, found = b.places[hash]
		switch {
		case found:
			return p, nil
		case kept && len(b.parts) > 0:
			err = b.lookThrough(&b.parts, auditlog.LocateBlobs)
		case len(b.closings) > 0:
			err = b.lookThrough(&b.closings, locateBlobs)
		default:
			err = fmt.Errorf("blob %x: %w", hash, ErrNoBlob)
		}
	}
	return p, err
}

// lookThrough takes the last of some files. It passes over damage, which may lie beyond all that is wanted.
func (b *Blobs) lookThrough(files *[]File, locate func(io.ReaderAt, int64, func(protocol.Hash, int64, int)) error) error {
	path := (*files)[len(*files)-1].Path
	file, err := vfs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	err = locate(file, info.Size(), func(blob protocol.Hash, offset int64, size int) {
		b.places[blob] = place{path: &path, offset: offset, size: size}
	})
	if _, host := errors.AsType[*fs.PathError](err); host {
		return err
	}
	*files = (*files)[:len(*files)-1]
	return nil
}

// EachBlob gives take every blob in the files up to a closing state, and that one's too. It fails at the first that is damaged.
func (l Log) EachBlob(upTo uint64, take func(blob []byte) error) error {
	each := func(f File, locate func(io.ReaderAt, int64, func(protocol.Hash, int64, int)) error) error {
		one := &Blobs{places: map[protocol.Hash]place{}}
		if err := one.lookThrough(&[]File{f}, locate); err != nil {
			return err
		}
		for _, hash := range slices.SortedFunc(maps.Keys(one.places), func(a, b protocol.Hash) int { return cmp.Compare(one.places[a].offset, one.places[b].offset) }) {
			blob, err := one.Volume(hash)
			if err == nil {
				err = take(blob)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	var err error
	for _, part := range l.Parts {
		if part.After < upTo && err == nil {
			err = each(part, auditlog.LocateBlobs)
		}
	}
	for _, c := range l.Closings {
		if c.After <= upTo && err == nil {
			err = each(c.File, locateBlobs)
		}
	}
	return err
}
