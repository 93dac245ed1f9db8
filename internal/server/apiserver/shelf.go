package apiserver

import (
	"errors"
	"os"
	"sync"
	"time"

	"korvane.example/korvane/internal/storage/vfs"
)

// A long response for each member does not fit in memory. So one that would be dropped waits in a scratch file instead.
// The log shares that disk, so a league must neither fill it nor keep it busy.

const (
	// A member has one response on the shelf at a time, and earns the next at the pace below which a reader has stalled. It can save up shelvedBytes.
	shelvedBytes = 16 << 20
	// shelvingBytes is how much is written at once. Until then it takes memory that is no longer counted.
	shelvingBytes = 64 << 20
	// diskReserve is what must stay free.
	diskReserve = 8 << 30
)

// A shelf keeps responses in files that have no names. Its fields need the lock of [unsent].
type shelf struct {
	dir     string
	reserve uint64
	writing int // bytes
	// holds has each member's response, and paidAt when the member has paid for all so far.
	holds  map[string]*unsentResponse
	paidAt map[string]time.Time
}

func newShelf(dir string) shelf {
	return shelf{dir: dir, reserve: diskReserve, holds: map[string]*unsentResponse{}, paidAt: map[string]time.Time{}}
}

func timeToRead(bytes int) time.Duration { return time.Duration(bytes) * stalledAfter / pieceBytes }

// admit reports whether a response may be written. If so, the caller must do that, and then take its bytes from writing.
func (s *shelf) admit(r *unsentResponse) bool {
	owed := max(0, time.Until(s.paidAt[r.member]))
	if !r.body.long() || s.writing+r.bytes > shelvingBytes || s.holds[r.member] != nil || owed >= timeToRead(shelvedBytes) {
		return false
	}
	s.writing += r.bytes
	s.holds[r.member] = r
	s.paidAt[r.member] = time.Now().Add(owed + timeToRead(r.bytes))
	return true
}

// forget is told of each response that has ended.
func (s *shelf) forget(r *unsentResponse) {
	if s.holds[r.member] == r {
		delete(s.holds, r.member)
	}
}

// write returns a file with some data. It needs no lock.
func (s *shelf) write(data []byte) (vfs.File, error) {
	if err := vfs.MkdirAll(s.dir, 0o700); err != nil {
		return nil, err
	}
	if free, _, err := vfs.Space(s.dir); err != nil || free < s.reserve {
		return nil, errors.Join(err, errors.New("the disk is nearly full"))
	}
	file, err := vfs.CreateTemp(s.dir, "")
	if err != nil {
		return nil, err
	}
	err = vfs.Remove(file.Name())
	if err == nil {
		_, err = file.Write(data)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// A responseBody is in memory, or on the shelf.
type responseBody struct {
	size int

	mu   sync.Mutex
	data []byte
	file vfs.File
}

// long reports whether the body can be moved to the shelf. It may be nil.
func (b *responseBody) long() bool { return b != nil && b.size > assuredBytes }

// shelve frees the body's memory, unless it has been sent meanwhile.
func (b *responseBody) shelve(s *shelf) (err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.data == nil {
		return nil
	}
	b.file, err = s.write(b.data)
	b.data = nil
	return err
}

// piece returns the one at an offset. That of a long body is a copy in the buffer, so that a slow reader keeps no more alive.
func (b *responseBody) piece(buffer []byte, offset int) ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	end := min(offset+pieceBytes, b.size)
	switch {
	case !b.long():
		return b.data[offset:end], nil
	case b.data != nil:
		return append(buffer[:0], b.data[offset:end]...), nil
	case b.file == nil:
		return nil, os.ErrNotExist
	}
	buffer = append(buffer[:0], make([]byte, end-offset)...)
	_, err := b.file.ReadAt(buffer, int64(offset))
	return buffer, err
}

func (b *responseBody) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.data = nil
	if b.file != nil {
		_ = b.file.Close() // Nothing in it is of use any longer.
	}
}
