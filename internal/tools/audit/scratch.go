package audit

import (
	"errors"
	"os"
	"sync"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/archive"
)

// scratchBytes is how much of a state machine's records may gather in memory before it goes to disk.
const scratchBytes = 8 << 20

// A scratch is [machine.Records] in a temporary folder, so that a long history needs no more memory than a short one.
type scratch struct {
	*archive.Archive
	dir     string
	failed  func(error)
	size    int
	writing sync.WaitGroup
	// shelves is nil unless the records come from a base or a result, or are to go into one.
	shelves *shelves
}

func newScratch(failed func(error)) (*scratch, error) {
	dir, err := os.MkdirTemp("", "korvane-audit-")
	if err != nil {
		return nil, err
	}
	records, err := archive.Open(dir, failed)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return &scratch{Archive: records, dir: dir, failed: failed}, nil
}

// Put implements machine.Records.
func (s *scratch) Put(key, value []byte) {
	s.Archive.Put(key, value)
	s.size += len(key) + len(value)
	if s.size >= scratchBytes {
		s.flush()
	}
}

// flush begins to write the records that are in memory.
func (s *scratch) flush() {
	s.writing.Wait()
	sealed := s.Seal()
	s.size = 0
	write := s.Spill
	if s.shelves != nil {
		today, from := s.shelves.today(), s.shelves.from
		write = func(sealed *archive.Sealed) error { return s.addVolumes(sealed, today, from) }
	}
	s.writing.Go(func() {
		if err := write(sealed); err != nil {
			s.failed(err)
		}
	})
}

// Keep implements machine.Records. The export has the blobs.
func (*scratch) Keep([32]byte) {}

// KeepReadable implements machine.Records.
func (s *scratch) KeepReadable(blob [32]byte, beginning []byte) {
	if s.shelves != nil {
		s.shelveBatch(blob, beginning)
	} else {
		machine.PutPieces(s, blob, beginning)
	}
}

// Read implements machine.Records.
func (s *scratch) Read(e machine.Excerpt) []byte {
	if s.shelves != nil {
		return s.readShelved(e)
	}
	return machine.ReadPieces(s, e)
}

func (s *scratch) remove() error {
	s.writing.Wait()
	return errors.Join(s.Close(), os.RemoveAll(s.dir))
}
