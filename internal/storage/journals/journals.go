// Package journals keeps the encrypted records of gateways' folders on an authority's disk. They are no part of the log or of a
// checkpoint, and no peer repairs them: a gateway hands each to five authorities, and checks by its hash what it gets back.
//
// Its invariants:
//
//   - A record is on the disk before [Shelf.Keep] returns.
//   - Each file is one firm's, and has at most a page of records. A firm has at most firmFiles, and all together allFiles, or else two each.
//   - When there is no room, the firm with the most files loses its oldest. So no firm can push another below an equal share.
//   - Otherwise a record stays for [protocol.RecordDays], and lapses within a day of that.
package journals

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

const (
	firmFiles, allFiles = 1 << 10, 8 << 10
	// SmallPage is the most bytes in a call that waits for no other firm's bulk.
	SmallPage = 16 << 10
	// These are bytes a second, read or written. A call counts as at least leastCharge towards its firm's.
	firmRate, bulkRate, leastCharge = 16 << 20, 32 << 20, 64 << 10
	// writers is how many syncs a block of the log may find ahead of its own.
	writers = 4
	// fileAge is how long a file takes new records.
	fileAge  = 23 * time.Hour
	fileName = "%016x-%d-%d"
)

// A Shelf has all firms' records. It is safe for concurrent use.
type Shelf struct {
	dir                 string
	now                 func() time.Time
	firmFiles, allFiles int
	bulk                *rate.Limiter
	writing             *semaphore.Weighted

	mu    sync.Mutex // guards these, and each firm's list of files
	firms map[uint64]*firm
	count int
}

type firm struct {
	id    uint64
	files []*file // oldest first
	pace  *rate.Limiter

	// turn guards what follows, and the places in the firm's files.
	turn *semaphore.Weighted
	// open takes the next records. It is nil after a start or a failure, so that nothing follows a torn write.
	open   *file
	serial uint64
}

// Open opens a folder, which need not exist yet.
func Open(dir string, now func() time.Time) (*Shelf, error) {
	s := &Shelf{
		dir: dir, now: now, firmFiles: firmFiles, allFiles: allFiles, firms: map[uint64]*firm{},
		bulk: rate.NewLimiter(bulkRate, protocol.MaxRecordPage), writing: semaphore.NewWeighted(writers),
	}
	found, err := vfs.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range found {
		var id, serial uint64
		var begun int64
		if _, err := fmt.Sscanf(entry.Name(), fileName, &id, &serial, &begun); err == nil {
			f := s.firm(id)
			f.files = append(f.files, &file{path: filepath.Join(dir, entry.Name()), serial: serial, begun: time.Unix(begun, 0)})
			f.serial = max(f.serial, serial)
			s.count++
		}
	}
	for _, f := range s.firms {
		slices.SortFunc(f.files, func(a, b *file) int { return cmp.Compare(a.serial, b.serial) })
	}
	return s, nil
}

func (s *Shelf) firm(id uint64) *firm {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.firms[id] == nil {
		s.firms[id] = &firm{id: id, pace: rate.NewLimiter(firmRate, 2*protocol.MaxRecordPage), turn: semaphore.NewWeighted(1)}
	}
	return s.firms[id]
}

func (s *Shelf) named(name string) *firm { return s.firm(keyOf(sha256.Sum256([]byte(name)))) }

func keyOf(hash protocol.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// charge waits until a firm may move so many bytes. It has one call in the line for bulk at most, so the firms take turns.
func (s *Shelf) charge(ctx context.Context, f *firm, size int) error {
	size = min(size, protocol.MaxRecordPage)
	if err := f.pace.WaitN(ctx, max(size, leastCharge)); err != nil || size <= SmallPage {
		return err
	}
	return s.bulk.WaitN(ctx, size)
}

// ErrMalformed is returned for anything but one page of records.
var ErrMalformed = errors.New("the records are malformed")

// Keep saves a page of a firm's records.
func (s *Shelf) Keep(ctx context.Context, firm string, records [][]byte) error {
	if len(records) == 0 || protocol.RecordsInPage(records) < len(records) {
		return ErrMalformed
	}
	f := s.named(firm)
	if err := f.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.turn.Release(1)
	var fresh [][]byte
	var keys []uint64
	var size int
	for _, encoded := range records {
		_, change, err := protocol.ParseGatewayRecord(encoded)
		if err != nil {
			return ErrMalformed
		}
		size += len(encoded)
		if key := keyOf(change.Name); f.open == nil || f.open.find(key, len(f.open.places)) < 0 || s.now().Sub(f.open.begun) >= fileAge {
			fresh = append(fresh, encoded)
			keys = append(keys, key)
		}
	}
	if err := s.charge(ctx, f, size); err != nil || fresh == nil {
		return err
	}
	if err := s.writing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.writing.Release(1)
	var err error
	if o := f.open; o == nil || o.size+size > protocol.MaxRecordPage || len(o.places)+len(fresh) > protocol.MaxRecordsPerPage || s.now().Sub(o.begun) >= fileAge {
		err = s.begin(f)
	}
	if err == nil {
		err = f.open.add(fresh, keys)
	}
	if err != nil {
		f.open = nil
	}
	return err
}

// begin gives a firm a new file, and makes room for it.
func (s *Shelf) begin(f *firm) error {
	f.serial++
	now := s.now()
	next := &file{path: filepath.Join(s.dir, fmt.Sprintf(fileName, f.id, f.serial, now.Unix())), serial: f.serial, begun: now, read: true}
	if err := disk.MkdirAll(s.dir); err != nil {
		return err
	}
	made, err := vfs.OpenFile(next.path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	f.open = next
	return errors.Join(made.Close(), remove(s.admit(f, next)), disk.SyncDir(s.dir))
}

// admit lists a file, and returns those that must go for it.
func (s *Shelf) admit(f *firm, next *file) (dropped []*file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f.files = append(f.files, next)
	s.count++
	if len(f.files) > s.firmFiles {
		return s.drop(f, 1)
	}
	if s.count <= s.allFiles {
		return nil
	}
	largest := f
	for _, other := range s.firms {
		if len(other.files) > len(largest.files) || largest != f && len(other.files) == len(largest.files) && other.id < largest.id {
			largest = other
		}
	}
	if len(largest.files) <= 2 {
		return nil
	}
	return s.drop(largest, 1)
}

func (s *Shelf) drop(f *firm, count int) []*file {
	dropped := f.files[:count]
	f.files = slices.Clone(f.files[count:])
	s.count -= count
	return dropped
}

func remove(files []*file) (err error) {
	for _, f := range files {
		if failed := vfs.Remove(f.path); !errors.Is(failed, fs.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	return err
}

// Lapse deletes the records that are old enough. It must be called every hour.
func (s *Shelf) Lapse() error {
	var dropped []*file
	s.mu.Lock()
	for _, f := range s.firms {
		for len(f.files) > 0 && s.now().Sub(f.files[0].begun) > protocol.RecordDays*24*time.Hour+fileAge {
			dropped = append(dropped, s.drop(f, 1)...)
		}
	}
	s.mu.Unlock()
	return remove(dropped)
}

// Chain returns a page of a firm's records: that of a change, and then each one's parent, while their numbers are above a floor and it has them.
func (s *Shelf) Chain(ctx context.Context, firm string, latest protocol.FolderChange, floor uint64) (records [][]byte, _ error) {
	f := s.named(firm)
	if err := f.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer f.turn.Release(1)
	s.mu.Lock()
	files := slices.Clone(f.files)
	s.mu.Unlock()
	var size int
	// A parent was kept before its child, so one pass from the newest finds them all. If it was not, the caller asks again.
	for _, file := range slices.Backward(files) {
		if latest.Number <= floor {
			break
		}
		if !file.read {
			if err := cmp.Or(ctx.Err(), file.load()); err != nil {
				return nil, err
			}
		}
		for i := file.find(keyOf(latest.Name), len(file.places)); i >= 0 && latest.Number > floor; i = file.find(keyOf(latest.Name), i) {
			if size+int(file.places[i].size) > protocol.MaxRecordPage || len(records) == protocol.MaxRecordsPerPage {
				return records, s.charge(ctx, f, size)
			}
			encoded, err := file.record(i)
			if err != nil {
				return nil, err
			}
			size += len(encoded)
			if record, change, err := protocol.ParseGatewayRecord(encoded); err == nil && change == latest {
				records = append(records, encoded)
				latest = record.Parent
			}
		}
	}
	return records, s.charge(ctx, f, size)
}
