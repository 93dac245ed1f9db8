package audit

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// keyBatchPiece begins the audit's own copy of a batch, by the day on which it was made.
const keyBatchPiece = 'B'

// A store is a folder of files that are named by their hashes. None can change unseen.
type store string

func (s store) path(hash protocol.Hash) string {
	return filepath.Join(string(s), fmt.Sprintf("%x", hash[:]))
}

// putting is held while files are written, since two state machines may have the very same volume.
var putting sync.Mutex

func (s store) put(blobs ...[]byte) (hashes []protocol.Hash, _ error) {
	putting.Lock()
	defer putting.Unlock()
	for _, blob := range blobs {
		hash := sha256.Sum256(blob)
		if err := disk.WriteFile(s.path(hash), blob); err != nil {
			return nil, err
		}
		hashes = append(hashes, hash)
	}
	return hashes, nil
}

func (s store) get(hash protocol.Hash) ([]byte, error) {
	blob, err := os.ReadFile(s.path(hash))
	if err == nil && sha256.Sum256(blob) != hash {
		return nil, fmt.Errorf("%s has been changed since an audit wrote it: audit again from an earlier result, from a base or from the genesis", s.path(hash))
	}
	return blob, err
}

// shelves keep a scratch's records as a node does: in volumes, day by day. Only the days that a node has not archived are
// indexed, so an audit that goes on from them need not read the others.
type shelves struct {
	store    store
	contents archive.Contents
	// days has each day on which records were put, and from is the first that is not archived.
	days []protocol.Date
	from protocol.Date
}

// shelve has a scratch that is still empty go on from some shelves, which may be empty too.
func (s *scratch) shelve(on *shelves, m machine.Dated) {
	s.shelves = on
	s.Series = auditlog.Series(m)
	for _, key := range [...]byte{keyBatchPiece, keySaved, keyKeptSide, keyEndedSide, keyRequested} {
		s.Series[key] = 1
	}
}

// index makes the scratch hold just what its shelves do.
func (s *scratch) index() error {
	_, err := s.Load(s.shelves.contents, s.shelves.store.get, func(hash protocol.Hash) ([]byte, error) {
		blob, err := s.shelves.store.get(hash)
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w (%w)", errArchived, err)
		}
		return blob, err
	})
	return err
}

var errArchived = errors.New("the history refers to a day that is not in the base or the result: audit from an earlier base, or from the genesis")

// addVolumes is what a scratch with shelves does in place of spilling.
func (s *scratch) addVolumes(sealed *archive.Sealed, today, from protocol.Date) error {
	contents, err := s.shelves.contents.Extend(sealed, uint32(today), uint32(from), s.shelves.store.put)
	if err != nil {
		return err
	}
	s.shelves.contents = contents
	if err := s.index(); err != nil {
		return err
	}
	s.Release(sealed)
	return nil
}

func (s *shelves) today() protocol.Date { return s.days[len(s.days)-1] }

// turn is told the state machine's days after each block.
func (s *scratch) turn(today, retentionCutoff protocol.Date) {
	if s.shelves == nil {
		return
	}
	if retentionCutoff != 0 {
		s.shelves.from = retentionCutoff.AddDays(-1) // A trade may be dated a day ahead.
	}
	if today > s.shelves.today() {
		s.flush()
		s.shelves.days = append(s.shelves.days, today)
	}
}

// datedKey begins one of the audit's own records that leaves the index with its day.
func datedKey(b []byte, kind byte, day protocol.Date) []byte {
	return binary.BigEndian.AppendUint64(append(b, kind), uint64(day))
}

// piecesOf holds the batches of one day.
type piecesOf struct {
	*scratch
	day protocol.Date
}

func (p piecesOf) key(key []byte) []byte {
	return append(datedKey(make([]byte, 0, 64), keyBatchPiece, p.day), key...)
}

func (p piecesOf) Put(key, value []byte)         { p.scratch.Put(p.key(key), value) }
func (p piecesOf) Get(key []byte) ([]byte, bool) { return p.scratch.Get(p.key(key)) }

func (s *scratch) shelveBatch(blob protocol.Hash, beginning []byte) {
	pieces := piecesOf{scratch: s, day: s.shelves.today()}
	pieces.Put(blob[:], nil)
	machine.PutPieces(pieces, blob, beginning)
}

func (s *scratch) readShelved(e machine.Excerpt) []byte {
	for _, day := range slices.Backward(s.shelves.days) {
		pieces := piecesOf{scratch: s, day: day}
		if _, found := pieces.Get(e.Blob[:]); found {
			return machine.ReadPieces(pieces, e)
		}
	}
	s.failed(errArchived)
	panic(blocked{error: errBlocked})
}
